package dev.knotwork.worker.core;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Plain calls and tasks' calls of one run, in the order in which they were asked for. Each has its own parent and its own
 * request, which the scheduler reads only as it opens the row.
 */
final class AskedRows extends Rows {
    private static final int CAPACITY = 64;

    private final @Nullable Request[] requests = new Request[CAPACITY];

    AskedRows(Run run) {
        super(run, CAPACITY);
    }

    boolean isFull() {
        return end == CAPACITY;
    }

    /** Returns the new row's index. It must be opened at once. */
    int add(Request request) {
        int row = append(request.frame.add(this, end), request.callee, request.key, request.arguments, request.bytes);
        requests[row] = request;
        raise(
                row,
                flagsOfChild(request.frame)
                        | (request.isAhead() ? AHEAD : 0)
                        | (request.waiter() == Request.Waiter.BODY ? AWAITED : 0)
                        | (request.isCounted() ? COUNTED : 0)
                        | (request.takesValueAnywhere() ? ANYWHERE : 0));
        next = end;
        return row;
    }

    private Request take(int row) {
        Request request = Objects.requireNonNull(requests[row]);
        requests[row] = null;
        return request;
    }

    @Override
    Request expand(int row) {
        Request request = take(row);
        clear(row);
        request.frame.add(request, item(row));
        return request;
    }

    @Override
    void answer(int row, Outcome value) {
        Request request = take(row);
        if (!(is(row, ANYWHERE) && run.lane.handsOver(request, value))) {
            request.answer(value);
        }
    }

    @Override
    void setOpen(boolean now) {
        var _ = now ? run.askedRows.add(this) : run.askedRows.remove(this);
    }

    @Override
    long prefetchToAnswer(int row) {
        Request request = requests[row];
        return request == null || is(row, ANYWHERE) ? 0 : request.prefetchWhole();
    }
}
