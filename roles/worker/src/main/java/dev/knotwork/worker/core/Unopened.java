package dev.knotwork.worker.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The calls of one group that are not open yet, in order. A row becomes a request as it is taken. */
final class Unopened {
    /** Each is a {@link Request}, or {@link ItemRows} of which some are left. */
    private final ArrayDeque<Object> queue = new ArrayDeque<>(2);

    private int size;

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    void add(Request request) {
        queue.add(request);
        size++;
    }

    void add(ItemRows rows) {
        if (rows.unopened() > 0) {
            queue.add(rows);
            size += rows.unopened();
        }
    }

    Callee firstCallee() {
        return queue.element() instanceof ItemRows rows ? rows.callee(rows.next) : ((Request) queue.element()).callee;
    }

    /** Opens up to so many of the first calls as rows, and returns how many. */
    int openRows(RowCalls calls, int most) {
        if (!(queue.peek() instanceof ItemRows rows)) {
            return 0;
        }
        int count = calls.open(rows, most);
        size -= count;
        if (rows.unopened() == 0) {
            queue.remove();
        }
        return count;
    }

    Request removeFirst() {
        size--;
        if (queue.getFirst() instanceof ItemRows rows) {
            if (rows.unopened() == 1) {
                queue.removeFirst();
            }
            return rows.take(rows.next++);
        }
        return (Request) queue.removeFirst();
    }

    Request removeLast() {
        size--;
        if (queue.getLast() instanceof ItemRows rows) {
            if (rows.unopened() == 1) {
                queue.removeLast();
            }
            return rows.take(--rows.end);
        }
        return (Request) queue.removeLast();
    }

    /** Takes up to so many of the requests that are chosen. */
    List<Request> removeIf(Predicate<Request> chosen, int most) {
        List<Request> taken = new ArrayList<>();
        for (int left = size; left > 0; left--) {
            Request request = removeFirst();
            if (taken.size() < most && chosen.test(request)) {
                taken.add(request);
            } else {
                add(request);
            }
        }
        return taken;
    }

    /** Up to so many of its first elements, for prefetching. */
    @Nullable
    Object[] first(int count) {
        Iterator<?> each = queue.iterator();
        @Nullable Object[] first = new Object[Math.min(count, queue.size())];
        Arrays.setAll(first, _ -> each.next());
        return first;
    }
}
