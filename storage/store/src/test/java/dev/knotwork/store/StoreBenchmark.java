package dev.knotwork.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.sun.management.OperatingSystemMXBean;
import dev.knotwork.store.forget.Directives;
import dev.knotwork.store.log.ResultBatch;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** Loads a store in ten stages, and reports its rate, the cost of reads, its memory and its restart. Linux only. */
public final class StoreBenchmark {
    private static final int BATCH = 2_000;
    private static final int CHECKPOINT_EVERY = 2_000_000;
    private static final int CLAIMED_AHEAD = 40_000;
    private static final int STAGES = 10;

    /** With {@code -Dfollow=true} it applies as a follower does, which has the leader's word that all records win. */
    private static final boolean FOLLOWS = Boolean.getBoolean("follow");

    private final Path dir;
    private final boolean small;
    private final long memoryBytes;
    private final long filterBytes;
    private final SplittableRandom random = new SplittableRandom();
    private final long seed = random.nextLong();
    private ResultStore store;
    private long saved;

    private StoreBenchmark(Path dir, boolean small, long memoryBytes, long filterBytes) throws IOException {
        this.filterBytes = filterBytes;
        this.dir = dir;
        this.small = small;
        this.memoryBytes = memoryBytes;
        store = open();
    }

    /** As a coordinator does, it maps the filters that are over their budget, unless {@code -DmappedMiB=0} is given. */
    private ResultStore open() throws IOException {
        return ResultStore.open(dir, memoryBytes, filterBytes, Long.getLong("mappedMiB", 1 << 20) << 20);
    }

    public static void main(String[] args) throws IOException {
        if (args.length != 5 || !(args[2].equals("small") || args[2].equals("mixed"))) {
            System.err.println(
                    "Usage: StoreBenchmark PARENT_FOLDER MILLIONS_OF_RESULTS small|mixed RECENT_MIB FILTER_MIB");
            System.exit(2);
        }
        Path dir = Files.createTempDirectory(Path.of(args[0]), "store");
        try {
            new StoreBenchmark(
                            dir, args[2].equals("small"), Long.parseLong(args[3]) << 20, Long.parseLong(args[4]) << 20)
                    .run(Long.parseLong(args[1]) * 1_000_000);
        } finally {
            Samples.delete(dir);
        }
    }

    private void run(long results) throws IOException {
        long emptyBytes = residentBytes();
        System.out.println("Costs are in ns of CPU for each result or read, and the worst pauses in ms.");
        System.out.println(
                "millions  M/s  claim  apply  all-CPU  worst-apply  worst-checkpoint  miss  miss-in-100  recent    old  RAM-MiB  disk-MiB  files");
        for (int stage = 1; stage <= STAGES; stage++) {
            load(results * stage / STAGES);
            System.out.printf(
                    " %5d %12d %7d %6d %8d %9d %6d%n",
                    read(saved, Long.MAX_VALUE, 2_000_000),
                    missInBatches(),
                    read(Math.max(0, saved - 200_000), saved, 500_000),
                    read(0, saved / 2, 100_000),
                    (residentBytes() - emptyBytes) >> 20,
                    Samples.diskBytes(dir) >> 20,
                    Samples.openFiles(dir));
        }

        store.checkpoint(saved);
        store.close();
        long start = System.nanoTime();
        store = open();
        System.out.printf("Restart: %d ms%n", NANOSECONDS.toMillis(System.nanoTime() - start));
        read(0, saved, 100_000);
        forgetAll();
        store.close();
    }

    private void forgetAll() throws IOException {
        long start = System.nanoTime();
        long index = saved;
        for (byte[] entry : Directives.forgetting(1, Long.MAX_VALUE, Set.of())) {
            store.apply(++index, ByteBuffer.wrap(entry));
        }
        store.checkpoint(index);
        System.out.printf(
                "Cutting all: %d ms, and %d results are left%n",
                NANOSECONDS.toMillis(System.nanoTime() - start), store.count());
    }

