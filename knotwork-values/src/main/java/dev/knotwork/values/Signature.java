package dev.knotwork.values;

import org.jspecify.annotations.Nullable;

/**
 * Turns one method's arguments and outcomes into bytes and back. Any thread may call it.
 *
 * <p>No encoding is longer than {@link ChunkStore#MAX_BYTES}: a larger one, like the content of a {@code Ref}, is made
 * durable as content before the method returns, so these methods can block. A value that is unsupported or too large
 * gets a {@code KnotworkException} that names the function, the parameter and the type.
 */
public interface Signature {
    byte[] encodeArguments(@Nullable Object[] arguments);

    @Nullable
    Object[] decodeArguments(byte[] arguments);

    /** The arguments as short text for people. It never throws. */
    String describeArguments(byte[] arguments);

    /** The outcome of a call that returned. */
    byte[] encodeResult(@Nullable Object result);

    /**
     * The outcome of a call that threw. It never throws.
     *
     * @param call the function and its arguments as text, which is added to the exception's chain of calls
     */
    byte[] encodeThrown(Throwable thrown, String call);

    /** Returns a fresh copy of the result, or throws a fresh copy of the exception. */
    @Nullable
    Object decodeOutcome(byte[] outcome) throws Throwable;

    /** Whether a result of {@link #decodeOutcome} is deeply immutable, so that callers may share it. */
    boolean isShareable(@Nullable Object result);
}
