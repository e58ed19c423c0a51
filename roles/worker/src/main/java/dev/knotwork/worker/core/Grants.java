package dev.knotwork.worker.core;

import dev.knotwork.values.Key;
import dev.knotwork.values.Prefetch;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * A few granted rows, which a slot takes together. It has all that their attempts are made from, so the slot makes those in
 * its own cache, and the scheduler need never see them.
 */
public final class Grants {
    public static final int MOST = 16;

    private static final int STRIDE = 3;
    private static final AtomicReferenceFieldUpdater<Grants, Attempt @Nullable []> ATTEMPTS =
            AtomicReferenceFieldUpdater.newUpdater(Grants.class, Attempt[].class, "attempts");

    final WorkerRun run;
    final ResultRoom resultRoom;
    final int bodyBytes;
    final int timesSetAside;

    /** Each row's key, and its index above its flags. */
    private final long[] numbers;

    /** Each row's {@link Rows}, callee and arguments. */
    private final @Nullable Object[] objects;

    private int size;
    private volatile Attempt @Nullable [] attempts;

    Grants(WorkerRun run, int timesSetAside) {
        this.run = run;
        this.timesSetAside = timesSetAside;
        resultRoom = run.budget.resultRoom;
        bodyBytes = run.budget.bodyBytes;
        int capacity = Math.clamp(run.lane.rowsAtOnce(), 1, MOST);
        numbers = new long[STRIDE * capacity];
        objects = new Object[STRIDE * capacity];
    }

    public int size() {
        return size;
    }

    boolean isFull() {
        return STRIDE * size == numbers.length;
    }

    /** Returns the row's place here. Nobody may have asked for the attempts. */
    int add(Rows rows, int row) {
        int at = STRIDE * size;
        numbers[at] = rows.high(row);
        numbers[at + 1] = rows.low(row);
        numbers[at + 2] = (long) row << Integer.SIZE | rows.flags(row);
        objects[at] = rows;
        objects[at + 1] = rows.callee(row);
        objects[at + 2] = rows.arguments(row);
        return size++;
    }

    /** Makes them if no other thread has. */
    public Attempt[] attempts() {
        Attempt[] known = attempts;
        if (known != null) {
            return known;
        }
        long sum = 0;
        for (int at = 0; at < STRIDE * size; at += STRIDE) {
            sum += (objects[at] instanceof Rows ? 1 : 0) + (objects[at + 2] instanceof byte[] bytes ? bytes.length : 0);
        }
        Prefetch.keep(sum);
        Attempt[] made = new Attempt[size];
        for (int i = 0; i < size; i++) {
            made[i] = attempt(STRIDE * i);
        }
        return ATTEMPTS.compareAndSet(this, null, made) ? made : Objects.requireNonNull(attempts);
    }

    private Attempt attempt(int at) {
        return new Attempt(
                this,
                (Rows) Objects.requireNonNull(objects[at]),
                (int) (numbers[at + 2] >> Integer.SIZE),
                (int) numbers[at + 2],
                (Callee) Objects.requireNonNull(objects[at + 1]),
                new Key(numbers[at], numbers[at + 1]),
                (byte[]) Objects.requireNonNull(objects[at + 2]));
    }
}
