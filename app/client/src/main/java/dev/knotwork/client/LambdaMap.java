package dev.knotwork.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.knotwork.code.inputs.AnswerDates;
import dev.knotwork.protocol.Place;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.form.ValueSurvey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One {@code Cluster.map} or {@code mapRange}, which must give what its calls would give one by one. They are sent ahead of
 * their turn, and the program's iterator and consumer run meanwhile. So a result is handed over only if its call would
 * still be the same.
 *
 * <p>Calls that simply return travel best in {@link Span}s. When one of those must be made again, its neighbours are
 * likely to be too. So the later calls are withdrawn, and go singly until twice as many as before have simply returned.
 */
@SuppressWarnings("ReferenceEquality")
final class LambdaMap<T extends @Nullable Object> {
    static final long REMINDER_MILLIS = 200;
    private static final long URGE_MILLIS = 1000;
    private static final long MOST_ITEM_BYTES = Runtime.getRuntime().maxMemory() / 8;
    private static final int FIRST_STRIDE = 4096;

    /** An open window is filled again after so many results. */
    private static final int MOST_IN_A_ROW = 4096;

    /** Stands for a result that only another call can give. */
    private static final Object AGAIN = new Object();

    private sealed interface Sent<T extends @Nullable Object> {}

    /**
     * @param itemDigest null if the item cannot change
     * @param itemBytes the memory that keeping the item may cost
     */
    private record One<T extends @Nullable Object>(
            T item, @Nullable Key itemDigest, long itemBytes, MapCalls.Form form, TopLevelCall call)
            implements Sent<T> {}

    private record Many<T extends @Nullable Object>(Row<T> row, Span span) implements Sent<T> {}

    private final MapCalls calls;
    private final UnsentItems<T> unsent;
    private final CallStream stream;
    private final CallRecorder recorder;
    private final BiConsumer<? super T, @Nullable Object> results;
    private final boolean ownResults;

    /** Whether the iterator and the consumer are known to do nothing that a call could notice. */
    private final boolean isOnlyCalls;

    private final boolean isOneByOne;

    /** A second iterator that moves as a loop's would, if the consumer could change the items and they can be read twice. */
    private final @Nullable Iterator<? extends T> inTurn;

    private final Deque<Sent<T>> sent = new ArrayDeque<>();
    private final Shelf shelf = new Shelf(2 * SendWindow.MOST_BYTES);
    private final long id = ThreadLocalRandom.current().nextLong();

    /** How many items have their results, and how many have been sent. */
    private long delivered;

    private long next;

    /** How many results the first of {@link #sent} has given, if it is a span. */
    private int taken;

    private long itemBytes;

    /** The index that the cluster was last told has its turn, and when. */
    private long reached = -1;

    private long reachedAt;

    /** The index that was last waited for, and when to urge its call. */
    private long awaited = -1;

    private long urgeAt;

    /** How many calls have had to wait for their turn. */
    private int waited;

    /** How many more calls must simply return before spans are sent, and how many the next time. */
    private long singly;

    private long stride = FIRST_STRIDE;

    /** Those of the answers that have been taken. */
    private AnswerDates dates = AnswerDates.NONE;

    /**
     * @param ownResults the consumer is ours, and changes nothing of the program's
     * @param hasEffects the program could tell if an item were read early, or twice
     */
    LambdaMap(
            MapCalls calls,
            UnsentItems<T> unsent,
            CallStream stream,
            CallRecorder recorder,
            BiConsumer<? super T, @Nullable Object> results,
            boolean ownResults,
            boolean hasEffects) {
        this.calls = calls;
        this.unsent = unsent;
        this.stream = stream;
        this.recorder = recorder;
        this.results = results;
        this.ownResults = ownResults;
        isOnlyCalls = ownResults && unsent.isJdkCollection;
        isOneByOne = hasEffects
                || (!unsent.isJdkCollection && calls.mayReadOutside())
                || (!ownResults && !unsent.canBeReadAgain());
        inTurn = ownResults || isOneByOne ? null : unsent.readAgain();
        singly = unsent.hasRows() ? 0 : FIRST_STRIDE;
    }

