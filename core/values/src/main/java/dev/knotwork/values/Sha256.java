package dev.knotwork.values;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Makes keys, for one thread at a time. Whoever makes many keeps one, since it is several times the size of a call. */
public final class Sha256 {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final MessageDigest PROTOTYPE = prototype();

    private final MessageDigest digest;
    private final byte[] scratch = new byte[32];

    public Sha256() {
        try {
            digest = (MessageDigest) PROTOTYPE.clone();
        } catch (CloneNotSupportedException e) {
            throw new IllegalStateException(e);
        }
    }

    private static MessageDigest prototype() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The same as {@link Key#ofCall}. */
    public Key hash(Key function, byte[] arguments) {
        // The last use may have run out of stack half way.
        digest.reset();
        LONGS.set(scratch, 0, function.high());
        LONGS.set(scratch, Long.BYTES, function.low());
        digest.update(scratch, 0, Key.BYTES);
        digest.update(arguments);
        try {
            digest.digest(scratch, 0, scratch.length);
        } catch (DigestException e) {
            throw new IllegalStateException(e);
        }
        return new Key((long) LONGS.get(scratch, 0), (long) LONGS.get(scratch, Long.BYTES));
    }
}
