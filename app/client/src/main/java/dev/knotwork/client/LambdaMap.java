package dev.knotwork.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.knotwork.Knot;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.inputs.ReadAhead;
import dev.knotwork.code.statics.StaticChecks;
import dev.knotwork.protocol.Place;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.form.Survey;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One {@code Cluster.map}, which must give what its calls would give one by one. They are sent ahead of their turn, and
 * the program's iterator and consumer run meanwhile. So a result is handed over only if its call would still be the same.
 */
@SuppressWarnings("ReferenceEquality")
final class LambdaMap<T extends @Nullable Object> {
    private static final int MOST_REPEATED_BYTES = 512;

    private static final long REMINDER_MILLIS = 200;

    /** Stands for a result that only another call can give. */
    private static final Object AGAIN = new Object();

    private static final long MOST_ITEM_BYTES = Runtime.getRuntime().maxMemory() / 8;

    /** The collections whose iterators run none of the program's code. */
    private static final Set<Class<?>> PLAIN = Set.of(
            ArrayList.class,
            List.of().getClass(),
            List.of(0).getClass(),
            Arrays.asList().getClass());

    /** Reading these or their views again has no effect, and no other thread may change them meanwhile. */
    private static final Set<Class<?>> REREADABLE = Set.of(
            ArrayList.class,
            LinkedList.class,
            Vector.class,
            ArrayDeque.class,
            PriorityQueue.class,
            HashSet.class,
            LinkedHashSet.class,
            TreeSet.class,
            HashMap.class,
            LinkedHashMap.class,
            TreeMap.class);

    /** All that a call depends on, but for its item. */
    record State(LambdaBody body, Captures captures) {
        boolean isSameAs(State other) {
            return this == other
                    || (StaticChecks.keepsValues(body.name(), other.body.name())
                            && body.code()
                                    .bundle()
                                    .isSameButForSalts(other.body.code().bundle())
                            && captures.isSameAs(other.captures));
        }
    }

    /**
     * @param itemDigest null if the item cannot change
     * @param itemBytes the memory that keeping the item may cost
     */
    private record Sent<T extends @Nullable Object>(
            T item, @Nullable Key itemDigest, long itemBytes, State state, Call call, boolean whole) {}

    private final Supplier<LambdaBody> bodies;
    private final Runnable renewSalts;
    private final Method method;
    private final Class<?> itemType;
    final CallStream stream;
    private final BiConsumer<? super T, @Nullable Object> results;
    private final boolean ownResults;
    private final Deque<Sent<T>> sent = new ArrayDeque<>();
    private final Shelf shelf = new Shelf(2 * SendWindow.MOST_BYTES);
    private final long id = ThreadLocalRandom.current().nextLong();
    private long delivered;
    private long itemBytes;

    /** The index that the cluster was last told has its turn, and when. */
    private long reached = -1;

    private long reachedAt;

    /** Whether the iterator and the consumer are known to do nothing that a call could notice. */
    private boolean isOnlyCalls;

    /** Present if the program's iterator runs ahead of the calls. */
    private @Nullable ReadAhead readAhead;

    /** A second iterator that moves as a loop's would, if the consumer could change the items and they can be read twice. */
    private @Nullable Iterator<?> inTurn;

    /** Whether the collection is not the JDK's, and so may be a view that makes its items anew for each iterator. */
    private boolean mayMakeItems;

    private State state;

    /** Whether the program's code has run since the state was taken, and whether it has at all. */
    private boolean stale;

    private boolean disturbed;
    private boolean large;

    /** How many calls have had to wait for their turn. */
    private int waited;

    /** The latest name, with its fingerprint, under which a worker has given a result. */
    private String compared = "";

    /**
     * @param bodies gives the lambda's body in the present environment and static state
     * @param renewSalts makes those bodies honour every {@code drop} so far. It waits for the cluster, as sending may.
     * @param ownResults the consumer is ours, and changes nothing of the program's
     */
    LambdaMap(
            Lambda lambda,
            Supplier<LambdaBody> bodies,
            Runnable renewSalts,
            CallStream stream,
            BiConsumer<? super T, @Nullable Object> results,
            boolean ownResults) {
        method = lambda.body();
        Class<?>[] types = method.getParameterTypes();
        this.bodies = bodies;
        this.renewSalts = renewSalts;
        this.itemType = types[types.length - 1];
        this.stream = stream;
        this.results = results;
        this.ownResults = ownResults;
        LambdaBody body = bodies.get();
        state = new State(body, new Captures(body.code().values(), types, lambda.captured()));
    }

