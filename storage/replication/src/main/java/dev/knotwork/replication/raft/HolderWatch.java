package dev.knotwork.replication.raft;

/**
 * Tells a leader whether the holders keep up, and so to how many witnesses it must send entries.
 *
 * <p>One can stand in for a holder that is only slow, and a second would add to the load of machines that are busy enough.
 * All are used if a holder is lost or far behind, so that none has much to catch up with if another member fails. So they
 * are if commits wait although one stands in.
 */
final class HolderWatch {
    private final Lag slow;
    private final Lag lost;
    private final Lag commits;

    /** Whether some index follows the log's end closely. */
    private static final class Lag {
        final int limitMillis;
        long awaitedIndex;
        long awaitedSince;
        long laggedAt;

        Lag(int limitMillis, long laggedAt) {
            this.limitMillis = limitMillis;
            this.laggedAt = laggedAt;
        }

        void review(long now, long reached, long last) {
            if (reached >= awaitedIndex) {
                awaitedIndex = last;
                awaitedSince = now;
            } else if (now - awaitedSince >= limitMillis) {
                laggedAt = now;
            }
        }
    }

    /** A new leader knows nothing of the holders, and was probably elected because one has failed. */
    HolderWatch(long now) {
        slow = new Lag(Timing.HOLDER_LAG_MILLIS, now);
        lost = new Lag(Timing.STAND_IN_MILLIS, now);
        commits = new Lag(Timing.HOLDER_LAG_MILLIS, now - Timing.ALL_STAND_IN_MILLIS);
    }

    /** @param held how far all the holders have synced the log, which ends at {@code last} */
    void review(long now, long held, long commit, long last) {
        commits.review(now, needsOneWitness(now) ? commit : Long.MAX_VALUE, last);
        slow.review(now, held, last);
        lost.review(now, held, last);
    }

    void mayBeSlow(long now) {
        slow.laggedAt = now;
    }

    void lost(long now) {
        slow.laggedAt = now;
        lost.laggedAt = now;
    }

    boolean needsOneWitness(long now) {
        return !haveKeptUpFor(Timing.STAND_IN_MILLIS, now);
    }

    boolean needsAllWitnesses(long now) {
        return now - lost.laggedAt < Timing.STAND_IN_MILLIS
                || (needsOneWitness(now) && now - commits.laggedAt < Timing.ALL_STAND_IN_MILLIS);
    }

    boolean haveKeptUpFor(long millis, long now) {
        return now - slow.laggedAt >= millis;
    }
}
