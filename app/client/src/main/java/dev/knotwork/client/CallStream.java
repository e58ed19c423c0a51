package dev.knotwork.client;

/** Calls that belong together, such as those of one map, and are sent at the cluster's pace. Any thread may send. */
public final class CallStream {
    final SendWindow window;

    /** When the cluster is busy its calls wait and try again, where others would get a {@code BusyException}. */
    final boolean patient;

    /** One of its calls has been accepted. */
    volatile boolean begun;

    final RunEndpoint endpoint;

    CallStream(RunEndpoint endpoint, SendWindow window, boolean patient) {
        this.endpoint = endpoint;
        this.window = window;
        this.patient = patient;
    }

    /** Submits a call, first waiting for room if there is none. */
    public void send(Call call) {
        window.enter(call);
        call.stream = this;
        endpoint.submit(call);
    }
}