    private void load(long target) throws IOException {
        ResultBatch batch = new ResultBatch();
        long count = target - saved;
        long claimNanos = 0;
        long applyNanos = 0;
        long worstApply = 0;
        long worstCheckpoint = 0;
        long startCpu = cpuNanos();
        long start = System.nanoTime();
        while (saved < target) {
            claimNanos += FOLLOWS ? 0 : claim(saved + CLAIMED_AHEAD);
            for (int i = 0; i < BATCH; i++, saved++) {
                batch.add(key(saved), value(saved));
            }
            ByteBuffer entry =
                    ByteBuffer.wrap(batch.finish(System.currentTimeMillis())).asReadOnlyBuffer();
            long before = System.nanoTime();
            applyNanos -= threadCpuNanos();
            if (!store.apply(saved, entry, null, FOLLOWS).isEmpty()) {
                throw new AssertionError("A new key lost");
            }
            applyNanos += threadCpuNanos();
            long after = System.nanoTime();
            worstApply = Math.max(worstApply, after - before);
            if (saved % CHECKPOINT_EVERY == 0) {
                store.checkpoint(saved);
                worstCheckpoint = Math.max(worstCheckpoint, System.nanoTime() - after);
            }
        }
        System.out.printf(
                "%8d %4.2f %6d %6d %8d %12d %17d",
                saved / 1_000_000,
                count * 1e3 / (System.nanoTime() - start),
                claimNanos / count,
                applyNanos / count,
                (cpuNanos() - startCpu) / count,
                NANOSECONDS.toMillis(worstApply),
                NANOSECONDS.toMillis(worstCheckpoint));
    }

    /** Screens the keys of a batch as a leader does when they are claimed, and gives the time. */
    private long claim(long first) throws IOException {
        List<Key> keys =
                LongStream.range(first, first + BATCH).mapToObj(this::key).toList();
        long start = threadCpuNanos();
        for (int from = 0; from < BATCH; from += Sighting.MOST_KEYS) {
            Sighting seen = store.screen(keys.subList(from, Math.min(BATCH, from + Sighting.MOST_KEYS)));
            for (long rest = seen.older(); rest != 0; rest &= rest - 1) {
                if (store.get(keys.get(from + Long.numberOfTrailingZeros(rest))) != null) {
                    throw new AssertionError("An absent key has a value");
                }
            }
        }
        return threadCpuNanos() - start;
    }

    /** Reads and checks random results from a range of numbers, and gives the mean time. */
    private long read(long from, long to, int count) throws IOException {
        long start = threadCpuNanos();
        for (int i = 0; i < count; i++) {
            long number = random.nextLong(from, to);
            if (!Arrays.equals(store.get(key(number)), number < saved ? value(number) : null)) {
                throw new AssertionError("Wrong answer for result " + number);
            }
        }
        return (threadCpuNanos() - start) / count;
    }

    private long missInBatches() throws IOException {
        int batches = 20_000;
        Key[] keys = new Key[Sighting.MOST_KEYS];
        long start = threadCpuNanos();
        for (int i = 0; i < batches; i++) {
            Arrays.setAll(keys, _ -> key(random.nextLong(saved, Long.MAX_VALUE)));
            store.screen(Arrays.asList(keys));
            for (Key key : keys) {
                if (store.get(key) != null) {
                    throw new AssertionError("An absent key has a value");
                }
            }
        }
        return (threadCpuNanos() - start) / batches / keys.length;
    }

    private Key key(long number) {
        return Samples.key(seed + number);
    }

    private byte[] value(long number) {
        return small ? ByteBuffer.allocate(4).putInt((int) number).array() : Samples.value(number);
    }

    private static long threadCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static long cpuNanos() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    }

    /** The whole process but for the page cache, so run it with a fixed heap that is touched at the start. */
    private static long residentBytes() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("RssAnon:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                .sum();
    }
}
