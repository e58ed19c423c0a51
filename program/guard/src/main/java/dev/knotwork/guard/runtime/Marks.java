package dev.knotwork.guard.runtime;

import dev.knotwork.guard.runtime.Jit.ForceInline;
import dev.knotwork.guard.runtime.Jit.Stable;
import java.util.ArrayDeque;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The marks on objects, in bits 7 to 10 of their headers, which JDK 25 leaves unused.
 *
 * <p>Two things keep them there. With compact headers, locking never moves a header out of its object. And a full
 * collection, which overwrites headers, restores those that hold an identity hash, so an object is given one before it
 * is marked. A clone gets a new header, and so no mark.
 */
final class Marks {
    /** Reachable from a static field or a {@code Ref}. */
    static final int SHARED = 1 << 7;

    /** Part of a library's cache. The library may write to it, and the program may not. */
    static final int CACHED = 2 << 7;

    /** A JDK object or an array that a library has been seen to use as part of its cache. Nobody asks again who writes. */
    static final int CACHE_PART = 3 << 7;

    static final int LENT = 1 << 9;

    private static final int STATE = 3 << 7;

    /** It is never marked, and neither is what it holds. */
    private static final int EXEMPT = 1 << 10;

    /** Until then, the JVM may be too young to use {@code Unsafe}. */
    @Stable
    private static boolean started;

    private Marks() {}

    static void start() {
        if (Vm.isPatched() && !started) {
            if (Vm.objectFieldOffset(Integer.class, "value") != Long.BYTES) {
                throw new IllegalStateException("Knotwork needs -XX:+UseCompactObjectHeaders to run a program.");
            }
            started = true;
        }
    }

    static boolean isStarted() {
        return started;
    }

    /** Zero if anybody may write to it. */
    @ForceInline
    static int of(@Nullable Object object) {
        return started && object != null ? Vm.getInt(object, 0) & (STATE | LENT) : 0;
    }

    static int state(Object object) {
        return of(object) & STATE;
    }

    static void setState(Object object, int state) {
        change(object, STATE, state);
    }

    static void setLent(Object object, boolean lent) {
        change(object, LENT, lent ? LENT : 0);
    }

    static void exempt(Object object) {
        if (started) {
            change(object, STATE, EXEMPT);
        }
    }

    /** Whether it has no mark yet, and could be written to. */
    static boolean isMarkable(@Nullable Object object, boolean evenIfLent) {
        return object != null
                && (Vm.getInt(object, 0) & (STATE | EXEMPT | (evenIfLent ? 0 : LENT))) == 0
                && Layout.canChange(object);
    }

    private static void change(Object object, int clear, int set) {
        var _ = System.identityHashCode(object);
        int header;
        do {
            header = Vm.getInt(object, 0);
        } while (!Vm.compareAndSetInt(object, 0, header, (header & ~clear) | set));
    }

    static void markAll(@Nullable Object root, int state) {
        if (started && isMarkable(root, true)) {
            new Marking(Set.of()).add(root, state).finish();
        }
    }

    /** Marks all that some roots reach. What is reached both through a cache and directly counts as shared. */
    static final class Marking {
        private final ArrayDeque<Object> shared = new ArrayDeque<>();
        private final ArrayDeque<Object> cached = new ArrayDeque<>();
        private final Set<Object> spared;

        Marking(Set<Object> spared) {
            this.spared = spared;
        }

        Marking add(@Nullable Object object, int state) {
            if (object != null && isMarkable(object, true) && (spared.isEmpty() || !spared.contains(object))) {
                (state == SHARED ? shared : cached).add(object);
            }
            return this;
        }

        void addContents(Object object, int state) {
            Layout.forEachReference(
                    object, (field, value) -> add(value, field != null && field.holdsCache(value) ? CACHED : state));
        }

        void finish() {
            while (!shared.isEmpty() || !cached.isEmpty()) {
                int state = shared.isEmpty() ? CACHED : SHARED;
                Object object = (state == SHARED ? shared : cached).removeLast();
                if (state(object) == 0) {
                    Layout layout = Layout.of(object.getClass());
                    state = layout.isCache ? CACHED : state;
                    layout.watch();
                    setState(object, state);
                    addContents(object, state);
                }
            }
        }
    }
}
