package dev.knotwork.code.hooks;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.live.Captures;
import dev.knotwork.values.call.Outcomes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@code map} whose lambda changes what its items share. They still start together, but each waits for all the earlier
 * lambdas to return before it touches that state. So the calls before that point run in parallel, and so does one that
 * the lambda ends with, while the changes are made as a loop would make them.
 */
public final class Turns {
    /** Each item that waits has a thread. */
    private static final int MOST_ITEMS = 16_384;

    private static final ThreadLocal<@Nullable Item> CURRENT = new ThreadLocal<>();

    private record Item(Turns turns, int index) {}

    /** Unwinds an item that a loop would never have reached. An earlier item's exception is thrown in its place. */
    private static final class Skipped extends Error {
        private static final long serialVersionUID = 1;

        Skipped() {
            super(null, null, false, false);
        }
    }

    /** Marks a supplier that shares a change with its maker, in case it is forked somewhere else. */
    public record InOrder(Supplier<?> branch) implements Supplier<@Nullable Object> {
        @Override
        public @Nullable Object get() {
            return branch.get();
        }
    }

    /** Marks a function that makes changes through these of its captured variables: see {@link Captures#overlap}. */
    public record Changing(Function<@Nullable Object, ?> function, long variables)
            implements Function<@Nullable Object, @Nullable Object> {
        @Override
        public @Nullable Object apply(@Nullable Object item) {
            return function.apply(item);
        }
    }

    /** Runs a map of numbers, whose lambda makes its own calls. */
    public interface Mapper {
        List<@Nullable Object> map(Collection<?> items, Function<@Nullable Object, ?> function);
    }

    private final Dispatcher dispatcher;
    private final List<@Nullable Object> items;
    private final Function<@Nullable Object, ?> function;
    private final ReentrantLock lock = new ReentrantLock();
    private final boolean[] returned;
    private final @Nullable Condition[] waiting;

    /** The first item whose lambda has not returned. */
    private int turn;

    private int lastToChange = -1;
    private int firstToThrow = Integer.MAX_VALUE;

    private Turns(Dispatcher dispatcher, List<@Nullable Object> items, Function<@Nullable Object, ?> function) {
        this.dispatcher = dispatcher;
        this.items = items;
        this.function = function;
        returned = new boolean[items.size()];
        waiting = new Condition[items.size()];
    }

    public static List<@Nullable Object> map(
            Dispatcher dispatcher, Mapper mapper, Collection<?> items, Function<@Nullable Object, ?> function) {
        List<@Nullable Object> all = Arrays.<@Nullable Object>asList(items.toArray());
        List<@Nullable Object> results = new ArrayList<>(all.size());
        for (int from = 0; from < all.size(); from += MOST_ITEMS) {
            Turns turns = new Turns(dispatcher, all.subList(from, Math.min(all.size(), from + MOST_ITEMS)), function);
            List<Integer> indexes =
                    IntStream.range(0, turns.items.size()).boxed().toList();
            Function<@Nullable Object, @Nullable Object> item =
                    index -> turns.run((Integer) Objects.requireNonNull(index));
            results.addAll(mapper.map(indexes, item));
        }
        return results;
    }

    /** Waits until this thread's item, if it has one, may touch what the items share. */
    public static void await() {
        Item item = CURRENT.get();
        if (item != null) {
            item.turns.dispatcher.waiting(() -> item.turns.await(item.index));
            CURRENT.remove(); // It keeps its turn.
        }
    }

    private @Nullable Object run(int index) {
        Item outer = CURRENT.get();
        CURRENT.set(new Item(this, index));
        try {
            Object result = dispatcher.settle(function.apply(items.get(index)));
            CURRENT.remove();
            pass(index);
            return dispatcher.complete(result);
        } catch (Throwable thrown) {
            if (stopAfter(index) && !Outcomes.isCircumstance(thrown)) {
                KnotworkException overrun = new KnotworkException(
                        "An item of a map threw " + thrown + " after later items had changed what they share, which a"
                                + " loop would not have done. Make the changes before or after the map.",
                        thrown);
                dispatcher.mishap(overrun);
                throw overrun;
            }
            throw thrown;
        } finally {
            CURRENT.set(outer);
        }
    }

    private void await(int index) {
        lock.lock();
        try {
            while (turn < index && index < firstToThrow) {
                Condition called = lock.newCondition();
                waiting[index] = called;
                called.awaitUninterruptibly();
            }
            if (index > firstToThrow) {
                throw new Skipped();
            }
            lastToChange = index;
        } finally {
            lock.unlock();
        }
    }

    private void pass(int index) {
        lock.lock();
        try {
            returned[index] = true;
            while (turn < returned.length && returned[turn]) {
                turn++;
            }
            wake(turn, turn + 1);
        } finally {
            lock.unlock();
        }
    }

    /** Returns whether a later item has already had its turn. */
    private boolean stopAfter(int index) {
        lock.lock();
        try {
            if (index < firstToThrow) {
                wake(index + 1, firstToThrow);
                firstToThrow = index;
            }
            return lastToChange > index;
        } finally {
            lock.unlock();
        }
    }

    private void wake(int from, int to) {
        for (int index = from; index < Math.min(to, waiting.length); index++) {
            Condition called = waiting[index];
            if (called != null) {
                called.signal();
            }
        }
    }
}
