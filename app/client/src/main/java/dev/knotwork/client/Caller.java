package dev.knotwork.client;

import static java.util.Objects.requireNonNull;

import dev.knotwork.code.Bundle;
import dev.knotwork.code.ProgramValues;
import dev.knotwork.code.Salts;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.inputs.UncheckedInputs;
import dev.knotwork.code.statics.StaticChecks;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.Values;
import java.io.Serializable;
import java.lang.reflect.Method;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes a session's calls out of the lambdas of a program that has not been woven. */
public final class Caller {
    /** The code of one class loader, which is durable on the cluster. */
    record Shipped(Bundle bundle, Salts salts, Values values, StaticChecks statics, UncheckedInputs unchecked) {}

    private final Session session;
    private final SaltLease lease;
    private final Consumer<String> notices;
    private final Set<String> told = ConcurrentHashMap.newKeySet();
    private final Map<ClassLoader, Shipped> shipped = new HashMap<>();
    private final Map<Method, LambdaBody> bodies = new ConcurrentHashMap<>();

    public Caller(Session session, Consumer<String> notices) {
        this.notices = notices;
        this.session = session;
        this.lease = new SaltLease(session);
    }

    /** Sends a lambda that takes nothing. */
    public Call submit(Serializable supplier) {
        Lambda lambda = Lambda.read(supplier);
        Call call = bodyOf(lambda, lease.current()).now().call(lambda.captured());
        session.submit(call);
        return call;
    }

    /**
     * Sends a call for each item, at the cluster's pace, and hands over their results in order on this thread.
     *
     * @param ownResults the consumer runs none of the program's code
     */
    public <T extends @Nullable Object> void stream(
            Iterable<? extends T> items,
            Serializable function,
            boolean patient,
            BiConsumer<? super T, @Nullable Object> results,
            boolean ownResults) {
        Lambda lambda = Lambda.read(function);
        // Asking again could fail in an outage, which a stream that has begun must outlast.
        Salts salts = lease.current();
        AtomicReference<LambdaBody> body = new AtomicReference<>(bodyOf(lambda, salts));
        Supplier<LambdaBody> now = () -> {
            if (!requireNonNull(body.get()).code().bundle.isCurrent()) {
                body.set(bodyOf(lambda, salts));
            }
            return requireNonNull(body.get()).now();
        };
        LambdaMap<T> map = new LambdaMap<>(lambda, now, session.stream(patient), results, ownResults);
        if (items instanceof Collection<?> collection) {
            session.expect(collection.size());
        }
        map.run(items);
    }

    private LambdaBody bodyOf(Lambda lambda, Salts salts) {
        Method method = lambda.body();
        LambdaBody known = bodies.get(method);
        if (known != null && known.code().salts == salts && known.code().bundle.isCurrent()) {
            return known;
        }
        Shipped code = ship(method.getDeclaringClass().getClassLoader(), salts);
        LambdaBody body = new LambdaBody(code, Routine.nameOf(method), Signature.of(code.values, method));
        body.code().unchecked.noticesFrom(Symbol.of(method)).stream()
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
