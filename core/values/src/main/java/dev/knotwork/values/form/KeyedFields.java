package dev.knotwork.values.form;

import dev.knotwork.Ref;
import dev.knotwork.values.content.ByteSink;
import dev.knotwork.values.content.ByteSource;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Envelope;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which of a class's fields a key shows. An edit elsewhere can change that, so it is saved beside a function's first answers.
 *
 * @param shape tells versions of the class apart that have other fields
 * @param roles how each field is written
 * @param listed the fields that are on the program's list of caches
 */
public record KeyedFields(String type, int shape, String roles, List<String> listed) {
    static KeyedFields of(ObjectForm form) {
        String roles = form.layout.entries.stream()
                .map(entry -> entry.role() + (form.contents.isUnseen(entry.member()) ? " unseen" : ""))
                .collect(Collectors.joining(","));
        return new KeyedFields(form.type.getName(), form.shape(), roles, form.listedCaches);
    }

    /** A constant's digest holds the names of its {@code Ref}s, which show {@link SplitPoints} in some programs. */
    static KeyedFields ofRefInConstant(Values values) {
        return new KeyedFields(Ref.class.getName(), 0, values.program.usesParallelStreams() ? "split" : "", List.of());
    }

    public byte[] toBytes() {
        ByteSink out = new ByteSink(null, Envelope.VALUE, ChunkStore.MAX_BYTES);
        out.writeString(type);
        out.writeNumber(shape);
        out.writeString(roles);
        out.writeNumber(listed.size());
        listed.forEach(out::writeString);
        return out.finish();
    }

    public static KeyedFields read(byte[] bytes) {
        ByteSource in = new ByteSource(bytes);
        return new KeyedFields(
                in.readString(),
                in.readInt(),
                in.readString(),
                Stream.generate(in::readString).limit(in.readCount()).toList());
    }
}
