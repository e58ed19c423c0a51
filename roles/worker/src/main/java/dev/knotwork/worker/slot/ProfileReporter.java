package dev.knotwork.worker.slot;

import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.TimedCall;
import dev.knotwork.values.Pinned;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Tells the control leader what is new for each run's profile. Only the scheduler's thread may use it. */
public final class ProfileReporter {
    /** A call is told once more after this long, in case that leader was lost. */
    private static final long REPEAT_NANOS = 10_000_000_000L;

    /** What has been told of one run. */
    private static final class Told {
        long busyNanos;
        Map<TimedCall, Long> repeatAt = new HashMap<>();
    }

    private final Slots slots;
    private final Map<RunLane, Told> runs = new WeakHashMap<>();
    private long reportedAt = System.nanoTime();

    public ProfileReporter(Slots slots) {
        this.slots = slots;
    }

    public void report(Collection<RunLane> lanes, Consumer<Message> hub) {
        Map<RunLane, Long> busy = new HashMap<>();
        // In this order a step that ends meanwhile is missed until the next report, and never counted twice.
        lanes.forEach(lane -> busy.put(lane, lane.nanosOfEndedSteps()));
        slots.showSteps((strand, nanos) -> busy.computeIfPresent(strand.lane, (_, ended) -> ended + nanos));
        long now = System.nanoTime();
        busy.forEach((lane, nanos) -> report(lane, nanos, now, hub));
        reportedAt = now;
    }

    private void report(RunLane lane, long busyNanos, long now, Consumer<Message> hub) {
        Told told = runs.computeIfAbsent(lane, _ -> new Told());
        long more = Math.max(0, busyNanos - told.busyNanos);
        told.busyNanos += more;
        List<TimedCall> whole = new ArrayList<>();
        List<TimedCall> slowest = new ArrayList<>();
        for (Tally tally : lane.record.tallies()) {
            Pinned.run(tally.longest, () -> {
                whole.addAll(tally.longest.whole().all());
                tally.longest.slowest().forEach(slowest::add);
            });
        }
        Map<TimedCall, Long> before = told.repeatAt;
        told.repeatAt = new HashMap<>();
        Predicate<TimedCall> isTold = call -> {
            Long due = before.get(call);
            boolean isDue = due == null || now >= due;
            told.repeatAt.put(call, due == null ? now + REPEAT_NANOS : isDue ? Long.MAX_VALUE : due);
            return !isDue;
        };
        whole.removeIf(isTold);
        slowest.removeIf(isTold);
        if (more > 0 || !whole.isEmpty() || !slowest.isEmpty()) {
            hub.accept(new RunMessage.Timed(lane.record.run, more, now - reportedAt, first(whole), first(slowest)));
        }
    }

    /** A program with hundreds of functions must not make a message large. */
    private static List<TimedCall> first(List<TimedCall> calls) {
        return calls.stream()
                .sorted(Comparator.comparingLong(TimedCall::nanos).reversed())
                .limit(100)
                .toList();
    }
}
