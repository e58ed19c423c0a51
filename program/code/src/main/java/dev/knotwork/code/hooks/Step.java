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
    /** A lasting key of commit 02897ca5 or c6f78b27, which covered more for some functions, for an {@code Offer} that only looks. */
    FORMER,
    /** The key of a note of which fields the lasting keys show, for an {@code Offer}. It holds for every caller. */
    NOTE,
    /** The key of a note of where a call's answer is, for an {@code Offer}. Only its plain code and its own inputs choose it. */
    SIBLING,
    /** What a map asks for ahead of its turn. It takes the first answer if there is one, and otherwise the draft. */
    DRAFTING,
    /** The body's outcome, under a key that only its map knows. It may read files ahead of its turn. */
    DRAFT,
    /** The key of {@link #ENTRY}, for a call whose draft is to be its first answer unless there is one. */
    ADOPTING,

    /** What {@code contain} asks for. It runs no body, and keeps the function's value or the reason why there is none. */
    CONTAINING;

    public boolean takesOffer() {
        return this == COPYING || this == RELEASED || this == FORMER || this == NOTE || this == SIBLING;
    }

    public boolean runsBody() {
        return this == ONLY || this == LASTING || this == DRAFT;
    }
}
