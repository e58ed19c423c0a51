package dev.knotwork.replication.raft;

/** Tells a leader whether the holders keep up, and so whether it must send entries to the witnesses. */
final class HolderWatch {
    private long awaitedIndex;
    private long awaitedSince;
    private long laggedAt;

    /** A new leader knows nothing of the holders, and was probably elected because one has failed. */
    HolderWatch(long now) {
        awaitedSince = now;
        laggedAt = now;
    }

    /** @param held how far all the holders have synced the log, which ends at {@code last} */
    void review(long now, long held, long last) {
        if (held >= awaitedIndex) {
            awaitedIndex = last;
            awaitedSince = now;
        } else if (now - awaitedSince >= Timing.HOLDER_LAG_MILLIS) {
            laggedAt = now;
        }
    }

    void lagged(long now) {
        laggedAt = now;
    }

    boolean haveKeptUpFor(long millis, long now) {
        return now - laggedAt >= millis;
    }
}
