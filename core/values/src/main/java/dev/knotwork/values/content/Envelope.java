package dev.knotwork.values.content;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * What surrounds every encoding, and is readable without the user's classes: {@code header body [keys count]}.
 *
 * <p>The header byte has the mark of a {@link Recomputable}, two bits of version, two flags and the kind.
 * The keys are those of the content that the body
 * names. An encoding that is too long is stored as content, and its envelope has only its length and that name.
 */
public final class Envelope {
    /** The version in every header. */
    public static final int FORMAT = 1;

    public static final int VALUE = 0;
    public static final int THROWN = 1;

    /** A result that holds objects of its call's arguments. */
    public static final int ALIASING = 2;

    /** An outcome inside a {@link Stamped}. */
    static final int STAMPED = 3;

    /** {@link Abridged} arguments. They are never an outcome, so the two can share a number. */
    static final int ABRIDGED = 3;

    /** The first of the failures of circumstance, which have a kind for each {@code Outcomes.Failure}. */
    public static final int FAILED = 4;

    static final int MAX_NAMES = 64;

    private static final int VERSION_BITS = 0xe0;
    private static final int VERSION = FORMAT << 5;
    private static final int KIND = 0x07;
    static final int NAMES = 0x08;
    private static final int SPILLED = 0x10;

    private Envelope() {}

    static byte header(int kind) {
        return (byte) (VERSION | kind);
    }

    public static int kind(byte[] encoded) {
        if (encoded.length == 0 || (encoded[0] & VERSION_BITS) != VERSION) {
            throw new KnotworkException("A value is in a format that this version of Knotwork cannot read");
        }
        return encoded[0] & KIND;
    }

    public static boolean isFailed(byte[] encoded) {
        return encoded.length > 0 && (encoded[0] & KIND) >= FAILED;
    }

    public static boolean isValue(byte[] encoded) {
        return encoded.length > 0 && ((encoded[0] & KIND) == VALUE || (encoded[0] & KIND) == ALIASING);
    }

    /** Whether it is a value that is all here, and refers to no content and no argument. */
    public static boolean isPlainValue(byte[] encoded) {
        return encoded.length > 0 && encoded[0] == header(VALUE);
    }

    public static boolean isSpilled(byte[] encoded) {
        return (encoded[0] & SPILLED) != 0;
    }

    /** Stands for a stored value, for a reader that does not ask its length. */
    public static byte[] spilled(Key content) {
        return spilled(VALUE, content, 0);
    }

    static byte[] spilled(int kind, Key content, long length) {
        byte[] start = ByteBuffer.allocate(1 + Long.BYTES)
                .put(header(kind | SPILLED))
                .putLong(length)
                .array();
        return naming(start, start.length, List.of(content));
    }

    /** The bytes of an encoding, wherever they are kept. */
    public static long length(byte[] encoded) {
        return isSpilled(encoded) ? ByteBuffer.wrap(encoded).getLong(1) : encoded.length;
    }

    /** The first bytes of an encoding, followed by the keys that it names. */
    static byte[] naming(byte[] encoded, int length, List<Key> names) {
        ByteBuffer out = ByteBuffer.allocate(length + names.size() * Key.BYTES + 1);
        out.put(encoded, 0, length).put(0, (byte) (encoded[0] | NAMES));
        names.forEach(key -> out.putLong(key.high()).putLong(key.low()));
        byte[] named = out.put((byte) names.size()).array();
        HeldNames.holdNamesIn(named);
        return named;
    }

    static boolean hasNames(byte[] encoded) {
        return encoded.length > 0 && (encoded[0] & ~Recomputable.MARK & (VERSION_BITS | NAMES)) == (VERSION | NAMES);
    }

    public static List<Key> names(byte[] encoded) {
        if (!hasNames(encoded)) {
            return List.of();
        }
        int count = encoded[encoded.length - 1];
        int start = encoded.length - 1 - count * Key.BYTES;
        if (count < 1 || start < 1) {
            return List.of();
        }
        ByteBuffer in = ByteBuffer.wrap(encoded).position(start);
        Key[] names = new Key[count];
        Arrays.setAll(names, _ -> new Key(in.getLong(), in.getLong()));
        return List.of(names);
    }
}
