package dev.knotwork.code.branch;

import dev.knotwork.Fork;
import dev.knotwork.guard.runtime.StaticState;
import dev.knotwork.guard.runtime.ThreadWait;
import dev.knotwork.values.call.Traces;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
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

    /** Native code can change such an object, or what it stands for, with no write that the barrier could see. */
    private static final ClassValue<Boolean> HAS_NATIVE_STATE = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            if (!(type.getClassLoader() instanceof DefinedClasses program)) {
                return type.getName().matches("java\\.nio\\.Direct\\w*Buffer[SU]?|jdk\\.internal\\.foreign\\..*");
            }
            return program.hasNativeMethods(type) || (type.getSuperclass() != null && get(type.getSuperclass()));
        }
    };

    private static final String UNFORESEEN_READ =
            "A call that a fork ends with was about to read the outside for a first answer, and the fork's parent had"
                    + " gone on. Call the function that has acceptFirstAnswer directly, or make that call outside a fork.";

    final Runner runner;

    /** A series of {@link Drafts} of which all have been adopted, so that it may serve again. */
    final AtomicReference<@Nullable Integer> spareSeries = new AtomicReference<>();

    private final StaticState statics;
    private final Map<Class<?>, LambdaSite> sites = new ConcurrentHashMap<>();

    /** The thread of {@code main} that has marks on. Another's would rely on them, and they could come off at any time. */
    private @Nullable Sequence marker;

    public Branching(Runner runner, StaticState statics) {
        this.runner = runner;
        this.statics = statics;
    }

    LambdaSite siteOf(Object lambda) {
        LambdaSite known = sites.get(lambda.getClass());
        return known != null
                ? known
                : sites.computeIfAbsent(lambda.getClass(), _ -> runner.lessons().here());
    }

    static boolean hasHiddenState(Object object) {
        return HAS_NATIVE_STATE.get(object.getClass());
    }

    public List<@Nullable Object> map(Collection<?> items, Function<@Nullable Object, ?> lambda, Style style) {
        boolean mayRunAhead = runner.mayBranch() && !siteOf(lambda).conflicted && !isUnderMonitorInMain();
        return map(items, lambda, style, mayRunAhead ? Items.of(items) : null);
    }

    /** Only the JVM knows of those that the JDK takes. Asking is dear, and a worker can recover from a deadlock instead. */
    private boolean isUnderMonitorInMain() {
        ThreadWait here = runner.canStartOver() ? null : ThreadWait.of(Thread.currentThread());
        return here != null && !here.monitors().isEmpty();
    }

    /** A {@code map} whose items, with their calls, go one after another on the calling thread. */
    public List<@Nullable Object> mapHere(Collection<?> items, Function<@Nullable Object, ?> lambda) {
        return map(items, lambda, Style.PLAIN, null);
    }

    private List<@Nullable Object> map(
            Collection<?> items, Function<@Nullable Object, ?> lambda, Style style, @Nullable Items ahead) {
        List<@Nullable Object> results = new ArrayList<>(items.size());
        try {
            return ahead == null
                    ? InOrder.map(runner, Items.iteratorOf(items), lambda, results, () -> true)
                    : new MapRun(this, ahead, lambda, style, results).run();
        } catch (Throwable thrown) {
            Traces.leavingMap(thrown, results.size());
            throw thrown;
        }
    }

    /** A fork that is stopped can be put right only by starting its parent over, so {@code main} tries none. */
    public Fork<?> fork(Supplier<?> lambda, Style style) {
        if (!runner.mayBranch()) {
            return forkHere(lambda);
        }
        LambdaSite site = siteOf(lambda);
        if (site.careful) {
            return forkHere(lambda);
        }
        if (runner.canStartOver() && !site.conflicted && (style != Style.ONLY_CALL || site.waits)) {
            Sequence parent = Sequence.of(runner);
            parent.makeRoom();
            TriedFork fork = new TriedFork(this, parent, site, lambda, style != Style.PLAIN);
            mark(fork.trial, lambda);
            if (!fork.trial.loan.holdsAny(object -> LOCKS_ITSELF.get(object.getClass()) || hasHiddenState(object))) {
                parent.add(fork);
                return shareable(fork.start());
            }
            fork.trial.loan.close();
        }
        long waits = runner.waits();
        Fork<?> ordered = InOrder.fork(this, site, lambda);
        if (!site.waits && runner.waits() != waits) {
            site.waits = true;
        }
        return shareable(ordered);
    }

    /**
     * Sends the call that a fork's lambda has ended with. It must end before its parent goes on if it can read a file.
     *
     * @param site null if it must in any case
     */
    Fork<?> send(@Nullable LambdaSite site, @Nullable Object result) {
        if (site != null && result != null && runner.isCall(result) && !runner.mayReadOutside(result)) {
            return runner.fork(new LastCall(runner, site, result));
        }
        Object value = runner.complete(result);
        return () -> value;
    }

    /** Its parent goes on, so it counts as ahead of its turn. */
    private static final class LastCall implements Batch {
        private final Runner runner;
        private final LambdaSite site;

        /** It is let go as it is sent. The fork lasts until its join, and must not keep the arguments for so long. */
        private @Nullable Object call;

        LastCall(Runner runner, LambdaSite site, Object call) {
            this.runner = runner;
            this.site = site;
            this.call = call;
        }

        @Override
        public Object outOfTurn() {
            site.careful = true;
            if (!runner.canStartOver()) {
                runner.abort(UNFORESEEN_READ);
            }
            throw runner.conflict(UNFORESEEN_READ);
        }

        @Override
        public int size() {
            return 1;
        }

        @Override
        public boolean isOrdered() {
            return true;
        }

        @Override
        public boolean isDeferring() {
            return true;
        }

        @Override
        public Object run(int index) {
            Object sent = Objects.requireNonNull(call);
            call = null;
            return sent;
        }

        @Override
        public boolean accept(@Nullable Object result) {
            return true;
        }
    }

    /** A {@code fork} that runs to its end on the calling thread. */
    public Fork<?> forkHere(Supplier<?> lambda) {
        return shareable(InOrder.fork(this, null, () -> runner.complete(lambda.get())));
    }

    /** Marking does not look inside a fork, so a tried item that has captured one must not get its result to change. */
    private Fork<?> shareable(Fork<?> fork) {
        Sequence maker = runner.sequence();
        return () -> {
            Object result = joinDespiteFlag(fork);
            Sequence joiner = runner.sequence();
            if (joiner != maker && joiner != null && joiner.isTried() && !Immutables.contains(result)) {
                throw Sequence.stop("joins a fork that it captured");
            }
            return result;
        };
    }

    /** In plain Java the fork has ended before any later interrupt of its joiner. */
    private static @Nullable Object joinDespiteFlag(Fork<?> fork) {
        boolean interrupted = Thread.interrupted();
        try {
            return fork.join();
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** Whether a sequence may mark objects now. If so, no other thread of {@code main} may until it has none marked. */
    boolean mayMark(Sequence parent) {
        if (runner.canStartOver() || parent.isTried()) {
            return true;
        }
        synchronized (this) {
            if (marker == null || !marker.hasMarks) {
                marker = parent;
            }
            parent.hasMarks = marker == parent;
            return parent.hasMarks;
        }
    }

    /** Marks all that lambdas could change. The barrier watches the rest of the static state by itself. */
    void mark(Trial trial, Object root) {
        if (!runner.canStartOver()) {
            trial.loan.addChanged(statics).add(System.in);
        }
        trial.loan.add(root);
    }
}
