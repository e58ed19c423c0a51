package dev.knotwork.client;

import dev.knotwork.code.reach.ViewReading;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.Spliterator;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** The items of a map that are still to be sent: first some rows of them, and then what its iterator gives. */
final class UnsentItems<T extends @Nullable Object> {
    /** The collections whose iterators run none of the program's code. */
    private static final Set<Class<?>> PLAIN = Set.of(
            ArrayList.class,
            List.of().getClass(),
            List.of(0).getClass(),
            Arrays.asList().getClass());

    /** Whether reading them runs none of the program's code. */
    final boolean arePlain;

    final boolean isJdkCollection;

    private final Iterable<? extends T> source;
    private @Nullable Iterator<? extends T> rest;
    private final Deque<List<T>> rows = new ArrayDeque<>();

    /** How many of the first row have been taken. */
    private int taken;

    UnsentItems(Iterable<? extends T> source) {
        this.source = source;
        arePlain = source instanceof IndexRange || PLAIN.contains(source.getClass());
        isJdkCollection =
                arePlain || (source instanceof Collection && source.getClass().getClassLoader() == null);
    }

    static UnsentItems<Integer> between(int from, int to) {
        UnsentItems<Integer> indexes = new UnsentItems<>(new IndexRange(to, 0));
        for (long first = from; first < to; first += Integer.MAX_VALUE) {
            indexes.rows.add(new IndexRange((int) first, (int) Math.min(Integer.MAX_VALUE, to - first)));
        }
        return indexes;
    }

    /** Whether the collection is not the JDK's, and so may be a view that makes its items anew for each iterator. */
    boolean mayBeMadeAnew() {
        return source instanceof Collection && !isJdkCollection;
    }

    /**
     * Whether a second iterator would tell what the consumer has done to the items. Other threads may change a concurrent
     * collection, and what is no collection may be readable only once.
     */
    boolean canBeReadAgain() {
        return source instanceof Collection
                && !(source instanceof BlockingQueue)
                && !isConcurrent(source.spliterator());
    }

    /** Whether to read them early, or twice, could change anything. */
    boolean mayHaveEffects(ViewReading views) {
        return !arePlain && !views.hasNoEffect(source);
    }

    /** That of a skip list's range has no such characteristic. */
    private static boolean isConcurrent(Spliterator<?> items) {
        return items.hasCharacteristics(Spliterator.CONCURRENT)
                || items.getClass().getNestHost() == ConcurrentSkipListMap.class;
    }

    /** A second iterator, or null if the items cannot change. */
    @Nullable
    Iterator<? extends T> readAgain() {
        return source instanceof IndexRange ? null : source.iterator();
    }

    boolean hasNext() {
        return !rows.isEmpty() || rest().hasNext();
    }

    /** Whether any come before what the iterator gives. */
    boolean hasRows() {
        return !rows.isEmpty();
    }

    T next() {
        if (rows.isEmpty()) {
            return rest().next();
        }
        T item = rows.getFirst().get(taken);
        pass(1);
        return item;
    }

    /** Takes at most so many, if they are the indexes of a range. Otherwise it takes none. */
    List<T> takeIndexes(int most) {
        List<T> row = rows.peekFirst();
        if (!(row instanceof IndexRange)) {
            return List.of();
        }
        List<T> indexes = row.subList(taken, taken + Math.min(most, row.size() - taken));
        pass(indexes.size());
        return indexes;
    }

    /** Makes these the next. */
    void putBack(List<T> items) {
        if (taken > 0) {
            List<T> row = rows.removeFirst();
            rows.addFirst(row.subList(taken, row.size()));
            taken = 0;
        }
        if (!items.isEmpty()) {
            rows.addFirst(items);
        }
    }

    private void pass(int count) {
        taken += count;
        if (taken == rows.getFirst().size()) {
            rows.removeFirst();
            taken = 0;
        }
    }

    private Iterator<? extends T> rest() {
        if (rest == null) {
            rest = source.iterator();
        }
        return rest;
    }
}
