package dev.knotwork.worker.slot;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One slot's choice between runs: the one that has had least of its time, not counting time when it wanted none. */
final class FairShare {
    /** How far ahead of the others a run may get by having been quiet. */
    static final long CREDIT_NANOS = 50_000_000;

    /** How long urgent work may keep a slot from every other run. A lost worker can leave minutes of it. */
    static final long URGENT_NANOS = 2_000_000_000;

    interface Contender {
        /** How much of a slot's time it has had, first raised to a floor. */
        long share(int slot, long floor);
    }

    private final int slot;

    /** The share of the one that was chosen last, which no other may be far below. */
    private long floor;

    /** Whether some run has had urgent work at every choice since {@link #urgentSince}. */
    private boolean anyUrgent;

    private long urgentSince;

    FairShare(int slot) {
        this.slot = slot;
    }

    /** Chooses among those with urgent work. It returns null if there are none, or if they must now share equally. */
    <C extends Contender> @Nullable C chooseUrgent(C[] contenders, Predicate<C> isUrgent, long now) {
        urgentSince = anyUrgent ? urgentSince : now;
        anyUrgent = false;
        for (C contender : contenders) {
            anyUrgent |= isUrgent.test(contender);
        }
        return anyUrgent && now - urgentSince < URGENT_NANOS ? choose(contenders, isUrgent) : null;
    }

    <C extends Contender> @Nullable C choose(C[] contenders, Predicate<C> eligible) {
        C chosen = null;
        long least = Long.MAX_VALUE;
        for (C contender : contenders) {
            long share = eligible.test(contender) ? contender.share(slot, floor - CREDIT_NANOS) : Long.MAX_VALUE;
            if (share < least) {
                least = share;
                chosen = contender;
            }
        }
        if (chosen != null) {
            floor = Math.max(floor, least);
        }
        return chosen;
    }
}
