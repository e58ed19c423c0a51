package dev.knotwork.client;

import static java.util.Objects.requireNonNull;

import dev.knotwork.Knot;
import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.bundle.BundleLoader;
import dev.knotwork.code.bundle.Salts;
import dev.knotwork.code.bundle.SharedFormats;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.library.ClassPath;
import dev.knotwork.code.library.Rebuilds;
import dev.knotwork.code.load.ProgramValues;
import dev.knotwork.code.reach.ViewReading;
import dev.knotwork.code.statics.StaticChecks;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.Values;
import java.io.Serializable;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes a session's calls out of the lambdas of a program that has not been woven. */
public final class LambdaCalls {
    /**
     * What decides where a call's code finds classes and resources.
     *
     * @param context null if it is the loader itself, or above it
     * @param isNarrow whether the context loader lacks what the loader itself has
     * @param urls how many the two list, which {@code addURL} raises
     */
    record Loaders(ClassLoader own, @Nullable ClassLoader context, boolean isNarrow, int urls) {
        static Loaders now(ClassLoader own) {
            ClassLoader context = Thread.currentThread().getContextClassLoader();
            boolean isNarrow = context != own && ClassPath.isNarrow(context, own);
            for (ClassLoader next = own; next != null; next = next.getParent()) {
                context = next == context ? null : context;
            }
            return new Loaders(own, context, isNarrow, urlsOf(own) + urlsOf(context));
        }

        private static int urlsOf(@Nullable ClassLoader loader) {
            if (loader == null || loader instanceof BundleLoader) {
                return 0;
            }
            return urlsOf(loader.getParent()) + (loader instanceof URLClassLoader listed ? listed.getURLs().length : 0);
        }
    }

    /** The code of one class loader, which is durable on the cluster. */
    record Shipped(
            Loaders loaders,
            Bundle bundle,
            Salts salts,
            Values values,
            StaticChecks statics,
            ViewReading views,
            Map<Method, Boolean> doors) {
        /** Whether a method is, or can reach, a function that accepts its first answer. */
        boolean mayReadOutside(Method method) {
            return doors.computeIfAbsent(method, _ -> {
                Knot knot = method.getAnnotation(Knot.class);
                return (knot != null && knot.acceptFirstAnswer()) || values.leadsToFirstAnswer(method);
            });
        }
    }

    private static final String ONE_BY_ONE = "This map makes one call at a time, since its items are not a Collection"
            + " and its consumer could change what comes next. To run them in parallel, map a list, a view such as an"
            + " AbstractList, or a range.";

    private static final String IN_TURN = "This map makes one call at a time, since reading its collection may have an"
            + " effect. To run them in parallel, map a copy of it, or use mapRange.";

    private final Session session;
    private final CallRecorder recorder;
    private final Duration callLimit;
    private final SaltLease lease;
    private final Publishing publishing;
    private final Consumer<String> notices;
    private final Set<String> told = ConcurrentHashMap.newKeySet();
    private final Map<Loaders, Shipped> shipped = new HashMap<>();
    private final Map<Method, LambdaBody> bodies = new ConcurrentHashMap<>();
    private final Map<Method, Optional<String>> formats = new ConcurrentHashMap<>();

    private final Set<Class<?>> checked = ConcurrentHashMap.newKeySet();

    public LambdaCalls(Session session, Duration callLimit, Consumer<String> notices) {
        this.callLimit = callLimit;
        this.notices = notices;
        this.session = session;
        this.recorder = session.recorder();
        this.publishing = new Publishing(session);
        this.lease = new SaltLease(session);
        ClassLoader context = Thread.currentThread().getContextClassLoader();
        if (!(context instanceof BundleLoader)) {
            Rebuilds.note(context);
        }
    }

    /** Sends a lambda that takes nothing. */
    public TopLevelCall submit(Serializable supplier) {
        LambdaParts lambda = LambdaParts.read(supplier);
        LambdaBody body = bodyOf(lambda, lease.current());
        TopLevelCall call = body.now().call(lambda.captured());
        call.setOpensNoDoor(!body.code().mayReadOutside(lambda.body()));

        call.recorder = recorder;
        session.submit(call);
        return call;
    }

    /** See {@link Values#checkRefContents} and {@link StaticChecks#checkLateValues}. */
    public void checkBeforeClosing() {
        bodies.values().stream().map(body -> body.code().statics()).distinct().forEach(StaticChecks::checkLateValues);
        bodies.values().stream().map(body -> body.code().values).distinct().forEach(Values::checkRefContents);
    }

