package dev.knotwork.values.form;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.KnotworkException;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.program.ProgramClasses;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Watches the objects that this process has passed while a {@link LazyField} was empty. A function fills only its copy, so the
 * original would later be filled from what it holds by then. That is refused if it gives another value than it would have.
 *
 * <p>A client's code is not woven, so its own use of a getter cannot be checked. It is refused the call instead.
 */
public final class UnfilledFields {
    /**
     * @param lock guards all the copies that were made for one call, since they share parts and getters run on them
     * @param filled the fields that the original has since filled in time
     * @param assigned the fields that another method has since emptied or set, which ends any earlier fill
     */
    private record Snapshot(
            Values values, Object copy, ReentrantLock lock, Set<LazyField> filled, Set<LazyField> assigned) {}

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
                checkClient(owner, values);
                news.add(owner);
            }
        }
        byCall.forEach((lock, all) -> locked(lock, () -> {
            if (all.stream().anyMatch(each -> !each.then.assigned.isEmpty())
                    || !areAlike(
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
                keep(owner, new Snapshot(values, copy, lock, new HashSet<>(0), ConcurrentHashMap.newKeySet(0)));
            }
        }
    }

    /** The same for the objects in a constant, which are gone through once unless it has changed. */
    static void passingConstant(Object constant, boolean hasChanged, Values values) {
        if (hasChanged || !values.searchedForLazy.contains(constant)) {
            passing(values, ownersIn(constant, lazy -> lazy.mayBeFilledByAny(values), values));
            values.searchedForLazy.add(constant);
        }
    }

    /** Refuses a client's call if the function may fill a field of a constant that it reads, which the client may then use. */
    public static void calling(Method function, Values values) {
        if (!values.woven && !values.functionsSearchedForLazy.contains(function)) {
            for (ProgramClasses.StaticField name : values.statics.lazilySharedBy(function)) {
                Field field = StaticScope.resolve(name, values.forms);
                Object held = field != null && field.trySetAccessible() ? valueOf(field) : null;
                if (held != null) {
                    ownersIn(held, lazy -> lazy.mayBeFilledBy(function, values), values)
                            .forEach(owner -> checkClient(owner, values));
                }
            }
            values.functionsSearchedForLazy.add(function);
        }
    }

    private static @Nullable Object valueOf(Field field) {
        try {
            return field.get(null);
        } catch (IllegalAccessException | LinkageError _) {
            return null; // Then the client's own code cannot have its objects either.
        }
    }

    /** The objects in a constant that can change, and have such a field empty. */
    private static List<Object> ownersIn(Object value, Predicate<LazyField> mayFill, Values values) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        List<Object> owners = new ArrayList<>();
        var _ = find(value, values.forms, seen::add, each -> {
            if (values.forms.bind(each.getClass()).form() instanceof ObjectForm form
                    && form.watched().stream()
                            .anyMatch(lazy ->
                                    lazy.isEmptyIn(each) && lazy.canBeFilledInConstant(values) && mayFill.test(lazy))
                    && !form.isUnchanging(each)) {
                owners.add(each);
            }
            return false;
        });
        return owners;
    }

    private static void checkClient(Object owner, Values values) {
        for (LazyField lazy :
                values.woven ? List.<LazyField>of() : formOf(owner, values).watched()) {
            if (lazy.isEmptyIn(owner)
                    && lazy.mayBeFilledByAny(values)
                    && values.statics.isCalledByClient(lazy.getter)
                    && !formOf(owner, values).isSealed(owner)) {
                throw new Refusal("the lazy field " + lazy.member + " is empty in an object that can change, and both a"
                        + " function and the client's own code can call " + lazy.getter.getName() + "(). The function"
                        + " would fill only a copy, so the client could later get another value. Call that getter before"
                        + " the function gets the object, or mark the field @Cache");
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
                    Object held = form.assignable.contains(lazy) ? null : lazy.member.get(owner);
                    Object part =
                            held == null || form.contents.isView(held, owner, out) || out.values.statics.isShared(owner)
                                    ? null
                                    : find(
                                            held,
                                            out.forms,
                                            each -> arguments.numberOf(each) < 0 && seen.add(each),
                                            each -> returned.contains(each)
                                                    && !out.isUntied(each)
                                                    && RefPlaces.hasIdentity(each, out.forms));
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

    /** The first wanted object that another leads to. */
    static @Nullable Object find(Object held, Forms forms, Predicate<Object> isNew, Predicate<Object> isWanted) {
        Deque<Object> open = new ArrayDeque<>(List.of(held));
        while (!open.isEmpty()) {
            Object next = open.remove();
            try {
                if (!Forms.isLeaf(next.getClass()) && isNew.test(next)) {
                    if (isWanted.test(next)) {
                        return next;
                    }
                    Arrays.stream(forms.bind(next.getClass()).form().parts(next))
                            .filter(Objects::nonNull)
                            .forEach(open::add);
                }
            } catch (Refusal _) {
                // An object of an unsupported type is never copied.
            }
        }
        return null;
    }

    /** The error for a getter that has just filled a field, or null if all is well. */
    public static @Nullable KnotworkException refusalOf(Object owner, @Nullable Values values) {
        Snapshot then = snapshotOf(owner);
        try {
            if (values != null && values.statics.hasChanges()) {
                checkStatics(owner, then, values);
            }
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

    /** No copy shows what static state held when a function read it. */
    private static void checkStatics(Object owner, @Nullable Snapshot then, Values values) {
        List<LazyField> watched;
        try {
            watched =
                    values.forms.bind(owner.getClass()).form() instanceof ObjectForm form ? form.watched() : List.of();
        } catch (Refusal _) {
            return;
        }
        for (LazyField lazy : watched) {
            boolean mayBeFilled = then != null
                    ? lazy.isEmptyIn(then.copy) && !then.filled.contains(lazy) && !then.assigned.contains(lazy)
                    : lazy.canBeFilledInConstant(values) && lazy.mayBeFilledByAny(values);
            String place = mayBeFilled && !lazy.isEmptyIn(owner)
                    ? values.statics.changeBehind(owner, lazy.getter, then != null)
                    : null;
            if (place != null) {
                throw new Refusal("a function may have filled " + lazy.member
                        + " on a worker, and your process has since changed static state at " + place
                        + ". Call its getter before the function, or mark the field @Cache");
            }
        }
    }

    /** A method other than the getter has stored to one of the object's fields that are filled on demand. */
    public static void assigned(Object owner) {
        Snapshot then = snapshotOf(owner);
        if (then != null) {
            then.assigned.addAll(formOf(owner, then.values).assignable);
        }
    }

    /** Whether only its getter can have given the field what it holds. */
    static boolean isFill(LazyField lazy, Object owner) {
        Snapshot then = snapshotOf(owner);
        return then != null && lazy.isEmptyIn(then.copy) && !then.assigned.contains(lazy);
    }

    private static void check(LazyField lazy, Object owner, Snapshot then, Copies copies) {
        if (then.filled.contains(lazy)
                || !isFill(lazy, owner)
                || (formOf(owner, then.values).assignable.contains(lazy) && areAlike(then.values, owner, then.copy))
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
        return SideWalks.stateOf(values, one).equals(SideWalks.stateOf(values, other));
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
