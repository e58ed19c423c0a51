package dev.knotwork.cli.scale;

import dev.knotwork.protocol.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/** How many workers a pool should have. It grows at once, and shrinks only when that has been right for a while. */
final class Demand {
    /** A worker that is drained in such a call may have to give it up, and another then begins it anew. */
    private static final double LONG_CALL_SECONDS = 10;

    /**
     * @param prefix begins the names of the pool's workers
     * @param slots those of each
     */
    record Pool(String prefix, int slots, int least, int most, Duration linger) {}

    /** @param present the pool's workers that take calls, with those first that are most easily spared */
    record Plan(int workers, List<String> present) {}

    private record Sample(long nanos, int workers) {}

    private final Pool pool;

    /** Those of the last while that no later one has reached, so the first is the largest. */
    private final Deque<Sample> recent = new ArrayDeque<>();

    Demand(Pool pool) {
        this.pool = pool;
    }

    Plan plan(List<Status.Worker> workers, long slotsWanted, long nanos) {
        List<Status.Worker> own = workers.stream()
                .filter(worker -> isOwn(worker) && worker.slots() > 0)
                .sorted(Comparator.comparingInt(Status.Worker::mains)
                        .thenComparingDouble(Demand::longestCall)
                        .thenComparingInt(Status.Worker::liveCalls))
                .toList();
        long others = workers.stream()
                .filter(worker -> !isOwn(worker))
                .mapToLong(Status.Worker::slots)
                .sum();
        long needed = Math.max(
                Math.ceilDiv(slotsWanted - others, pool.slots),
                own.stream().filter(Demand::wouldLoseWork).count());
        // What was wanted before the first look is unknown.
        long counted = recent.isEmpty() ? Math.max(needed, own.size()) : needed;
        return new Plan(
                mostOfLate(Math.clamp(counted, pool.least, pool.most), nanos),
                own.stream().map(Status.Worker::name).toList());
    }

    private int mostOfLate(int workers, long nanos) {
        recent.removeIf(old ->
                old.workers <= workers || Duration.ofNanos(nanos - old.nanos).compareTo(pool.linger) >= 0);
        recent.addLast(new Sample(nanos, workers));
        return recent.getFirst().workers;
    }

    /** A submitted {@code main} begins anew too, and is in no call while it reads or writes. */
    private static boolean wouldLoseWork(Status.Worker worker) {
        return worker.mains() > 0 || longestCall(worker) >= LONG_CALL_SECONDS;
    }

    private boolean isOwn(Status.Worker worker) {
        return worker.name().startsWith(pool.prefix);
    }

    private static double longestCall(Status.Worker worker) {
        Status.LongestCall call = worker.longestCall();
        return call == null ? 0 : call.seconds();
    }
}
