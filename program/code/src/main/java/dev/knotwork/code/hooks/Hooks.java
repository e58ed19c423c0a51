package dev.knotwork.code.hooks;

import dev.knotwork.Fork;
import dev.knotwork.Knotwork;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.live.Captures;
import dev.knotwork.values.call.LostFields;
import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.time.ZoneId;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TimeZone;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What woven code calls, and nothing else should. Every program defines its own copy of this class, so the dispatcher
 * is a constant to the JIT compiler, and class files of any age reach it with a plain static call.
 */
public final class Hooks {
    /** The class loader of a program. */
    public interface Host {
        Dispatcher dispatcher();

        Routine routine(String name);

        /** See {@link Captures#mayBeInAccessOrder}. */
        boolean usesAccessOrder();

        /** These four are for the {@code StaticWatch}. */
        void initializing(Class<?> type, int change);

        void assigned(Class<?> type, String field);

        void got(ThreadLocal<?> local, @Nullable Object value);

        void dropped(ThreadLocal<?> local);

        /** These four throw if a library must not read it here. */
        void readingSetting(String name);

        void readingProperty(String name);

        Locale locale();

        ZoneId zone();
    }

    /** Runs a routine's own code. */
    public interface Body {
        @Nullable
        Object run(@Nullable Object[] arguments) throws Throwable;
    }

    private static final Host HOST = (Host) Hooks.class.getClassLoader();
    private static final Dispatcher DISPATCHER = HOST.dispatcher();
    private static final boolean ACCESS_ORDER = HOST.usesAccessOrder();
    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    /** The thread-locals that the program's authors have set on this thread, and whether they bound a scoped value. */
    private static final ThreadLocal<Set<ThreadLocal<?>>> LOCALS = ThreadLocal.withInitial(HashSet::new);

    private static final ScopedValue<Boolean> SCOPED = ScopedValue.newInstance();

    /** Few programs do either, and this spares the rest a look-up in each {@code map}. */
    private static volatile boolean anyContext;

    private Hooks() {}

    /** Has full access to the program's classes, since it is in their module. */
    public static MethodHandles.Lookup lookup() {
        return MethodHandles.lookup();
    }

    /** Links a call site that stands for a constant routine. */
    public static CallSite routine(MethodHandles.Lookup caller, String unused, MethodType type, String name) {
        return new ConstantCallSite(MethodHandles.constant(Routine.class, HOST.routine(name)));
    }

    /** Stubs call it directly, which keeps a frame off every parked stack. */
    public static Dispatcher dispatcher() {
        return DISPATCHER;
    }

    public static List<@Nullable Object> map(Collection<?> items, Function<@Nullable Object, ?> function) {
        return getsReorder(function, items) ? mapInOrder(items, function) : map(items, function, false);
    }

    public static List<@Nullable Object> mapDeferring(Collection<?> items, Function<@Nullable Object, ?> function) {
        return getsReorder(function, items) ? mapInOrder(items, function) : map(items, function, true);
    }

    public static Fork<?> fork(Supplier<?> branch) {
        return mustRunFirst(branch) ? forkInOrder(branch) : fork(branch, false);
    }

    public static Fork<?> forkDeferring(Supplier<?> branch) {
        return mustRunFirst(branch) ? forkInOrder(branch) : fork(branch, true);
    }

    /** For a fork whose parent goes on to change this object. */
    public static Supplier<?> before(Supplier<?> branch, @Nullable Object changed) {
        return !(branch instanceof Turns.InOrder) && changed != null && Captures.leadTo(branch, changed)
                ? inOrder(branch)
                : branch;
    }

    private static boolean mustRunFirst(Supplier<?> branch) {
        return branch instanceof Turns.InOrder || getsReorder(branch);
    }

