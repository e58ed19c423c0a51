package dev.knotwork.worker.core;

import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Calls that one thread offers together, and fills in: those that the items of a {@code map} end with, or that a loop is
 * foreseen to make. They are all {@linkplain Request#isAhead ahead}.
 */
public abstract non-sealed class ItemRows extends Rows {
    private static final int FIRST_CAPACITY = 64;

    final Attempt frame;

    /** The {@linkplain Request#order order} of its first row. */
    int order;

    @Nullable
    ItemRows previousOfFrame;

    @Nullable
    ItemRows nextOfFrame;

    private int answers;

    /** @param expected how many rows there may come to be */
    protected ItemRows(Attempt frame, int expected) {
        super(frame.run, Math.clamp(expected, 1, FIRST_CAPACITY));
        this.frame = frame;
    }

    /** The request that takes a row's place. No thread waits for it. */
    protected abstract Request request(int row, int item, Callee callee, Key key, byte[] arguments);

    /** Gives an item a small value that is saved. Like the next, it is called on the scheduler's thread, so it must be quick. */
    protected abstract void put(int row, int item, Outcome value);

    /** So many more items have been given their values. */
    protected abstract void ended(int count);

    /** See {@link Request#isEarly}. Such calls are not {@linkplain Request#isCounted counted}. */
    protected boolean isEarly() {
        return false;
    }

    /** See {@link Request#isNeeded}. */
    protected abstract boolean isNeeded(int item);

    /** See {@link Request#isDue}. */
    protected abstract boolean isDue(int item);

    /** Reads what {@link #isNeeded} will need, and returns any number made from that. */
    protected long prefetchToOpen(int item) {
        return isEarly() ? prefetchToPut(item) : 0;
    }

    /** The same for {@link #put}. */
    protected long prefetchToPut(int item) {
        return 0;
    }

    /** Items come in their order. Returns the new row's index. */
    public final int add(int item, Callee callee, Key key, byte[] arguments) {
        return append(item, callee, key, arguments, Request.bytesFor(arguments));
    }

    /** Those of the rows that are opened now. */
    final int flagsToOpen() {
        int flags = flagsOfChild(frame) | AHEAD;
        return isEarly() ? flags & ~CERTAIN : flags | COUNTED;
    }

    final int unopened() {
        return end - next;
    }

    /** Counts them as {@link Request#charge} would each. */
    final void charge() {
        long bytes = 0;
        boolean isCounted = !isEarly();
        for (int row = next; row < end; row++) {
            if (isCounted) {
                callee(row).countUnanswered(run.lane, 1);
            }
            bytes += bytes(row);
        }
        run.budget.use(bytes);
    }

    /** Empties a row, and returns the request that stands for it from now on. */
    final Request take(int row) {
        Request request = request(row, item(row), callee(row), key(row), (byte[]) arguments(row));
        clear(row);
        return request;
    }

    /** Turns those that are not open into requests. */
    final List<Request> takeAll() {
        List<Request> requests = new ArrayList<>(unopened());
        while (next < end) {
            requests.add(take(next++));
        }
        return requests;
    }

    @Override
    final Request expand(int row) {
        Request request = take(row);
        frame.add(request, order + row);
        return request;
    }

    @Override
    final void answer(int row, Outcome value) {
        put(row, item(row), value);
        answers++;
    }

    @Override
    final void answered() {
        frame.activeAt = run.outbox.now;
        ended(answers);
        answers = 0;
    }

    @Override
    final void setOpen(boolean now) {
        if (now) {
            frame.add(this);
        } else {
            frame.remove(this);
        }
    }

    @Override
    final long prefetchToAnswer(int row) {
        return frame.activeAt + prefetchToPut(item(row));
    }
}
