package dev.knotwork.store;

import dev.knotwork.store.ResultStore.Part;
import dev.knotwork.store.base.Limits;
import dev.knotwork.store.log.ResultBatch;
import dev.knotwork.values.FileCheck;
import dev.knotwork.values.Key;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Numbered keys and values, and ways to handle a store's files. */
final class Samples {
    /** So small that a few thousand results spill, merge, leave the tail, and outgrow the filters' memory and the open files. */
    static final Limits TINY = new Limits(1, 500, 200_000, 50_000, 2_000, 2, 1 << 20);

    private Samples() {}

    static Key key(long number) {
        SplittableRandom random = new SplittableRandom(number);
        return new Key(random.nextLong(), random.nextLong());
    }

    /** The usual mix: five in six have 9 bytes, and the rest 260. */
    static byte[] value(long number) {
        return ByteBuffer.allocate(number % 6 == 5 ? 260 : 9).putLong(number).array();
    }

    static ByteBuffer entry(long from, long to, long time) {
        ResultBatch batch = new ResultBatch();
        for (long number = from; number < to; number++) {
            batch.add(key(number), value(number));
        }
        return ByteBuffer.wrap(batch.finish(time)).asReadOnlyBuffer();
    }

    /** Saves results in batches of 100, each with the number of its first result as its index and its time. */
    static void fill(ResultStore store, long from, long to) throws IOException {
        for (long first = from; first < to; first += 100) {
            store.apply(first, entry(first, first + 100, first));
        }
    }

    static long diskBytes(Path dir) {
        // File, unlike Files, takes a file that has just gone for empty.
        return Stream.of(dir.toFile().listFiles()).mapToLong(File::length).sum();
    }

    /** How many files in a folder this process has open. Linux only. */
    static long openFiles(Path dir) throws IOException {
        long count = 0;
        for (File descriptor : new File("/proc/self/fd").listFiles()) {
            count += descriptor.getCanonicalFile().toPath().startsWith(dir) ? 1 : 0;
        }
        return count;
    }

    /** Does what a member that catches up does. */
    static Path copy(List<Part> parts, Path dir) throws IOException {
        Files.createDirectories(dir);
        for (Part part : parts) {
            byte[] prefix = Arrays.copyOf(Files.readAllBytes(part.file()), (int) part.length());
            Files.write(dir.resolve(part.file().getFileName()), prefix);
        }
        return dir;
    }

    /** Checks every file of the folder's last checkpoint. */
    static void verify(Path dir) throws IOException {
        for (FileCheck check : StoredFiles.checks(dir)) {
            check.reading().run(FileCheck.Pace.FULL_SPEED);
        }
    }

    /** The same, and what the store has logged since. */
    static void verify(ResultStore store, Path dir) throws IOException {
        verify(dir);
        store.log().scan((_, _, _) -> true);
    }

    static void delete(Path dir) throws IOException {
        try (Stream<Path> files = Files.walk(dir)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        }
    }
}
