package dev.knotwork.worker.core;

import dev.knotwork.protocol.Task;
import dev.knotwork.worker.core.DoorPermits.Taker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The threads that wait for one door's permits. Runs take turns, as they do on the slots. Lost calls go first in their run, and
 * those that were running go before all.
 */
final class DoorLine {
    /** Takers in the order of their arrival, but for the lost ones that have been moved up. */
    private final SequencedMap<WorkerRun, ArrayDeque<Taker>> byRun = new LinkedHashMap<>();

    boolean isEmpty() {
        return byRun.isEmpty();
    }

    void add(Taker taker) {
        byRun.computeIfAbsent(taker.frame().run, _ -> new ArrayDeque<>()).add(taker);
        taker.frame().run.doors.count(1);
    }

    /** The first that can use a permit. */
    @Nullable
    Taker next(Predicate<Taker> canUse) {
        Stream<Taker> wereRunning =
                byRun.values().stream().map(ArrayDeque::getFirst).filter(DoorLine::wasRunning);
        return Stream.concat(wereRunning, byRun.values().stream().flatMap(Collection::stream))
                .filter(canUse)
                .findFirst()
                .orElse(null);
    }

    private static boolean wasRunning(Taker taker) {
        return taker.frame().rank() == Task.RUNNING;
    }

    /** Its run goes to the back. */
    void remove(Taker taker) {
        WorkerRun run = taker.frame().run;
        ArrayDeque<Taker> takers = byRun.remove(run);
        if (takers != null && takers.remove(taker)) {
            run.doors.count(-1);
        }
        if (takers != null && !takers.isEmpty()) {
            byRun.put(run, takers);
        }
    }

    /** Wakes the takers whose calls nobody wants, and moves up the lost ones. A call may be found to be one while it waits here. */
    void tidy() {
        byRun.forEach((run, takers) -> {
            List<Taker> lost = new ArrayList<>();
            takers.removeIf(taker -> {
                if (taker.frame().isClosed()) {
                    run.doors.count(-1);
                    taker.wake();
                    return true;
                }
                return taker.frame().isLost() && lost.add(taker);
            });
            lost.sort(Comparator.comparingInt(taker -> taker.frame().rank()));
            lost.reversed().forEach(takers::addFirst);
        });
        byRun.values().removeIf(ArrayDeque::isEmpty);
    }
}
