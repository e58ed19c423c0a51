package dev.knotwork.worker.core;

import org.jspecify.annotations.Nullable;

/** The part of an {@link Attempt} that lists the calls which it has open, as requests or as rows. */
public abstract sealed class OpenCalls permits Attempt {
    final WorkerRun run;

    /** The first of its open requests, and of its rows of which some are open. */
    private @Nullable Request requests;

    private @Nullable ItemRows openRows;

    /** Where the call is that it last asked for as a row. That may have ended. */
    private @Nullable AskedRows askedRows;

    private int askedRow;

    /** How many of all those it has had. */
    private int opened;

    private boolean mayLeaveCalls;

    OpenCalls(WorkerRun run) {
        this.run = run;
    }

    /** The first of its open requests. Its open rows are expanded. */
    @Nullable
    Request requests() {
        while (openRows != null) {
            run.calls.rows.expand(openRows);
        }
        expandAskedRow();
        return requests;
    }

    boolean hasAskedRow() {
        return askedRows != null && askedRows.isOpen(askedRow);
    }

    private void expandAskedRow() {
        if (askedRows != null && askedRows.isOpen(askedRow)) {
            run.calls.rows.expand(askedRows, askedRow);
        }
        askedRows = null;
    }

    boolean hasOpenCalls() {
        return requests != null || openRows != null || hasAskedRow();
    }

    /** The open request that plain Java would be in, if it were in this attempt. */
    @Nullable
    Request dueRequest() {
        expandAskedRow();
        for (ItemRows each = openRows; each != null; ) {
            ItemRows next = each.nextOfFrame;
            run.calls.rows.expandIfDue(each);
            each = next;
        }
        Request oldest = null;
        for (Request request = requests; request != null; request = request.nextOfFrame) {
            oldest = request.isDue() && (oldest == null || request.order - oldest.order < 0) ? request : oldest;
        }
        return oldest;
    }

    /** From now on its body may end while a call that it has made is unanswered. The body's thread says so beforehand. */
    public void willLeaveCalls() {
        mayLeaveCalls = true;
    }

    boolean mayLeaveCalls() {
        return mayLeaveCalls;
    }

    /** Returns the {@linkplain Request#order order} of its request. */
    int add(AskedRows in, int index) {
        askedRows = in;
        askedRow = index;
        return ++opened;
    }

    void add(ItemRows more) {
        more.order = opened + 1;
        opened += Rows.MOST;
        more.nextOfFrame = openRows;
        if (openRows != null) {
            openRows.previousOfFrame = more;
        }
        openRows = more;
    }

    void remove(ItemRows ended) {
        ItemRows previous = ended.previousOfFrame;
        ItemRows next = ended.nextOfFrame;
        if (previous == null) {
            openRows = next;
        } else {
            previous.nextOfFrame = next;
        }
        if (next != null) {
            next.previousOfFrame = previous;
        }
        ended.previousOfFrame = null;
        ended.nextOfFrame = null;
    }

    void add(Request request) {
        add(request, ++opened);
    }

    void add(Request request, int order) {
        request.order = order;
        request.nextOfFrame = requests;
        if (requests != null) {
            requests.previousOfFrame = request;
        }
        requests = request;
    }

    void remove(Request request) {
        Request previous = request.previousOfFrame;
        Request next = request.nextOfFrame;
        if (previous == null) {
            requests = next;
        } else {
            previous.nextOfFrame = next;
        }
        if (next != null) {
            next.previousOfFrame = previous;
        }
        request.previousOfFrame = null;
        request.nextOfFrame = null;
    }
}
