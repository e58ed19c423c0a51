package dev.knotwork.worker.core;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * One run's calls that have just begun here or are about to, in the order in which its {@link Lane} takes them. A word
 * that is sent once a call is on a slot may come too late, so the {@link Announcer} names these beforehand.
 */
final class NextCalls {
    /** Naming a quicker call would cost a share of its own time. */
    private static final long LEAST_NANOS = 2_000_000;

    /** For each slot. */
    private static final int MOST_ASKED = 64;

    private record Queued(Call call, Attempt frame, int rank, boolean isAwaited, long number) {
        boolean isPast() {
            return frame.closed || frame.hasWaited() || call.frame != frame;
        }
    }

    private final Set<Queued> granted = new TreeSet<>(Comparator.comparingInt(Queued::rank)
            .thenComparing(queued -> !queued.isAwaited)
            .thenComparingLong(Queued::number));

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
            hasGrown |= granted.add(new Queued(call, frame, frame.rank(), isAwaited && !frame.isLost(), count++));
        }
    }

    private boolean isWorthNaming(Call call) {
        return !isTooShortToName(call.callee, outbox.now);
    }

    static boolean isTooShortToName(Callee callee, long now) {
        return callee.claimNanos(now) < LEAST_NANOS;
    }

    boolean isEmpty() {
        return granted.isEmpty() && asked.isEmpty();
    }

    /** Forgets those that ended or were given away before they came to the front. */
    void sweep() {
        granted.removeIf(Queued::isPast);
        asked.removeIf(call -> call.state != Call.State.ASKED);
    }

    /** Those that would begin within some time if every slot came free now, but for some that are known to have begun. */
    List<Call> within(long nanos, Set<Attempt> begun) {
        List<Call> next = new ArrayList<>();
        long left = nanos * slots;
        for (Iterator<Queued> each = granted.iterator(); left > 0 && each.hasNext(); ) {
            Queued queued = each.next();
            if (queued.isPast()) {
                each.remove();
            } else if (!begun.contains(queued.frame)) {
                next.add(queued.call);
                left -= Math.clamp(queued.call.callee.claimNanos(outbox.now), LEAST_NANOS, nanos);
            }
        }
        // Grants come in any order.
        for (Iterator<Call> each = asked.iterator(); left > 0 && each.hasNext() && next.size() < MOST_ASKED * slots; ) {
            Call call = each.next();
            if (call.state == Call.State.ASKED) {
                next.add(call);
            } else {
                each.remove();
            }
        }
        return next;
    }
}
