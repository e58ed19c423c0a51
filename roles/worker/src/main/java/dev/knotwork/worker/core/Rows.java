package dev.knotwork.worker.core;

import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The calls that one turn of a {@code map} has made, as rows of two arrays. A slot fills them, and from then on they are
 * the scheduler's. {@link RowCalls} takes a row from its claim to its value with no {@link Request} and no {@link Call}.
 */
public abstract class Rows {
    /** A row's index fits in a byte. */
    public static final int MOST = 256;

    private static final int FIRST_CAPACITY = 32;
    private static final Call.State[] STATES = Call.State.values();

    /** Each row has this many places in either array, so that it lies on one cache line of each. */
    private static final int STRIDE = 4;

    private static final int HIGH = 0;
    private static final int LOW = 1;

    /** Its item's index, and above that the checksum of its result. */
    private static final int ITEM = 2;

    /** Its state's ordinal, whether it went in a section, its result's length, and the bytes that it counts for in the budget. */
    private static final int STATE = 3;

    private static final long STATE_BITS = 0xFF;
    private static final long IN_SECTION = 0x100;
    private static final int RESULT_BYTES_SHIFT = 16;

    private static final int CALLEE = 0;
    private static final int ARGUMENTS = 1;

    /** Its attempt while it is held, and its result as it was sent while it is committed. */
    private static final int WORK = 2;

    private static final int OUTCOME = 3;

    final Attempt frame;

    /** The rows from the first of these to the second are not open yet. Thieves take from the end. */
    int next;

    int end;

    /** How many rows are open. The fields that follow count only while some are. */
    int open;

    /** Its place in the {@link RowTable}. */
    int number;

    long openedAt;

    /** See {@link Request#order}. */
    int order;

    @Nullable
    Rows previousOfFrame;

    @Nullable
    Rows nextOfFrame;

    private long[] numbers;
    private @Nullable Object[] objects;

    /** @param expected how many rows there may come to be */
    protected Rows(Attempt frame, int expected) {
        this.frame = frame;
        int capacity = Math.clamp(expected, 1, FIRST_CAPACITY);
        numbers = new long[capacity * STRIDE];
        objects = new Object[capacity * STRIDE];
    }

    /** The request that takes a row's place. It is {@linkplain Request#isAhead ahead}, and no thread waits for it. */
    protected abstract Request request(int row, int item, Callee callee, Key key, byte[] arguments);

    /** Gives an item a small value that is saved. It is called on the scheduler's thread, so it must be quick. */
    protected abstract void answer(int row, int item, Outcome value);

    /** See {@link Request#isNeeded}. If it is true of an item, it is true of those before it. */
    protected abstract boolean isNeeded(int item);

    /** See {@link Request#isDue}. */
    protected abstract boolean isDue(int item);

    /** Reads what {@link #answer} will need, and returns any number made from that. */
    protected long prefetch(int item) {
        return 0;
    }

    /** Items come in their order. Returns the new row's index. */
    public final int add(int item, Callee callee, Key key, byte[] arguments) {
        int at = end * STRIDE;
        if (at == numbers.length) {
            long[] more = Arrays.copyOf(numbers, 2 * at);
            objects = Arrays.copyOf(objects, 2 * at);
            numbers = more;
        }
        numbers[at + HIGH] = key.high();
        numbers[at + LOW] = key.low();
        numbers[at + ITEM] = item;
        numbers[at + STATE] = (long) Request.bytesFor(arguments) << Integer.SIZE | Call.State.GONE.ordinal();
        objects[at + CALLEE] = callee;
        objects[at + ARGUMENTS] = arguments;
        return end++;
    }

    /** Turns those that are not open into requests. */
    public final List<Request> takeAll() {
        List<Request> requests = new ArrayList<>(unopened());
        while (next < end) {
            requests.add(take(next++));
        }
        return requests;
    }

    final int unopened() {
        return end - next;
    }

