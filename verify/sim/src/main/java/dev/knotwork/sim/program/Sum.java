package dev.knotwork.sim.program;

import dev.knotwork.values.call.Outcomes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A call's result in the making: a hash of every outcome that it has taken, so that any mix of answers shows. */
public final class Sum {
    public static final byte[] FLAKE = Outcomes.failure("A flaky call failed.");

    /** The first bytes of an encoded value and of an encoded exception. */
    private static final byte VALUE = 0x20;

    private static final byte THROWN = 0x21;

    private final long id;
    private final Script script;
    private long hash;
    private boolean threw;
    private byte @Nullable [] failure;

    public Sum(long id, Script script) {
        this.id = id;
        this.script = script;
    }

    public static long idOf(byte[] outcome) {
        return ByteBuffer.wrap(outcome).getLong(1);
    }

    public static long nonceOf(byte[] outcome) {
        return ByteBuffer.wrap(outcome).getLong(1 + Long.BYTES);
    }

    /** Takes outcomes in order, as far as the first that was thrown. */
    public void take(int count, IntFunction<byte[]> outcomes) {
        for (int i = 0; i < count; i++) {
            byte[] outcome = outcomes.apply(i);
            hash = (hash + Arrays.hashCode(outcome)) * 0x9E3779B97F4A7C15L;
            if (Outcomes.isThrown(outcome)) {
                failure = failure == null && Outcomes.isFailure(outcome) ? outcome : failure;
                threw = !script.catches();
                return;
            }
        }
    }

    /** Whether an exception has ended the body early. */
    public boolean hasThrown() {
        return threw;
    }

    /** @param nonce the body's own share of chance */
    public byte[] outcome(long nonce) {
        if (failure != null) {
            return failure;
        }
        if (script.ending() == Script.Ending.FLAKY && nonce % 2 != 0) {
            return FLAKE;
        }
        return ByteBuffer.allocate(1 + 3 * Long.BYTES)
                .put(threw || script.ending() == Script.Ending.THROWS ? THROWN : VALUE)
                .putLong(id)
                .putLong(script.ending() == Script.Ending.RANDOM ? nonce : 0)
                .putLong(hash)
                .array();
    }
}