    /** The calls of a span, in one state. */
    record Form(State state, @Nullable Object[] captured, boolean whole) {}

    void run(Iterable<? extends T> items) {
        run(() -> sendAndDeliver(items));
    }

    /** @param sending sends all the calls and hands over their results */
    void run(Runnable sending) {
        stream.shelf = shelf;
        try (shelf) {
            State before = state;
            sending.run();
            if (!disturbed) {
                // Only another thread can have changed anything.
                stale = true;
                require(before.isSameAs(now()));
            }
        } finally {
            stream.end();
            // One by one, these calls would never have been made. An interrupt leaves accepted calls be, as it says.
            if (!Thread.currentThread().isInterrupted()) {
                withdrawRest();
            }
        }
    }

    private void sendAndDeliver(Iterable<? extends T> items) {
        boolean plain = PLAIN.contains(items.getClass());
        boolean isJdkCollection =
                items instanceof Collection && items.getClass().getClassLoader() == null;
        // The program's code may change a file that a first answer reads, and that answer would stand for good.
        boolean isOneByOne = !isJdkCollection && takesFirstAnswers();
        // What a call was told of a file is checked at its turn, and by then the iterator would have run further.
        isOneByOne |= !isJdkCollection && state.body.code().fileAskers().include(Routine.nameOf(method));
        isOneByOne |= !ownResults && isConcurrent(items);
        isOnlyCalls = ownResults && isJdkCollection;
        readAhead = isJdkCollection || isOneByOne ? null : new ReadAhead();
        mayMakeItems = items instanceof Collection && !isJdkCollection;
        inTurn = !ownResults && !isOneByOne && (plain || mayMakeItems || isRereadable(items)) ? items.iterator() : null;
        Iterator<? extends T> rest = items.iterator();
        boolean mayHaveMore;
        do {
            sendAll(rest, plain, isOneByOne);
            mayHaveMore = !ownResults && !sent.isEmpty();
            deliver(0);
        } while (mayHaveMore); // The consumer has run since the iterator said that it had no more.
    }

    /** Makes the calls of some indexes of a range as those of a list are made. */
    void sendSingly(Iterator<? extends T> indexes) {
        isOnlyCalls = ownResults;
        sendAll(indexes, true, false);
        deliver(0);
    }

    /** The form in which calls would be sent now, if their item is like this one. */
    Form formFor(T index) {
        prepare(index, true); // That tells whether what is captured is large.
        Sent<T> sample = prepare(index, true);
        Captures captures = sample.state.captures;
        @Nullable Object[] stored = captures.storedBeside(survey(index));
        return new Form(sample.state, stored != null ? stored : captures.whole(), stored == null);
    }

    /** A call's arguments, once all that they name is durable. */
    byte[] encode(Form form, T index) {
        return form.state.body.signature().pass(arguments(form.captured, index)).bytes();
    }

    /** The place of the item that is so far beyond the next to be handed over. */
    @Nullable
    Place placeOf(long ahead) {
        return ownResults ? new Place(id, delivered + ahead, delivered) : null;
    }

    /** Hands over the result of the next item, whose call went in a span. It makes the call again if need be. */
    void deliver(Form form, T item, byte[] outcome) {
        require(form.state.isSameAs(now()));
        if (Outcomes.standsAlone(outcome) && !isOutdated(form.state)) {
            Object result = form.state.body.decode(outcome);
            if (form.whole || !form.state.captures.mayBeCopiedIn(result)) {
                handOver(item, result);
                return;
            }
        }
        Call call = call(form.state.body, form.captured, item);
        call.endpoint = stream.endpoint;
        call.place = placeOf(0);
        call.answer(outcome);
        sent.add(new Sent<>(item, null, 0, form.state, call, form.whole));
        deliver(0);
    }

    /** One of the JDK's wrappers gives the spliterator of what it wraps, and making one reads nothing. */
    private static boolean isRereadable(Iterable<?> items) {
        Class<?> host = items.getClass().getNestHost();
        return REREADABLE.contains(
                host == Collections.class ? items.spliterator().getClass().getNestHost() : host);
    }