    void run() {
        stream.shelf = shelf;
        try (shelf) {
            MapCalls.State before = calls.now();
            boolean mayHaveMore;
            do {
                do {
                    makeRoom();
                } while (sendSpan() || sendOne());
                mayHaveMore = !ownResults && !sent.isEmpty(); // The consumer will have run since the iterator ended.
                deliver(0);
            } while (mayHaveMore || unsent.hasRows());
            MapCalls.require(inTurn == null || !inTurn.hasNext());
            calls.requireUntouched(before);
        } finally {
            // One by one, these calls would never have been made. An interrupt leaves accepted calls be, as it says.
            if (!Thread.currentThread().isInterrupted()) {
                withdrawRest();
            }
        }
    }

    private void makeRoom() {
        while (next > 0) {
            deliver(stream.window.mostHeld());
            if (stream.window.isShut()) {
                reach();
            }
            if (sent.isEmpty() || stream.window.awaitRoom()) {
                return;
            }
            urgeInTime(this::urgeFirst);
        }
    }

    /** Returns false if the next item, if any, must go singly. */
    private boolean sendSpan() {
        if (singly > 0 || !unsent.arePlain || !unsent.hasNext()) {
            return false;
        }
        long room = Math.min(stream.window.room(), stream.window.mostHeld() - (next - delivered));
        Row<T> row = Row.take(unsent, Math.clamp(room, 1, Submit.MAX_CALLS), calls);
        if (row == null) {
            goSingly();
            return false;
        }
        LambdaBody body = row.form().state().body();
        Span span = new Span(body.code().bundle().key(), body.name(), row.block(), stream);
        span.place = isOnlyCalls ? new Place(id, next, delivered) : null;
        begin();
        stream.send(span, sent.isEmpty());
        sent.add(new Many<>(row, span));
        next += span.size();
        return true;
    }

    private void goSingly() {
        singly = stride;
        stride *= 2;
    }

    /** Returns false if there are no more items. */
    private boolean sendOne() {
        One<T> one;
        List<T> read = List.of();
        try {
            if (!unsent.arePlain) {
                calls.disturb();
            }
            if (!unsent.hasNext()) {
                return false;
            }
            read = Collections.singletonList(unsent.next());
            one = prepare(read.getFirst());
        } catch (Throwable thrown) {
            // Earlier items' results and failures come first, as they would in a loop.
            unsent.putBack(read);
            long index = next;
            deliver(0);
            if (delivered < index) {
                return true;
            }
            throw thrown;
        }
        one.call.isAhead = !isOneByOne;
        // The first item has nothing before it. Whether a later one is reached may be up to the program's code.
        one.call.place = isOnlyCalls || next == 0 ? new Place(id, next, delivered) : null;
        begin();
        stream.send(one.call, sent.isEmpty());
        sent.add(one);
        next++;
        itemBytes += one.itemBytes;
        if (isOneByOne) {
            deliver(0);
        }
        return true;
    }

    private One<T> prepare(T item) {
        ValueSurvey survey = calls.survey(item);
        MapCalls.Form form = calls.formFor(survey);
        boolean isHeldAnyway = unsent.arePlain || ownResults;
        return new One<>(
                item,
                survey.mayChange() ? survey.digest() : null,
                isHeldAnyway ? 0 : survey.bytes(),
                form,
                calls.call(form, item));
    }

    /** Hands over results that are ready, and waits for more until at most {@code keep} calls are left, and they fit in memory. */
    private void deliver(long keep) {
        long enough = delivered + MOST_IN_A_ROW;
        while (!sent.isEmpty()
                && (next - delivered > keep
                        || itemBytes > MOST_ITEM_BYTES
                        || shelf.overflows()
                        || (isReady(sent.getFirst()) && (delivered < enough || stream.window.isShut())))) {
            if (sent.getFirst() instanceof Many<T> many) {
                deliverNext(many);
            } else {
                deliver((One<T>) sent.removeFirst());
            }
        }
    }

    private boolean isReady(Sent<T> first) {
        return first instanceof Many<T> many ? many.span.has(taken) : ((One<T>) first).call.isDone();
    }

