package dev.knotwork.values.form;

import dev.knotwork.Ref;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One row of a {@link TieTable}: a copy of a {@code Ref}'s content that is not the one which its digest gives, since some of its
 * objects are those of other contents, or of the value around it.
 */
final class TiedCopy {
    /** The objects from one number on are those from another number on, in the content of another row. */
    record Stretch(int number, int source, int there, int length) {
        boolean leadsTo(Stretch next) {
            return next.source == source && next.number == number + length && next.there == there + length;
        }

        Stretch longer() {
            return new Stretch(number, source, there, length + 1);
        }
    }

    /** @param sources keeps the contents from being dropped, and then decoded again as other objects */
    private record Resolved(Map<Integer, Object> taken, RefPlaces places, Object sources) {}

    /** The whole row of a content that needs no such copy. */
    static final int PLAIN = -1;

    private final List<Ref<?>> table;
    private final int bytes;
    private final Map<Integer, Integer> inner = new HashMap<>();
    private final List<Stretch> runs = new ArrayList<>();
    private final List<Integer> sources;
    private volatile Map<Integer, Object> given = Map.of();
    private volatile @Nullable RefSeal sealOfGiven;
    private volatile @Nullable Resolved resolved;

    /** @param inner the row of each {@code Ref} in the content that has one, by its position among those */
    static List<Integer> row(long bytes, Map<Integer, Integer> inner, List<Stretch> runs) {
        List<Integer> row = new ArrayList<>(List.of((int) bytes, inner.size()));
        inner.forEach((at, other) -> Collections.addAll(row, at, other));
        row.add(runs.size());
        runs.forEach(run -> Collections.addAll(row, run.number, run.source, run.there, run.length));
        return row;
    }

    /** @param table will have the {@code Ref} of each row */
    TiedCopy(int bytes, Iterator<Integer> row, List<Ref<?>> table) {
        this.table = table;
        this.bytes = bytes;
        for (int left = row.next(); left > 0; left--) {
            inner.put(row.next(), row.next());
        }
        for (int left = row.next(); left > 0; left--) {
            runs.add(new Stretch(row.next(), row.next(), row.next(), row.next()));
        }
        sources = runs.stream().map(Stretch::source).distinct().toList();
    }

    void give(Map<Integer, Object> objects, RefSeal seal) {
        given = objects;
        sealOfGiven = seal;
        resolved = null;
    }

    /** Throws if somebody who has one of its objects by another way is found to have changed it. */
    void check() {
        RefSeal seal = sealOfGiven;
        if (seal != null) {
            seal.checkInPassing();
        }
        sources.forEach(source -> Refs.checkIfOwn(table.get(source)));
    }

    Ref<?> refAt(int position, Ref<?> read) {
        Integer row = inner.get(position);
        return row == null ? read : table.get(row);
    }

    /** The objects that it takes, by their numbers in its own encoding. This opens the contents that they are in. */
    Map<Integer, Object> taken() {
        return resolve().taken;
    }

    /** Null if only opening it can show all its ties. */
    @Nullable
    RefPlaces placesUnopened() {
        return inner.isEmpty() ? resolve().places : null;
    }

    private Resolved resolve() {
        Resolved known = resolved;
        if (known == null) {
            Map<Integer, Object> taken = new HashMap<>();
            Map<Integer, Refs.Copy> opened = new HashMap<>();
            for (Stretch run : runs) {
                for (int i = 0; i < run.length; i++) {
                    if (!given.containsKey(run.number + i)) {
                        Refs.Copy source = opened.computeIfAbsent(run.source, row -> Refs.open(table.get(row)));
                        taken.put(
                                run.number + i,
                                Objects.requireNonNull(source.places().at(run.there + i)));
                    }
                }
            }
            taken.putAll(given);
            resolved = known = new Resolved(taken, RefPlaces.ofUnopened(this, bytes, taken), opened);
        }
        return known;
    }
}
