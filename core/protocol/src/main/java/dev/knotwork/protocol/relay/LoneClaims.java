package dev.knotwork.protocol.relay;

import dev.knotwork.protocol.CommitGate;
import dev.knotwork.protocol.Link;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The unsaved keys that have one waiter and a plain life: claimed, granted, committed with a small value, saved. That is
 * nearly all of them, and here each is four numbers in one array, so a step costs one cache miss and no object.
 *
 * <p>The moment anything else happens to a key, {@link Claims} moves it from here into a {@link Pending}, for good. So
 * all the rules for duplicates, losses and elections are written once, there, and a key is never in both places.
 *
 * <p>The table is probed in a line. A slot's number holds only until the next {@link #add} or {@link #remove}.
 */
public final class LoneClaims {
    /** The shard has not answered the claim yet. */
    public static final int ASKED = 1;

    /** The waiter is computing it. */
    public static final int HELD = 2;

    /** The waiter's value is on its way to disk. */
    public static final int COMMITTED = 3;

    /** The same, but the hub has yet to send it, since its shard is behind. */
    public static final int GATED = 7;

    /** The slot of a key that is not here. */
    public static final int ABSENT = -1;

    private static final int HIGH = 0;
    private static final int LOW = 1;

    /** The waiter's number in the upper half, then {@link #HURRIED}, the value's length and the state. It is 0 in an empty slot. */
    private static final int CLAIM = 2;

    /** Its {@link #mark} in the upper half, and the value's address in the lower. */
    private static final int VALUE = 3;

    private static final int WORDS = 4;
    private static final int STATE_BITS = 3;
    private static final int STATE_MASK = (1 << STATE_BITS) - 1;
    private static final long HURRIED = 1L << 31;
    private static final int LEAST_SLOTS = 256;

    /** A table that is at most a quarter full is seldom searched beyond what was prefetched. Larger ones save memory instead. */
    private static final long MOST_SPARSE_SLOTS =
            Math.min(Runtime.getRuntime().maxMemory() / 64, 128L << 20) / (WORDS * Long.BYTES);

    private final ValuePages values = new ValuePages();
    private final List<@Nullable Link> waiters = new ArrayList<>();
    private final Map<Link, Integer> numbers = new HashMap<>();

    /** How many keys each waiter has, by its number. */
    private int[] counts = {};

    private @Nullable Link lastWaiter;
    private int lastNumber;
    private long[] words = new long[LEAST_SLOTS * WORDS];
    private int size;

    /** The most that it has held since it was last trimmed. */
    private int peak;

    public int size() {
        return size;
    }

    /** Reads the lines that a search will, and returns any number made from that. */
    public long prefetch(long high, long low) {
        int slot = home(high, low);
        return words[slot] + words[next(slot) + VALUE];
    }

    public int find(long high, long low) {
        long[] table = words;
        for (int slot = home(high, low); table[slot + CLAIM] != 0; slot = next(slot)) {
            if (table[slot + LOW] == low && table[slot + HIGH] == high) {
                return slot;
            }
        }
        return ABSENT;
    }

    /** The key's slot if it is here in this state, and otherwise {@link #ABSENT}. */
    public int find(long high, long low, int state) {
        int slot = find(high, low);
        return slot != ABSENT && state(slot) == state ? slot : ABSENT;
    }

    /** The slot of a commit's key, if the value is small and from the key's holder. Otherwise {@link #ABSENT}. */
    public int findToCommit(Link from, long high, long low, int valueLength) {
        int slot = find(high, low, HELD);
        return slot != ABSENT && waiter(slot) == from && valueLength < CommitGate.LARGE_BYTES ? slot : ABSENT;
    }

    /** Adds a key that is absent. */
    public void add(long high, long low, Link waiter, int state, int mark) {
        peak = Math.max(peak, ++size);
        if (size > slots() / (slots() < MOST_SPARSE_SLOTS ? 4 : 2)) {
            resize(2 * slots());
        }
        int number = numberOf(waiter);
        counts[number]++;
        put(high, low, (long) number << Integer.SIZE | state, (long) mark << Integer.SIZE);
    }

    public void grant(int slot) {
        setState(slot, HELD);
    }

    /** Moves a committed key between {@link #GATED} and {@link #COMMITTED}. */
    public void setGated(int slot, boolean gated) {
        setState(slot, gated ? GATED : COMMITTED);
    }

    private void setState(int slot, int state) {
        words[slot + CLAIM] = (words[slot + CLAIM] & ~STATE_MASK) | state;
    }

    /** Keeps a copy of a commit's value, beside others that go to the same shard. */
    public void commit(int slot, int shard, byte[] bytes, int start, int length, int mark) {
        words[slot + CLAIM] |= (long) length << STATE_BITS | COMMITTED;
        words[slot + VALUE] = (long) mark << Integer.SIZE | values.add(shard, bytes, start, length);
    }

    /** Notes what {@link Pending#hurried} does, for a key that is here. */
    public void hurry(long high, long low) {
        words[find(high, low) + CLAIM] |= HURRIED;
    }

    boolean isHurried(int slot) {
        return (words[slot + CLAIM] & HURRIED) != 0;
    }

    public int state(int slot) {
        return (int) words[slot + CLAIM] & STATE_MASK;
    }

