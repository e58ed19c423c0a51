package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Block;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.call.Template;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * One {@code Cluster.mapRange}. Its calls leave in {@link Span}s, from which workers make the arguments, and every check
 * of a {@link LambdaMap} still comes before each result.
 *
 * <p>Spans suit calls that simply return. When one must be made again, its neighbours are likely to be too. So the spans
 * are withdrawn, and the next calls go singly, for twice as long each time.
 */
final class RangeMap {
    private static final int FIRST_STRIDE = 4096;

    /** The window is filled again after so many results, or this long without one. */
    private static final int MOST_IN_A_ROW = 4096;

    private static final long MOMENT_MILLIS = 2;

    private record Sent(Span span, LambdaMap.Form form) {}

    private final LambdaMap<Integer> map;
    private final CallStream stream;
    private final int end;
    private final Deque<Sent> spans = new ArrayDeque<>();

    /** The first index that has no result yet, and the first that has not been sent. */
    private int next;

    private int unsent;
    private long stride = FIRST_STRIDE;

    RangeMap(LambdaMap<Integer> map, int from, int to) {
        this.map = map;
        this.stream = map.stream;
        next = from;
        unsent = from;
        end = to;
    }

    void run() {
        map.run(() -> {
            try {
                map.reach();
                while (next < end) {
                    send();
                    if (spans.isEmpty() || !deliver()) {
                        sendSingly();
                    }
                }
            } finally {
                if (!Thread.currentThread().isInterrupted()) {
                    withdraw();
                }
            }
        });
    }

    /** Fills the window, unless the arguments fit no template. */
    private void send() {
        while (unsent < end) {
            long held = (long) unsent - next;
            long room = Math.min(stream.window.room(), stream.window.mostHeld() - held);
            if (held > 0 && (room <= 0 || Objects.requireNonNull(stream.shelf).overflows())) {
                return;
            }
            int size = Math.clamp(Math.min(room, (long) end - unsent), 1, Submit.MAX_CALLS);
            LambdaMap.Form form;
            Template template;
            try {
                form = map.formFor(unsent);
                template = Template.of(index -> map.encode(form, index), unsent, unsent + size - 1);
            } catch (KnotworkException metAgainInItsTurn) {
                return;
            }
            if (template == null) {
                return;
            }
            LambdaBody body = form.state().body();
            Span span = new Span(
                    body.code().bundle().key(), body.name(), new Block.Counted(template, unsent, size), stream);
            span.place = map.placeOf(held);
            stream.send(span, held == 0);
            spans.add(new Sent(span, form));
            unsent += size;
        }
    }

    /** Hands over some results. Returns false if the spans have been withdrawn. */
    private boolean deliver() {
        Sent first = spans.getFirst();
        int taken = next - first.span.block.first();
        int ready = Math.min(first.span.awaitBeyond(taken, MOMENT_MILLIS), taken + MOST_IN_A_ROW);
        if (taken == ready) {
            map.reach();
        }
        for (; taken < ready; taken++) {
            byte[] outcome = first.span.take(taken);
            boolean isPlain = Outcomes.isReturn(outcome) && !Corrections.areNeeded(outcome);
            if (!isPlain) {
                withdraw();
            }
            map.deliver(first.form, next++, outcome);
            if (!isPlain) {
                return false;
            }
        }
        if (taken == first.span.size()) {
            spans.removeFirst();
        }
        return true;
    }

    private void sendSingly() {
        unsent = (int) Math.min(end, next + stride);
        stride *= 2;
        map.sendSingly(IntStream.range(next, unsent).iterator());
        next = unsent;
    }

    private void withdraw() {
        if (!spans.isEmpty()) {
            stream.endpoint.withdraw(spans.stream().map(Sent::span).toList());
            spans.clear();
        }
    }
}
