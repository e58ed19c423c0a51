package dev.knotwork.worker.core;

import dev.knotwork.values.Key;
import org.jspecify.annotations.Nullable;

/** What the scheduler needs to know of a function. */
public interface Callee {
    long NOT_CONTAINED = -1;

    Key bundle();

    /** The milliseconds that a {@code contain} above it allows each call, with 0 for no limit. It can fail where its like would not. */
    default long limitOfContain() {
        return NOT_CONTAINED;
    }

    /** Whether it is what {@code contain} asks for, which goes on to look into a cycle that it meets. */
    default boolean isContaining() {
        return false;
    }

    /** Finds it again in its bundle. */
    String name();

    /** Its name for people. */
    String label();

    /** About how much of a slot's time each claim for it brings. Until one of its calls has ended, it guesses high. */
    long claimNanos(long now);

    /** Notes that some call of it was asked for twice, so that its results are worth caching. */
    void sawDuplicate();

    /** See {@link Loneness}. */
    default boolean isLone() {
        return false;
    }

    /** Changes how many of a run's requests for it have had no answer. */
    default void countUnanswered(Lane run, int change) {}

    /** Offers a saved outcome to the worker's cache. */
    void remember(Outcome outcome);

    /** The same for a small value that names no content. It is read only if the function {@link #isCaching}. */
    default void rememberSmall(Outcome value) {
        remember(value);
    }

    default boolean isCaching() {
        return true;
    }

    @Nullable
    Outcome recall(Key key);

    /** Whether {@link #recall} would give an outcome, for a key that it has lately been found to lack. */
    default boolean hasSince(Key key) {
        return recall(key) != null;
    }

    /** Reads what that will need for a key with this low half, and returns any number made from that. */
    default long prefetchToOpen(long low) {
        return 0;
    }

    default boolean acceptsFirstAnswer() {
        return false;
    }

    /** Returns null if a stamped outcome holds for this function's program, and otherwise the key to ask for. */
    default @Nullable Key keyInstead(Outcome outcome) {
        return null;
    }

    /** The stamp that an ordinary result of it would have if it were made now, if any. */
    default byte @Nullable [] stampSoFar() {
        return null;
    }

    /** Whether this function's program would turn down an ordinary result with this stamp, and may begin its own attempt at once. */
    default boolean turnsDown(Key key, byte[] stamp) {
        return false;
    }

    /** Reads what remembering a key will need, and returns any number made from that. */
    default long prefetch(Key key) {
        return 0;
    }
}
