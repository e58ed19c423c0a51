package dev.knotwork.replication.driver;

import dev.knotwork.replication.Replica;
import dev.knotwork.replication.folder.Disk;
import dev.knotwork.replication.folder.MemberFolder;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.values.DamagedDataException;
import dev.knotwork.values.DiskReserve;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A member's checkpoint, held for somebody to read. Its files have second names, so the replica is free to delete them. */
public final class Pin implements Closeable {
    /** @param identity tells it from another file of the same name */
    public record File(String name, String identity, long length) {}

    private final long cluster;
    private final Position at;
    private final Path dir;
    private final Path links;
    private final List<File> files = new ArrayList<>();

    Pin(long cluster, Position at, Path dir, List<Replica.Part> parts) throws IOException {
        this.cluster = cluster;
        this.at = at;
        this.dir = dir;
        links = Files.createTempDirectory(Files.createDirectories(MemberFolder.offers(dir)), "");
        try {
            for (Replica.Part part : parts) {
                Path path = inside(dir, part.file());
                if (Files.notExists(path) || Files.size(path) < part.length()) {
                    throw new DamagedDataException(path + " is missing, or shorter than its checkpoint says");
                }
                Path link = links.resolve(dir.relativize(path));
                Files.createDirectories(link.resolve("..").normalize());
                Files.createLink(link, path);
                files.add(new File(dir.relativize(path).toString(), Disk.identity(path), part.length()));
            }
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    static Path inside(Path dir, Path file) throws IOException {
        Path path = dir.resolve(file).normalize();
        if (!path.startsWith(dir)) {
            throw new IOException(file + " is outside the replica's folder");
        }
        return path;
    }

    public long cluster() {
        return cluster;
    }

    public Position at() {
        return at;
    }

    public List<File> files() {
        return files;
    }

    /** A folder that has just this checkpoint. */
    public Path dir() {
        return links;
    }

    /** Whether the disk is nearly short, and would have much more room without this pin, as after a forgetting. */
    public boolean crowdsDisk() {
        long reserve = DiskReserve.of(dir.toFile().getTotalSpace());
        return dir.toFile().getUsableSpace() < 3 * reserve
                && files.stream()
                                .filter(file -> Files.notExists(dir.resolve(file.name)))
                                .mapToLong(File::length)
                                .sum()
                        > reserve;
    }

    public FileChannel open(String name) throws IOException {
        return FileChannel.open(inside(links, Path.of(name)));
    }

    /** Fills the buffer from its start. */
    public static void read(FileChannel channel, long from, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            if (channel.read(bytes, from + bytes.position()) < 0) {
                throw new EOFException("A file ends before its checkpoint says");
            }
        }
    }

    @Override
    public void close() throws IOException {
        Disk.deleteTree(links);
    }
}
