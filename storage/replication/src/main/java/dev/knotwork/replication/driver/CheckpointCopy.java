package dev.knotwork.replication.driver;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.knotwork.replication.driver.Pin.File;
import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.link.Connection.Op;
import dev.knotwork.replication.link.RaftCodec;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.values.DamagedDataException;
import dev.knotwork.values.FileCheck;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a peer's checkpoint while the group goes on. A large one takes longer than the log is kept, so the copy runs
 * in rounds: each asks for a new checkpoint and takes only the bytes that the rounds before did not, until one is so
 * short that the log will cover the rest, or they stop shrinking. A broken link resumes in the same way.
 *
 * <p>A round is the checkpoint's term, index and list of files. Then for each file the receiver names an offset, and
 * gets the bytes from there on in blocks with a CRC32C each. Those cover only the link, so after each round the receiver
 * checks what it got against the replica's own checksums.
 */
public final class CheckpointCopy {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointCopy.class);
    private static final int BLOCK_BYTES = 256 * 1024;

    /** Syncing as it goes keeps the page cache from filling, which would stall the other groups' logs. */
    private static final int SYNC_BYTES = 32 << 20;

    /** After a round that is longer than this part of the last, another would leave the member no less far behind. */
    private static final double LEAST_SHRINKING = 0.9;

    private final MemberContext context;
    private final Path dir;
    private final byte[] block = new byte[BLOCK_BYTES];

    /** For each file here, which of the peers' files it is the beginning of. */
    private final Map<Path, String> origins = new HashMap<>();

    /** The files that have passed their check, and have not changed since. */
    private final Set<Path> proven = new HashSet<>();

    private long received;

    public CheckpointCopy(MemberContext context) throws IOException {
        this.context = context;
        context.folder().discardIncoming();
        dir = context.folder().createIncomingState();
    }

    /**
     * Runs rounds until the folder holds a recent checkpoint of which every byte is proven, and returns where that is in
     * the log.
     *
     * @param least the earliest checkpoint that is of any use
     * @throws DamagedDataException if the peer's files are damaged, which it has then been told
     */
    public Position fetch(Connection link, int seat, long least) throws IOException {
        for (double last = Double.POSITIVE_INFINITY; ; ) {
            long before = received;
            Position at = round(link, seat, least);
            link.rest();
            prove(link, seat);
            long taken = received - before;
            if (taken <= context.settings().checkpointBytes() || taken > last * LEAST_SHRINKING) {
                return at;
            }
            last = (double) taken;
        }
    }

    private void prove(Connection link, int seat) throws IOException {
        Path suspect = dir;
        try {
            for (FileCheck check : context.checks().of(dir)) {
                suspect = check.file();
                if (!proven.contains(suspect)) {
                    check.reading().run(_ -> requireOpen(link));
                    proven.add(suspect);
                }
            }
        } catch (DamagedDataException e) {
            for (Path file : List.copyOf(origins.keySet())) {
                if (file.startsWith(suspect) && !proven.contains(file)) {
                    discard(file);
                }
            }
            tellOfDamage(seat, dir.relativize(suspect).toString());
            throw e;
        }
        if (!proven.containsAll(origins.keySet())) {
            throw new IOException("The checkpoint has a file that cannot be checked");
        }
    }

    /** What is proven stays so, and the next try goes on from there. */
    private static void requireOpen(Connection link) throws IOException {
        if (link.isClosed()) {
            throw new IOException("The link has closed");
        }
        link.rest();
    }

    private void tellOfDamage(int seat, String name) {
        try (Connection link = context.transport().connect(seat)) {
            context.request(link, Op.SUSPECT);
            link.out.writeUTF(name);
            link.awaitReply();
        } catch (IOException e) {
            LOG.debug("Cannot tell a peer of its damage", e);
        }
    }

    private void discard(Path file) throws IOException {
        Files.deleteIfExists(file);
        origins.remove(file);
        proven.remove(file);
    }

    public long receivedBytes() {
        return received;
    }

    private Position round(Connection link, int seat, long least) throws IOException {
        context.request(link, Op.CHECKPOINT);
        link.awaitReply();
        Position at = RaftCodec.readPosition(link.in);
        if (at.index() < least) {
            throw new IOException("The peer is no further than this member");
        }
        Map<Path, File> files = new LinkedHashMap<>();
        for (int left = link.in.readInt(); left > 0; left--) {
            File file = new File(link.in.readUTF(), seat + ":" + link.in.readUTF(), link.in.readLong());
            files.put(Pin.inside(dir, Path.of(file.name())), file);
        }
        for (Path old : List.copyOf(origins.keySet())) {
            File file = files.get(old);
            if (file == null || !file.identity().equals(origins.get(old))) {
                discard(old);
            }
        }
        checkRoom(files);
        for (var file : files.entrySet()) {
            receive(link, file.getKey(), file.getValue());
        }
        return at;
    }

    /** A copy that filled the disk would stop the other groups too. */
    private void checkRoom(Map<Path, File> files) throws IOException {
        long needed = files.entrySet().stream()
                .mapToLong(file ->
                        file.getValue().length() - file.getKey().toFile().length())
                .sum();
        if (needed + context.settings().keptBytes()
                > context.folder().path().toFile().getUsableSpace()) {
            throw new IOException("It needs " + (needed >> 20) + " MB, and the disk is too full."
                    + " Free some space, or start this coordinator on an empty folder.");
        }
    }

    private void receive(Connection link, Path path, File file) throws IOException {
        Files.createDirectories(path.resolve("..").normalize());
        origins.put(path, file.identity());
        try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
            if (channel.size() != file.length()) {
                proven.remove(path);
            }
            long at = channel.truncate(file.length()).size();
            link.out.writeLong(at);
            link.flush();
            while (at < file.length()) {
                int size = (int) Math.min(BLOCK_BYTES, file.length() - at);
                link.in.readFully(block, 0, size);
                if (link.in.readInt() != checksum(block, size)) {
                    throw new IOException(file.name() + " was damaged on the way");
                }
                for (ByteBuffer bytes = ByteBuffer.wrap(block, 0, size); bytes.hasRemaining(); ) {
                    at += channel.write(bytes, at);
                }
                received += size;
                if (at % SYNC_BYTES < size || at == file.length()) {
                    channel.force(false);
                }
                link.touch();
            }
        }
    }

    private static int checksum(byte[] bytes, int size) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, size);
        return (int) checksum.getValue();
    }

    /** The sender's side of one round. */
    static void send(Pin pin, Connection link) throws IOException {
        link.sayOk();
        RaftCodec.write(pin.at(), link.out);
        link.out.writeInt(pin.files().size());
        for (File file : pin.files()) {
            link.out.writeUTF(file.name());
            link.out.writeUTF(file.identity());
            link.out.writeLong(file.length());
        }
        byte[] block = new byte[BLOCK_BYTES];
        for (File file : pin.files()) {
            link.flush();
            link.hold();
            long from = Math.max(0, link.in.readLong());
            if (from < file.length()) {
                try (FileChannel channel = pin.open(file.name())) {
                    send(link, file, channel, from, block);
                }
            }
            link.touch();
        }
    }

    private static void send(Connection link, File file, FileChannel channel, long start, byte[] block)
            throws IOException {
        for (long from = start; from < file.length(); from += BLOCK_BYTES) {
            ByteBuffer bytes = ByteBuffer.wrap(block, 0, (int) Math.min(BLOCK_BYTES, file.length() - from));
            Pin.read(channel, from, bytes);
            link.out.write(block, 0, bytes.limit());
            link.out.writeInt(checksum(block, bytes.limit()));
            link.touch();
        }
    }
}
