package dev.knotwork.values.form;

import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The contents that one walk has named, and those that they name in turn, as far as this process has them. */
final class RefsMet {
    /** One content. Two {@code Ref}s have the same one if they wrap the same object, or if nothing tells theirs apart. */
    static final class Met {
        final Ref<?> ref;
        final Key key;
        RefPlaces places;

        /** The content that names this one, or null if the walk itself did. */
        final @Nullable Met around;

        /** The content of each of {@link RefPlaces#refs}. */
        final List<Met> inner = new ArrayList<>(0);

        /** A plain copy has none, since another thread may open it at any time, and a worker has one for each digest. */
        private final @Nullable Object identity;

        Met(Ref<?> ref, Key key, RefPlaces places, @Nullable Met around) {
            this.ref = ref;
            this.key = key;
            this.places = places;
            this.around = around;
            this.identity = places.isPlainCopy() ? null : places.root;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Met met && key.equals(met.key) && identity == met.identity;
        }

        @Override
        public int hashCode() {
            return key.hashCode() + System.identityHashCode(identity);
        }
    }

    private final Map<Met, Met> known = new HashMap<>();
    private final List<Met> inOrder = new ArrayList<>();

    /** Those, and the further copies that a client has of them. */
    private final List<Met> toOpen = new ArrayList<>();

    private final Map<Met, Set<RefPlaces>> further = new HashMap<>(0);

    private RefsMet(List<Ref<?>> refs) {
        refs.forEach(ref -> add(ref, null));
        for (int opened = 0; opened < toOpen.size(); opened++) {
            Met copy = toOpen.get(opened);
            Met outer = known.getOrDefault(copy, copy);
            outer.inner.clear();
            copy.places.refs.forEach(ref -> outer.inner.add(add(ref, outer)));
        }
        further.forEach((first, copies) -> first.places = first.places.with(copies));
    }

    /** Each content once, outer ones first. The {@code Ref}s must have been written or read. */
    static List<Met> under(List<Ref<?>> refs) {
        List<Met> all = new RefsMet(refs).inOrder;
        // A look at a tied copy opens those that it takes objects from, which may have come before it.
        return all.stream().anyMatch(met -> met.places.isTiedCopy()) ? new RefsMet(refs).inOrder : all;
    }

    private Met add(Ref<?> ref, @Nullable Met around) {
        Met met = Refs.atHand(ref, around);
        Met first = known.putIfAbsent(met, met);
        if (first == null) {
            inOrder.add(met);
            toOpen.add(met);
            return met;
        }
        if (met.places != first.places
                && met.places != RefPlaces.NONE
                && met.places.isPlainCopy()
                && Refs.outcomeOf(ref) != null
                && further.computeIfAbsent(first, _ -> new LinkedHashSet<>()).add(met.places)) {
            toOpen.add(met);
        }
        return first;
    }
}
