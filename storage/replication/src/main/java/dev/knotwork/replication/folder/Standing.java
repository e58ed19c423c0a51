package dev.knotwork.replication.folder;

/** How far a member's folder can be believed. It is stored, and becomes INTACT once the member has caught up. */
public enum Standing {
    /** As far as the member can tell, it holds all that it ever acknowledged. */
    INTACT,
    /** It was restored from a copy, or its log was cut short: what it holds is right, but the end may be missing. */
    DOUBTFUL,
    /** It began with an empty folder. */
    BLANK
}
