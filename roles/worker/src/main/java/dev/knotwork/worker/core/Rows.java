package dev.knotwork.worker.core;

import dev.knotwork.values.Key;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Some calls of one run, as rows of a few arrays. {@link RowCalls} takes a row from its claim to its value with no {@link Call},
 * and without reading any object of the row's own. Once the scheduler has them, no other thread uses them.
 */
public abstract sealed class Rows permits ItemRows, AskedRows {
    /** A row's index fits in a byte. */
    public static final int MOST = 256;

    /** What a row's attempt takes from its parent and its request. The depth is in the lowest bits. */
    static final int DEPTH_BITS = 0xFF;

    static final int NESTED = 1 << 8;
    static final int CERTAIN = 1 << 9;
    static final int AHEAD = 1 << 10;
    static final int AWAITED = 1 << 11;
    static final int IN_SECTION = 1 << 12;

    /** See {@link Request#isCounted} and {@link Request#takesValueAnywhere}. */
    static final int COUNTED = 1 << 13;

    static final int ANYWHERE = 1 << 14;

    private static final Call.State[] STATES = Call.State.values();

    /** A row has this many ints. The first four are its key. */
    private static final int INTS = 11;

    private static final int HIGH = 0;
    private static final int LOW = 2;
    private static final int STATE = 4;
    private static final int FLAGS = 5;
    private static final int ITEM = 6;

    /** What it counts for in the budget. */
    private static final int BYTES = 7;

    /** Its place in its {@link Grants} while it is held, and its result's length while that is committed. */
    private static final int DETAIL = 8;

    /** The tick of its run in which it came to its state. */
    private static final int SINCE = 9;

    private static final int CHECKSUM = 10;

    private static final int OBJECTS = 3;
    private static final int CALLEE = 0;
    private static final int ARGUMENTS = 1;

    /** Its grants while it is held, and its result as it was sent while that is committed. */
    private static final int WORK = 2;

    final WorkerRun run;

    /** The rows from the first of these to the second are not open yet. */
    int next;

    int end;

    /** How many rows are open. The next two count only while some are. */
    int open;

    /** Its place in the {@link RowTable}. */
    int number;

    long openedAt;

    private int[] ints;
    private @Nullable Object[] objects;

    /** Taking one from the array above would read its class. */
    private @Nullable Outcome[] outcomes;

    Rows(WorkerRun run, int capacity) {
        this.run = run;
        ints = new int[INTS * capacity];
        objects = new Object[OBJECTS * capacity];
        outcomes = new Outcome[capacity];
    }

    /** Returns the request that stands for an open row from now on. It is among its frame's open ones. */
    abstract Request expand(int row);

    /** The same for any others that wait for it. */
    List<Request> expandFollowers(int row) {
        return List.of();
    }

    /** Gives a row's caller a small value that is saved. */
    abstract void answer(int row, Outcome value);

    /** Comes after each series of those. */
    void answered() {}

    /** Comes when the first row opens, and when the last ends. */
    abstract void setOpen(boolean now);

    /** Reads what {@link #answer} will need, and returns any number made from that. */
    abstract long prefetchToAnswer(int row);

    /** Returns the new row's index. */
    final int append(int item, Callee callee, Key key, byte[] arguments, int bytes) {
        int row = end;
        if (row == outcomes.length) {
            ints = Arrays.copyOf(ints, 2 * INTS * row);
            objects = Arrays.copyOf(objects, 2 * OBJECTS * row);
            outcomes = Arrays.copyOf(outcomes, 2 * row);
        }
        setLong(INTS * row + HIGH, key.high());
        setLong(INTS * row + LOW, key.low());
        ints[INTS * row + STATE] = Call.State.GONE.ordinal();
        ints[INTS * row + ITEM] = item;
        ints[INTS * row + BYTES] = bytes;
        objects[OBJECTS * row + CALLEE] = callee;
        objects[OBJECTS * row + ARGUMENTS] = arguments;
        return end++;
    }

