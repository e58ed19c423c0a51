package dev.knotwork.replication.driver;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.knotwork.replication.Replica;
import dev.knotwork.replication.folder.Disk;
import dev.knotwork.replication.link.Codec;
import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.link.Connection.Op;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.values.DamagedDataException;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * Copies a peer's checkpoint while the group goes on. A large one takes longer than the log is kept, so the copy runs
 * in rounds: each asks for a new checkpoint and takes only the bytes that the rounds before did not, until one is so
 * short that the log will cover the rest. A broken link resumes in the same way.
 *
 * <p>A round is the checkpoint's term, index and list of files. Then for each file the receiver names an offset, and
 * gets the bytes from there on in blocks with a CRC32C each.
 */
public final class CheckpointCopy {
    private static final int BLOCK_BYTES = 256 * 1024;

    /** Syncing as it goes keeps the page cache from filling, which would stall the other groups' logs. */
    private static final int SYNC_BYTES = 32 << 20;

    private final MemberContext context;
    private final Path dir;
    private final byte[] block = new byte[BLOCK_BYTES];

    /** For each file here, which of the peers' files it is the beginning of. */
    private final Map<Path, String> origins = new HashMap<>();

    private long received;

    private record File(String name, String identity, long length) {}

    public CheckpointCopy(MemberContext context) throws IOException {
        this.context = context;
        context.folder().discardIncoming();
        dir = context.folder().createIncomingState();
    }

    /** Runs rounds until the folder holds a recent checkpoint, and returns where that is in the log. */
    public Position fetch(Connection link, int seat) throws IOException {
        while (true) {
            long before = received;
            Position at = round(link, seat);
            if (received - before <= context.settings().checkpointBytes()) {
                return at;
            }
        }
    }

    public long receivedBytes() {
        return received;
    }

    private Position round(Connection link, int seat) throws IOException {
        context.request(link, Op.CHECKPOINT);
        link.awaitReply();
        Position at = Codec.readPosition(link.in);
        Map<Path, File> files = new LinkedHashMap<>();
        for (int left = link.in.readInt(); left > 0; left--) {
            File file = new File(link.in.readUTF(), seat + ":" + link.in.readUTF(), link.in.readLong());
            files.put(inside(dir, Path.of(file.name)), file);
        }
        for (Path old : List.copyOf(origins.keySet())) {
            File file = files.get(old);
            if (file == null || !file.identity.equals(origins.get(old))) {
                Files.deleteIfExists(old);
                origins.remove(old);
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
                .mapToLong(
                        file -> file.getValue().length - file.getKey().toFile().length())
                .sum();
        if (needed + context.settings().keptBytes()
                > context.folder().path().toFile().getUsableSpace()) {
            throw new IOException("It needs " + (needed >> 20) + " MB, and the disk is too full."
                    + " Free some space, or start this coordinator on an empty folder.");
        }
    }

    private void receive(Connection link, Path path, File file) throws IOException {
        Files.createDirectories(path.resolve("..").normalize());
        origins.put(path, file.identity);
        try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
            long at = channel.truncate(file.length).size();
            link.out.writeLong(at);
            link.flush();
            while (at < file.length) {
                int size = (int) Math.min(BLOCK_BYTES, file.length - at);
                link.in.readFully(block, 0, size);
                if (link.in.readInt() != checksum(block, size)) {
                    throw new IOException(file.name + " was damaged on the way");
                }
                for (ByteBuffer bytes = ByteBuffer.wrap(block, 0, size); bytes.hasRemaining(); ) {
                    at += channel.write(bytes, at);
                }
                received += size;
                if (at % SYNC_BYTES < size || at == file.length) {
                    channel.force(false);
                }
                link.touch();
            }
        }
    }

    private static Path inside(Path dir, Path file) throws IOException {
        Path path = dir.resolve(file).normalize();
        if (!path.startsWith(dir)) {
            throw new IOException(file + " is outside the replica's folder");
        }
        return path;
    }

    private static int checksum(byte[] bytes, int size) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, size);
        return (int) checksum.getValue();
    }

    /** The sender's side of one round. It holds the files open, so the replica is free to delete them. */
    static final class Offer implements Closeable {
        private final Position at;
        private final List<File> files = new ArrayList<>();
        private final List<FileChannel> channels = new ArrayList<>();

        Offer(Position at, Path dir, List<Replica.Part> parts) throws IOException {
            this.at = at;
            try {
                for (Replica.Part part : parts) {
                    Path path = inside(dir, part.file());
                    channels.add(FileChannel.open(path));
                    if (Files.size(path) < part.length()) {
                        throw new DamagedDataException(path + " is shorter than its checkpoint says");
                    }
                    files.add(new File(dir.relativize(path).toString(), Disk.identity(path), part.length()));
                }
            } catch (IOException e) {
                close();
                throw e;
            }
        }

        void send(Connection link) throws IOException {
            link.sayOk();
            Codec.write(at, link.out);
            link.out.writeInt(files.size());
            for (File file : files) {
                link.out.writeUTF(file.name);
                link.out.writeUTF(file.identity);
                link.out.writeLong(file.length);
            }
            byte[] block = new byte[BLOCK_BYTES];
            for (int i = 0; i < files.size(); i++) {
                link.flush();
                link.hold();
                File file = files.get(i);
                for (long from = Math.max(0, link.in.readLong()); from < file.length; from += BLOCK_BYTES) {
                    ByteBuffer bytes = ByteBuffer.wrap(block, 0, (int) Math.min(BLOCK_BYTES, file.length - from));
                    while (bytes.hasRemaining()) {
                        if (channels.get(i).read(bytes, from + bytes.position()) < 0) {
                            throw new EOFException(file.name);
                        }
                    }
                    link.out.write(block, 0, bytes.limit());
                    link.out.writeInt(checksum(block, bytes.limit()));
                    link.touch();
                }
                link.touch();
            }
        }

        @Override
        public void close() throws IOException {
            for (FileChannel channel : channels) {
                channel.close();
            }
        }
    }
}
