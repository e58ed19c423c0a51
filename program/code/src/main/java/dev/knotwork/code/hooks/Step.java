package dev.knotwork.code.hooks;

/** A routine's place among the keys of a first answer. */
public enum Step {
    /** An ordinary function or a lambda, which has one key. */
    ONLY,
    /** What callers ask for. It runs no body, and takes the answer of one of the other steps. */
    ENTRY,
    /** The key that harmless edits and filled caches do not change, under which the body runs. */
    LASTING,
    /** The same key, for an {@code Offer} of an answer that was found elsewhere. */
    COPYING,
    /** A key that an earlier release may have used, for an {@code Offer} that only looks. */
    RELEASED,
    /** The key of a note of which fields the lasting keys show, for an {@code Offer}. It holds for every caller. */
    NOTE;

    public boolean runsBody() {
        return this == ONLY || this == LASTING;
    }
}
