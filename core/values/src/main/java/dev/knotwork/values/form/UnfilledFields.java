package dev.knotwork.values.form;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.KnotworkException;
import dev.knotwork.values.content.Refusal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Watches the objects that this process has passed while a {@link LazyField} was empty. A function fills only its copy, so the
 * original would later be filled from what it holds by then. That is refused if it gives another value than it would have.
 */
public final class UnfilledFields {
    /**
     * @param lock guards all the copies that were made for one call, since they share parts and getters run on them
     * @param filled the fields that the original has since filled in time
     */
    private record Snapshot(Values values, Object copy, ReentrantLock lock, Set<LazyField> filled) {}

    private record Watched(Object owner, Snapshot then) {}

    /** Kept with each class, so that it pins no program. */
    private static final ClassValue<AtomicReference<@Nullable Cache<Object, Snapshot>>> SNAPSHOTS = new ClassValue<>() {
        @Override
        protected AtomicReference<@Nullable Cache<Object, Snapshot>> computeValue(Class<?> type) {
            return new AtomicReference<>();
        }
    };

    private UnfilledFields() {}

    private static @Nullable Snapshot snapshotOf(Object owner) {
        Cache<Object, Snapshot> known = SNAPSHOTS.get(owner.getClass()).get();
        return known == null ? null : known.getIfPresent(owner);
    }

    /** Whether it is watched, and still has a field to fill. What calls share cannot change, and another may have passed it. */
    static boolean isWaiting(Object owner, Values values) {
        return snapshotOf(owner) != null
                && formOf(owner, values).watched().stream().anyMatch(lazy -> lazy.isEmptyIn(owner))
                && !values.statics.isShared(owner);
    }

    private static void keep(Object owner, Snapshot snapshot) {
        Cache<Object, Snapshot> known = SNAPSHOTS
                .get(owner.getClass())
                .updateAndGet(made -> made != null
                        ? made
                        : Caffeine.newBuilder()
                                .weakKeys()
                                .executor(Runnable::run)
                                .build());
        Objects.requireNonNull(known).put(owner, snapshot);
    }

    /** Refuses a call's objects if one has changed in such a way since an earlier call, and watches them from now on. */
    static void passing(Values values, List<Object> owners) {
        List<Object> news = new ArrayList<>();
        IdentityHashMap<ReentrantLock, List<Watched>> byCall = new IdentityHashMap<>(2);
        for (Object owner : owners) {
            Snapshot then = snapshotOf(owner);
            if (then != null) {
                byCall.computeIfAbsent(then.lock, _ -> new ArrayList<>()).add(new Watched(owner, then));
            } else if (formOf(owner, values).watched().stream().anyMatch(lazy -> lazy.isEmptyIn(owner))
                    && !formOf(owner, values).isUnchanging(owner)) {
                news.add(owner);
            }
        }
        byCall.forEach((lock, all) -> locked(lock, () -> {
            if (!areAlike(
                    values,
                    all.stream().map(Watched::owner).toList(),
                    all.stream().map(each -> each.then.copy).toList())) {
                Copies now = new Copies(values);
                for (Watched each : all) {
                    formOf(each.owner, values).watched().forEach(lazy -> check(lazy, each.owner, each.then, now));
                    news.add(each.owner);
                }
            }
        }));
        Copies copies = new Copies(values);
        ReentrantLock lock = new ReentrantLock();
        Object _ = news.isEmpty() ? null : copies.of(news); // One walk copies what they share once.
        for (Object owner : news) {
            Object copy = copies.known(owner);
            if (copy != null && copy != owner) {
                keep(owner, new Snapshot(values, copy, lock, new HashSet<>(0)));
            }
        }
    }

    /** Refuses an outcome that holds a mutable part of what the function has filled, since the original will make another. */
    static void returning(Encoder out, Originals arguments, Set<Object> returned) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>(0));
        for (Object owner : arguments.inOrder) {
            if (owner != null
                    && !(owner instanceof PassedRefs)
                    && out.forms.bind(owner.getClass()).form() instanceof ObjectForm form) {
                for (LazyField lazy : form.watched()) {
                    Object held = lazy.member.get(owner);
                    Object part = held == null || form.isView(held, owner, out) || out.values.statics.isShared(owner)
                            ? null
                            : find(held, out, each -> arguments.numberOf(each) < 0 && seen.add(each), returned);
                    if (part != null) {
                        throw new Refusal(
                                "it holds a " + part.getClass().getTypeName() + " that was made for the lazy field "
                                        + lazy.member
                                        + " of an argument's copy, and the caller's object would make another. Return"
                                        + " a copy of it, or call the getter before you pass the object, or mark the field @Cache");
                    }
                }
            }
        }
    }

    private static @Nullable Object find(Object held, Encoder out, Predicate<Object> isNew, Set<Object> returned) {
        Deque<Object> open = new ArrayDeque<>(List.of(held));
        while (!open.isEmpty()) {
            Object next = open.remove();
            try {
                if (!Forms.isLeaf(next.getClass()) && isNew.test(next)) {
                    if (returned.contains(next) && !out.isUntied(next) && RefPlaces.hasIdentity(next, out.forms)) {
                        return next;
                    }
                    Arrays.stream(out.forms.bind(next.getClass()).form().parts(next))
                            .filter(Objects::nonNull)
                            .forEach(open::add);
                }
            } catch (Refusal _) {
                // No outcome holds an object of an unsupported type.
            }
        }
        return null;
    }

    /** The error for a getter that has just filled a field, or null if all is well. */
    public static @Nullable KnotworkException refusalOf(Object owner) {
        Snapshot then = snapshotOf(owner);
        try {
            if (then != null) {
                var _ = Depth.walk(() -> {
                    locked(
                            then.lock,
                            () -> formOf(owner, then.values).watched().stream()
                                    .filter(lazy -> !lazy.isEmptyIn(owner))
                                    .forEach(lazy -> {
                                        check(lazy, owner, then, new Copies(then.values));
                                        then.filled.add(lazy);
                                    }));
                    return true;
                });
            }
            return null;
        } catch (Refusal refusal) {
            return Refusal.explain("Cannot fill a lazy field", refusal);
        }
    }

    private static void check(LazyField lazy, Object owner, Snapshot then, Copies copies) {
        if (then.filled.contains(lazy)
                || !lazy.isEmptyIn(then.copy)
                || lazy.holdsWhatItGivesIn(owner, then.copy, then.values)) {
            return;
        }
        // The field may still be empty, or its getter may be half way.
        Object now = copies.of(owner);
        if (now != null && !lazy.givesAlike(now, then.copy, then.values)) {
            throw new Refusal(
                    lazy.member + " was empty when its object was passed to a function, and what it is computed"
                            + " from has changed since. If the function filled it, it filled only a copy. Call its getter before you"
                            + " pass the object, or make a new object, or mark the field @Cache");
        }
    }

    static boolean areAlike(Values values, Object one, Object other) {
        return Branches.stateOf(values, one).equals(Branches.stateOf(values, other));
    }

    private static void locked(ReentrantLock lock, Runnable action) {
        lock.lock();
        try {
            action.run();
        } finally {
            lock.unlock();
        }
    }

    private static ObjectForm formOf(Object owner, Values values) {
        return (ObjectForm) values.forms.bind(owner.getClass()).form();
    }
}
