package dev.knotwork.worker.slot;

import dev.knotwork.values.Pinned;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One slot's dealings with the {@link UserShares}: it chooses a lane by them, and charges them for the time that it gave. */
final class ShareMeter {
    /** Less than this is saved up, so that slots seldom meet at the accounts. */
    private static final long LEAST_NANOS = 1_000_000;

    private final UserShares users;
    private final int slot;
    private UserShares.@Nullable Member debtor;
    private long owed;
    private long countedUntil = Long.MIN_VALUE;
    private boolean advanced;

    ShareMeter(UserShares users, int slot) {
        this.users = users;
        this.slot = slot;
    }

    <M extends UserShares.Member> @Nullable M choose(M[] lanes, Predicate<M> eligible, boolean reserve, long now) {
        M early = users.chooseForAdvance(lanes, eligible);
        M chosen = early != null ? early : users.choose(lanes, slot, eligible, !reserve, now);
        turnTo(chosen, early != null);
        return chosen;
    }

    <M extends UserShares.Member> @Nullable M chooseBrief(M[] lanes) {
        M chosen = users.chooseBrief(lanes);
        turnTo(chosen, true);
        return chosen;
    }

    private void turnTo(UserShares.@Nullable Member lane, boolean inAdvance) {
        Pinned.run(this, () -> {
            if (lane != debtor || inAdvance != advanced) {
                settle(false);
                debtor = lane;
                advanced = inAdvance;
            }
        });
    }

    /**
     * Counts the part of a stay on the slot that has not been counted. The scheduler does so while a long one lasts.
     *
     * @param ranOut it has ended, and the lane has no more work
     */
    void count(UserShares.Member lane, long from, long to, boolean ranOut) {
        Pinned.run(this, () -> {
            if (to > countedUntil) {
                turnTo(lane, advanced && lane == debtor);
                owed += to - Math.max(from, countedUntil);
                countedUntil = to;
                if (ranOut || owed >= LEAST_NANOS) {
                    settle(ranOut);
                }
            }
        });
    }

    private void settle(boolean ranOut) {
        if (debtor != null && owed > 0) {
            users.charge(debtor, owed, advanced, ranOut);
        }
        owed = 0;
    }
}