    /** Whether another thread may decode the result of a lambda that has been sent. */
    public boolean decodesSafely(Serializable supplier) {
        Optional<String> format = formats.computeIfAbsent(
                LambdaParts.read(supplier).body(),
                method -> SharedFormats.inDecoding(
                        requireNonNull(bodies.get(method)).code().bundle, method));
        format.map(field -> "submit waits for each result whose decoding may use the format in " + field
                        + ", which is not safe for threads. Use that format under synchronized, or use Cluster.map.")
                .filter(told::add)
                .ifPresent(notices);
        return format.isEmpty();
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
        long expected = items instanceof Collection<?> collection ? collection.size() : 0;
        if (!(items instanceof Collection) && told.add(ONE_BY_ONE)) {
            notices.accept(ONE_BY_ONE);
        }
        map(new UnsentItems<T>(items), expected, function, patient, results, ownResults);
    }

    /** The same for each index from {@code from} up to, but not including, {@code to}. */
    public void stream(
            int from,
            int to,
            Serializable function,
            boolean patient,
            BiConsumer<? super Integer, @Nullable Object> results,
            boolean ownResults) {
        map(UnsentItems.between(from, to), Math.max(0, (long) to - from), function, patient, results, ownResults);
    }

    private <T extends @Nullable Object> void map(
            UnsentItems<T> items,
            long expected,
            Serializable function,
            boolean patient,
            BiConsumer<? super T, @Nullable Object> results,
            boolean ownResults) {
        LambdaParts lambda = LambdaParts.read(function);
        // It comes first, since the upload of the code waits for a busy cluster only if a patient stream is open.
        CallStream stream = session.stream(patient);
        try {
            SaltLease own = new SaltLease(session, patient);
            AtomicReference<Salts> salts = new AtomicReference<>(lease.current());
            AtomicReference<LambdaBody> body = new AtomicReference<>(bodyOf(lambda, requireNonNull(salts.get())));
            Supplier<LambdaBody> now = () -> {
                Shipped code = requireNonNull(body.get()).code();
                if (!code.salts.equals(salts.get()) || !code.bundle.isCurrent()) {
                    code.bundle
                            .droppedAmong(List.of(Symbol.of(lambda.body())), requireNonNull(salts.get()))
                            .ifPresent(SaltLease::refuseMap);
                    body.set(bodyOf(lambda, requireNonNull(salts.get())));
                }
                return requireNonNull(body.get()).now();
            };
            MapCalls calls = new MapCalls(lambda, now, () -> salts.set(own.current()));
            session.expect(expected);
            boolean hasEffects = !ownResults
                    && items.canBeReadAgain()
                    && items.mayHaveEffects(requireNonNull(body.get()).code().views);
            if (hasEffects && told.add(IN_TURN)) {
                notices.accept(IN_TURN);
            }
            new LambdaMap<>(calls, items, stream, recorder, results, ownResults, hasEffects).run();
        } finally {
            stream.end();
        }
    }

    private LambdaBody bodyOf(LambdaParts lambda, Salts salts) {
        Method method = lambda.body();
        LambdaBody known = bodies.get(method);
        if (known != null) {
            known.code().bundle.expectEdits();
        }
        Loaders loaders = Loaders.now(method.getDeclaringClass().getClassLoader());
        if (known != null
                && known.code().loaders.equals(loaders)
                && known.code().salts.equals(salts)
                && known.code().bundle.isCurrent()) {
            return known;
        }
        Shipped code = publishing.inTurn(() -> ship(loaders, salts));
        if (!checked.contains(method.getDeclaringClass())) {
            code.bundle.requireSame(method.getDeclaringClass());
            checked.add(method.getDeclaringClass());
        }
        LambdaBody body = new LambdaBody(code, Routine.nameOf(method), Signature.of(code.values, method));
        bodies.put(method, body);
        return body;
    }

    private Shipped ship(Loaders loaders, Salts salts) {
        ClassLoader loader = loaders.own;
        Shipped before = shipped.get(loaders);
        if (before != null) {
            before.bundle.expectEdits();
        }
        Bundle last = before == null ? Bundle.ofClassPath(loader).withCallLimit(callLimit) : before.bundle;
        List<Symbol> called = bodies.entrySet().stream()
                .filter(body -> body.getValue().code().loaders.equals(loaders))
                .map(body -> Symbol.of(body.getKey()))
                .toList();
        last.droppedAmong(called, salts).map(SaltLease::noticeOfDrop).ifPresent(notices);
        Bundle bundle = last.with(salts);
        if (before != null && before.salts.equals(salts) && bundle.key().equals(last.key())) {
            return before;
        }
        bundle.publish(session.chunks());
        Shipped code = before == null
                ? new Shipped(
                        loaders,
                        bundle,
                        salts,
                        ProgramValues.of(bundle, loader, session.chunks()),
                        bundle.staticsIn(loader),
                        bundle.viewReading(),
                        new ConcurrentHashMap<>())
                : new Shipped(loaders, bundle, salts, before.values, before.statics, before.views, before.doors);
        shipped.put(loaders, code);
        return code;
    }
}