    /** Other threads may change such a collection, so a second iterator could not tell what the consumer has done. */
    private static boolean isConcurrent(Iterable<?> items) {
        return items instanceof BlockingQueue
                || (items instanceof Collection && items.spliterator().hasCharacteristics(Spliterator.CONCURRENT));
    }

    private boolean takesFirstAnswers() {
        Knot knot = method.getAnnotation(Knot.class);
        return (knot != null && knot.acceptFirstAnswer())
                || state.body.code().values().leadsToFirstAnswer(method);
    }

    private void sendAll(Iterator<? extends T> rest, boolean plain, boolean isOneByOne) {
        while (true) {
            Sent<T> next;
            try {
                stale |= !plain;
                disturbed |= !plain;
                if (!rest.hasNext()) {
                    sampleFiles();
                    break;
                }
                T item = rest.next();
                Consumer<byte[]> check = sampleFiles();
                next = prepare(item, plain || ownResults);
                next.call.setFileCheck(check);
            } catch (Throwable thrown) {
                // Earlier items' results and failures come first, as they would in a loop.
                deliver(0);
                throw thrown;
            }
            do {
                deliver(stream.window.mostHeld());
                if (isOnlyCalls && (reached < 0 || stream.window.isShut())) {
                    reach();
                }
            } while (!stream.window.awaitRoom());
            next.call.isAhead = !isOneByOne;
            // The first item has nothing before it. Whether a later one is reached may be up to the program's code.
            long index = delivered + sent.size();
            next.call.place = isOnlyCalls || index == 0 ? new Place(id, index, delivered) : null;
            send(next.call);
            sent.add(next);
            itemBytes += next.itemBytes;
            if (isOneByOne) {
                deliver(0);
            }
        }
    }

    private @Nullable Consumer<byte[]> sampleFiles() {
        return readAhead == null ? null : readAhead.iteratorRan();
    }

    /** @param isHeld the program holds all the items anyway */
    private Sent<T> prepare(T item, boolean isHeld) {
        if (disturbed) {
            renewSalts.run(); // The program may have waited for a drop.
        }
        State now = now();
        if (large) {
            now.captures.store();
        }
        Survey survey = survey(item);
        @Nullable Object[] stored = now.captures.storedBeside(survey);
        Call call = call(now.body, stored != null ? stored : now.captures.whole(), item);
        large |= call.arguments().length > MOST_REPEATED_BYTES || Outcomes.isSpilled(call.arguments());
        return new Sent<>(
                item,
                survey.objects().isEmpty() ? null : survey.digest(),
                isHeld ? 0 : survey.bytes(),
                now,
                call,
                stored == null);
    }

    /** Hands over the results that are ready, and waits for more until at most {@code keep} calls are left, and they fit in memory. */
    private void deliver(long keep) {
        while (!sent.isEmpty()
                && (sent.size() > keep
                        || itemBytes > MOST_ITEM_BYTES
                        || shelf.overflows()
                        || sent.getFirst().call.isDone())) {
            Sent<T> first = sent.removeFirst();
            itemBytes -= first.itemBytes;
            require(isStillListed(first));
            require(first.state.isSameAs(now())
                    && (!disturbed
                            || first.itemDigest == null
                            || first.itemDigest.equals(survey(first.item).digest())));
            LambdaBody body = now().body;
            boolean isOutdated = isOutdated(first.state);
            if (isOutdated) {
                first.call.whenDone(first.call::takeAnswer);
            }
            while (isOnlyCalls && !first.call.isDone()) {
                reach();
                first.call.awaitBriefly(REMINDER_MILLIS);
            }
            boolean isOutOfTurn = !isOutdated && first.call.endsOutOfTurn();
            Object result = isOutdated || isOutOfTurn ? AGAIN : resultOf(first);
            if (result == AGAIN) {
                Call again = call(isOutdated ? body.strict() : body, first.state.captures.whole(), first.item);
                again.place = first.call.place;
                again.setFileCheck(first.call.fileCheck);
                send(again);
                result = again.result();
            }
            if (isOutOfTurn && Integer.bitCount(++waited) == 1) {
                resendStopped();
            }
            handOver(first.item, result);
        }
    }