    /** For a lambda that calls {@link #turn} before it touches what the items share. It may be deferring. */
    public static List<@Nullable Object> mapInTurns(Collection<?> items, Function<@Nullable Object, ?> function) {
        Object lambda = function instanceof Turns.Changing changing ? changing.function() : function;
        boolean tangled = getsReorder(lambda, items)
                || (function instanceof Turns.Changing changing
                        && Captures.overlap(lambda, items, changing.variables()));
        return Turns.map(
                DISPATCHER, (all, each) -> map(all, each, false), items, tangled ? inOrder(function) : function);
    }

    public static Function<@Nullable Object, ?> changing(Function<@Nullable Object, ?> function, long variables) {
        return new Turns.Changing(function, variables);
    }

    /** Whether a branch can get at a map in access order. No type tells that from one which {@code get} leaves alone. */
    private static boolean getsReorder(Object... shared) {
        return ACCESS_ORDER && Captures.leadToAccessOrder(shared);
    }

    /** For a method that changes what the items share, and has no such calls. It may be deferring. */
    public static List<@Nullable Object> mapInOrder(Collection<?> items, Function<@Nullable Object, ?> function) {
        return mapInTurns(items, inOrder(function));
    }

    public static Function<@Nullable Object, ?> inOrder(Function<@Nullable Object, ?> function) {
        Function<@Nullable Object, @Nullable Object> waiting = item -> {
            turn();
            return function.apply(item);
        };
        return waiting;
    }

    public static Supplier<?> inOrder(Supplier<?> branch) {
        return new Turns.InOrder(branch);
    }

    /** For a lambda that reads a thread-local in which this thread may have left something. It may be deferring. */
    public static List<@Nullable Object> mapHere(Collection<?> items, Function<@Nullable Object, ?> function) {
        return Turns.map(DISPATCHER, DISPATCHER::mapHere, items, function);
    }

    public static void turn() {
        Turns.await();
    }

    /** For a lambda that shares a change with its parent. It runs here and now, but for a call that it ends with. */
    public static Fork<?> forkInOrder(Supplier<?> branch) {
        Fork<@Nullable Object> ran = Knotwork.<@Nullable Object>fork(() -> DISPATCHER.settle(branch.get()));
        return fork(ran::join, true);
    }

    private static List<@Nullable Object> map(
            Collection<?> items, Function<@Nullable Object, ?> function, boolean deferring) {
        return hasContext() ? DISPATCHER.mapHere(items, function) : DISPATCHER.map(items, function, deferring);
    }

    private static Fork<?> fork(Supplier<?> branch, boolean deferring) {
        return hasContext() ? DISPATCHER.forkHere(branch) : DISPATCHER.fork(branch, deferring);
    }

    /** Whether a lambda could see something on this thread that it would not see on another. */
    private static boolean hasContext() {
        return anyContext && (SCOPED.isBound() || !LOCALS.get().isEmpty());
    }

    public static <T> T get(ThreadLocal<T> local) {
        T value = local.get();
        if (!anyContext || !LOCALS.get().contains(local)) {
            HOST.got(local, value);
        }
        return value;
    }

    public static <T> void set(ThreadLocal<T> local, T value) {
        local.set(value);
        HOST.dropped(local);
        anyContext = true;
        LOCALS.get().add(local);
    }

    public static void remove(ThreadLocal<?> local) {
        local.remove();
        HOST.dropped(local);
        LOCALS.get().remove(local);
    }

    public static void run(ScopedValue.Carrier bindings, Runnable action) {
        anyContext = true;
        bindings.where(SCOPED, true).run(action);
    }

    public static <R, X extends Throwable> R call(ScopedValue.Carrier bindings, ScopedValue.CallableOp<R, X> action)
            throws X {
        anyContext = true;
        return bindings.where(SCOPED, true).call(action);
    }

    public static void initializing(int change) {
        DISPATCHER.initializing(change);
        HOST.initializing(STACK.getCallerClass(), change);
    }

    /** Follows the setting of a lazy static field, in the process that runs {@code main}. */
    public static void assigned(Class<?> type, String field) {
        HOST.assigned(type, field);
    }

    public static void locking(int change) {
        DISPATCHER.locking(change);
    }