    private void deliverNext(Many<T> many) {
        while (!many.span.has(taken)) {
            reach();
            many.span.await(taken, REMINDER_MILLIS);
        }
        Blocking.stayIfHeld();
        MapCalls.Form form = many.row.form();
        T item = many.row.items().get(taken);
        int index = taken++;
        byte[] outcome = many.span.take(index);
        requireAgreement(many.span);
        if (taken == many.span.size()) {
            sent.removeFirst();
            taken = 0;
        }
        if (Outcomes.standsAlone(outcome) && form.state().isSameAs(calls.now()) && !calls.isOutdated(form.state())) {
            Object result = form.state().body().decode(outcome);
            if (form.whole() || !form.state().captures().mayBeCopiedIn(result)) {
                LambdaBody body = form.state().body();
                recorder.add(body.code().bundle().key(), body.name(), many.row.block(), index, outcome);
                handOver(listedFor(item), result);
                return;
            }
        }
        if (!Outcomes.isReturn(outcome)) {
            withdrawRest();
            goSingly();
        }
        TopLevelCall call = calls.call(form, item);
        call.place = isOnlyCalls ? new Place(id, delivered, delivered) : null;
        call.answer(outcome);
        deliver(new One<>(item, null, 0, form, call));
    }

    private void deliver(One<T> first) {
        MapCalls.State sentIn = first.form.state();
        itemBytes -= first.itemBytes;
        T item = listedFor(first.item);
        MapCalls.require(sentIn.isSameAs(calls.now())
                && (!calls.isDisturbed()
                        || first.itemDigest == null
                        || first.itemDigest.equals(calls.survey(first.item).digest())));
        LambdaBody body = calls.now().body();
        boolean isOutdated = calls.isOutdated(sentIn);
        if (isOutdated) {
            first.call.whenDone(first.call::awaitOutcome);
        }
        if (isOnlyCalls || !isOutdated) {
            awaitDue(first.call);
        }
        boolean isOutOfTurn = !isOutdated && first.call.endsOutOfTurn();
        boolean isUsable = !isOutdated
                && !isOutOfTurn
                && (item == first.item || first.itemDigest == null || calls.passOn(first.call, first.form, item));
        if (isUsable) {
            requireAgreement(first.call);
        }
        Object result = isUsable ? resultOf(first, item) : AGAIN;
        if (result == AGAIN) {
            TopLevelCall again = calls.callWhole(isOutdated ? body.strict() : body, sentIn, item);
            again.place = first.call.place;
            result = resultOfDue(again);
        } else if (first.call.hasSimplyReturned()) {
            singly--;
        }
        if (isOutOfTurn && Integer.bitCount(++waited) == 1) {
            resendStopped();
        }
        handOver(item, result);
    }

    /** Makes the call whose turn it is. Later ones may never end, so it does not wait for the room that they take. */
    private @Nullable Object resultOfDue(TopLevelCall call) {
        stream.send(call, false);
        awaitDue(call);
        requireAgreement(call);
        byte[] outcome = call.awaitOutcome();
        record(call, outcome);
        return call.resultOf(outcome);
    }

    private void requireAgreement(Submission answered) {
        AnswerDates more = answered.dates;
        if (more != AnswerDates.NONE) {
            dates = dates.and(more);
            stream.endpoint.freed.requireAgreement(dates);
        }
    }

    private void record(TopLevelCall call, byte[] outcome) {
        recorder.add(call.bundle(), call.routine(), call.abridged(), outcome);
    }

    private void awaitDue(TopLevelCall call) {
        while (!call.isDone()) {
            reach();
            urgeInTime(call::urge);
            call.awaitBriefly(REMINDER_MILLIS);
        }
    }

    /** The item that is due must be urged, since later ones may hold all the slots for good. */
    private void urgeInTime(Runnable urge) {
        long now = System.nanoTime();
        if (awaited != delivered) {
            awaited = delivered;
            urgeAt = now + MILLISECONDS.toNanos(REMINDER_MILLIS);
        } else if (now - urgeAt >= 0) {
            urgeAt = now + MILLISECONDS.toNanos(URGE_MILLIS);
            urge.run();
        }
    }

