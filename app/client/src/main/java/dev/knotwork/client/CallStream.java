package dev.knotwork.client;

import org.jspecify.annotations.Nullable;

/** Calls that belong together, such as those of one map, and are sent at the cluster's pace. Any thread may send. */
public final class CallStream {
    final SendWindow window;

    /** When the cluster is busy its calls wait and try again, where others would get a {@code BusyException}. */
    final boolean patient;

    /** One of its calls has been accepted. */
    volatile boolean begun;

    final RunEndpoint endpoint;

    /** Where its answers wait, if each is read once. It is set before the first call is sent. */
    @Nullable
    Shelf shelf;

    CallStream(RunEndpoint endpoint, SendWindow window, boolean patient) {
        this.endpoint = endpoint;
        this.window = window;
        this.patient = patient;
    }

    /** No more calls will be sent on it. */
    void end() {
        endpoint.ended(this);
    }

    void send(Span span, boolean waits) {
        window.enter(span, waits);
        endpoint.submit(span);
    }

    /** Submits a call, first waiting for room if there is none. */
    public void send(TopLevelCall call) {
        send(call, true);
    }

    public boolean isFull() {
        return window.isShut();
    }

    public void send(TopLevelCall call, boolean waits) {
        admit(call, waits);
        submit(call);
    }

    /** The first half of {@link #send}, and the only one that may block. */
    public void admit(TopLevelCall call, boolean waits) {
        window.enter(call, waits);
        call.stream = this;
    }

    /** The second half, which may start an upload and a timer. */
    public void submit(TopLevelCall admitted) {
        endpoint.submit(admitted);
    }
}
