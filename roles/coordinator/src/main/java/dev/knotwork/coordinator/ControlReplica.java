package dev.knotwork.coordinator;

import dev.knotwork.coordinator.control.Control;
import dev.knotwork.coordinator.control.Ledger;
import dev.knotwork.coordinator.control.Outlook;
import dev.knotwork.protocol.Level;
import dev.knotwork.protocol.Loop;
import dev.knotwork.replication.Group;
import dev.knotwork.replication.Replica;
import dev.knotwork.values.DamagedDataException;
import dev.knotwork.values.DurableFolders;
import dev.knotwork.values.FileCheck;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Joins a {@link Control} on its loop to its Raft group, and keeps the ledger's checkpoints. A checkpoint is a file
 * named for its index: entries, each after its length, and then an end mark. The entries carry the version and
 * the checksums.
 */
final class ControlReplica implements Replica {
    private static final String PREFIX = "ledger-";
    private static final int END = 0x454E4421;

    private final Path dir;
    private final Group group;
    private final Loop loop;
    private final Control control;
    private final Ledger ledger = new Ledger();
    private final long openedAt;

    ControlReplica(Path dir, Group group, Loop loop, Control control) throws IOException {
        this.dir = DurableFolders.create(dir);
        this.group = group;
        this.loop = loop;
        this.control = control;
        openedAt = load(dir, ledger);
        Level.enter(ledger.level());
    }

    /** Applies the latest checkpoint in a folder, and returns its index, or -1 if there is none. */
    static long load(Path dir, Ledger ledger) throws IOException {
        List<Long> checkpoints = checkpoints(dir);
        if (checkpoints.isEmpty()) {
            return -1;
        }
        read(file(dir, checkpoints.getFirst()), ledger::apply);
        return checkpoints.getFirst();
    }

    Outlook outlook() {
        return Outlook.of(ledger);
    }

    @Override
    public long openedAt() {
        return openedAt;
    }

    @Override
    public void apply(long index, ByteBuffer entry) throws IOException {
        ledger.apply(entry);
        Level.enter(ledger.level());
    }

    @Override
    public void resumed(long index) {
        ledger.resumed();
    }

    @Override
    public List<Part> checkpoint(long index) throws IOException {
        Path draft = dir.resolve("draft");
        try (DataOutputStream out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(draft)))) {
            for (Iterator<byte[]> entries = ledger.snapshot().iterator(); entries.hasNext(); ) {
                byte[] entry = entries.next();
                out.writeInt(entry.length);
                out.write(entry);
            }
            out.writeInt(END);
        } catch (IOException e) {
            // On a full disk it would hold the room that a restart needs.
            Files.deleteIfExists(draft);
            throw e;
        }
        sync(draft);
        Path file = Files.move(draft, file(dir, index), StandardCopyOption.ATOMIC_MOVE);
        sync(dir);
        for (long old : checkpoints(dir).stream().skip(1).toList()) {
            Files.delete(file(dir, old));
        }
        return List.of(new Part(file, Files.size(file)));
    }

    @Override
    public void leading(long term) {
        loop.execute(() -> control.lead(term, group, ledger));
    }

    @Override
    public void following() {
        loop.execute(control::follow);
    }

    @Override
    public void close() {}

    static List<FileCheck> checks(Path dir) throws IOException {
        return checkpoints(dir).stream()
                .limit(1)
                .map(index -> file(dir, index))
                .map(file -> new FileCheck(
                        file,
                        pace -> read(file, entry -> {
                            pace.passed(entry.remaining());
                            Ledger.check(entry);
                        })))
                .toList();
    }

    private interface Entries {
        void take(ByteBuffer entry) throws IOException;
    }

    private static void read(Path file, Entries entries) throws IOException {
        try (DataInputStream in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            for (int length = in.readInt(); length != END; length = in.readInt()) {
                if (length < 0 || length > Group.MAX_ENTRY_BYTES) {
                    throw new DamagedDataException(file + " is corrupt.");
                }
                entries.take(ByteBuffer.wrap(in.readNBytes(length)));
            }
        } catch (EOFException e) {
            throw new DamagedDataException(file + " is cut short.");
        }
    }

    /** Their indexes, latest first. */
    private static List<Long> checkpoints(Path dir) throws IOException {
        try (Stream<Path> files = Files.list(dir)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.matches(PREFIX + "\\d+"))
                    .map(name -> Long.parseLong(name.substring(PREFIX.length())))
                    .sorted(Comparator.reverseOrder())
                    .toList();
        }
    }

    private static Path file(Path dir, long index) {
        return dir.resolve(PREFIX + index);
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
