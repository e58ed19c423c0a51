package dev.knotwork.replication.member;

import com.sun.management.OperatingSystemMXBean;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.replication.Group;
import dev.knotwork.replication.GroupType;
import dev.knotwork.replication.Replica;
import dev.knotwork.replication.folder.Disk;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Five coordinators and six groups in one JVM, with real sockets, TLS and syncs, and replicas that do nothing.
 * Arguments: a folder to work in, the first of ten free ports, MB/s to offer, and {@code everywhere} to do without witnesses.
 */
public final class ReplicationBenchmark {
    private static final int GROUPS = 6;
    private static final int RESULT_BYTES = 75;

    private final Map<Integer, Group> leaders = new ConcurrentHashMap<>();
    private final List<Replication> nodes = new ArrayList<>();

    public static void main(String[] args) throws Exception {
        Path dir = Files.createTempDirectory(Path.of(args[0]), "replication");
        ReplicationBenchmark benchmark = new ReplicationBenchmark();
        try {
            benchmark.run(
                    dir,
                    Integer.parseInt(args[1]),
                    Double.parseDouble(args[2]) * 1e6,
                    List.of(args).contains("everywhere"));
        } finally {
            for (Replication node : benchmark.nodes) {
                node.close();
            }
            Disk.deleteTree(dir);
        }
        System.exit(0);
    }

    private void run(Path dir, int port, double rate, boolean everywhere) throws Exception {
        Credentials credentials = Credentials.create(dir.resolve("credentials"));
        List<Address> all = IntStream.range(0, 5)
                .mapToObj(i -> new Address("127.0.0.1", port + 2 * i))
                .toList();
        SequencedMap<String, GroupType> groups = new LinkedHashMap<>();
        IntStream.range(0, GROUPS).forEach(i -> {
            Replica.Factory sinks = (folder, group) -> new Sink(i, group);
            groups.put(
                    "g" + i,
                    new GroupType(
                            i == 0 || everywhere ? sinks : Replica.Factory.onMajority(sinks),
                            _ -> List.of(),
                            () -> true));
        });
        long start = System.nanoTime();
        for (Address address : all) {
            nodes.add(Replication.start(
                    address, address, all, dir.resolve("n" + address.port()), credentials, groups, "none", () -> {}));
        }
        awaitLeaders();
        System.out.printf("formed in %.2f s%n", seconds(start));
        Thread.sleep(3000);

        load(50_000, rate, 10, false);
        for (int size : new int[] {50_000, 128_000, 300_000}) {
            load(size, rate, 5, true);
        }
        lone(5000, false);
        lone(5000, true);

        Thread.sleep(2000);
        long cpu = cpuNanos();
        Thread.sleep(5000);
        System.out.printf("idle: %.1f%% of a core for all five%n", (cpuNanos() - cpu) / 5e7);
    }

    private void awaitLeaders() throws InterruptedException {
        while (leaders.size() < GROUPS) {
            Thread.sleep(1);
        }
    }

    /** Each shard's leader appends at an even pace, with at most four entries under way. */
    private void load(int size, double rate, int duration, boolean print) throws InterruptedException {
        byte[] entry = new byte[size];
        new Random(1).nextBytes(entry);
        long gap = (long) (1e9 * size * (GROUPS - 1) / rate);
        int count = (int) (duration * 1e9 / gap);
        long[] latencies = new long[count * (GROUPS - 1)];
        long cpu = cpuNanos();
        long start = System.nanoTime();
        List<Thread> threads = IntStream.range(1, GROUPS)
                .mapToObj(shard -> Thread.ofPlatform().start(() -> {
                    CompletableFuture<?>[] window = new CompletableFuture<?>[4];
                    Arrays.fill(window, CompletableFuture.completedFuture(null));
                    for (int i = 0; i < count; i++) {
                        window[i % window.length].join();
                        LockSupport.parkNanos(start + i * gap + shard * gap / GROUPS - System.nanoTime());
                        int slot = (shard - 1) * count + i;
                        long sent = System.nanoTime();
                        window[i % window.length] = leaders.get(shard)
                                .append(entry)
                                .thenRun(() -> latencies[slot] = System.nanoTime() - sent);
                    }
                    CompletableFuture.allOf(window).join();
                }))
                .toList();
        for (Thread thread : threads) {
            thread.join();
        }
        double bytes = (double) size * latencies.length;
        if (print) {
            System.out.printf(
                    "%d KB entries: %.0f MB/s, %.2f us of CPU per %d-byte result, %s%n",
                    size / 1000,
                    bytes / seconds(start) / 1e6,
                    (cpuNanos() - cpu) / 1e3 / (bytes / RESULT_BYTES),
                    RESULT_BYTES,
                    spread(latencies));
        }
    }

    private void lone(int count, boolean print) {
        long[] latencies = new long[count];
        long cpu = cpuNanos();
        for (int i = 0; i < count; i++) {
            long sent = System.nanoTime();
            leaders.get(1).append(new byte[100]).join();
            latencies[i] = System.nanoTime() - sent;
        }
        if (print) {
            System.out.printf(
                    "lone 100-byte entries: %.2f ms of CPU each, %s%n",
                    (cpuNanos() - cpu) / 1e6 / count, spread(latencies));
        }
    }

    private static String spread(long[] nanos) {
        Arrays.sort(nanos);
        return "median %.2f ms, p99 %.2f ms, max %.0f ms"
                .formatted(
                        nanos[nanos.length / 2] / 1e6,
                        nanos[nanos.length * 99 / 100] / 1e6,
                        nanos[nanos.length - 1] / 1e6);
    }

    private static double seconds(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    private static long cpuNanos() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    }

    private final class Sink implements Replica {
        private final int number;
        private final Group group;

        Sink(int number, Group group) {
            this.number = number;
            this.group = group;
        }

        @Override
        public long openedAt() {
            return -1;
        }

        @Override
        public void apply(long index, ByteBuffer entry) {}

        @Override
        public List<Part> checkpoint(long index) {
            return List.of();
        }

        @Override
        public void leading(long term) {
            leaders.put(number, group);
        }

        @Override
        public void following() {
            leaders.remove(number, group);
        }

        @Override
        public void close() {}
    }
}
