package dev.knotwork.client;

import dev.knotwork.protocol.Place;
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
    public void send(Call call) {
        send(call, true);
    }

    /** Whether there is room, after waiting a moment for that. */
    public boolean awaitRoom() {
        return window.awaitRoom();
    }

    /** Has the cluster keep the calls of a map that stop ahead of their turn, so that they go on if this process dies. */
    public void keepStopped(long map) {
        endpoint.reach(map, -1);
    }

    /** Gives a call of such a map its turn, and reminds the cluster of that until it ends. */
    public void giveTurn(Call call) {
        Place place = call.place;
        if (place != null && !call.isDone()) {
            Thread.startVirtualThread(() -> {
                while (!call.isDone()) {
                    endpoint.reach(place.map(), place.index());
                    call.awaitBriefly(LambdaMap.REMINDER_MILLIS);
                }
            });
        }
    }

    public boolean isFull() {
        return window.isShut();
    }

    public void send(Call call, boolean waits) {
        window.enter(call, waits);
        call.stream = this;
        endpoint.submit(call);
    }
}
