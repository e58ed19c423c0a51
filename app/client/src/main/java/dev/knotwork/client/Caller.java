package dev.knotwork.client;

import dev.knotwork.code.Bundle;
import dev.knotwork.code.ProgramValues;
import dev.knotwork.code.Salts;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.inputs.UncheckedInputs;
import dev.knotwork.code.statics.StaticChecks;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.Values;
import java.io.Serializable;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes a session's calls out of the lambdas of a program that has not been woven. */
public final class Caller {
    /** The code of one class loader, which is durable on the cluster. */
    private record Shipped(
            Bundle bundle, Salts salts, Values values, StaticChecks statics, UncheckedInputs unchecked) {}

    private record Body(Shipped code, String name, Signature signature) {
        /** The same, named with the fingerprint of the static state that it reads, as that is now. */
        Body now() {
            return new Body(code, code.statics.withFingerprint(name), signature);
        }

        Call call(@Nullable Object[] arguments) {
            return new Call(code.bundle.key(), name, signature, arguments);
        }
    }

    private record Sent<T extends @Nullable Object>(T item, Call call) {}

    private final Session session;
    private final SaltLease lease;
    private final Consumer<String> notices;
    private final Set<String> told = ConcurrentHashMap.newKeySet();
    private final Map<ClassLoader, Shipped> shipped = new HashMap<>();
    private final Map<Method, Body> bodies = new ConcurrentHashMap<>();

    public Caller(Session session, Consumer<String> notices) {
        this.notices = notices;
        this.session = session;
        this.lease = new SaltLease(session);
    }

    /** Sends a lambda that takes nothing. */
    public Call submit(Serializable supplier) {
        Lambda lambda = Lambda.read(supplier);
        Call call = bodyOf(lambda).now().call(lambda.captured());
        session.submit(call);
        return call;
    }

    /** Sends a call for each item, at the cluster's pace, and hands over their results in order on this thread. */
    public <T extends @Nullable Object> void stream(
            Iterable<? extends T> items,
            Serializable function,
            boolean patient,
            BiConsumer<? super T, @Nullable Object> results) {
        Lambda lambda = Lambda.read(function);
        Body body = bodyOf(lambda).now();
        ItemCalls calls = new ItemCalls(body, lambda);
        if (items instanceof Collection<?> collection) {
            session.expect(collection.size());
        }
        CallStream stream = session.stream(patient);
        Deque<Sent<T>> sent = new ArrayDeque<>();
        for (T item : items) {
            Call call;
            try {
                call = calls.of(item);
            } catch (RuntimeException unsendable) {
                // An earlier item's failure comes first, as it would in a loop.
                deliver(sent, 0, results);
                throw unsendable;
            }
            do {
                deliver(sent, stream.window.mostHeld(), results);
            } while (!stream.window.awaitRoom());
            stream.send(call);
            sent.add(new Sent<>(item, call));
        }
        deliver(sent, 0, results);
        body.code.statics.checkStillMatches(body.name);
    }

    /** Hands over the results that are ready, and waits for more until at most {@code keep} calls are left. */
    private static <T extends @Nullable Object> void deliver(
            Deque<Sent<T>> sent, long keep, BiConsumer<? super T, @Nullable Object> results) {
        while (!sent.isEmpty() && (sent.size() > keep || sent.getFirst().call.isDone())) {
            Sent<T> first = sent.removeFirst();
            results.accept(first.item, first.call.result());
        }
    }

    /** Makes the calls of one map. If the first is large, the rest name what the lambda captured by its digest. */
    private static final class ItemCalls {
        private static final int MOST_REPEATED_BYTES = 512;

        private final Body body;
        private final Class<?>[] types;
        private final @Nullable Object[] arguments;
        private @Nullable Call first;
        private boolean decided;

        ItemCalls(Body body, Lambda lambda) {
            this.body = body;
            this.types = lambda.body().getParameterTypes();
            this.arguments = Arrays.copyOf(lambda.captured(), types.length);
        }

        Call of(@Nullable Object item) {
            int last = arguments.length - 1;
            if (first != null && !decided) {
                decided = true;
                boolean large = first.arguments().length > MOST_REPEATED_BYTES || Outcomes.isSpilled(first.arguments());
                for (int i = 0; large && i < last; i++) {
                    arguments[i] = types[i].isPrimitive() ? arguments[i] : body.code.values.byDigest(arguments[i]);
                }
            }
            arguments[last] = types[last].isPrimitive() ? widened(item, types[last]) : item;
            Call call = body.call(arguments);
            first = first == null ? call : first;
            return call;
        }
    }

    /** A method reference may take a {@code long} where the item is an {@code Integer}. Arrays convert as calls do. */
    private static Object widened(@Nullable Object item, Class<?> primitive) {
        Object cell = Array.newInstance(primitive, 1);
        Array.set(cell, 0, Objects.requireNonNull(item, "An item is null, and the function takes a primitive"));
        return Array.get(cell, 0);
    }

    private Body bodyOf(Lambda lambda) {
        Method method = lambda.body();
        Body known = bodies.get(method);
        Salts salts = lease.current();
        if (known != null && known.code.salts == salts && known.code.bundle.isCurrent()) {
            return known;
        }
        Shipped code = ship(method.getDeclaringClass().getClassLoader(), salts);
        Body body = new Body(code, Routine.nameOf(method), Signature.of(code.values, method));
        body.code.unchecked.noticesFrom(Symbol.of(method)).stream()
                .filter(told::add)
                .forEach(notices);
        bodies.put(method, body);
        return body;
    }

    private synchronized Shipped ship(ClassLoader loader, Salts salts) {
        Shipped before = shipped.get(loader);
        if (before != null && before.salts == salts && before.bundle.isCurrent()) {
            return before;
        }
        Bundle bundle = (before == null ? Bundle.ofClassPath(loader) : before.bundle).with(salts);
        bundle.publish(session.chunks());
        Shipped code = before == null
                ? new Shipped(
                        bundle,
                        salts,
                        ProgramValues.of(bundle, loader, session.chunks()),
                        bundle.staticsIn(loader),
                        bundle.uncheckedInputs())
                : new Shipped(bundle, salts, before.values, before.statics, before.unchecked);
        shipped.put(loader, code);
        return code;
    }
}
