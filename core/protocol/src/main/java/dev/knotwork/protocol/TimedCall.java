package dev.knotwork.protocol;

import dev.knotwork.values.Key;

/**
 * A call that took long. It may stand for a chain of one function's calls, of which each mostly waited for the next.
 *
 * @param arguments as text for people, if they are known
 * @param nanos from its beginning to its end
 * @param ownNanos the part of that in which it was on a slot
 * @param isFirst it began before any call of its function had ended on its worker, so it may have loaded classes
 * @param calls how many bodies it stands for. The steps that only look for an answer have none.
 */
public record TimedCall(
        String function,
        String arguments,
        Key key,
        long nanos,
        long ownNanos,
        boolean isFirst,
        long calls,
        Waits waits) {
    /** How often a call waited for others, and its longest wait. */
    public record Waits(long count, long longestNanos, String function, Key key) {
        public static final Waits NONE = new Waits(0, 0, "", new Key(0, 0));
    }

    /** Whether it does little but wait for another call of its own function. */
    public boolean continuesIn(TimedCall callee) {
        return function.equals(callee.function) && (calls == 0 || 2 * waits.longestNanos >= nanos);
    }

    /** The chain that begins with it, and goes on as its callee does. */
    public TimedCall followedBy(TimedCall callee) {
        return new TimedCall(
                function,
                calls == 0 ? callee.arguments : arguments,
                key,
                nanos,
                ownNanos + callee.ownNanos,
                isFirst || callee.isFirst,
                calls + callee.calls,
                callee.waits);
    }

    TimedCall withoutArguments() {
        return new TimedCall(function, "", key, nanos, ownNanos, isFirst, calls, waits);
    }
}
