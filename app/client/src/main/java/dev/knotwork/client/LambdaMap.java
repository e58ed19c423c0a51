package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.statics.StaticChecks;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.form.Survey;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One {@code Cluster.map}, which must give what its calls would give one by one. They are sent ahead of their turn, and
 * the program's iterator and consumer run meanwhile. So a result is handed over only if its call would still be the same.
 */
final class LambdaMap<T extends @Nullable Object> {
    private static final int MOST_REPEATED_BYTES = 512;

    /** The collections whose iterators run none of the program's code. */
    private static final Set<Class<?>> PLAIN = Set.of(
            ArrayList.class,
            List.of().getClass(),
            List.of(0).getClass(),
            Arrays.asList().getClass());

    /** All that a call depends on, but for its item. */
    private record State(LambdaBody body, Captures captures) {
        boolean isSameAs(State other) {
            return StaticChecks.keepsValues(body.name(), other.body.name())
                    && body.code()
                            .bundle()
                            .key()
                            .equals(other.body.code().bundle().key())
                    && captures.isSameAs(other.captures);
        }
    }

    /** @param itemDigest null if the item cannot change */
    private record Sent<T extends @Nullable Object>(
            T item, @Nullable Key itemDigest, State state, Call call, boolean whole) {}

    private final Supplier<LambdaBody> bodies;
    private final Class<?> itemType;
    private final CallStream stream;
    private final BiConsumer<? super T, @Nullable Object> results;
    private final boolean ownResults;
    private final Deque<Sent<T>> sent = new ArrayDeque<>();
    private State state;

    /** Whether the program's code has run since the state was taken, and whether it has at all. */
    private boolean stale;

    private boolean disturbed;
    private boolean large;

    /** The latest name, with its fingerprint, under which a worker has given a result. */
    private String compared = "";

    /**
     * @param bodies gives the lambda's body in the present environment and static state
     * @param ownResults the consumer is ours, and changes nothing of the program's
     */
    LambdaMap(
            Lambda lambda,
            Supplier<LambdaBody> bodies,
            CallStream stream,
            BiConsumer<? super T, @Nullable Object> results,
            boolean ownResults) {
        Class<?>[] types = lambda.body().getParameterTypes();
        this.bodies = bodies;
        this.itemType = types[types.length - 1];
        this.stream = stream;
        this.results = results;
        this.ownResults = ownResults;
        LambdaBody body = bodies.get();
        state = new State(body, new Captures(body.code().values(), types, lambda.captured()));
    }

    void run(Iterable<? extends T> items) {
        boolean plain = PLAIN.contains(items.getClass());
        for (Iterator<? extends T> rest = items.iterator(); ; ) {
            Sent<T> next;
            try {
                stale |= !plain;
                disturbed |= !plain;
                if (!rest.hasNext()) {
                    break;
                }
                next = prepare(rest.next());
            } catch (Throwable thrown) {
                // Earlier items' results and failures come first, as they would in a loop.
                deliver(0);
                throw thrown;
            }
            do {
                deliver(stream.window.mostHeld());
            } while (!stream.window.awaitRoom());
            stream.send(next.call);
            sent.add(next);
        }
        State last = state;
        deliver(0);
        if (!disturbed) {
            // Only another thread can have changed anything.
            stale = true;
            require(last.isSameAs(now()));
        }
    }

    private Sent<T> prepare(T item) {
        State now = now();
        if (large) {
            now.captures.store();
        }
        Survey survey = survey(item);
        @Nullable Object[] stored = now.captures.storedBeside(survey);
        Call call = call(now.body, stored != null ? stored : now.captures.whole(), item);
        large |= call.arguments().length > MOST_REPEATED_BYTES || Outcomes.isSpilled(call.arguments());
        return new Sent<>(item, survey.objects().isEmpty() ? null : survey.digest(), now, call, stored == null);
    }

    /** Hands over the results that are ready, and waits for more until at most {@code keep} calls are left. */
    private void deliver(long keep) {
        while (!sent.isEmpty() && (sent.size() > keep || sent.getFirst().call.isDone())) {
            Sent<T> first = sent.removeFirst();
            require(first.state.isSameAs(now())
                    && (!disturbed
                            || first.itemDigest == null
                            || first.itemDigest.equals(survey(first.item).digest())));
            // No worker has yet compared the fields of classes that were initialized since the call was sent.
            LambdaBody body = now().body;
            boolean isOutdated =
                    !body.name().equals(first.state.body.name()) && !body.name().equals(compared);
            Object result = isOutdated ? null : first.call.result();
            if (isOutdated || (!first.whole && first.state.captures.mayBeCopiedIn(result))) {
                Call again = call(body, first.state.captures.whole(), first.item);
                stream.send(again);
                result = again.result();
            }
            compared = body.name();
            stale |= !ownResults;
            disturbed |= !ownResults;
            results.accept(first.item, result);
        }
    }

    private State now() {
        if (stale) {
            state = new State(bodies.get(), state.captures.now());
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

    private Survey survey(T item) {
        return Survey.of(state.body.code().values(), item, "Cannot pass an item of a map");
    }

    private Call call(LambdaBody body, @Nullable Object[] captured, T item) {
        @Nullable Object[] arguments = Arrays.copyOf(captured, captured.length + 1);
        arguments[captured.length] = itemType.isPrimitive() ? widened(item, itemType) : item;
        return body.call(arguments);
    }

    /** A method reference may take a {@code long} where the item is an {@code Integer}. Arrays convert as calls do. */
    private static Object widened(@Nullable Object item, Class<?> primitive) {
        Object cell = Array.newInstance(primitive, 1);
        Array.set(cell, 0, Objects.requireNonNull(item, "An item is null, and the function takes a primitive"));
        return Array.get(cell, 0);
    }
}
