package dev.knotwork.values;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Hashes with copies of one digest. Every call has a new virtual thread, so a thread-local would never be reused. */
final class Sha256 {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final Sha256 FIRST = new Sha256();

    private final MessageDigest digest;

    private Sha256() {
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    static Key hash(Key prefix, byte[] bytes) {
        try {
            MessageDigest digest = (MessageDigest) FIRST.digest.clone();
            byte[] scratch = new byte[32];
            LONGS.set(scratch, 0, prefix.high());
            LONGS.set(scratch, Long.BYTES, prefix.low());
            digest.update(scratch, 0, Key.BYTES);
            digest.update(bytes);
            digest.digest(scratch, 0, scratch.length);
            return new Key((long) LONGS.get(scratch, 0), (long) LONGS.get(scratch, Long.BYTES));
        } catch (CloneNotSupportedException | DigestException e) {
            throw new IllegalStateException(e);
        }
    }
}