    /** Counts them as {@link Request#charge} would each. */
    final void charge() {
        long bytes = 0;
        for (int row = next; row < end; row++) {
            callee(row).countUnanswered(frame.run.lane, 1);
            bytes += bytes(row);
        }
        frame.run.budget.use(bytes);
    }

    /** Empties a row, and returns the request that stands for it from now on. */
    final Request take(int row) {
        Request request = request(row, item(row), callee(row), key(row), arguments(row));
        clear(row);
        return request;
    }

    /** Its arguments and its result may name content, which they would keep from being freed. */
    final void clear(int row) {
        int at = row * STRIDE;
        objects[at + ARGUMENTS] = null;
        objects[at + WORK] = null;
        objects[at + OUTCOME] = null;
    }

    final long high(int row) {
        return numbers[row * STRIDE + HIGH];
    }

    final long low(int row) {
        return numbers[row * STRIDE + LOW];
    }

    final Key key(int row) {
        return new Key(high(row), low(row));
    }

    final int item(int row) {
        return (int) numbers[row * STRIDE + ITEM];
    }

    final int checksum(int row) {
        return (int) (numbers[row * STRIDE + ITEM] >> Integer.SIZE);
    }

    final int bytes(int row) {
        return (int) (numbers[row * STRIDE + STATE] >> Integer.SIZE);
    }

    /** It is {@code GONE} unless it is open. */
    final Call.State state(int row) {
        return STATES[(int) (numbers[row * STRIDE + STATE] & STATE_BITS)];
    }

    /** Changes a row's state, and keeps its run's counts true. */
    final void become(int row, Call.State state) {
        count(row, -1);
        int at = row * STRIDE + STATE;
        numbers[at] = (numbers[at] & ~STATE_BITS) | state.ordinal();
        count(row, 1);
    }

    private void count(int row, int change) {
        frame.run.count(state(row), change, resultBytes(row));
    }

    final int resultBytes(int row) {
        return (int) numbers[row * STRIDE + STATE] >>> RESULT_BYTES_SHIFT;
    }

    final boolean isInSection(int row) {
        return (numbers[row * STRIDE + STATE] & IN_SECTION) != 0;
    }

    final void wentInSection(int row) {
        numbers[row * STRIDE + STATE] |= IN_SECTION;
    }

    final Callee callee(int row) {
        return (Callee) Objects.requireNonNull(objects[row * STRIDE + CALLEE]);
    }

    final byte[] arguments(int row) {
        return (byte[]) Objects.requireNonNull(objects[row * STRIDE + ARGUMENTS]);
    }

    /** Whether this is the attempt of a row that is still one, and has not ended. */
    final boolean isRunBy(int row, Attempt attempt) {
        return objects[row * STRIDE + WORK] == attempt;
    }

    final @Nullable Attempt attempt(int row) {
        return objects[row * STRIDE + WORK] instanceof Attempt attempt ? attempt : null;
    }

    final void setAttempt(int row, Attempt attempt) {
        objects[row * STRIDE + WORK] = attempt;
    }

    final byte[] result(int row) {
        return (byte[]) Objects.requireNonNull(objects[row * STRIDE + WORK]);
    }

    final Outcome outcome(int row) {
        return (Outcome) Objects.requireNonNull(objects[row * STRIDE + OUTCOME]);
    }

    final void setResult(int row, byte[] result, int checksum, Outcome outcome) {
        objects[row * STRIDE + WORK] = result;
        objects[row * STRIDE + OUTCOME] = outcome;
        numbers[row * STRIDE + ITEM] |= (long) checksum << Integer.SIZE;
        numbers[row * STRIDE + STATE] |= (long) result.length << RESULT_BYTES_SHIFT;
    }

    /** Reads a row, and returns any number made from that. */
    final long prefetchRow(int row) {
        return numbers[row * STRIDE + STATE] + (objects[row * STRIDE + WORK] == null ? 0 : 1);
    }

    /** Reads what a row leads to, once that has arrived. */
    final long prefetchBeyond(int row) {
        return frame.prefetchWhole() + (objects[row * STRIDE + OUTCOME] instanceof Outcome ? prefetch(item(row)) : 0);
    }
}
