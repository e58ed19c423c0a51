package dev.knotwork.code.hooks;

import dev.knotwork.Contained;
import dev.knotwork.Fork;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.branch.Branching;
import dev.knotwork.code.branch.ItemScope;
import dev.knotwork.code.branch.Sequence;
import dev.knotwork.code.branch.Style;
import dev.knotwork.code.inputs.ClientOrders;
import dev.knotwork.code.inputs.InputHandler;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.values.call.LostFields;
import dev.knotwork.values.check.EqualValues;
import dev.knotwork.values.check.IdentityHashes;
import dev.knotwork.values.form.UnfilledFields;
import dev.knotwork.values.form.Values;
import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.concurrent.locks.StampedLock;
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

        Branching branching();

        Contained<?> contain(Supplier<?> work, Watch watch) throws Throwable;

        /** The program's authors are about to bind a scoped value. */
        void binding();

        /** Null until the program is made. */
        @Nullable
        Values values();

        boolean isWorker();
    }

    /** Runs a routine's own code. */
    public interface Body {
        @Nullable
        Object run(@Nullable Object[] arguments) throws Throwable;
    }

    private static final Host HOST = (Host) Hooks.class.getClassLoader();
    private static final Dispatcher DISPATCHER = HOST.dispatcher();
    private static final Branching BRANCHING = HOST.branching();
    private static final BusyLocks BUSY = new BusyLocks(DISPATCHER);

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

    /** For a lambda that was made somewhere else. */
    public static List<@Nullable Object> map(Collection<?> items, Function<@Nullable Object, ?> function) {
        return map(items, function, Style.PLAIN);
    }

    public static List<@Nullable Object> map(Collection<?> items, Function<@Nullable Object, ?> function, Style style) {
        return hasContext() ? BRANCHING.mapHere(items, function) : BRANCHING.map(items, function, style);
    }

    /** For a lambda that was made somewhere else. */
    public static Fork<?> fork(Supplier<?> branch) {
        return fork(branch, Style.PLAIN);
    }

    public static Fork<?> fork(Supplier<?> branch, Style style) {
        return hasContext() ? BRANCHING.forkHere(branch) : BRANCHING.fork(branch, style);
    }

    public static Contained<?> contain(Supplier<?> work) throws Throwable {
        return HOST.contain(work, Watch.UNLIMITED);
    }

    public static Contained<?> contain(Supplier<?> work, Duration limit) throws Throwable {
        return HOST.contain(work, Watch.of(limit));
    }

    /** Whether a lambda could see something on this thread that it would not see on another. */
    private static boolean hasContext() {
        return (anyContext && (SCOPED.isBound() || !LOCALS.get().isEmpty()))
                || Thread.currentThread().isInterrupted();
    }

    public static <T> T get(ThreadLocal<T> local) {
        using(local, true);
        return local.get();
    }

    public static <T> void set(ThreadLocal<T> local, T value) {
        using(local, true);
        local.set(value);
        anyContext = true;
        LOCALS.get().add(local);
    }

    public static void remove(ThreadLocal<?> local) {
        using(local, true);
        local.remove();
        LOCALS.get().remove(local);
    }

    /** These three stand for a library's uses of a thread-local. */
    public static <T> T getInLibrary(ThreadLocal<T> local) {
        using(local, false);
        return local.get();
    }

    public static <T> void setInLibrary(ThreadLocal<T> local, T value) {
        using(local, false);
        local.set(value);
    }

    public static void removeInLibrary(ThreadLocal<?> local) {
        using(local, false);
        local.remove();
    }

    /** Comes before a use of a thread-local, which throws if that is null. */
    public static void using(@Nullable ThreadLocal<?> local, boolean byAuthors) {
        Scope scope = Scope.current();
        Sequence item = scope != null && scope.kind() == Scope.Kind.TRIAL ? DISPATCHER.sequence() : null;
        if (item != null && local != null) {
            item.beforeUse(local, byAuthors);
        }
    }

    public static void run(ScopedValue.Carrier bindings, Runnable action) {
        scoped(bindings).run(action);
    }

    public static <R, X extends Throwable> R call(ScopedValue.Carrier bindings, ScopedValue.CallableOp<R, X> action)
            throws X {
        return scoped(bindings).call(action);
    }

    /** Comes before these bindings are used. */
    public static ScopedValue.Carrier scoped(ScopedValue.Carrier bindings) {
        anyContext = true;
        HOST.binding();
        return bindings.where(SCOPED, true);
    }

    /** Stops the JIT from keeping the iterator of a loop of calls in registers, where running ahead cannot see it. */
    public static void keepInHeap(@Nullable Object iterator) {
        var _ = System.identityHashCode(iterator);
    }

    /** Comes before a use of a class that would run an initializer. */
    public static void starting(String className) {
        StartCheck.check(Hooks.class.getClassLoader(), className);
    }

    public static void initializing(int change) {
        DISPATCHER.initializing(change);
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

    /** Comes as the authors' code takes a monitor. Lambdas of {@code main} that deadlocked there could not be run again. */
    public static void synchronizing() {
        if (!DISPATCHER.canStartOver() && Scope.current() instanceof ItemScope) {
            throw Scope.refuse("its lambda takes a lock");
        }
    }

    /** Begins each handler, which could hide the JVM's want of memory or stack, or a passing fault, or retry what is refused. */
    public static void caught(Throwable thrown) throws Throwable {
        if (thrown instanceof VirtualMachineError) {
            DISPATCHER.mishap(thrown);
        } else {
            InputHandler.caught(thrown);
        }
        Scope scope = Scope.current();
        if (scope != null) {
            if (scope.fallback() != null) {
                scope.fallback().caught(thrown);
            }
            Throwable doom = scope.refusal() != null ? scope.refusal() : DISPATCHER.doom(thrown);
            if (doom != null && scope.keepsTrying()) {
                throw doom;
            }
        }
    }

    /** Comes before each use of a field that the program vouches for as a cache. */
    public static void usingCache() {
        DISPATCHER.usingCache();
    }

    /** Comes before {@link Field#get}, as {@link #reading} does before a direct read. */
    public static void readingByReflection(@Nullable Field field, @Nullable Object owner) {
        if (field != null && owner instanceof Throwable exception) {
            reading(exception, field.getName());
        }
    }

    /** Comes before a read of an exception's field, whose value may have been left behind on another machine. */
    public static void reading(@Nullable Throwable exception, String field) {
        refuse(exception == null ? null : LostFields.refusalOf(exception, field));
    }

    /** Comes after a getter's store to a lazy field, which a function may have filled in a copy of the object. */
    public static void filled(Object owner) {
        refuse(UnfilledFields.refusalOf(owner, HOST.values()));
    }

    /** Comes after any other store to a library's field that is filled on demand. */
    public static void assigned(Object owner) {
        UnfilledFields.assigned(owner);
    }

    /** Comes before the authors' code compares two objects by identity. See {@link EqualValues#refusalOf}. */
    public static void comparing(@Nullable Object one, @Nullable Object other, EqualValues.Site site) {
        if (one != null && other != null && one.getClass() == other.getClass() && !(one instanceof Enum)) {
            Values values = HOST.values();
            refuse(values == null ? null : EqualValues.refusalOf(one, other, site, values));
        }
    }

    /** Comes before the authors' code takes a hash code. See {@link IdentityHashes#refusalOf}. */
    public static void hashing(@Nullable Object hashed, int levels) {
        Values values = HOST.values();
        if (values != null && HOST.isWorker() && hashed != null) {
            refuse(IdentityHashes.refusalOf(hashed, levels, values));
            ClientOrders.hashing(hashed);
        }
    }

    /** These three stand for a reference to a method that takes one. */
    public static int hashOf(Object hashed) {
        hashing(hashed, 0);
        return hashed.hashCode();
    }

    public static int identityHashOf(@Nullable Object hashed) {
        hashing(hashed, IdentityHashes.BY_IDENTITY);
        return System.identityHashCode(hashed);
    }

    public static int nullableHashOf(@Nullable Object hashed) {
        return hashed == null ? 0 : hashOf(hashed);
    }

    private static void refuse(@Nullable KnotworkException refusal) {
        if (refusal != null) {
            DISPATCHER.mishap(refusal);
            throw refusal;
        }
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
        return took(BUSY.tryLock(lock));
    }

    public static boolean tryLock(Lock lock, long time, TimeUnit unit) throws InterruptedException {
        return took(BUSY.tryLock(lock, time, unit));
    }

    /** A library tries a lock to see whether some other thread is doing its chores. */
    public static boolean tryLockInLibrary(Lock lock) {
        return took(lock.tryLock());
    }

    public static boolean tryLockInLibrary(Lock lock, long time, TimeUnit unit) throws InterruptedException {
        return took(lock.tryLock(time, unit));
    }

    public static long tryWriteLock(StampedLock lock) {
        return BUSY.tryWriteLock(lock);
    }

    public static long tryReadLock(StampedLock lock) {
        return BUSY.tryReadLock(lock);
    }

    public static boolean tryAcquire(Semaphore semaphore) {
        return BUSY.tryAcquire(semaphore, 1);
    }

    public static boolean tryAcquire(Semaphore semaphore, int permits) {
        return BUSY.tryAcquire(semaphore, permits);
    }

    /** Comes before a try with a time limit. The next four stand for that only if this is true. */
    public static boolean isContested(@Nullable Object lock) {
        return lock != null && BUSY.isContested(lock);
    }

    public static boolean tryAcquire(Semaphore semaphore, long time, TimeUnit unit) throws InterruptedException {
        return BUSY.tryAcquire(semaphore, time, unit);
    }

    public static boolean tryAcquire(Semaphore semaphore, int permits, long time, TimeUnit unit)
            throws InterruptedException {
        return BUSY.tryAcquire(semaphore, permits, time, unit);
    }

    public static long tryWriteLock(StampedLock lock, long time, TimeUnit unit) throws InterruptedException {
        return BUSY.tryWriteLock(lock, time, unit);
    }

    public static long tryReadLock(StampedLock lock, long time, TimeUnit unit) throws InterruptedException {
        return BUSY.tryReadLock(lock, time, unit);
    }

    public static int availablePermits(Semaphore semaphore) {
        BUSY.counting(semaphore);
        return semaphore.availablePermits();
    }

    public static boolean isLocked(ReentrantLock lock) {
        return isTaken(lock.isLocked(), lock.isHeldByCurrentThread());
    }

    public static boolean isWriteLocked(ReentrantReadWriteLock lock) {
        return isTaken(lock.isWriteLocked(), lock.isWriteLockedByCurrentThread());
    }

    private static boolean isTaken(boolean byAnybody, boolean byThisThread) {
        if (byAnybody && !byThisThread) {
            BUSY.foundBusy();
        }
        return byAnybody;
    }

    private static boolean took(boolean locked) {
        if (locked) {
            DISPATCHER.locking(1);
        }
        return locked;
    }

    public static void unlock(Lock lock) {
        lock.unlock();
        DISPATCHER.unlocked();
    }

    public static <K, V> @Nullable V compute(Map<K, V> map, K key, BiFunction<K, @Nullable V, V> function) {
        DISPATCHER.locking(1);
        try {
            return map.compute(key, function);
        } finally {
            DISPATCHER.unlocked();
        }
    }

    public static <K, V> @Nullable V computeIfAbsent(Map<K, V> map, K key, Function<K, V> function) {
        DISPATCHER.locking(1);
        try {
            return map.computeIfAbsent(key, function);
        } finally {
            DISPATCHER.unlocked();
        }
    }

    public static <K, V> @Nullable V computeIfPresent(Map<K, V> map, K key, BiFunction<K, V, V> function) {
        DISPATCHER.locking(1);
        try {
            return map.computeIfPresent(key, function);
        } finally {
            DISPATCHER.unlocked();
        }
    }

    public static <K, V> @Nullable V merge(Map<K, V> map, K key, V value, BiFunction<V, V, V> function) {
        DISPATCHER.locking(1);
        try {
            return map.merge(key, value, function);
        } finally {
            DISPATCHER.unlocked();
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
