package dev.knotwork.worker.core;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A lane's steps of lost work. The {@link Lineage} of the lowest rank goes next. Any thread may use it. */
public final class LostSteps<T> {
    private final Function<T, Attempt> frameOf;
    private final boolean areBodies;
    private final Map<Lineage, Line> lines = new HashMap<>();
    private final TreeSet<Line> byRank =
            new TreeSet<>(Comparator.<Line>comparingInt(line -> line.rank).thenComparing(Line::head));

    private long added;
    private volatile int size;

    private record Step<T>(T step, Precedence precedence, long number) implements Comparable<Step<T>> {
        @Override
        public int compareTo(Step<T> other) {
            int order = Boolean.compare(precedence.inherited(), other.precedence.inherited());
            order = order != 0 ? order : Long.compare(precedence.order(), other.precedence.order());
            return order != 0 ? order : Long.compare(number, other.number);
        }
    }

    /** One lineage's steps. It changes only while it is out of {@link #byRank}. */
    private final class Line {
        final PriorityQueue<Step<T>> steps = new PriorityQueue<>(1);
        final Lineage lineage;
        int rank;

        Line(Lineage lineage) {
            this.lineage = lineage;
        }

        Step<T> head() {
            return steps.element();
        }
    }

    private LostSteps(Function<T, Attempt> frameOf, boolean areBodies) {
        this.frameOf = frameOf;
        this.areBodies = areBodies;
    }

    /** For calls that have not begun. */
    public static LostSteps<Attempt> ofBodies() {
        return new LostSteps<>(frame -> frame, true);
    }

    /** For tasks, and for steps that carry on work already begun. */
    public static <T> LostSteps<T> of(Function<T, Attempt> frameOf) {
        return new LostSteps<>(frameOf, false);
    }

    public int size() {
        return size;
    }

    public boolean isEmpty() {
        return size == 0;
    }

    /** @param step of an attempt that {@linkplain Attempt#isLost is lost} */
    public synchronized void add(T step) {
        Precedence precedence = Objects.requireNonNull(frameOf.apply(step).precedence);
        Line line = lines.computeIfAbsent(precedence.lineage(), Line::new);
        if (!line.steps.isEmpty()) {
            byRank.remove(line);
        }
        line.steps.add(new Step<>(step, precedence, added++));
        list(line, 1);
    }

    /** The rank of the next step, which is the highest possible if there is none. */
    public synchronized int rank() {
        return size == 0 ? Integer.MAX_VALUE : first().rank;
    }

    /** About how many steps are in lineages of up to this rank. It stops counting at the most. */
    public synchronized int countUpTo(int rank, int most) {
        int count = 0;
        for (Line line : byRank) {
            if (line.rank > rank || count >= most) {
                break;
            }
            count += line.steps.size();
        }
        return count;
    }

    /** Whether the next step is known to be lost itself, and so goes before other runs' work too. */
    public synchronized boolean isUrgent() {
        return size > 0 && !first().head().precedence().inherited();
    }

    public synchronized @Nullable T poll() {
        if (size == 0) {
            return null;
        }
        Line line = first();
        byRank.remove(line);
        T step = line.steps.remove().step();
        line.lineage.countLeaves(areBodies ? 1 : 0);
        list(line, -1);
        return step;
    }

    /** Takes steps out of their turn. */
    public synchronized List<T> takeIf(Predicate<T> chosen) {
        List<T> taken = new ArrayList<>();
        for (Line line : List.copyOf(byRank)) {
            byRank.remove(line);
            int before = line.steps.size();
            line.steps.removeIf(step -> chosen.test(step.step()) && taken.add(step.step()));
            list(line, line.steps.size() - before);
        }
        return taken;
    }

    /** Shows, with its rank, each step that was ready before a time and may have been on a lost worker. */
    public synchronized void showOverdue(long before, ObjIntConsumer<T> viewer) {
        for (Line line : byRank) {
            int ahead = 0;
            for (Step<T> step : line.steps.stream().sorted().toList()) {
                int rank = line.lineage.rankAfter(ahead++);
                if (step.precedence().since() < before
                        && (rank <= 0 || !step.precedence().inherited())) {
                    viewer.accept(step.step(), rank);
                }
            }
        }
    }

    private Line first() {
        while (byRank.first().rank != byRank.first().lineage.rank()) {
            list(byRank.removeFirst(), 0);
        }
        return byRank.first();
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Every writer holds the lock.
    private void list(Line line, int change) {
        size += change;
        if (line.steps.isEmpty()) {
            lines.remove(line.lineage);
        } else {
            line.rank = line.lineage.rank();
            byRank.add(line);
        }
    }
}
