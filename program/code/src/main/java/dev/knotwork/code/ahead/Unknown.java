package dev.knotwork.code.ahead;

import org.jspecify.annotations.Nullable;

/** A value that cannot be worked out before a call has been answered. */
final class Unknown {
    /** A call's result, or a number. It is none of the objects that the interpreter knows. */
    static final Unknown VALUE = new Unknown();

    /** If it is a reference, it may be any object that these reach. A write through it spoils those. */
    final @Nullable Object[] sources;

    Unknown(@Nullable Object... sources) {
        this.sources = sources;
    }

    /** What is left of a value of some {@link Kinds kind} that was read out of an object. */
    static Unknown outOf(Object source, char kind) {
        return kind != 'L' ? VALUE : source instanceof Unknown same ? same : new Unknown(source);
    }

    /** A value that stands for both. It is the first itself if that already does. */
    static @Nullable Object either(@Nullable Object first, @Nullable Object second) {
        if (first == second || (first instanceof Long bits && bits.equals(second))) {
            return first;
        }
        if (first instanceof Unknown known && (isPlain(second) || known.has(second))) {
            return first;
        }
        return isPlain(first) && isPlain(second) ? VALUE : new Unknown(first, second);
    }

    private static boolean isPlain(@Nullable Object value) {
        return value == null || value == VALUE || value instanceof Long || value instanceof String;
    }

    private boolean has(@Nullable Object value) {
        for (Object source : sources) {
            if (source == value) {
                return true;
            }
        }
        return false;
    }

    static boolean isAmong(@Nullable Object[] values) {
        for (Object value : values) {
            if (value instanceof Unknown) {
                return true;
            }
        }
        return false;
    }
}
