package dev.knotwork.hub;

import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Wire;
import dev.knotwork.protocol.WireWriter;
import dev.knotwork.values.Key;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * A cache of small saved values that the collector never sees. They lie in a ring, each as the {@link Saved} that answers
 * for it, and the newest overwrite the oldest. As objects, they paused a busy hub for 30 ms in every second.
 *
 * <p>An index has four places for each key. A place holds the key's top 16 bits, and how many bytes the ring had taken in
 * before the value. That shows whether it is still there, and then the key beside it has the last word.
 */
final class SmallValues {
    static final long ABSENT = -1;

    private static final int PAGE_BITS = 16;
    private static final int PAGE_BYTES = 1 << PAGE_BITS;
    private static final int WAYS = 4;
    private static final int LEAST_PLACES = 256;
    private static final int BYTES_PER_PLACE = 256;
    private static final int LINE_BYTES = 64;
    private static final int PREFETCHED_BYTES = 4 * LINE_BYTES;
    private static final long POSITION_MASK = (1L << 48) - 1;

    /** A record is the lengths of its message and of its value, and the message: a tag, the key, and the rest. */
    private static final int MESSAGE_AT = 2 * Short.BYTES;

    private static final int KEY_AT = MESSAGE_AT + 1;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle SHORT = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);

    private final byte[][] pages;
    private final WireWriter scratch = new WireWriter(0);
    private long[] places = new long[LEAST_PLACES];

    /** It starts above 0, which marks an empty place. */
    private long end = PAGE_BYTES;

    private long added;

    /** It takes the memory as it needs it. */
    SmallValues(long mostBytes) {
        pages = new byte[Integer.highestOneBit(Math.clamp(mostBytes / PAGE_BYTES, 1, 1 << 14))][0];
    }

    /** Reads the key's places, so that trips to memory for many keys can overlap. Returns any number made from that. */
    long prefetchPlaces(long low) {
        return places[firstPlace(low)] + places[firstPlace(low) + WAYS - 1];
    }

    /** The same for its record, once its places have been read. */
    long prefetchValue(long high, long low) {
        long position = candidate(high, low);
        long sum = 0;
        for (int at = 0; position != ABSENT && at < PREFETCHED_BYTES; at += LINE_BYTES) {
            sum += page(position)[offset(position + at)];
        }
        return sum;
    }

    /** Where the key's value is, until the next {@link #put}, or {@link #ABSENT}. */
    long find(long high, long low) {
        long position = candidate(high, low);
        return position != ABSENT && keyPart(position, 0) == high && keyPart(position, 1) == low ? position : ABSENT;
    }

    void send(long position, Link to, long patience) {
        int start = offset(position) + MESSAGE_AT;
        to.sendEncoded(page(position), start, start + messageBytes(position), patience);
    }

    int valueLength(long position) {
        return (short) SHORT.get(page(position), offset(position) + Short.BYTES);
    }

    byte[] value(long position) {
        int to = offset(position) + MESSAGE_AT + messageBytes(position);
        return Arrays.copyOfRange(page(position), to - valueLength(position), to);
    }

    /** The value must be under {@link CommitGate#LARGE_BYTES}. */
    void put(Saved saved) {
        scratch.truncate(0);
        Wire.write(saved, scratch);
        put(scratch.array(), 0, scratch.size(), saved.value().length);
    }

    /** The same, for a {@link Saved} as it was sent. */
    void put(byte[] bytes, int from, int to, int valueBytes) {
        if (end > POSITION_MASK - 2 * PAGE_BYTES) {
            clear();
        }
        if (offset(end) + MESSAGE_AT + to - from > PAGE_BYTES) {
            end += PAGE_BYTES - offset(end);
        }
        long position = end;
        end += MESSAGE_AT + to - from;
        if (page(position).length == 0) {
            pages[pageNumber(position)] = new byte[PAGE_BYTES];
        }
        SHORT.set(page(position), offset(position), (short) (to - from));
        SHORT.set(page(position), offset(position) + Short.BYTES, (short) valueBytes);
        System.arraycopy(bytes, from, page(position), offset(position) + MESSAGE_AT, to - from);
        if (++added > places.length / 2 && places.length < pages.length * (PAGE_BYTES / BYTES_PER_PLACE)) {
            growIndex();
        }
        index(position);
    }

    void clear() {
        Arrays.fill(places, 0);
        end = PAGE_BYTES;
    }

    /** @param chosen may look only at a key's top 16 bits, which decide its shard */
    void removeRanges(Predicate<Key> chosen) {
        for (int place = 0; place < places.length; place++) {
            if (chosen.test(new Key(places[place], 0))) {
                places[place] = 0;
            }
        }
    }

    private long candidate(long high, long low) {
        int first = firstPlace(low);
        for (int place = first; place < first + WAYS; place++) {
            if (hasTopOf(places[place], high) && isLive(places[place])) {
                return places[place] & POSITION_MASK;
            }
        }
        return ABSENT;
    }

    /** Takes the place of a key with the same top bits, or else the oldest. */
    private void index(long position) {
        long high = keyPart(position, 0);
        int first = firstPlace(keyPart(position, 1));
        int chosen = first;
        for (int place = first; place < first + WAYS && !hasTopOf(places[chosen], high); place++) {
            if (hasTopOf(places[place], high) || (places[place] & POSITION_MASK) < (places[chosen] & POSITION_MASK)) {
                chosen = place;
            }
        }
        places[chosen] = (high & ~POSITION_MASK) | position;
    }

    private void growIndex() {
        long[] old = places;
        places = new long[2 * old.length];
        Arrays.stream(old).filter(this::isLive).forEach(entry -> index(entry & POSITION_MASK));
    }

    private boolean isLive(long entry) {
        return entry != 0 && end - (entry & POSITION_MASK) <= (long) pages.length * PAGE_BYTES;
    }

    private static boolean hasTopOf(long entry, long high) {
        return ((entry ^ high) & ~POSITION_MASK) == 0;
    }

    private int firstPlace(long low) {
        return (int) low & (places.length - WAYS);
    }

    private long keyPart(long position, int half) {
        return (long) LONG.get(page(position), offset(position) + KEY_AT + half * Long.BYTES);
    }

    private int messageBytes(long position) {
        return (short) SHORT.get(page(position), offset(position));
    }

    private byte[] page(long position) {
        return pages[pageNumber(position)];
    }

    private int pageNumber(long position) {
        return (int) (position >>> PAGE_BITS) & (pages.length - 1);
    }

    private static int offset(long position) {
        return (int) position & (PAGE_BYTES - 1);
    }
}
