package dev.knotwork.code.reads;

/** The most that some code may do with the parts of a shared value. */
enum PartUse {
    READS,
    /** It also returns one. */
    RETURNS,
    /** It may do anything. */
    KEEPS;

    PartUse or(PartUse other) {
        return compareTo(other) >= 0 ? this : other;
    }
}
