package dev.knotwork.replication;

/** How far a member has come: the last index that is on its disk, and the last that it has applied. */
record Progress(long synced, long applied) {
    /** Stands for a follower that is not answering. */
    static final Progress NONE = new Progress(0, 0);

    boolean reaches(Progress other) {
        return synced >= other.synced && applied >= other.applied;
    }

    long total() {
        return synced + applied;
    }
}
