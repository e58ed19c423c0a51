package dev.knotwork.worker.core;

import dev.knotwork.protocol.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One run's calls that have just begun here or are claimed, in about the order in which its {@link Lane} takes them. A word
 * that is sent once a call is on a slot may come too late, or go to a hub that is frozen. So the {@link Announcer} names these
 * as they are claimed, and the order only ranks them.
 */
final class NextCalls {
    /** Naming a quicker call would cost a share of its own time. */
    private static final long LEAST_NANOS = 2_000_000;

    private static final int STEPS_OF_A_LEVEL = 4;

    /** For each slot. */
    private static final int MOST = 96;

    private record Place(Call call, int rank, boolean isAwaited, long number) {}

    private static final Comparator<Place> ORDER = Comparator.comparingInt(Place::rank)
            .thenComparing(place -> !place.isAwaited)
            .thenComparingLong(Place::number);

    private record Queued(Place place, Attempt frame) {
        boolean isPast() {
            return frame.closed || frame.hasWaited() || place.call.frame != frame;
        }
    }

    private final List<Queued> granted = new ArrayList<>();
    private final Set<Call> asked = new LinkedHashSet<>();
    private final Outbox outbox;
    private final int slots;
    private long count;

    /** A call has been added since this was last reset. */
    boolean hasGrown;

    NextCalls(Outbox outbox, int slots) {
        this.outbox = outbox;
        this.slots = slots;
    }

    void asked(Call call) {
        if (isWorthNaming(call)) {
            hasGrown |= asked.add(call);
        }
    }

    void queued(Call call, Attempt frame, boolean isAwaited) {
        if (isWorthNaming(call)) {
            hasGrown |= granted.add(
                    new Queued(new Place(call, frame.rank(), isAwaited && !frame.isLost(), count++), frame));
        }
    }

    /** A call on a slot that is not listed shows that its function has turned out long since. Others of it may be queued. */
    void listLatecomers(WorkerRun run, Set<Attempt> onSlots) {
        if (onSlots.isEmpty() || run.calls.size() > Calls.SAMPLE) {
            return;
        }
        Set<Attempt> listed = granted.stream().map(Queued::frame).collect(Collectors.toSet());
        Predicate<Attempt> isMissing = frame -> {
            Call call = listed.contains(frame) || frame.closed || frame.hasWaited() ? null : frame.call();
            return call != null && isWorthNaming(call);
        };
        if (onSlots.stream().noneMatch(isMissing)) {
            return;
        }
        run.calls.rows.expand(rows -> rows.run == run
                && IntStream.range(0, rows.next)
                        .anyMatch(row -> rows.isOpen(row) && !isTooShortToName(rows.callee(row), outbox.now)));
        for (Call call : run.calls.all()) {
            Attempt frame = call.frame;
            if (frame != null && frame.run == run && isMissing.test(frame)) {
                queued(call, frame, false);
            }
        }
    }

    private boolean isWorthNaming(Call call) {
        // No call ends during a descent, so its function's length is still only a high guess.
        boolean isLevel = call.run.keepsDescending() && call.run.stepNanos() < LEAST_NANOS / STEPS_OF_A_LEVEL;
        return !isLevel && !isTooShortToName(call.callee, outbox.now);
    }

    static boolean isTooShortToName(Callee callee, long now) {
        return callee.claimNanos(now) < LEAST_NANOS;
    }

    boolean isEmpty() {
        return granted.isEmpty() && asked.isEmpty();
    }

    private void sweep() {
        granted.removeIf(Queued::isPast);
        asked.removeIf(call -> call.state != Call.State.ASKED);
    }

    /** Each with how long it would wait if every slot came free now, but for some that are known to have begun. */
    Map<Call, Long> waits(Set<Attempt> begun) {
        sweep();
        Stream<Place> places = Stream.concat(
                granted.stream().filter(queued -> !begun.contains(queued.frame)).map(queued -> queued.place),
                asked.stream().map(NextCalls::likelyPlace));
        Map<Call, Long> waits = new LinkedHashMap<>();
        long work = 0;
        for (Place place : places.sorted(ORDER).limit((long) MOST * slots).toList()) {
            // One that has been moved up is listed again, and its old place no longer holds.
            if (waits.putIfAbsent(place.call, work / slots) == null) {
                work += Math.max(place.call.callee.claimNanos(outbox.now), LEAST_NANOS);
            }
        }
        return waits;
    }

    /** Where a call will go once it is granted. What a lost call needs passes most of those that are queued. */
    private static Place likelyPlace(Call call) {
        Request waiter = call.isWanted() ? call.waiter(0) : null;
        Lineage above = waiter == null ? null : waiter.frame.lineage;
        boolean isAwaited = waiter != null && waiter.waiter() == Request.Waiter.BODY;
        return new Place(call, above == null ? Task.NEW : above.rank(), isAwaited && above == null, Long.MAX_VALUE);
    }
}
