package dev.knotwork.worker.slot;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import dev.knotwork.values.Sha256;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Makes the same keys as {@link Sha256}, for one thread at a time. For short arguments the JDK spends as long on buffering as
 * on hashing, so this pads them itself, and has the JDK only compress the blocks.
 */
final class KeyHasher {
    private static final int BLOCK_BYTES = 64;

    /** A marking byte and the length follow the message. */
    private static final int PADDING_BYTES = 1 + Long.BYTES;

    private static final int MOST_BYTES = 2 * BLOCK_BYTES - Key.BYTES - PADDING_BYTES;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private static final MethodHandle CREATE;
    private static final MethodHandle COMPRESS;
    private static final VarHandle STATE;

    static {
        try {
            Class<?> family = Class.forName("sun.security.provider.SHA2");
            MethodHandles.Lookup lookup = JdkInternals.lookupIn(family);
            CREATE = lookup.findConstructor(
                            Class.forName(family.getName() + "$SHA256"), MethodType.methodType(void.class))
                    .asType(MethodType.methodType(Object.class));
            MethodType shape = MethodType.methodType(void.class, byte[].class, int.class);
            COMPRESS = lookup.findVirtual(family, "implCompress", shape)
                    .asType(shape.insertParameterTypes(0, Object.class));
            STATE = lookup.findVarHandle(family, "state", int[].class);
        } catch (ReflectiveOperationException e) {
            throw new KnotworkException("A worker needs JDK 25, with --add-opens java.base/java.lang=ALL-UNNAMED", e);
        }
    }

    private static final int[] FIRST_STATE = new KeyHasher().state;

    private final Object digest;
    private final int[] state;
    private final byte[] blocks = new byte[2 * BLOCK_BYTES];
    private @Nullable Sha256 forLong;

    KeyHasher() {
        try {
            digest = (Object) CREATE.invokeExact();
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
        state = (int[]) STATE.get(digest);
    }

    Key hash(Key function, byte[] arguments) {
        if (arguments.length > MOST_BYTES) {
            forLong = forLong == null ? new Sha256() : forLong;
            return forLong.hash(function, arguments);
        }
        int length = Key.BYTES + arguments.length;
        int end = length + PADDING_BYTES <= BLOCK_BYTES ? BLOCK_BYTES : 2 * BLOCK_BYTES;
        Arrays.fill(blocks, (byte) 0);
        LONGS.set(blocks, 0, function.high());
        LONGS.set(blocks, Long.BYTES, function.low());
        System.arraycopy(arguments, 0, blocks, Key.BYTES, arguments.length);
        blocks[length] = (byte) 0x80;
        LONGS.set(blocks, end - Long.BYTES, (long) Byte.SIZE * length);
        System.arraycopy(FIRST_STATE, 0, state, 0, state.length);
        for (int at = 0; at < end; at += BLOCK_BYTES) {
            compress(at);
        }
        return new Key(longAt(0), longAt(2));
    }

    private void compress(int at) {
        try {
            COMPRESS.invokeExact(digest, blocks, at);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
    }

    private long longAt(int word) {
        return (long) state[word] << Integer.SIZE | Integer.toUnsignedLong(state[word + 1]);
    }
}
