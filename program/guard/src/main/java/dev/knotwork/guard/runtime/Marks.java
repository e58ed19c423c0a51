package dev.knotwork.guard.runtime;

import dev.knotwork.guard.runtime.Jit.ForceInline;
import dev.knotwork.guard.runtime.Jit.Stable;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Hashtable;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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

    /** Part of a cache that {@link Trust} lists. The classes that keep it may write to it, and others may not. */
    static final int CACHED = 2 << 7;

    /** A JDK object or an array that a library has been seen to use as part of its cache. Nobody asks again who writes. */
    static final int CACHE_PART = 3 << 7;

    static final int LENT = 1 << 9;

    private static final int STATE = 3 << 7;

    /** A generator that has seeded itself, or its state. It is as random when it is shared as when it is not. */
    private static final int UNSEEDED = 1 << 10;

    /** The buckets of a static hash table that has several keys in one. No generator has those, so the bit is free. */
    private static final int CROWDED = 1 << 10;

    /** A part of a {@code Ref}'s content, which counts as {@link #SHARED}. No other object has all of these bits. */
    private static final int FROZEN = CACHE_PART | UNSEEDED;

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
        int state = of(object) & STATE;
        return state == CACHE_PART && isFrozen(object) ? SHARED : state;
    }

    static boolean isFrozen(Object object) {
        return (Vm.getInt(object, 0) & FROZEN) == FROZEN;
    }

    static void setFrozen(Object object) {
        change(object, 0, FROZEN);
    }

    static void setState(Object object, int state) {
        change(object, STATE, state);
    }

    static void setLent(Object object, boolean lent) {
        change(object, LENT, lent ? LENT : 0);
    }

    static void setUnseeded(Object object, boolean unseeded) {
        if (started && isUnseeded(object) != unseeded) {
            change(object, UNSEEDED, unseeded ? UNSEEDED : 0);
        }
    }

    static boolean isUnseeded(Object object) {
        return (Vm.getInt(object, 0) & UNSEEDED) != 0 && !(object instanceof Object[]) && !isFrozen(object);
    }

    static boolean isCrowded(Object buckets) {
        return started && (Vm.getInt(buckets, 0) & (STATE | CROWDED)) == (SHARED | CROWDED);
    }

    private static void markIfCrowded(Map<?, ?> table, Object part) {
        if (part instanceof Map.Entry<?, ?>[] buckets && !(table instanceof LinkedHashMap)) {
            int used = 0;
            for (Object bucket : buckets) {
                used += bucket == null ? 0 : 1;
            }
            if (used < table.size()) {
                change(buckets, 0, CROWDED);
            }
        }
    }

    /** Whether it has no mark yet, and could be written to. */
    static boolean isMarkable(@Nullable Object object, boolean evenIfLent) {
        return object != null
                && (Vm.getInt(object, 0) & (STATE | (evenIfLent ? 0 : LENT))) == 0
                && Layout.canChange(object);
    }

    private static void change(Object object, int clear, int set) {
        var _ = System.identityHashCode(object);
        int header;
        do {
            header = Vm.getInt(object, 0);
        } while (!Vm.compareAndSetInt(object, 0, header, (header & ~clear) | set));
    }

    /** @param library whose cache it is, or null for that of the class that is writing */
    static void markAll(@Nullable Object root, int state, @Nullable String library) {
        if (started && isMarkable(root, true)) {
            new Marking(Set.of()).add(root, state, library).finish();
        }
    }

    /** Marks the content of a {@code Ref}, which is no static state. */
    static void markContent(@Nullable Object root) {
        if (started && root != null && state(root) == 0) {
            Marking marking = new Marking(Set.of());
            marking.isStatic = false;
            marking.add(root, SHARED, null).finish();
        }
    }

    /**
     * Marks all that some roots reach. A cache ends at the first object that is neither the JDK's nor one of its library's
     * parts. What is reached both through a cache and directly counts as shared.
     */
    static final class Marking {
        private record Cached(Object object, @Nullable String library) {}

        private final ArrayDeque<Object> shared = new ArrayDeque<>();
        private final ArrayDeque<Cached> cached = new ArrayDeque<>();
        private final Set<Object> spared;
        private boolean isStatic = true;

        Marking(Set<Object> spared) {
            this.spared = spared;
        }

        Marking add(@Nullable Object object, int state, @Nullable String library) {
            SharedThreads.noteShared(object);
            if (object != null && object.getClass().getClassLoader() != null) {
                noteCache(Layout.of(object.getClass()));
            }
            if (object != null && isMarkable(object, true) && (spared.isEmpty() || !spared.contains(object))) {
                Layout layout = Layout.of(object.getClass());
                if (layout.isContainer) {
                    cached.add(new Cached(object, layout.cachesOf));
                } else if (state == SHARED) {
                    shared.add(object);
                } else if (layout.author == Layout.Author.JDK || layout.type.isArray()) {
                    cached.add(new Cached(object, library));
                } else if (layout.isPart && isOf(library, layout)) {
                    cached.add(new Cached(object, layout.cachesOf));
                } else {
                    shared.add(object);
                }
            }
            return this;
        }

        private void noteCache(Layout layout) {
            StaticState program = layout.program;
            if (program != null && layout.holdsOwnCache()) {
                if (isStatic) {
                    program.hasStaticCache = true;
                } else {
                    program.hasCacheInRef = true;
                }
            }
        }

        private static boolean isOf(@Nullable String library, Layout part) {
            Layout keeper = library == null ? Writer.find().keeper() : null;
            return keeper != null ? part.isKeptBy(keeper) : Objects.equals(library, part.cachesOf);
        }

        void addIn(Layout.@Nullable Slot field, Object value, int state, @Nullable String library) {
            if (field != null && field.isCache()) {
                add(value, CACHED, field.owner().cachesOf);
            } else {
                add(value, state, library);
            }
        }

        void finish() {
            while (!shared.isEmpty() || !cached.isEmpty()) {
                if (shared.isEmpty()) {
                    Cached next = cached.removeLast();
                    mark(next.object, CACHED, next.library);
                } else {
                    mark(shared.removeLast(), SHARED, null);
                }
            }
        }

        private void mark(Object object, int state, @Nullable String library) {
            if (state(object) == 0) {
                Layout.of(object.getClass()).watch();
                setState(object, state);
                Layout.forEachReference(object, (field, value) -> addIn(field, value, state, library));
                if (isStatic
                        && state == SHARED
                        && (object instanceof HashMap
                                || object instanceof Hashtable
                                || object instanceof ConcurrentHashMap)) {
                    Layout.forEachReference(object, (_, part) -> markIfCrowded((Map<?, ?>) object, part));
                }
            }
        }
    }
}
