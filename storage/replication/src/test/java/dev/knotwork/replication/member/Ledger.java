package dev.knotwork.replication.member;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.knotwork.replication.Group;
import dev.knotwork.replication.Replica;
import dev.knotwork.replication.folder.Disk;
import dev.knotwork.values.DamagedDataException;
import dev.knotwork.values.FileCheck;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;

/** A replica that lists the numbers that its entries begin with, in a file that grows and one that is replaced. */
final class Ledger implements Replica {
    static final int ENTRY_BYTES = 1024;

    final Group group;
    final AtomicReference<Exception> failNextApply = new AtomicReference<>();
    volatile long lastIndex;
    volatile boolean crashed;
    volatile boolean leading;

    /** Makes each checkpoint a new file, as the control group's is. */
    volatile boolean rewrites;

    /** Holds up each apply until it is done, as a slow disk would. */
    volatile CompletableFuture<?> disk = CompletableFuture.completedFuture(null);

    /** What it answers for an entry's number, and the numbers of which it was told that another replica answered true. */
    volatile LongPredicate takesWhole = _ -> false;

    final List<Long> saidWhole = new CopyOnWriteArrayList<>();

    private final Path data;
    private final Path head;
    private final long openedAt;
    private final List<Long> numbers = new ArrayList<>();
    private int saved;

    Ledger(Path dir, Group group) throws IOException {
        this.group = group;
        data = Files.createDirectories(dir.resolve("data")).resolve("entries");
        head = dir.resolve("head");
        if (!Files.exists(head)) {
            openedAt = -1;
            return;
        }
        Properties fields = Disk.readFields(head);
        openedAt = Long.parseLong(fields.getProperty("index"));
        saved = Integer.parseInt(fields.getProperty("count"));
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(data));
        for (int i = 0; i < saved; i++) {
            numbers.add(bytes.getLong(i * ENTRY_BYTES));
        }
    }

    /** An entry repeats its number, which serves as its checksum. Opening reads only the first of each. */
    static List<FileCheck> checks(Path dir) throws IOException {
        Path head = dir.resolve("head");
        Path data = dir.resolve("data/entries");
        if (!Files.exists(head)) {
            return List.of();
        }
        int count = Integer.parseInt(Disk.readFields(head).getProperty("count"));
        return List.of(new FileCheck(head, _ -> Disk.readFields(head)), new FileCheck(data, _ -> {
            ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(data));
            for (int at = 0; at < count * ENTRY_BYTES; at += ENTRY_BYTES) {
                if (!bytes.slice(at, ENTRY_BYTES).equals(ByteBuffer.wrap(entry(bytes.getLong(at))))) {
                    throw new DamagedDataException(data + " is damaged at " + at);
                }
            }
        }));
    }

    static byte[] entry(long number) {
        ByteBuffer entry = ByteBuffer.allocate(ENTRY_BYTES);
        while (entry.hasRemaining()) {
            entry.putLong(number);
        }
        return entry.array();
    }

    synchronized List<Long> numbers() {
        return List.copyOf(numbers);
    }

    @Override
    public long openedAt() {
        return openedAt;
    }

    @Override
    public void apply(long index, ByteBuffer entry) throws IOException {
        disk.join();
        lastIndex = index;
        add(entry);
    }

    @Override
    public boolean apply(long index, ByteBuffer entry, Path file, long offset, boolean whole) throws IOException {
        long number = entry.getLong(0);
        if (whole) {
            saidWhole.add(number);
        }
        apply(index, entry);
        return takesWhole.test(number);
    }

    private synchronized void add(ByteBuffer entry) throws IOException {
        switch (failNextApply.getAndSet(null)) {
            case IOException e -> throw e;
            case RuntimeException e -> throw e;
            case null, default -> numbers.add(entry.getLong());
        }
    }

    @Override
    public synchronized List<Part> checkpoint(long index) throws IOException {
        if (crashed) {
            throw new IOException("The process is gone");
        }
        try (var out = Files.newOutputStream(data, CREATE, APPEND)) {
            for (; saved < numbers.size(); saved++) {
                out.write(entry(numbers.get(saved)));
            }
        }
        if (rewrites) {
            Files.move(Files.copy(data, data.resolveSibling("draft")), data, StandardCopyOption.ATOMIC_MOVE);
        }
        Disk.writeFields(head, Map.of("index", index, "count", saved));
        return List.of(new Part(data, Files.size(data)), new Part(head.getFileName(), Files.size(head)));
    }

    @Override
    public void leading(long term) {
        leading = true;
    }

    @Override
    public void following() {
        leading = false;
    }

    @Override
    public void close() {}
}
