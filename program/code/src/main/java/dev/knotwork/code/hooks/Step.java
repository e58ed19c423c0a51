package dev.knotwork.code.hooks;

/**
 * A routine's place among the keys of a first answer. A step with nothing saved takes the next one's answer, so whichever
 * has one decides, and the body runs only if none has.
 */
public enum Step {
    /** An ordinary function or a lambda, which has one key. */
    ONLY,

    /** What callers ask for. It sees to it that the answer which it finds is saved as {@link #LASTING} too. */
    ENTRY,

    /** A key by the rules of release 0.1.0, of the program as it is or as it may have been. */
    RELEASED,

    /**
     * The key that harmless edits and filled caches do not change. It comes last, since programs that share it may each
     * have an answer from before it was kept.
     */
    LASTING,

    /** The same key, for an answer that is known to be saved as {@link #RELEASED}. */
    COPYING
}