    public Link waiter(int slot) {
        return Objects.requireNonNull(waiters.get(numberAt(slot)));
    }

    private int numberAt(int slot) {
        return (int) (words[slot + CLAIM] >>> Integer.SIZE);
    }

    public int valueLength(int slot) {
        return (int) (words[slot + CLAIM] & ~HURRIED) >>> STATE_BITS;
    }

    /** What the answer to the waiter's last message needs: that message's number in its section, or else its value's checksum. */
    public int mark(int slot) {
        return (int) (words[slot + VALUE] >>> Integer.SIZE);
    }

    public byte[] value(int slot) {
        return values.get((int) words[slot + VALUE], valueLength(slot));
    }

    /** Empties a slot, and moves back into the gap each later entry whose search would otherwise stop there. */
    public void remove(int slot) {
        if (state(slot) >= COMMITTED) {
            values.remove((int) words[slot + VALUE]);
        }
        size--;
        counts[numberAt(slot)]--;
        long[] table = words;
        int mask = table.length - 1;
        int gap = slot;
        for (int at = next(gap); table[at + CLAIM] != 0; at = next(at)) {
            if (((at - home(table[at + HIGH], table[at + LOW])) & mask) >= ((at - gap) & mask)) {
                set(gap, table[at + HIGH], table[at + LOW], table[at + CLAIM], table[at + VALUE]);
                gap = at;
            }
        }
        table[gap + CLAIM] = 0;
    }

    /** Goes through the table a slice at a time. It meets each key that stays throughout, and may meet one twice. */
    final class Sweep {
        private int next;
        private int length = words.length;

        /** The keys of some waiters that belong in so many more slots. */
        List<Key> slice(int slots, Collection<Link> some) {
            BitSet wanted = new BitSet();
            some.stream()
                    .map(numbers::get)
                    .filter(number -> number != null && counts[number] > 0)
                    .forEach(wanted::set);
            // A larger table has each key at its old home or beyond.
            next = wanted.isEmpty() ? words.length : words.length < length ? 0 : next;
            length = words.length;
            int end = Math.min(length, next + slots * WORDS);
            List<Key> keys = new ArrayList<>();
            for (int at = next; at < end || words[(at & (length - 1)) + CLAIM] != 0; at += WORDS) {
                int slot = at & (length - 1);
                if (words[slot + CLAIM] != 0 && wanted.get(numberAt(slot))) {
                    keys.add(key(slot));
                }
            }
            next = end;
            return keys;
        }

        boolean isOver() {
            return next >= length;
        }
    }

    List<Key> keysWhere(Predicate<Key> wanted) {
        return keysAt(slot -> wanted.test(key(slot)));
    }

    List<Key> committedKeys() {
        return keysAt(slot -> state(slot) >= COMMITTED);
    }

    private List<Key> keysAt(IntPredicate wanted) {
        List<Key> keys = new ArrayList<>();
        for (int slot = 0; slot < words.length; slot += WORDS) {
            if (words[slot + CLAIM] != 0 && wanted.test(slot)) {
                keys.add(key(slot));
            }
        }
        return keys;
    }

    private Key key(int slot) {
        return new Key(words[slot + HIGH], words[slot + LOW]);
    }

    /** Frees the number of a link that has no keys left here. */
    void forget(Link waiter) {
        Integer number = numbers.remove(waiter);
        if (number != null) {
            waiters.set(number, null);
        }
        lastWaiter = null;
    }

    /** Shrinks the table if it has been nearly empty since the last call. */
    void trim() {
        if (peak < slots() / 16 && slots() > LEAST_SLOTS) {
            resize(Math.max(LEAST_SLOTS, slots() / 4));
        }
        peak = size;
    }

    private int numberOf(Link waiter) {
        if (waiter != lastWaiter) {
            lastWaiter = waiter;
            lastNumber = numbers.computeIfAbsent(waiter, this::newNumber);
        }
        return lastNumber;
    }

    private int newNumber(Link waiter) {
        if (!waiters.contains(null)) {
            waiters.add(null);
            counts = Arrays.copyOf(counts, waiters.size());
        }
        int number = waiters.indexOf(null);
        waiters.set(number, waiter);
        return number;
    }

    private void resize(int slots) {
        long[] old = words;
        words = new long[slots * WORDS];
        for (int slot = 0; slot < old.length; slot += WORDS) {
            if (old[slot + CLAIM] != 0) {
                put(old[slot + HIGH], old[slot + LOW], old[slot + CLAIM], old[slot + VALUE]);
            }
        }
    }

    private void put(long high, long low, long claim, long value) {
        int slot = home(high, low);
        while (words[slot + CLAIM] != 0) {
            slot = next(slot);
        }
        set(slot, high, low, claim, value);
    }

    private void set(int slot, long high, long low, long claim, long value) {
        words[slot + HIGH] = high;
        words[slot + LOW] = low;
        words[slot + CLAIM] = claim;
        words[slot + VALUE] = value;
    }

    private int slots() {
        return words.length / WORDS;
    }

    private int home(long high, long low) {
        return (int) (high ^ low) * WORDS & (words.length - 1);
    }

    private int next(int slot) {
        return (slot + WORDS) & (words.length - 1);
    }
}
