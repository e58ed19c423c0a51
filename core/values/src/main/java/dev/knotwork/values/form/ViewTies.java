package dev.knotwork.values.form;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a view tied to what it views, where anyone could tell.
 *
 * <p>Ten items of a list of a million should cost ten, and should have the same key whatever the others are. So a
 * sub-list, a key set, a range or an entry is first written alone, as a view of a private container. That is exact
 * unless what it views can also be reached some other way: it is in the same value, or behind a second view, or among
 * the arguments of the call whose result this is. That is known only at the end of the walk. If it is so, the walk
 * starts again, and this time writes those views with the real container behind them.
 */
final class ViewTies {
    /** An object that is inside another: the entry at a position of a map, or at -1 the map behind a set or a view. */
    record Place(Object owner, int position) {}

    /** The class that a checked collection holds to test its elements, while that is being written. */
    @Nullable
    Class<?> elementType;

    /** What earlier walks over the value have found. */
    private static final class Found extends Error {
        private static final long serialVersionUID = 1;

        final transient Set<Object> tied = Collections.newSetFromMap(new IdentityHashMap<>());
        final transient IdentityHashMap<Object, Place> places = new IdentityHashMap<>();

        Found() {
            super(null, null, false, false);
        }
    }

    private static final ScopedValue<Found> FOUND = ScopedValue.newInstance();

    @SuppressWarnings("StaticAssignmentOfThrowable") // It is never thrown.
    private static final Found NOTHING = new Found();

    /** Few programs ever repeat a walk, and a new thread must search its stack to learn that a scoped value is unbound. */
    private static volatile boolean hasRepeated;

    private final Found earlier = FOUND.orElse(NOTHING);
    private final List<Object> alone = new ArrayList<>();
    private final IdentityHashMap<Object, Object> trimmedFrom = new IdentityHashMap<>(0);
    private boolean hasNodes;
    private boolean hasViews;

    /** Runs a walk until it finds no more ties. */
    static <T extends @Nullable Object> T settle(Supplier<T> walk) {
        try {
            return walk.get();
        } catch (Found found) {
            if (!hasRepeated) {
                hasRepeated = true;
            }
            return ScopedValue.where(FOUND, found).call(() -> settle(walk));
        }
    }

    /** Whether this walk is one that was started again. */
    static boolean isRepeat() {
        return hasRepeated && FOUND.isBound();
    }

    /** Whether it has met nothing but the wrappers of {@code Collections}, which never cut a tie. */
    boolean hasOnlyWrappers() {
        return !hasNodes && !hasViews && alone.isEmpty() && !isRepeat();
    }

    @Nullable
    Place placeOf(Object value) {
        return earlier.places.get(value);
    }

    /** Notes a view that is about to be written, and says whether to write what it views with it. */
    boolean isWrittenWhole(Object view, Views.Kind kind) {
        hasNodes |= kind == Views.Kind.NODE;
        boolean whole = switch (kind) {
            case NONE, NODE -> false;
            case SORTED_SET -> Views.isRangeOfSet(view);
            case PARTIAL ->
                Views.isRange(view.getClass()) || earlier.tied.contains(view) || !Views.isFaithfulAlone(view);
            case WHOLE -> true;
        };
        if (kind == Views.Kind.PARTIAL && !whole) {
            alone.add(view);
        }
        hasViews |= whole && view.getClass().getNestHost() != Collections.class;
        return whole;
    }

    /** The map to write behind a view, in place of the one that is there. */
    @Nullable
    Object contentOf(Object view, @Nullable Object whole) {
        if (whole == null || !Views.isRange(view.getClass()) || earlier.tied.contains(view)) {
            return whole;
        }
        alone.add(view);
        Object trimmed = Views.trimmed(view, whole);
        trimmedFrom.put(trimmed, whole);
        return trimmed;
    }

    /** Gives each real map the number of the trimmed one that was written for it, so that a result can view it. */
    void renumber(Map<Object, Integer> numbers) {
        trimmedFrom.forEach((trimmed, whole) -> numbers.put(whole, numbers.remove(trimmed)));
        trimmedFrom.clear();
    }

    /**
     * Starts the walk again if it has cut a tie.
     *
     * @param written the mutable objects that it wrote
     * @param arguments those that the value's receiver has already
     */
    void check(Set<Object> written, Collection<@Nullable Object> arguments) {
        if ((!hasNodes && !hasViews && alone.isEmpty()) || written.size() + arguments.size() < 2) {
            return;
        }
        IdentityHashMap<Object, Integer> paths = new IdentityHashMap<>();
        written.forEach(object -> paths.put(object, 1));
        arguments.forEach(object -> paths.put(object, 1));
        alone.forEach(view -> behind(view).forEach(object -> paths.merge(object, 1, Integer::sum)));

        Found found = new Found();
        found.tied.addAll(earlier.tied);
        found.places.putAll(earlier.places);
        Set<Object> given = Collections.newSetFromMap(new IdentityHashMap<>());
        given.addAll(arguments);
        for (Object owner : List.copyOf(paths.keySet())) {
            Object hidden = hiddenIn(owner, given.contains(owner));
            if (hidden != null && paths.containsKey(hidden) && !given.contains(hidden)) {
                found.places.put(hidden, new Place(owner, -1));
                paths.merge(hidden, 1, Integer::sum);
            }
            if (hasNodes && (owner instanceof HashMap || owner instanceof TreeMap)) {
                int position = 0;
                for (Object entry : ((Map<?, ?>) owner).entrySet()) {
                    if (written.contains(entry)) {
                        found.places.put(entry, new Place(owner, position));
                    }
                    position++;
                }
            }
        }
        for (Object view : alone) {
            if (behind(view).stream().anyMatch(object -> paths.getOrDefault(object, 0) > 1)) {
                found.tied.add(view);
            }
        }
        if (found.tied.size() > earlier.tied.size() || found.places.size() > earlier.places.size()) {
            throw found;
        }
    }

    /** The map inside a sorted set, or the private one behind an argument that came as a view alone. */
    private static @Nullable Object hiddenIn(@Nullable Object owner, boolean isArgument) {
        if (owner == null) {
            return null;
        }
        Views.Kind kind = Views.kindOf(owner.getClass());
        boolean hides = (kind == Views.Kind.SORTED_SET && !Views.isRangeOfSet(owner))
                || (kind == Views.Kind.PARTIAL && isArgument && !Views.isSubList(owner.getClass()));
        return hides ? Views.backing(owner) : null;
    }

    /** What a view views, what that views in turn, and so on. */
    private static List<Object> behind(Object view) {
        List<Object> chain = new ArrayList<>();
        for (Object next = Views.backing(view); next != null; ) {
            chain.add(next);
            Views.Kind kind = Views.kindOf(next.getClass());
            next = kind == Views.Kind.PARTIAL || kind == Views.Kind.WHOLE ? Views.backing(next) : null;
        }
        return chain;
    }
}
