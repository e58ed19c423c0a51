package dev.knotwork.code.branch;

import dev.knotwork.Fork;
import dev.knotwork.Knotwork;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.guard.runtime.StaticState;
import dev.knotwork.values.call.Traces;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One program's {@code map} and {@code fork}. The package's description says how they keep plain Java's answer. */
public final class Branching {
    /** A parent that wrote to such an object would wait for its fork while holding a monitor that the fork may need. */
    private static final ClassValue<Boolean> LOCKS_ITSELF = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            try {
                return type.getName().startsWith("java.util.Collections$Synchronized")
                        || Arrays.stream(type.getMethods())
                                .anyMatch(method -> Modifier.isSynchronized(method.getModifiers()));
            } catch (LinkageError typeOfAParameterIsMissing) {
                return false;
            }
        }
    };

    final Runner runner;

    private final StaticState statics;
    private final Supplier<Catalog> catalog;
    private final Map<String, ChangeForecast> forecasts = new ConcurrentHashMap<>();

    /** @param catalog is asked only if {@code main} forks */
    public Branching(Runner runner, StaticState statics, Supplier<Catalog> catalog) {
        this.runner = runner;
        this.statics = statics;
        this.catalog = catalog;
    }

    public List<@Nullable Object> map(Collection<?> items, Function<@Nullable Object, ?> lambda, Style style) {
        return items.size() < 2 || !runner.mayBranch()
                ? mapHere(items, lambda)
                : new MapRun(this, items.toArray(), lambda, style).run();
    }

    /** A {@code map} whose items, with their calls, go one after another on the calling thread. */
    public List<@Nullable Object> mapHere(Collection<?> items, Function<@Nullable Object, ?> lambda) {
        int[] index = {-1};
        try {
            return Knotwork.<@Nullable Object, @Nullable Object>map(items, item -> {
                index[0]++;
                return runner.complete(lambda.apply(item));
            });
        } catch (Throwable thrown) {
            Traces.leavingMap(thrown, index[0]);
            throw thrown;
        }
    }

    /** @param body the lambda's method, or nothing if it was made somewhere else */
    public Fork<?> fork(Supplier<?> lambda, Style style, String body) {
        if (!runner.mayBranch()) {
            return forkHere(lambda);
        }
        Site site = Site.of(lambda);
        if (!site.conflicted && (style != Style.ONLY_CALL || site.waits) && !isTooRisky(lambda, body)) {
            Sequence parent = Sequence.of(runner);
            parent.makeRoom();
            TriedFork fork = new TriedFork(runner, parent, lambda, style != Style.PLAIN, makerOf(body));
            fork.trial.loan.add(lambda);
            if (!fork.trial.loan.holdsAny(object -> LOCKS_ITSELF.get(object.getClass()))) {
                markStatics(fork.trial);
                parent.add(fork);
                return shareable(fork.start());
            }
            fork.trial.loan.close();
        }
        Function<@Nullable Object, ?> item = _ -> lambda.get();
        return shareable(runner.fork(
                new OrderedRun(site, new Object[1], item, new ArrayList<>(), true, OrderedRun.Until.END, _ -> {})));
    }

    /** A {@code fork} that runs to its end on the calling thread. */
    public Fork<?> forkHere(Supplier<?> lambda) {
        return shareable(Knotwork.<@Nullable Object>fork(() -> runner.complete(lambda.get())));
    }

    /** Marking does not look inside a fork, so a tried item that has captured one must not get its result to change. */
    private Fork<?> shareable(Fork<?> fork) {
        Sequence maker = runner.sequence();
        return () -> {
            Object result = fork.join();
            Sequence joiner = runner.sequence();
            if (joiner != maker && joiner != null && joiner.isTried() && !Immutables.contains(result)) {
                throw Sequence.stop("joins a fork that it captured");
            }
            return result;
        };
    }

    /** In {@code main} a conflict is an error, so a fork that looks as if it would have one is not tried. */
    private boolean isTooRisky(Supplier<?> lambda, String body) {
        if (runner.canStartOver()) {
            return false;
        }
        ChangeForecast forecast = body.isEmpty()
                ? ChangeForecast.OBJECTS
                : forecasts.computeIfAbsent(body, _ -> ChangeForecast.of(catalog.get(), Symbol.parse(body)));
        return forecast == ChangeForecast.ANYTHING
                || (forecast == ChangeForecast.OBJECTS && !Immutables.contains(lambda));
    }

    private static String makerOf(String body) {
        int dot = body.indexOf('.');
        return dot < 0 ? "your program" : body.substring(0, dot).replace('/', '.');
    }

    /** Marks all that lambdas could change, and returns false if that is more than so many objects. */
    boolean mark(Marks marks, Object root, int most) {
        markStatics(marks);
        return marks.loan.add(root, most);
    }

    /** The barrier watches the rest of the static state by itself. */
    private void markStatics(Marks marks) {
        if (!runner.canStartOver()) {
            marks.loan.addChanged(statics).add(System.in);
        }
    }
}