    /** Gives the next item its turn. The cluster then keeps the calls that stop, so they go on if this process dies. */
    void reach() {
        long now = System.nanoTime();
        if (ownResults && (reached < delivered || now - reachedAt >= MILLISECONDS.toNanos(REMINDER_MILLIS))) {
            reached = delivered;
            reachedAt = now;
            stream.endpoint.reach(id, delivered);
        }
    }

    /** Calls that the cluster keeps may fill the window, and only this thread can set them going. */
    private void send(Call call) {
        stream.send(call, reached < 0);
    }

    /** Whether no worker has yet compared the fields of classes that were initialized since a call was sent. */
    private boolean isOutdated(State sentIn) {
        String name = now().body.name();
        return !name.equals(sentIn.body.name()) && !name.equals(compared);
    }

    private void handOver(T item, @Nullable Object result) {
        compared = state.body.name();
        delivered++;
        stale |= !ownResults;
        disturbed |= !ownResults;
        results.accept(item, result);
    }

    /** The calls that ended out of turn may have needed only a first answer that is saved by now. */
    private void resendStopped() {
        for (int left = sent.size(); left > 0; left--) {
            Sent<T> next = sent.getFirst();
            if (next.call.hasEndedOutOfTurn() && (reached < 0 || !stream.window.isShut())) {
                next = new Sent<>(
                        next.item, next.itemDigest, next.itemBytes, next.state, new Call(next.call), next.whole);
                send(next.call);
            }
            sent.removeFirst();
            sent.add(next);
        }
    }

    private void withdrawRest() {
        sent.forEach(unreached -> unreached.call.withdraw());
    }

    private boolean isStillListed(Sent<T> next) {
        if (inTurn == null) {
            return true;
        }
        if (!inTurn.hasNext()) {
            return false;
        }
        Object item = inTurn.next();
        return item == next.item
                || (next.itemDigest == null && Objects.equals(next.item, item))
                || (mayMakeItems
                        && survey(item).digest().equals(survey(next.item).digest()));
    }

    private @Nullable Object resultOf(Sent<T> next) {
        Object result;
        try {
            result = next.call.result();
        } catch (Throwable thrown) {
            if (!next.whole && next.state.captures.mayBeCopiedInThrown(thrown)) {
                // It is made again for an exception that holds the program's own objects, and must not queue behind the
                // rest.
                withdrawRest();
                Call again = call(next.state.body, next.state.captures.whole(), next.item);
                stream.send(again);
                again.result();
            }
            throw thrown;
        }
        return !next.whole && next.state.captures.mayBeCopiedIn(result) ? AGAIN : result;
    }

    private State now() {
        if (stale) {
            LambdaBody body = bodies.get();
            Captures captures = state.captures.now();
            if (body.code() != state.body.code()
                    || !body.name().equals(state.body.name())
                    || captures != state.captures) {
                state = new State(body, captures);
            }
            stale = false;
        }
        return state;
    }

    private static void require(boolean unchanged) {
        if (!unchanged) {
            throw new KnotworkException("Your process changed something during the map that its calls depend on: an"
                    + " item, what the lambda captured, a static field that it reads, or a default such as the time"
                    + " zone. Later calls were under way by then. Give each item an object of its own, with all"
                    + " that varies, or make the calls one by one.");
        }
    }

    private Survey survey(@Nullable Object item) {
        return Survey.of(state.body.code().values(), item, "Cannot pass an item of a map");
    }

    private Call call(LambdaBody body, @Nullable Object[] captured, T item) {
        return body.call(arguments(captured, item));
    }

    private @Nullable Object[] arguments(@Nullable Object[] captured, T item) {
        @Nullable Object[] arguments = Arrays.copyOf(captured, captured.length + 1);
        arguments[captured.length] = itemType.isPrimitive() ? widened(item, itemType) : item;
        return arguments;
    }

    /** A method reference may take a {@code long} where the item is an {@code Integer}. Arrays convert as calls do. */
    private static Object widened(@Nullable Object item, Class<?> primitive) {
        Object cell = Array.newInstance(primitive, 1);
        Array.set(cell, 0, Objects.requireNonNull(item, "An item is null, and the function takes a primitive"));
        return Array.get(cell, 0);
    }
}
