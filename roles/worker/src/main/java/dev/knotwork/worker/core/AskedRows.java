package dev.knotwork.worker.core;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Plain calls and tasks' calls of one run, in the order in which they were asked for. Each has its own parent and its own
 * request, which the scheduler reads only as it opens the row.
 */
final class AskedRows extends Rows {
    private static final int CAPACITY = 64;

    private final @Nullable Request[] requests = new Request[CAPACITY];

    /** By row, the later requests for its key. The array is made for the first. */
    private @Nullable Followers @Nullable [] followers;

    /** Requests that differ from a row's own in nothing that the scheduler needs before it is answered. */
    private static final class Followers {
        /** Taking one from a list would read its class. */
        Request[] requests = new Request[4];

        int size;
        long bytes;

        void add(Request request) {
            if (size == requests.length) {
                requests = Arrays.copyOf(requests, 4 * size);
            }
            requests[size++] = request;
            bytes += request.bytes;
        }
    }

    AskedRows(WorkerRun run) {
        super(run, CAPACITY);
    }

    boolean isFull() {
        return end == CAPACITY;
    }

    /** Returns the new row's index. It must be opened at once. */
    int add(Request request) {
        int row = append(request.frame.add(this, end), request.callee, request.key, request.arguments, request.bytes);
        requests[row] = request;
        raise(row, flagsOfChild(request.frame) | flagsOf(request));
        next = end;
        return row;
    }

    private static int flagsOf(Request request) {
        return (request.isAhead() ? AHEAD : 0)
                | (request.waiter() == Request.Waiter.BODY ? AWAITED : 0)
                | (request.isCounted() ? COUNTED : 0)
                | (request.takesValueAnywhere() ? ANYWHERE : 0);
    }

    /** Has a request wait for an open row, and returns true, if it is like the row's own. */
    boolean join(int row, Request request) {
        if (request.frame.run != run
                || request.callee != callee(row)
                || flagsOf(request) != (flags(row) & (AHEAD | AWAITED | COUNTED | ANYWHERE))) {
            return false;
        }
        if (followers == null) {
            followers = new Followers[CAPACITY];
        }
        Followers others = Objects.requireNonNullElseGet(followers[row], Followers::new);
        followers[row] = others;
        others.add(request);
        request.order = request.frame.add(this, row);
        return true;
    }

    private @Nullable Followers takeFollowers(int row) {
        Followers taken = followers == null ? null : followers[row];
        if (followers != null) {
            followers[row] = null;
        }
        return taken;
    }

    @Override
    List<Request> expandFollowers(int row) {
        Followers others = takeFollowers(row);
        if (others == null) {
            return List.of();
        }
        List<Request> all = Arrays.asList(others.requests).subList(0, others.size);
        all.forEach(request -> request.frame.add(request, request.order));
        return all;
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
        handOver(row, take(row), value);
        Followers others = takeFollowers(row);
        if (others != null) {
            run.budget.use(-others.bytes);
            callee(row).countUnanswered(run.lane, is(row, COUNTED) ? -others.size : 0);
            for (int i = 0; i < others.size; i++) {
                handOver(row, others.requests[i], value);
            }
        }
    }

    private void handOver(int row, Request request, Outcome value) {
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
        Followers others = followers == null ? null : followers[row];
        return (request == null || is(row, ANYWHERE) ? 0 : request.prefetchWhole())
                + (others == null ? 0 : others.bytes);
    }
}
