package dev.knotwork.worker.slot;

import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Pinned;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Shares a worker's time among users by their weights, and then among each user's runs. It does nothing while there is only
 * one user.
 *
 * <p>A user's time over their weight is how far they have been <em>served</em>, and whoever is least far goes next. A long
 * call puts its user far ahead, which pays the others back afterwards. Nobody falls more than a little behind the
 * <em>floor</em>, which follows those who have work, so time that a user did not want is not owed to them.
 *
 * <p>That alone would make a small call wait for minutes behind its own user's large runs. So a little of the time is an
 * <em>advance</em> for the lanes that have little to do, which is charged like any other.
 */
final class UserShares {
    /** All users together may be owed this much of the worker's time. */
    private static final long CREDIT_NANOS = 2_000_000_000;

    /** Beyond this, a short step of a heavy user would be lost in rounding. */
    private static final double HIGHEST_FLOOR = 1e13;

    private final int slots;
    private final int threads;
    private final Advances advances;

    /** Only the scheduler's thread uses this. */
    private final Map<String, Account> accounts = new HashMap<>();

    private volatile boolean shared;
    private volatile double floor;
    private volatile double credit;

    /** The least served of those who had work waiting at the last look. The floor does not pass them. */
    private volatile @Nullable Account neediest;

    private long lookedAt;

    interface Member extends FairShare.Contender {
        Stake stake();

        boolean hasWork();

        boolean hasLost();

        /** Whether it has so much to do that an advance would not let it finish. */
        boolean hasPlenty();
    }

    /** One lane's part in this. */
    static final class Stake {
        private volatile @Nullable Account account;
        private boolean counted;

        /** See {@link Advances}. */
        private volatile long heat = Advances.WARM_NANOS;
    }

    private final class Account {
        final FairShare[] runs = new FairShare[threads];
        volatile double weight = 1;
        volatile double served = Double.NEGATIVE_INFINITY;
        int lanes;

        Account() {
            Arrays.setAll(runs, FairShare::new);
        }
    }

    /** @param threads the slots and the reserves */
    UserShares(int slots, int threads, long now) {
        this.slots = slots;
        this.threads = threads;
        advances = new Advances(slots);
        lookedAt = now;
    }

    boolean isShared() {
        return shared;
    }

    void join(Stake stake, WorkMessage.Share share) {
        leave(stake);
        Account account = accounts.computeIfAbsent(share.user(), _ -> new Account());
        reweigh(account, share.weight());
        account.lanes++;
        stake.account = account;
        stake.counted = true;
        shared = accounts.size() > 1;
    }

    /** What a user has had beyond the floor counts at the new weight, or a moment at a tiny one would be paid for long after. */
    private void reweigh(Account account, double weight) {
        Pinned.run(this, () -> {
            if (account.served > floor && weight > account.weight) {
                account.served = floor + (account.served - floor) * account.weight / weight;
            }
            account.weight = weight;
        });
    }

    /** Its calls that are still running are charged as before. */
    void leave(Stake stake) {
        Account account = stake.account;
        if (account != null && stake.counted) {
            account.lanes--;
            stake.counted = false;
        }
    }

    /** The scheduler calls this every few milliseconds. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Every writer holds the lock.
    void look(Member[] lanes, long now) {
        Pinned.run(this, () -> {
            advances.refill(now - lookedAt);
            lookedAt = now;
            neediest = leastServed(lanes);
            Set<Account> active = new HashSet<>();
            double weight = 0;
            for (Member lane : lanes) {
                weight += active.add(accountOf(lane)) ? accountOf(lane).weight : 0;
            }
            credit = active.isEmpty() ? 0 : (double) CREDIT_NANOS * slots / weight;
            accounts.values()
                    .removeIf(account -> account.lanes == 0
                            && !active.contains(account)
                            && (active.isEmpty() || account.served <= floor - credit));
            shared = accounts.size() > 1;
            if (floor > HIGHEST_FLOOR) {
                accounts.values().forEach(account -> account.served = account.served - floor);
                floor = 0;
            }
        });
    }

    /** The lane that should have an advance now, if any. */
    <M extends Member> @Nullable M chooseForAdvance(M[] lanes, Predicate<M> eligible) {
        M chosen = coolest(lanes, Long.MAX_VALUE, eligible);
        return chosen == null || accountOf(chosen) == leastServed(lanes) ? null : chosen;
    }

    /** A lane whose steps are so few and short that they need not wait for a slot, if there is one. */
    <M extends Member> @Nullable M chooseBrief(M[] lanes) {
        return coolest(lanes, Advances.WARM_NANOS - 1, Member::hasWork);
    }

    private <M extends Member> @Nullable M coolest(M[] lanes, long mostHeat, Predicate<M> eligible) {
        M chosen = null;
        long coolest = mostHeat;
        for (M lane : lanes) {
            long heat = lane.stake().heat;
            if (heat <= coolest && advances.allow(heat) && !lane.hasPlenty() && eligible.test(lane)) {
                coolest = heat;
                chosen = lane;
            }
        }
        return chosen;
    }

    /**
     * A lane of the user whose turn it is. It is null if none of theirs is eligible, whatever the others have.
     *
     * @param lostFirst lost work goes before that user's other runs
     */
    <M extends Member> @Nullable M choose(M[] lanes, int slot, Predicate<M> eligible, boolean lostFirst, long now) {
        Account next = leastServed(lanes);
        if (neediest != next) {
            neediest = next;
        }
        if (next == null) {
            return null;
        }
        FairShare runs = next.runs[slot];
        M urgent = lostFirst ? runs.chooseUrgent(lanes, lane -> accountOf(lane) == next && lane.hasLost(), now) : null;
        return urgent != null ? urgent : runs.choose(lanes, lane -> accountOf(lane) == next && eligible.test(lane));
    }

    /** @param ranOut the lane has no more work */
    void charge(Member lane, long nanos, boolean advanced, boolean ranOut) {
        Pinned.run(this, () -> {
            Account account = accountOf(lane);
            double step = (double) nanos / account.weight;
            account.served = Math.max(account.served, floor - credit) + step;
            Account waiting = neediest;
            double limit = waiting == null ? account.served : Math.min(account.served, waiting.served);
            // It does not jump, or a moment without work would cost a user all that they are owed.
            floor = Math.max(floor, Math.min(floor + 2 * step, limit));
            Stake stake = lane.stake();
            if (advanced) {
                advances.spend(stake.heat, nanos);
            }
            stake.heat = (stake.heat + nanos) / (ranOut ? 2 : 1);
        });
    }

    private static @Nullable Account leastServed(Member[] lanes) {
        Account least = null;
        for (Member lane : lanes) {
            Account account = accountOf(lane);
            if ((least == null || account.served < least.served) && lane.hasWork()) {
                least = account;
            }
        }
        return least;
    }

    private static Account accountOf(Member lane) {
        return Objects.requireNonNull(lane.stake().account);
    }
}