    /** Spans are sent in order, and the cluster itself urges the oldest call. */
    private void urgeFirst() {
        if (sent.getFirst() instanceof One<T> one) {
            one.call.urge();
        }
    }

    private void begin() {
        if (reached < 0) {
            reach();
        }
    }

    /** Gives the next item its turn. The cluster then keeps the calls that stop, so they go on if this process dies. */
    private void reach() {
        long now = System.nanoTime();
        if (isOnlyCalls && (reached < delivered || now - reachedAt >= MILLISECONDS.toNanos(REMINDER_MILLIS))) {
            reached = delivered;
            reachedAt = now;
            stream.endpoint.reach(id, delivered);
        }
    }

    private void handOver(T item, @Nullable Object result) {
        calls.noteResult();
        delivered++;
        if (!ownResults) {
            calls.disturb();
        }
        results.accept(item, result);
    }

    /** The calls that ended out of turn may have needed only a first answer that is saved by now. */
    private void resendStopped() {
        for (int left = sent.size(); left > 0; left--) {
            Sent<T> each = sent.getFirst();
            if (each instanceof One<T> one && one.call.hasEndedOutOfTurn() && !stream.window.isShut()) {
                TopLevelCall again = new TopLevelCall(one.call);
                each = new One<>(one.item, one.itemDigest, one.itemBytes, one.form, again);
                stream.send(again, false);
            }
            sent.removeFirst();
            sent.add(each);
        }
    }

    /** Their items count as unsent again. */
    private void withdrawRest() {
        List<Span> spans = new ArrayList<>();
        for (Sent<T> last; (last = sent.pollLast()) != null; ) {
            List<T> items = switch (last) {
                case One<T> one -> {
                    one.call.withdraw();
                    itemBytes -= one.itemBytes;
                    yield Collections.singletonList(one.item);
                }
                case Many<T> many -> {
                    spans.add(many.span);
                    yield many.row.items().subList(sent.isEmpty() ? taken : 0, many.span.size());
                }
            };
            unsent.putBack(items);
            next -= items.size();
        }
        taken = 0;
        if (!spans.isEmpty()) {
            stream.endpoint.withdraw(spans.reversed());
        }
    }

    /** The item that a loop would have now. It must be like the one that was read ahead. */
    private T listedFor(T item) {
        if (inTurn == null) {
            return item;
        }
        MapCalls.require(inTurn.hasNext());
        T listed = inTurn.next();
        MapCalls.require(standsFor(item, listed));
        return listed;
    }

    /** A view may make its items anew for each iterator. The program's {@code equals} could overlook a change. */
    private boolean standsFor(@Nullable Object item, @Nullable Object listed) {
        if (listed == item) {
            return true;
        }
        ValueSurvey then = calls.survey(item);
        ValueSurvey now = calls.survey(listed);
        if (!then.digest().equals(now.digest())) {
            return false;
        }
        if (then.objects().isEmpty() || unsent.mayBeMadeAnew()) {
            return true;
        }
        return item instanceof Map.Entry<?, ?> entry
                && listed instanceof Map.Entry<?, ?> other
                && standsFor(entry.getKey(), other.getKey())
                && standsFor(entry.getValue(), other.getValue());
    }

    private @Nullable Object resultOf(One<T> one, T item) {
        MapCalls.State sentIn = one.form.state();
        Object result;
        byte @Nullable [] outcome = null;
        try {
            outcome = one.call.awaitOutcome();
            result = one.call.resultOf(outcome);
        } catch (Throwable thrown) {
            if (!one.form.whole() && sentIn.captures().mayBeCopiedInThrown(thrown)) {
                // It is made again for an exception that holds the program's own objects, and must not queue.
                withdrawRest();
                resultOfDue(calls.callWhole(sentIn.body(), sentIn, item));
            } else if (outcome != null) {
                record(one.call, outcome);
            }
            throw thrown;
        }
        if (!one.form.whole() && sentIn.captures().mayBeCopiedIn(result)) {
            return AGAIN;
        }
        record(one.call, outcome);
        return result;
    }
}
