package dev.knotwork.replication.raft;

/** How far a member has come: the last index that is on its disk, and the last that it has applied. */
public record Progress(long synced, long applied) {
    /** Stands for a follower that is not answering. */
    public static final Progress NONE = new Progress(0, 0);

    public boolean reaches(Progress other) {
        return synced >= other.synced && applied >= other.applied;
    }
}
