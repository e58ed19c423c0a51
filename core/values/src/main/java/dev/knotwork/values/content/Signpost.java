package dev.knotwork.values.content;

import dev.knotwork.values.Key;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The way to results whose keys were derived from another result's {@linkplain Stamped stamp or assumptions}, for when that
 * one has been forgotten: {@code header key stub}. It is saved anew with each of them, so it lasts as long as the newest.
 *
 * <p>A store gives the stub for a key that has no value but a signpost. That is the old result without its outcome, and
 * sends every caller to a derived key. No outcome begins with a signpost's header, and no chunk holds its own key.
 */
public final class Signpost {
    private static final int HEADER = 0x7e;
    private static final int STUB_START = 1 + Key.BYTES;

    private Signpost() {}

    /** Where a key's signpost is. The two have one shard, and one hash in a store's index, so one test of a filter covers both. */
    public static Key beside(Key key) {
        return new Key(key.high() ^ 1, key.low() ^ 1);
    }

    /** @param leadsToFirstAnswer whether forgetting must keep it */
    public static byte[] of(
            Key key, byte @Nullable [] stamp, byte @Nullable [] assumptions, boolean leadsToFirstAnswer) {
        byte[] inner = Stamped.withAssumptions(new byte[] {Envelope.header(Envelope.THROWN)}, assumptions);
        if (stamp == null && assumptions == null) {
            inner = Origins.UNKNOWN.around(inner); // Nothing else can have sent its caller on.
        }
        byte[] stub = stamp == null ? inner : Stamped.wrap(inner, stamp);
        return ByteBuffer.allocate(STUB_START + stub.length)
                .put((byte) (leadsToFirstAnswer ? HEADER : HEADER | Recomputable.MARK))
                .putLong(beside(key).high())
                .putLong(beside(key).low())
                .put(stub)
                .array();
    }

    /** Whether a record is one. */
    public static boolean is(Key key, byte[] value) {
        return value.length > STUB_START
                && (value[0] & 0xff & ~Recomputable.MARK) == HEADER
                && ByteBuffer.wrap(value).getLong(1) == key.high()
                && ByteBuffer.wrap(value).getLong(1 + Long.BYTES) == key.low();
    }

    public static byte[] stubOf(byte[] signpost) {
        return Arrays.copyOfRange(signpost, STUB_START, signpost.length);
    }

    /** Where a call goes on whose result is forgotten, or as good as that. A stub must lead where its result did. */
    public static Key successorOf(Key key) {
        return Key.ofCall(key, new byte[] {Envelope.header(Envelope.THROWN)});
    }

    /** Whether this is what a stub has in place of an outcome. */
    public static boolean isForgotten(byte[] outcome) {
        return outcome.length == 1 && outcome[0] == Envelope.header(Envelope.THROWN);
    }
}
