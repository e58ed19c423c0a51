package dev.knotwork.replication.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.replication.raft.Entry;
import dev.knotwork.replication.raft.Position;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the log of a folder in format 1, which Apache Ratis wrote, and leaves the original as it is.
 *
 * <p>A file there is eight bytes of header and then records: a varint size, a protobuf message, and a CRC32C of both.
 * The message has the term in field 1, the index in field 2, and our entry in field 1 of its field 3. Ratis's own
 * entries lack field 3, and become empty ones. The last file may end in zeros.
 */
final class RatisLog {
    private static final Pattern SEGMENT = Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-\\d+)?");
    private static final int HEADER_BYTES = 8;
    private static final int VARINT = 0;

    private final Path current;

    RatisLog(Path memberDir) {
        UUID group = UUID.nameUUIDFromBytes(memberDir.getFileName().toString().getBytes(UTF_8));
        current = root(memberDir).resolve(group.toString()).resolve("current");
    }

    static Path root(Path memberDir) {
        return memberDir.resolve("log");
    }

    /** The term, or 0 if a full disk left its file empty. The vote is not needed, since a member that starts spends it. */
    long term() throws IOException {
        Properties fields = new Properties();
        fields.load(new StringReader(new String(Disk.readRequired(current.resolve("raft-meta")), UTF_8)));
        try {
            return Long.parseLong(fields.getProperty("term", "0"));
        } catch (NumberFormatException e) {
            return 0;
        }
    }

    /** Writes each file in the present form, and returns whether all ended soundly. */
    boolean convertTo(Path dir, Position checkpoint) throws IOException {
        boolean sound = true;
        for (Path file : Disk.list(current)) {
            Matcher name = SEGMENT.matcher(file.getFileName().toString());
            if (name.matches()) {
                ByteArrayOutputStream out = new ByteArrayOutputStream();
                sound &= convert(Files.readAllBytes(file), out);
                Files.write(LogFiles.file(dir, Long.parseLong(name.group(1))), out.toByteArray());
            }
        }
        if (LogFiles.list(dir).isEmpty()) {
            LogFiles.create(dir, checkpoint.index() + 1);
        }
        return sound;
    }

    private static boolean convert(byte[] bytes, ByteArrayOutputStream out) {
        ByteBuffer in = ByteBuffer.wrap(bytes).position(Math.min(HEADER_BYTES, bytes.length));
        for (ByteBuffer message; (message = nextMessage(in)) != null; ) {
            ByteBuffer payload = field(field(message, 3), 1);
            byte[] data = new byte[payload.remaining()];
            payload.get(data);
            out.writeBytes(
                    EntryRecords.header(new Entry(varint(field(message, 1)), varint(field(message, 2)), data), data));
            out.writeBytes(data);
        }
        return IntStream.range(in.position(), bytes.length).allMatch(at -> bytes[at] == 0);
    }

    /** Returns null, and stays where it was, unless a sound record is next. */
    private static @Nullable ByteBuffer nextMessage(ByteBuffer in) {
        int start = in.position();
        long size = varint(in);
        if (size > 0 && size <= in.remaining() - Integer.BYTES) {
            int end = in.position() + (int) size;
            if (in.getInt(end) == EntryRecords.checksum(in.array(), in.arrayOffset() + start, end - start)) {
                ByteBuffer message = in.slice(in.position(), (int) size);
                in.position(end + Integer.BYTES);
                return message;
            }
        }
        in.position(start);
        return null;
    }

    /** The bytes of a field's value, or none if it is absent. Every field here is a varint or has a length. */
    private static ByteBuffer field(ByteBuffer message, int number) {
        for (ByteBuffer in = message.slice(); in.hasRemaining(); ) {
            long tag = varint(in);
            int start = in.position();
            long value = varint(in);
            if ((tag & 7) != VARINT) {
                start = in.position();
                in.position(start + (int) value);
            }
            if (tag >>> 3 == number) {
                return in.slice(start, in.position() - start);
            }
        }
        return ByteBuffer.allocate(0);
    }

    private static long varint(ByteBuffer in) {
        long value = 0;
        for (int shift = 0; in.hasRemaining() && shift < Long.SIZE; shift += 7) {
            byte next = in.get();
            value |= (next & 0x7fL) << shift;
            if (next >= 0) {
                break;
            }
        }
        return value;
    }
}
