package dev.knotwork.values.form;

import dev.knotwork.Ref;
import dev.knotwork.values.form.RefsMet.Met;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How the contents of a value's {@code Ref}s stand to each other: which objects they share, and which are alike without being
 * one. A shared object belongs to the largest content that has it, which so stays the one copy that all calls use.
 *
 * @param contents the position of each content that has a row, among all that the value names
 * @param rows the numbers that {@link TiedCopy} reads, as a list, or as a {@code Ref} of one if they are many
 */
record TieTable(List<Integer> contents, Object rows) {
    static final TieTable EMPTY = new TieTable(List.of(), List.of());

    /** Above this, comparing each pair of contents would cost more than going through their objects. */
    static final int MOST_PAIRED = 16;

    private static final int MOST_INLINE = 256;

    /**
     * @param isOwn whether the receiver has this very content already, so that it can only give objects
     * @param given the contents that take objects from the value around them
     * @param namesInner whether the value will name {@code Ref}s that lie in other contents
     */
    static TieTable of(List<Met> all, Predicate<Met> isOwn, Set<Met> given, boolean namesInner, Forms forms) {
        return new Search(all, isOwn, given, namesInner, forms).table();
    }

    private static final class Search {
        private final List<Met> all;
        private final Predicate<Met> isOwn;
        private final Forms forms;
        private final Set<Met> involved;
        private final Set<Met> separate;
        private final Map<Met, SortedMap<Integer, RefPlaces.Place>> sources = new HashMap<>();

        /** For each content, up to two of the value's own {@code Ref}s that lead to it. */
        private final Map<Met, Set<Met>> tops = new HashMap<>();

        /** What lies within one content is tied by that content's own encoding. */
        private boolean isNeeded;

        Search(List<Met> all, Predicate<Met> isOwn, Set<Met> given, boolean namesInner, Forms forms) {
            this.all = all;
            this.isOwn = isOwn;
            this.forms = forms;
            involved = new HashSet<>(given);
            separate = new HashSet<>(given);
            isNeeded = namesInner || !given.isEmpty();
        }

        TieTable table() {
            Set<Met> order = new LinkedHashSet<>();
            all.stream()
                    .sorted(Comparator.comparing((Met met) -> !isOwn.test(met))
                            .thenComparingLong(met -> -met.places.bytes))
                    .forEach(met -> rank(met, order));
            List<Met> ranked = List.copyOf(order);
            findLike(ranked);
            findShared(ranked.stream().filter(this::mayShare).toList());
            findOwnInNew();
            if (!isNeeded || involved.isEmpty()) {
                return EMPTY;
            }
            addOuter();
            Map<Met, Integer> rowOf = new LinkedHashMap<>();
            ranked.stream().filter(involved::contains).forEach(met -> rowOf.put(met, rowOf.size()));
            List<Integer> contents = IntStream.range(0, all.size())
                    .boxed()
                    .filter(at -> involved.contains(all.get(at)))
                    .sorted(Comparator.comparingInt(at -> rowOf.getOrDefault(all.get(at), 0)))
                    .toList();
            List<Integer> rows = rowOf.keySet().stream()
                    .flatMap(met -> row(met, rowOf).stream())
                    .toList();
            return new TieTable(contents, rows.size() > MOST_INLINE ? Ref.of(rows) : rows);
        }

        /** A content follows those that it names, so that opening one never needs a later one. */
        private static void rank(Met met, Set<Met> order) {
            if (!order.contains(met)) {
                met.inner.forEach(inner -> rank(inner, order));
                order.add(met);
            }
        }

        private void findLike(List<Met> ranked) {
            Map<Object, Met> firsts = new HashMap<>();
            for (Met met : ranked) {
                Met first = firsts.putIfAbsent(met.key, met);
                if (first != null
                        && !isOwn.test(met)
                        && (met.places.isDistinct(forms) || first.places.isDistinct(forms))) {
                    separate.add(met);
                    tie(met, first);
                }
            }
        }

        private boolean mayShare(Met met) {
            return met.places != RefPlaces.NONE
                    && (all.size() > MOST_PAIRED
                            || all.stream()
                                    .anyMatch(other -> !other.equals(met)
                                            && other.places != RefPlaces.NONE
                                            && met.places.sharesWith(other.places, forms)));
        }

        private void findShared(List<Met> ranked) {
            IdentityHashMap<Object, Met> homes = new IdentityHashMap<>();
            for (Met met : ranked.stream().skip(1).toList()) {
                Met first = ranked.getFirst();
                for (Object each : met.places.objects()) {
                    Met home = first.places.numberOf(each) >= 0 ? first : homes.putIfAbsent(each, met);
                    if (home != null
                            && !isOwn.test(met)
                            && (met.places.ties(each, forms) || home.places.ties(each, forms))) {
                        sources.computeIfAbsent(met, _ -> new TreeMap<>())
                                .put(met.places.numberOf(each), new RefPlaces.Place(home, home.places.numberOf(each)));
                        tie(met, home);
                    }
                }
            }
        }

        private void findOwnInNew() {
            for (Met outer : all) {
                if (!isOwn.test(outer) && outer.inner.stream().anyMatch(isOwn)) {
                    outer.inner.stream().filter(isOwn).forEach(involved::add);
                    isNeeded = true;
                }
            }
        }

        private void tie(Met one, Met other) {
            involved.add(one);
            involved.add(other);
            if (!isNeeded) {
                if (tops.isEmpty()) {
                    all.stream().filter(met -> met.around == null).forEach(top -> reach(top, top));
                }
                Set<Met> above = tops.getOrDefault(one, Set.of());
                isNeeded = above.size() > 1 || !above.equals(tops.get(other));
            }
        }

        private void reach(Met met, Met top) {
            Set<Met> known = tops.computeIfAbsent(met, _ -> new HashSet<>());
            if (known.size() < 2 && known.add(top)) {
                met.inner.forEach(inner -> reach(inner, top));
            }
        }

        private void addOuter() {
            for (int known = 0; known < involved.size(); ) {
                known = involved.size();
                for (Met outer : all.reversed()) {
                    if (outer.inner.stream().anyMatch(involved::contains)) {
                        involved.add(outer);
                    }
                }
            }
        }

        private List<Integer> row(Met met, Map<Met, Integer> rowOf) {
            Map<Integer, Integer> inner = new TreeMap<>();
            for (int at = 0; at < met.inner.size() && !isOwn.test(met); at++) {
                Integer row = rowOf.get(met.inner.get(at));
                if (row != null) {
                    inner.put(at, row);
                }
            }
            List<TiedCopy.Stretch> runs = runs(sources.get(met), rowOf);
            return separate.contains(met) || !inner.isEmpty() || !runs.isEmpty()
                    ? TiedCopy.row(met.places.bytes, inner, runs)
                    : List.of(TiedCopy.PLAIN);
        }

        private static List<TiedCopy.Stretch> runs(
                @Nullable SortedMap<Integer, RefPlaces.Place> places, Map<Met, Integer> rowOf) {
            List<TiedCopy.Stretch> runs = new ArrayList<>();
            if (places != null) {
                places.forEach((number, place) -> {
                    int source = Objects.requireNonNull(rowOf.get(place.content()));
                    TiedCopy.Stretch next = new TiedCopy.Stretch(number, source, place.number(), 1);
                    runs.add(
                            !runs.isEmpty() && runs.getLast().leadsTo(next)
                                    ? runs.removeLast().longer()
                                    : next);
                });
            }
            return runs;
        }
    }
}
