package dev.knotwork.net;

import java.math.BigInteger;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The CPU time that this process could have had and that nobody used, and the time that was stolen, as Linux tells it. */
final class SpareCores {
    /** {@code /proc/stat} counts in hundredths of a second, whatever the kernel's own tick is. */
    private static final long TICK_NANOS = 10_000_000;

    private static final int STOLEN_FIELD = 8;
    private static final List<Integer> IDLE_FIELDS = List.of(4, 5);
    private static final List<Integer> USED_FIELDS = List.of(1, 2, 3, 6, 7, STOLEN_FIELD);

    private record Totals(long idle, long used, long throttlings) {}

    private final UnaryOperator<String> files;
    private long stolen;
    private long busy;
    private Totals totals = new Totals(0, 0, 0);

    /** @param files gives a file's text, which is empty if it is not there */
    SpareCores(UnaryOperator<String> files) {
        this.files = files;
    }

    /**
     * The time since the last call. There is none if the process's control group has run into its quota meanwhile. What a
     * hypervisor steals from a core that is about to wake counts as idle too, so it is at most what the other uses leave.
     */
    long takeNanos(long elapsedNanos) {
        List<String[]> cores = allowedCores();
        Totals before = totals;
        totals = new Totals(sum(cores, IDLE_FIELDS), sum(cores, USED_FIELDS), throttlings());
        long unused = cores.size() * elapsedNanos - (totals.used - before.used);
        return totals.throttlings > before.throttlings ? 0 : Math.max(0, Math.min(unused, totals.idle - before.idle));
    }

    /** The share of those cores' busy time that a hypervisor has stolen since the last call. */
    double takeStolenShare(long elapsedNanos) {
        List<String[]> cores = allowedCores();
        long stolenBefore = stolen;
        long busyBefore = busy;
        stolen = sum(cores, List.of(STOLEN_FIELD));
        busy = sum(cores, USED_FIELDS);
        // Of a nearly idle machine, it is a share of one core.
        return (double) (stolen - stolenBefore) / Math.max(elapsedNanos, busy - busyBefore);
    }

    /** How many cores it can use at once. A JVM may have been told that it has more. */
    int limit(int believed) {
        int allowed = allowedCores().size();
        return allowed == 0 ? believed : Math.min(believed, allowed);
    }

    private static long sum(List<String[]> cores, List<Integer> fields) {
        return TICK_NANOS
                * cores.stream()
                        .flatMapToLong(core -> fields.stream()
                                .filter(field -> field < core.length)
                                .mapToLong(field -> Long.parseLong(core[field])))
                        .sum();
    }

    private List<String[]> allowedCores() {
        BigInteger allowed = valuesOf("/proc/self/status", "Cpus_allowed:")
                .map(mask -> new BigInteger(mask.replace(",", ""), 16))
                .findFirst()
                .orElse(BigInteger.ZERO);
        return files.apply("/proc/stat")
                .lines()
                .filter(line -> line.startsWith("cpu") && !line.startsWith("cpu "))
                .map(line -> line.substring("cpu".length()).split(" ", -1))
                .filter(fields -> allowed.testBit(Integer.parseInt(fields[0])))
                .toList();
    }

    /** A quota may be set on any group above the process's own, in either version of control groups. */
    private long throttlings() {
        return files.apply("/proc/self/cgroup")
                .lines()
                .map(line -> line.split(":", 3))
                .filter(fields -> fields.length == 3 && (fields[1].isEmpty() || fields[1].contains("cpu")))
                .flatMap(fields -> andAbove(fields[2])
                        .map(group -> "/sys/fs/cgroup" + (fields[1].isEmpty() ? "" : "/cpu") + group + "/cpu.stat"))
                .distinct()
                .flatMap(file -> valuesOf(file, "nr_throttled "))
                .mapToLong(Long::parseLong)
                .sum();
    }

    private static Stream<String> andAbove(String group) {
        int slash = group.lastIndexOf('/');
        return slash < 0 ? Stream.of("") : Stream.concat(Stream.of(group), andAbove(group.substring(0, slash)));
    }

    private Stream<String> valuesOf(String file, String label) {
        return files.apply(file)
                .lines()
                .filter(line -> line.startsWith(label))
                .map(line -> line.substring(label.length()).strip());
    }
}
