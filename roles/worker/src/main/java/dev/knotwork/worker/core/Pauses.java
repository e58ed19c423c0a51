package dev.knotwork.worker.core;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;

/** The threads of one run, or of a child process, that wait for memory. Those that hold most go on first, since their end frees most. */
final class Pauses {
    private final Map<Attempt, List<Pause>> byFrame = new LinkedHashMap<>();

    /** It may list pauses that have ended. */
    private final PriorityQueue<Pause> queue =
            new PriorityQueue<>(Comparator.comparingLong((Pause pause) -> -pause.held));

    boolean isEmpty() {
        return byFrame.isEmpty();
    }

    void add(Pause pause) {
        if (pause.frame.closed) {
            pause.end(true);
            return;
        }
        byFrame.computeIfAbsent(pause.frame, _ -> new ArrayList<>(1)).add(pause);
        queue.add(pause);
    }

    /** Ends as many as there is room for, beside so many steps that are on their way to a slot. Returns the new total. */
    int resume(int underWay) {
        for (Pause next; (next = queue.peek()) != null; queue.remove()) {
            if (!next.ended) {
                if (next.frame.roomToGrow(next.held, next.growth) <= underWay) {
                    break;
                }
                end(next, false);
                underWay++;
            }
        }
        return underWay;
    }

    /** Returns whether there was one. */
    boolean forceDue(Attempt frame) {
        List<Pause> due = byFrame.getOrDefault(frame, List.of()).stream()
                .filter(Pause::isDue)
                .toList();
        due.forEach(pause -> end(pause, true));
        return !due.isEmpty();
    }

    /** Returns whether there was one. */
    boolean forceOldest() {
        boolean any = !isEmpty();
        if (any) {
            end(byFrame.values().iterator().next().getFirst(), true);
        }
        return any;
    }

    /** Lets those unwind that nobody wants. */
    void sweep() {
        queue.removeIf(pause -> {
            if (!pause.ended && (pause.frame.closed || pause.isWithdrawn())) {
                end(pause, true);
            }
            return pause.ended;
        });
    }

    private void end(Pause pause, boolean forced) {
        List<Pause> ofFrame = Objects.requireNonNull(byFrame.get(pause.frame));
        ofFrame.remove(pause);
        if (ofFrame.isEmpty()) {
            byFrame.remove(pause.frame);
        }
        pause.ended = true;
        pause.end(forced);
    }
}
