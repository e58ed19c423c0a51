package dev.knotwork.values.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.content.ByteSink;
import dev.knotwork.values.content.ByteSource;
import dev.knotwork.values.content.Envelope;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One throwable of an outcome, readable without its class. An outcome is a list of these, the thrown one first, and
 * they refer to each other by position.
 *
 * @param message what {@code getMessage} said
 * @param detail what was given to {@code Throwable}'s constructor
 * @param cause a position, or -1
 * @param fields the encodings of its own fields, by owner and name. That of a {@link LostFields lost} one is empty.
 * @param links those of its own fields that hold throwables
 */
record Thrown(
        String type,
        @Nullable String message,
        @Nullable String detail,
        List<StackTraceElement> frames,
        int cause,
        List<Integer> suppressed,
        Map<String, byte[]> fields,
        Map<String, Integer> links) {

    /** Comes before the list if a field holds an object of the call's arguments. No list starts with this byte. */
    static final byte ALIASING = 1;

    /** A {@code KnotworkException} with only a message. */
    static Thrown failure(String message) {
        return failure(message, Map.of());
    }

    static Thrown failure(String message, Map<String, byte[]> marks) {
        return new Thrown(
                KnotworkException.class.getName(), message, message, List.of(), -1, List.of(), marks, Map.of());
    }

    Thrown withMessage(String text) {
        return new Thrown(type, text, text, frames, cause, suppressed, fields, links);
    }

    Thrown suppressing(int position) {
        List<Integer> more = new ArrayList<>(suppressed);
        more.add(position);
        return new Thrown(type, message, detail, frames, cause, more, fields, links);
    }

    static byte[] writeAll(ByteSink out, List<Thrown> all) {
        writeEach(out, all, thrown -> thrown.write(out));
        return out.finish();
    }

    static List<Thrown> readAll(ByteSource in) {
        int first = in.readInt();
        List<Thrown> all = new ArrayList<>();
        for (int left = first < 0 ? in.readCount() : first; left > 0; left--) {
            all.add(read(in));
        }
        return all;
    }

    @Override
    public String toString() {
        return message == null ? type : type + ": " + message;
    }

    private void write(ByteSink out) {
        out.writeString(type);
        writeText(out, message);
        boolean differs = !Objects.equals(message, detail);
        out.writeByte(differs ? 1 : 0);
        if (differs) {
            writeText(out, detail);
        }
        writeEach(out, frames, frame -> {
            writeText(out, frame.getModuleName());
            out.writeString(frame.getClassName());
            out.writeString(frame.getMethodName());
            writeText(out, frame.getFileName());
            out.writeNumber(frame.getLineNumber());
        });
        out.writeNumber(cause);
        writeEach(out, suppressed, position -> out.writeNumber(position));
        writeEach(out, fields.entrySet(), field -> {
            out.writeString(field.getKey());
            out.writeBytes(field.getValue());
            if (field.getValue().length > 0) {
                Envelope.names(field.getValue()).forEach(out::keepAlive);
            }
        });
        writeEach(out, links.entrySet(), link -> {
            out.writeString(link.getKey());
            out.writeNumber(link.getValue());
        });
    }

    private static Thrown read(ByteSource in) {
        String type = in.readString();
        String message = readText(in);
        return new Thrown(
                type,
                message,
                in.readByte() == 0 ? message : readText(in),
                readEach(
                        in,
                        () -> new StackTraceElement(
                                null,
                                readText(in),
                                null,
                                in.readString(),
                                in.readString(),
                                readText(in),
                                in.readInt())),
                in.readInt(),
                readEach(in, in::readInt),
                readMap(in, in::readBytes),
                readMap(in, in::readInt));
    }

    private static <T> void writeEach(ByteSink out, Collection<T> items, Consumer<T> writer) {
        out.writeNumber(items.size());
        items.forEach(writer);
    }

    private static <T> List<T> readEach(ByteSource in, Supplier<T> reader) {
        List<T> items = new ArrayList<>();
        for (int left = in.readCount(); left > 0; left--) {
            items.add(reader.get());
        }
        return items;
    }

    private static <T> Map<String, T> readMap(ByteSource in, Supplier<T> reader) {
        Map<String, T> map = new TreeMap<>();
        for (int left = in.readCount(); left > 0; left--) {
            map.put(in.readString(), reader.get());
        }
        return map;
    }

    private static void writeText(ByteSink out, @Nullable String text) {
        out.writeByte(text == null ? 0 : 1);
        if (text != null) {
            out.writeString(text);
        }
    }

    private static @Nullable String readText(ByteSource in) {
        return in.readByte() == 0 ? null : in.readString();
    }
}
