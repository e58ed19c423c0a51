package dev.knotwork.net;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** What Linux tells of the time that this process's threads run, and wait for a core. Where it tells nothing, none waits. */
final class RunQueues {
    private static final String TASKS = "/proc/self/task/";

    /** The place of the nice value in {@code /proc/self/stat}, after the command's name. */
    private static final int NICE_FIELD = 17;

    private record Times(long ran, long waited) {}

    private final SpareCores spare = new SpareCores(RunQueues::read);
    private final Descendants descendants = new Descendants();
    private Map<String, Times> threads = Map.of();
    private long scannedAt;

    /** See {@link dev.knotwork.protocol.Pulse#cores}. */
    static long cores() {
        String[] fields = statOf("self");
        return Objects.hash(
                read("/proc/sys/kernel/random/boot_id"),
                read("/proc/self/cgroup"),
                groupNamespace(),
                read("/proc/self/status")
                        .lines()
                        .filter(line -> line.startsWith("Cpus_allowed:"))
                        .toList(),
                fields.length > NICE_FIELD ? fields[NICE_FIELD] : "");
    }

    /** Containers all read the same path for their control groups, since each is the root of its own namespace. */
    private static String groupNamespace() {
        try {
            return Files.readSymbolicLink(Path.of("/proc/self/ns/cgroup")).toString();
        } catch (IOException e) {
            return "";
        }
    }

    /** The fields after the command's name. A process that has ended has only one. */
    static String[] statOf(String process) {
        String stat = read("/proc/" + process + "/stat");
        return stat.substring(stat.lastIndexOf(')') + 1).split(" ", -1);
    }

    /** How long the calling thread has waited for a core, in all. */
    static long ownWaitNanos() {
        return timesOf("/proc/thread-self").waited;
    }

    /** The share of the CPU that the process wanted which it has got, since the last call. It is 1 the first time. */
    double servedShare() {
        long now = System.nanoTime();
        Map<String, Times> before = threads;
        threads = new HashMap<>();
        long ran = 0;
        long waited = 0;
        for (String thread : Objects.requireNonNullElse(new File(TASKS).list(), new String[0])) {
            Times times = timesOf(TASKS + thread);
            threads.put(thread, times);
            Times earlier = before.getOrDefault(thread, times);
            ran += Math.max(0, times.ran - earlier.ran);
            waited += Math.max(0, times.waited - earlier.waited);
        }
        double elapsed = Math.max(1, now - scannedAt);
        scannedAt = now;
        int cores = spare.limit(Runtime.getRuntime().availableProcessors());
        long notLost = spare.takeNanos((long) elapsed) + descendants.takeNanos();
        return servedShare(ran / elapsed, waited / elapsed, notLost / elapsed, cores);
    }

    /**
     * Threads that wait behind each other for the process's own cores lack nothing. Nor does a process that wants little:
     * its loss is a share of one core. And cores that stood idle were there to be had: threads that wake together wait
     * for each other, or for a sleeping core, however free the machine is.
     *
     * @param running how many threads ran, on average
     * @param waiting how many waited
     * @param idle how many of the cores that it may use did nothing, or ran processes of its own
     */
    static double servedShare(double running, double waiting, double idle, int cores) {
        double wanted = Math.min(running + waiting, cores);
        return 1 - Math.max(0, wanted - running - idle) / Math.max(1, wanted);
    }

    /** See {@link SpareCores#takeStolenShare}. */
    double stolenShare(long elapsedNanos) {
        return spare.takeStolenShare(elapsedNanos);
    }

    /** Leaves a window out, and returns the share of a process that lacks nothing. */
    double skip() {
        threads = Map.of();
        return 1;
    }

    private static Times timesOf(String thread) {
        String[] fields = read(thread + "/schedstat").split(" ", -1);
        return fields.length < 3 ? new Times(0, 0) : new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    }

    /** It is empty for a file that is not there, as after its thread has ended. */
    static String read(String file) {
        try (InputStream in = new FileInputStream(file)) {
            return new String(in.readAllBytes(), StandardCharsets.US_ASCII);
        } catch (IOException e) {
            return "";
        }
    }
}
