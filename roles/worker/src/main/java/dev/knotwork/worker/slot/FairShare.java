package dev.knotwork.worker.slot;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One slot's choice between runs: the one that has had least of its time, not counting time when it wanted none. */
final class FairShare {
    /** How far ahead of the others a run may get by having been quiet. */
    static final long CREDIT_NANOS = 50_000_000;

    interface Contender {
        /** How much of a slot's time it has had, first raised to a floor. */
        long share(int slot, long floor);
    }

    private final int slot;

    /** The share of the one that was chosen last, which no other may be far below. */
    private long floor;

    FairShare(int slot) {
        this.slot = slot;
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
