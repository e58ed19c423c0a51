package dev.knotwork.code.statics;

import dev.knotwork.values.Key;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Hashtable;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A digest of all that one static field leads to, to any depth, with which objects are the same. {@link Contents} says
 * what each object holds.
 */
final class Fingerprint {
    /** How many objects of a hash table's entry decide its place. Entries that tie can only cause a refusal. */
    private static final int RANKED_OBJECTS = 256;

    private static final int KEY_DEPTH = 4;
    private static final int BUFFER_BYTES = 2048;

    private final Contents contents;
    private final boolean isRank;
    private final MessageDigest digest;
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();

    /** What is still to be written, last first. */
    private final List<@Nullable Object> open = new ArrayList<>();

    private final List<Object> memos = new ArrayList<>();

    private final List<Object> keyed = new ArrayList<>();

    private final List<Object> tables = new ArrayList<>();
    private long order;

    /**
     * A digest, and the memoized suppliers and caches whose values it leaves out.
     *
     * @param tables the hash tables whose order follows from their history alone
     * @param order a hash of those orders, which the digest leaves out too
     */
    record Taken(Key digest, Memos memos, List<Object> tables, long order) {
        boolean hasCaches() {
            return memos.keyed().stream().anyMatch(Contents::isCache);
        }
    }

    /** Puts some elements at the buffer's position, and does not move that. */
    private interface Slice {
        void copy(int from, int count);
    }

    private Fingerprint(Contents contents, boolean isRank) {
        this.contents = contents;
        this.isRank = isRank;
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }

    /** @throws Contents.Unreadable if the value leads to an object that cannot be told from another */
    static Taken of(Contents contents, @Nullable Object value) {
        Fingerprint print = new Fingerprint(contents, false);
        Key digest = Key.ofContent(print.walk(value));
        contents.checkTablesOf(print.numbers.keySet());
        return new Taken(digest, new Memos(print.memos, print.keyed), print.tables, print.order);
    }

    private byte[] walk(@Nullable Object root) {
        open.add(root);
        while (!open.isEmpty() && !(isRank && numbers.size() >= RANKED_OBJECTS)) {
            write(open.removeLast());
        }
        flush();
        return digest.digest();
    }

    private void flush() {
        digest.update(buffer.flip());
        buffer.clear();
    }

    /** The buffer, with room for any one number. */
    private ByteBuffer out() {
        if (buffer.remaining() < Long.BYTES) {
            flush();
        }
        return buffer;
    }

    private void write(@Nullable Object object) {
        switch (object) {
            case null -> out().put((byte) 0);
            case String text -> {
                out().put((byte) 1);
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
            case Contents.Unordered table -> writeUnordered(table.table(), table.entries());
            default -> writeObject(object);
        }
    }

    private void writeObject(Object object) {
        Integer earlier = numbers.get(object);
        Key encoded = earlier == null ? contents.encoded(object) : null;
        if (earlier != null) {
            writeNumber(10, earlier);
        } else if (encoded != null) {
            writeNumber(11, encoded.high());
            out().putLong(encoded.low());
        } else {
            numbers.put(object, numbers.size());
            if (Memos.isOne(object)) {
                memos.add(object);
            }
            if (KeyedCaches.isOne(object)) {
                keyed.add(object);
            }
            out().put((byte) 12);
            writeText(contents.kindOf(object));
            if (object.getClass().isArray() && !(object instanceof Object[])) {
                writePrimitives(object);
            } else {
                push(contents.of(object));
            }
        }
    }

    /** The order of a hash table differs between processes, so its entries go in the order of their own digests. */
    private void writeUnordered(Object table, List<@Nullable Object[]> entries) {
        record Ranked(byte[] rank, @Nullable Object[] entry) {}
        writeNumber(13, entries.size());
        if (!isRank) {
            List<Ranked> all = entries.stream()
                    .map(entry -> new Ranked(new Fingerprint(contents, true).walk(entry), entry))
                    .toList();
            if ((table instanceof HashMap || table instanceof Hashtable || table instanceof ConcurrentHashMap)
                    && all.size() > 1
                    && entries.stream().allMatch(entry -> hashesAlikeEverywhere(entry[0], KEY_DEPTH))) {
                tables.add(table);
                all.forEach(ranked ->
                        order = 31 * order + ByteBuffer.wrap(ranked.rank).getLong());
            }
            push(all.stream()
                    .sorted(Comparator.comparing(Ranked::rank, Arrays::compare))
                    .<@Nullable Object>flatMap(ranked -> Arrays.stream(ranked.entry))
                    .toList());
        }
    }

    private boolean hashesAlikeEverywhere(@Nullable Object key, int depth) {
        return key instanceof Record
                ? depth > 0 && contents.of(key).stream().allMatch(part -> hashesAlikeEverywhere(part, depth - 1))
                : key == null
                        || (key instanceof Comparable && !(key instanceof Enum) && Contents.isJdk(key.getClass()));
    }

    private void push(List<@Nullable Object> parts) {
        out().putInt(parts.size());
        open.addAll(parts.reversed());
    }

    private void writePrimitives(Object array) {
        int length = Array.getLength(array);
        out().putInt(length);
        switch (array) {
            case byte[] bytes -> {
                flush();
                digest.update(bytes);
            }
            case int[] ints ->
                writeAll(
                        length,
                        Integer.BYTES,
                        (from, count) -> buffer.asIntBuffer().put(ints, from, count));
            case long[] longs ->
                writeAll(
                        length,
                        Long.BYTES,
                        (from, count) -> buffer.asLongBuffer().put(longs, from, count));
            case double[] doubles -> {
                for (double number : doubles) {
                    out().putLong(Double.doubleToLongBits(number));
                }
            }
            case float[] floats -> {
                for (float number : floats) {
                    out().putInt(Float.floatToIntBits(number));
                }
            }
            case boolean[] flags -> {
                for (boolean flag : flags) {
                    out().put((byte) (flag ? 1 : 0));
                }
            }
            case char[] chars ->
                writeAll(
                        length,
                        Character.BYTES,
                        (from, count) -> buffer.asCharBuffer().put(chars, from, count));
            default ->
                writeAll(
                        length,
                        Short.BYTES,
                        (from, count) -> buffer.asShortBuffer().put((short[]) array, from, count));
        }
    }

    /** Copies in bulk, since most of this runs once in a process, before anything is compiled. */
    private void writeAll(int length, int width, Slice slice) {
        for (int from = 0, count; from < length; from += count) {
            count = Math.min(length - from, out().remaining() / width);
            slice.copy(from, count);
            buffer.position(buffer.position() + count * width);
        }
    }

    private void writeNumber(int tag, long number) {
        out().put((byte) tag);
        out().putLong(number);
    }

    private void writeText(String text) {
        writePrimitives(text.toCharArray());
    }
}
