package dev.knotwork.worker.core;

import dev.knotwork.protocol.Task;
import dev.knotwork.values.Pinned;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A lane's lost tasks and bodies that have not begun, by rank. The step of a body is its {@link Attempt}. Any thread may use
 * it.
 */
public final class LostSteps {
    /** A step up to this rank may have been running, so it gets a slot of its own if all are in long calls. */
    public static final int MAY_HAVE_RUN = 0;

    private record Step(Object step, int rank, long number) {}

    private final TreeSet<Step> steps =
            new TreeSet<>(Comparator.comparingInt(Step::rank).thenComparingLong(Step::number));

    private long added;
    private volatile int size;
    private volatile int bodies;
    private volatile int rank = Task.NEW;

    public int size() {
        return size;
    }

    public int bodies() {
        return bodies;
    }

    /** That of the next step, or {@link Task#NEW} if there is none. */
    public int rank() {
        return rank;
    }

    public void add(Object step, int rank) {
        Pinned.run(this, () -> {
            steps.add(new Step(step, rank, added++));
            changed(step, 1);
        });
    }

    /** How many steps have up to this rank. It stops counting at the most. */
    public int countUpTo(int rank, int most) {
        return Pinned.get(this, () -> (int)
                steps.stream().limit(most).filter(step -> step.rank <= rank).count());
    }

    /** Takes the next step, if its rank is no higher than this. */
    public @Nullable Object poll(int highest) {
        if (size == 0) {
            return null;
        }
        return Pinned.<@Nullable Object>get(
                this, () -> size == 0 || rank > highest ? null : changed(steps.removeFirst().step, -1));
    }

    /** Takes the body that would have begun last. */
    public @Nullable Attempt takeBack() {
        return Pinned.get(this, () -> {
            for (Step last : steps.reversed()) {
                if (last.step instanceof Attempt body) {
                    steps.remove(last);
                    changed(body, -1);
                    return body;
                }
            }
            return null;
        });
    }

    /** Takes steps out of their turn. */
    public List<Object> takeIf(Predicate<Object> chosen) {
        return Pinned.get(this, () -> {
            List<Object> taken = new ArrayList<>();
            steps.removeIf(step -> chosen.test(step.step) && taken.add(step.step));
            taken.forEach(step -> changed(step, -1));
            return taken;
        });
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Every writer holds the lock.
    private Object changed(Object step, int change) {
        bodies += step instanceof Attempt ? change : 0;
        rank = steps.isEmpty() ? Task.NEW : steps.first().rank;
        size = steps.size();
        return step;
    }
}