    /** Comes before {@code monitorenter}, which throws if the monitor is null. */
    public static void entering(@Nullable Object monitor) {
        if (monitor != null) {
            DISPATCHER.locking(1);
        }
    }

    /** Begins each handler that could catch the JVM's want of memory or stack. */
    public static void caught(Throwable thrown) {
        if (thrown instanceof VirtualMachineError) {
            DISPATCHER.mishap(thrown);
        }
    }

    /** Comes before a read of an exception's field, whose value may have been left behind on another machine. */
    public static void reading(@Nullable Throwable exception, String field) {
        KnotworkException refusal = exception == null ? null : LostFields.refusalOf(exception, field);
        if (refusal != null) {
            DISPATCHER.mishap(refusal);
            throw refusal;
        }
    }

    /** Comes before a library's call that reads a part of the default locale, or the default time zone. */
    public static void readingSetting(String name) {
        HOST.readingSetting(name);
    }

    public static void readingProperty(@Nullable String name) {
        if (name != null) {
            HOST.readingProperty(name);
        }
    }

    public static @Nullable String getProperty(String name) {
        return switch (name) {
            case "user.timezone" -> HOST.zone().getId();
            case "user.language" -> HOST.locale().getLanguage();
            case "user.country" ->
                HOST.locale().getCountry().isEmpty() ? null : HOST.locale().getCountry();
            default -> {
                readingProperty(name);
                yield System.getProperty(name);
            }
        };
    }

    public static Locale defaultLocale() {
        return HOST.locale();
    }

    public static Locale defaultLocale(Locale.Category category) {
        return HOST.locale();
    }

    public static ZoneId defaultZoneId() {
        return HOST.zone();
    }

    public static TimeZone defaultTimeZone() {
        return TimeZone.getTimeZone(HOST.zone());
    }

    @SuppressWarnings("LockNotBeforeTry")
    public static void lock(Lock lock) {
        lock.lock();
        DISPATCHER.locking(1);
    }

    public static void lockInterruptibly(Lock lock) throws InterruptedException {
        lock.lockInterruptibly();
        DISPATCHER.locking(1);
    }

    public static boolean tryLock(Lock lock) {
        return took(lock.tryLock());
    }

    public static boolean tryLock(Lock lock, long time, TimeUnit unit) throws InterruptedException {
        return took(lock.tryLock(time, unit));
    }

    private static boolean took(boolean locked) {
        if (locked) {
            DISPATCHER.locking(1);
        }
        return locked;
    }

    public static void unlock(Lock lock) {
        lock.unlock();
        DISPATCHER.locking(-1);
    }

    public static <K, V> @Nullable V compute(Map<K, V> map, K key, BiFunction<K, @Nullable V, V> function) {
        DISPATCHER.locking(1);
        try {
            return map.compute(key, function);
        } finally {
            DISPATCHER.locking(-1);
        }
    }

    public static <K, V> @Nullable V computeIfAbsent(Map<K, V> map, K key, Function<K, V> function) {
        DISPATCHER.locking(1);
        try {
            return map.computeIfAbsent(key, function);
        } finally {
            DISPATCHER.locking(-1);
        }
    }

    public static <K, V> @Nullable V computeIfPresent(Map<K, V> map, K key, BiFunction<K, V, V> function) {
        DISPATCHER.locking(1);
        try {
            return map.computeIfPresent(key, function);
        } finally {
            DISPATCHER.locking(-1);
        }
    }

    public static <K, V> @Nullable V merge(Map<K, V> map, K key, V value, BiFunction<V, V, V> function) {
        DISPATCHER.locking(1);
        try {
            return map.merge(key, value, function);
        } finally {
            DISPATCHER.locking(-1);
        }
    }

    public static void exit(int status) {
        DISPATCHER.exit(status, false);
    }

    public static void exit(Runtime runtime, int status) {
        Objects.requireNonNull(runtime);
        DISPATCHER.exit(status, false);
    }

    public static void halt(Runtime runtime, int status) {
        Objects.requireNonNull(runtime);
        DISPATCHER.exit(status, true);
    }
}
