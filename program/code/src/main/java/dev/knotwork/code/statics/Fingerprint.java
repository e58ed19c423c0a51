package dev.knotwork.code.statics;

import dev.knotwork.values.Key;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Array;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A digest of all that one static field leads to, to any depth, with which objects are the same. {@link Contents} says
 * what each object holds.
 */
final class Fingerprint {
    /** How many objects of a hash table's entry decide its place. Entries that tie can only cause a refusal. */
    private static final int RANKED_OBJECTS = 256;

    private final Contents contents;
    private final boolean isRank;
    private final MessageDigest digest;
    private final DataOutputStream out;
    private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();

    /** What is still to be written, last first. */
    private final List<@Nullable Object> open = new ArrayList<>();

    private final List<Object> memos = new ArrayList<>();

    private final List<Object> keyed = new ArrayList<>();

    /** A digest, and the memoized suppliers and caches whose values it leaves out. */
    record Taken(Key digest, Memos memos) {
        boolean hasCaches() {
            return memos.keyed().stream().anyMatch(Contents::isCache);
        }
    }

    private Fingerprint(Contents contents, boolean isRank) {
        this.contents = contents;
        this.isRank = isRank;
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
        out = new DataOutputStream(
                new BufferedOutputStream(new DigestOutputStream(OutputStream.nullOutputStream(), digest), 256));
    }

    /** @throws Contents.Unreadable if the value leads to an object that cannot be told from another */
    static Taken of(Contents contents, @Nullable Object value) {
        Fingerprint print = new Fingerprint(contents, false);
        Key digest = Key.ofContent(print.walk(value));
        contents.checkTablesOf(print.numbers.keySet());
        return new Taken(digest, new Memos(print.memos, print.keyed));
    }

    private byte[] walk(@Nullable Object root) {
        try {
            open.add(root);
            while (!open.isEmpty() && !(isRank && numbers.size() >= RANKED_OBJECTS)) {
                write(open.removeLast());
            }
            out.flush();
            return digest.digest();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void write(@Nullable Object object) throws IOException {
        switch (object) {
            case null -> out.writeByte(0);
            case String text -> {
                out.writeByte(1);
                writeText(text);
            }
            case Double number -> writeNumber(2, Double.doubleToLongBits(number));
            case Float number -> writeNumber(3, Float.floatToIntBits(number));
            case Long number -> writeNumber(4, number);
            case Integer number -> writeNumber(5, number);
            case Short number -> writeNumber(6, number);
            case Byte number -> writeNumber(7, number);
            case Character letter -> writeNumber(8, letter);
            case Boolean flag -> writeNumber(9, flag ? 1 : 0);
            case Contents.Unordered table -> writeUnordered(table.entries());
            default -> writeObject(object);
        }
    }

    private void writeObject(Object object) throws IOException {
        Integer earlier = numbers.get(object);
        Key encoded = earlier == null ? contents.encoded(object) : null;
        if (earlier != null) {
            writeNumber(10, earlier);
        } else if (encoded != null) {
            writeNumber(11, encoded.high());
            out.writeLong(encoded.low());
        } else {
            numbers.put(object, numbers.size());
            if (Memos.isOne(object)) {
                memos.add(object);
            }
            if (KeyedCaches.isOne(object)) {
                keyed.add(object);
            }
            out.writeByte(12);
            writeText(contents.kindOf(object));
            if (object.getClass().isArray() && !(object instanceof Object[])) {
                writePrimitives(object);
            } else {
                push(contents.of(object));
            }
        }
    }

    /** The order of a hash table differs between processes, so its entries go in the order of their own digests. */
    private void writeUnordered(List<@Nullable Object[]> entries) throws IOException {
        record Ranked(byte[] rank, @Nullable Object[] entry) {}
        writeNumber(13, entries.size());
        if (!isRank) {
            push(entries.stream()
                    .map(entry -> new Ranked(new Fingerprint(contents, true).walk(entry), entry))
                    .sorted(Comparator.comparing(Ranked::rank, Arrays::compare))
                    .<@Nullable Object>flatMap(ranked -> Arrays.stream(ranked.entry))
                    .toList());
        }
    }

    private void push(List<@Nullable Object> parts) throws IOException {
        out.writeInt(parts.size());
        open.addAll(parts.reversed());
    }

    private void writePrimitives(Object array) throws IOException {
        int length = Array.getLength(array);
        out.writeInt(length);
        if (array instanceof byte[] bytes) {
            out.write(bytes);
            return;
        }
        for (int i = 0; i < length; i++) {
            switch (array) {
                case double[] doubles -> out.writeDouble(doubles[i]);
                case float[] floats -> out.writeFloat(floats[i]);
                case int[] ints -> out.writeInt(ints[i]);
                case long[] longs -> out.writeLong(longs[i]);
                case boolean[] flags -> out.writeBoolean(flags[i]);
                default -> out.writeShort(Array.getInt(array, i));
            }
        }
    }

    private void writeNumber(int tag, long number) throws IOException {
        out.writeByte(tag);
        out.writeLong(number);
    }

    private void writeText(String text) throws IOException {
        out.writeInt(text.length());
        out.writeChars(text);
    }
}
