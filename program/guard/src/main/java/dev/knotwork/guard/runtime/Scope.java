package dev.knotwork.guard.runtime;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a thread is in the middle of, which decides what it may do. Scopes nest, and each virtual thread has its own. A
 * scope is entered by one thread at a time.
 */
public class Scope {
    /** The kinds of code that run under different rules. */
    public enum Kind {
        /** The body of a function, or a lambda that runs in its proper turn within one. */
        FUNCTION,
        /** A lambda that is tried ahead of its turn. It must stop before it changes anything that it did not make. */
        TRIAL,
        /** The initializer of a class of a program or of its libraries. */
        INITIALIZER,
        /** Knotwork's own work in the middle of one of the others. Nothing is refused. */
        RUNTIME
    }

    /** It forgets older objects, whose use then stops a trial as any other's would. */
    private static final int MOST_MADE = 64;

    /** So many exceptions are more than cleaning up would catch. */
    private static final int MOST_CAUGHT_IN_VAIN = 100;

    private final Kind kind;
    private final String label;
    private @Nullable Scope outer;
    private @Nullable Refusal refusal;

    /** Whether it has made any of the {@link CacheWrites}, if it is a trial. */
    boolean hasWrittenCache;

    private @Nullable Fallback fallback;

    /** Whether it has read a file, the network or the date, as a function that accepts its first answer may. */
    boolean hasReadOutside;

    volatile boolean hasUsedThreads;

    /** How many exceptions it has caught since it became certain to fail. */
    private int caughtInVain;

    /** The methods that were running at such a read. What they store afterwards may come from it. */
    @Nullable
    Set<String> readers;

    /** The latest objects that it has made, of those that {@link Effects} follows. */
    private @Nullable Object @Nullable [] made;

    private int nextMade;

    private @Nullable Map<Map<Object, Object>, CacheView> views;

    /** @param label what errors call it, such as {@code Pricing.value} */
    public Scope(Kind kind, String label) {
        this.kind = kind;
        this.label = label;
    }

    /** The innermost scope of this thread. It is null in {@code main}, and on a thread that user code has started. */
    public static @Nullable Scope current() {
        return Vm.scope();
    }

    /**
     * Makes a refusal that sticks to the current scope, and returns it to be thrown. An initializer passes it on to the
     * scope that set it off, and leaves its class unusable.
     */
    public static Refusal refuse(String message) {
        Refusal refusal = new Refusal(message);
        for (Scope scope = current(); scope != null; scope = scope.outer) {
            if (scope.refusal == null) {
                scope.refusal = refusal;
                scope.refused();
            }
            if (scope.kind != Kind.INITIALIZER) {
                break;
            }
        }
        return refusal;
    }

    /**
     * Notes that this thread reads an input that can change between runs. Returns false if it does so for a class
     * initializer, which would keep the input for functions that have not accepted a first answer.
     */
    public static boolean mayReadOutside() {
        if (isKeptByInitializer()) {
            return false;
        }
        Scope scope = current();
        while (scope instanceof Initializer) {
            scope = scope.outer;
        }
        if (scope != null) {
            scope.hasReadOutside = true;
            scope.readers = scope.readers == null ? new HashSet<>() : scope.readers;
            scope.readers.addAll(Writer.methodsUnderWay());
        }
        return true;
    }

    /** Whether {@link #mayReadOutside} has been told of all the methods under way in this very scope, which is so a first answer's. */
    static boolean isReadingAgain() {
        Scope scope = current();
        return scope != null && scope.readers != null && scope.readers.containsAll(Writer.methodsUnderWay());
    }

    /** Whether this thread is in the initializer of a class that nobody has vouched for. */
    public static boolean isKeptByInitializer() {
        for (Scope scope = current(); scope instanceof Initializer running; scope = scope.outer) {
            if (!running.isOpaque()) {
                return true;
            }
        }
        return false;
    }

    /** The class whose initializer is this thread's innermost scope, if any. */
    public static @Nullable Class<?> initializing() {
        return current() instanceof Initializer running ? running.type() : null;
    }

    static boolean isRuntime() {
        Scope scope = current();
        return scope != null && scope.kind == Kind.RUNTIME;
    }

    static <T extends @Nullable Object> T asRuntime(Supplier<T> work) {
        Scope runtime = new Scope(Kind.RUNTIME, "").enter();
        try {
            return work.get();
        } finally {
            runtime.exit();
        }
    }

    final CacheView viewOf(Map<Object, Object> cache, CacheLedger ledger) {
        views = views == null ? new IdentityHashMap<>(2) : views;
        return views.computeIfAbsent(cache, _ -> new CacheView(ledger));
    }

    /** The shared caches that it has used. */
    final Map<Map<Object, Object>, CacheView> views() {
        return views == null ? Map.of() : views;
    }

    final void noteMade(Object object) {
        made = made == null ? new Object[MOST_MADE] : made;
        made[nextMade] = object;
        nextMade = (nextMade + 1) % MOST_MADE;
    }

    final boolean hasMade(Object object) {
        for (int i = 0; made != null && i < MOST_MADE; i++) {
            if (made[i] == object) {
                return true;
            }
        }
        return false;
    }

    /** Makes this the current scope until {@link #exit}, which belongs in a {@code finally}. */
    public final Scope enter() {
        outer = current();
        Vm.setScope(this);
        return this;
    }

    public final void exit() {
        Vm.setScope(outer);
    }

    public final Kind kind() {
        return kind;
    }

    public final String label() {
        return label;
    }

    /** The scope that was current when this one was entered. */
    public final @Nullable Scope outer() {
        return outer;
    }

    /** The first refusal in this scope, whether or not it was caught. */
    public final @Nullable Refusal refusal() {
        return refusal;
    }

    /** Begins to look for a {@link Fallback}, if its refusal can leave one. */
    protected final void watchForFallback() {
        fallback = hasWrittenCache && refusal != null ? new Fallback(refusal) : null;
    }

    public final @Nullable Fallback fallback() {
        return fallback;
    }

    /** Whether it has given work to another thread. */
    public final boolean hasUsedThreads() {
        return hasUsedThreads;
    }

    /** Its code, which is certain to fail, has caught an exception. Returns whether it looks like trying for ever. */
    public final boolean keepsTrying() {
        return ++caughtInVain > MOST_CAUGHT_IN_VAIN;
    }

    /** Called on its thread before its first refusal is thrown. */
    protected void refused() {}

    /**
     * Called before code in this scope changes an object that is part of a {@link Loan}. The write goes ahead if this
     * returns, so an override may wait for the loan to end. By default a trial is refused and others go ahead.
     */
    protected void beforeWriteToLent(Object target) {
        if (kind == Kind.TRIAL) {
            throw refuse(label + " changes a " + target.getClass().getTypeName() + " that it captured.");
        }
    }
}