    /** Its arguments and its result may name content, which they would keep from being freed. */
    final void clear(int row) {
        objects[OBJECTS * row + ARGUMENTS] = null;
        objects[OBJECTS * row + WORK] = null;
        outcomes[row] = null;
    }

    final long high(int row) {
        return longAt(INTS * row + HIGH);
    }

    final long low(int row) {
        return longAt(INTS * row + LOW);
    }

    private long longAt(int at) {
        return (long) ints[at] << Integer.SIZE | Integer.toUnsignedLong(ints[at + 1]);
    }

    private void setLong(int at, long value) {
        ints[at] = (int) (value >> Integer.SIZE);
        ints[at + 1] = (int) value;
    }

    final Key key(int row) {
        return new Key(high(row), low(row));
    }

    final int item(int row) {
        return ints[INTS * row + ITEM];
    }

    final int bytes(int row) {
        return ints[INTS * row + BYTES];
    }

    final int flags(int row) {
        return ints[INTS * row + FLAGS];
    }

    final boolean is(int row, int flag) {
        return (flags(row) & flag) != 0;
    }

    final void raise(int row, int flags) {
        ints[INTS * row + FLAGS] |= flags;
    }

    /** The flags that a parent's calls take from it. */
    static int flagsOfChild(Attempt parent) {
        return (parent.depth + 1) | (parent.leadsToHolder() ? NESTED : 0) | (parent.certain ? CERTAIN : 0);
    }

    /** It is {@code GONE} unless it is open. */
    final Call.State state(int row) {
        return STATES[ints[INTS * row + STATE]];
    }

    final boolean isOpen(int row) {
        return state(row) != Call.State.GONE;
    }

    /** Changes a row's state, and keeps its run's counts true. */
    final void become(int row, Call.State state) {
        run.count(state(row), -1, resultBytes(row), since(row));
        ints[INTS * row + SINCE] = run.tick();
        ints[INTS * row + STATE] = state.ordinal();
        run.count(state, 1, resultBytes(row), since(row));
    }

    final int since(int row) {
        return ints[INTS * row + SINCE];
    }

    final Callee callee(int row) {
        return (Callee) Objects.requireNonNull(objects[OBJECTS * row + CALLEE]);
    }

    /** Casting them would read them. */
    final Object arguments(int row) {
        return Objects.requireNonNull(objects[OBJECTS * row + ARGUMENTS]);
    }

    final void hold(int row, Grants grants) {
        objects[OBJECTS * row + WORK] = grants;
        ints[INTS * row + DETAIL] = grants.add(this, row);
        become(row, Call.State.HELD);
    }

    /** That of a row that is held. */
    final Attempt attempt(int row) {
        return ((Grants) Objects.requireNonNull(objects[OBJECTS * row + WORK])).attempts()[ints[INTS * row + DETAIL]];
    }

    final void commit(int row, RowResult ended) {
        objects[OBJECTS * row + WORK] = ended.result;
        outcomes[row] = ended.outcome;
        ints[INTS * row + DETAIL] = ended.result.length;
        ints[INTS * row + CHECKSUM] = ended.checksum;
        become(row, Call.State.COMMITTING);
    }

    /** This and the next three are for a row that is committed. */
    final byte[] result(int row) {
        return (byte[]) Objects.requireNonNull(objects[OBJECTS * row + WORK]);
    }

    final int resultBytes(int row) {
        return ints[INTS * row + DETAIL];
    }

    final int checksum(int row) {
        return ints[INTS * row + CHECKSUM];
    }

    final Outcome outcome(int row) {
        return Objects.requireNonNull(outcomes[row]);
    }

    /** Reads where its arrays are, and returns any number made from that. */
    final long prefetchArrays() {
        return open;
    }

    /** Reads a row but for its outcome, and returns any number made from that. */
    final long prefetch(int row) {
        return (long) ints[INTS * row + HIGH]
                + ints[INTS * row + CHECKSUM]
                + (objects[OBJECTS * row + ARGUMENTS] == null ? 0 : 1);
    }

    final long prefetchOutcome(int row) {
        return outcomes[row] == null ? 0 : 1;
    }
}
