package dev.knotwork.replication.raft;

/** Whether a member's disk knows all that the member has promised. {@link Admission} ends any doubt. */
public enum Standing {
    /** As far as the member can tell, its log or its floor covers all that it ever acknowledged. */
    INTACT,
    /** It is a copy or an old image, or its log was cut short: what it holds is right, but the end may be missing. */
    DOUBTFUL,
    /** It began with an empty folder. */
    BLANK,
    /** It was in doubt or blank and has been admitted since. Its floor covers all that it acknowledged, but its log does not yet. */
    RECOVERING;

    /** Whether its log or its floor covers all that it acknowledged. */
    public boolean isTrusted() {
        return this == INTACT || this == RECOVERING;
    }
}
