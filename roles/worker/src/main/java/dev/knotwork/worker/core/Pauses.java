package dev.knotwork.worker.core;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Predicate;

/** The threads of one run, or of a child process, that wait for memory. Those that hold most go on first, since their end frees most. */
final class Pauses {
    private static final long SWEEP_NANOS = 100_000_000;

    private final Map<Attempt, List<Pause>> byFrame = new LinkedHashMap<>();

    /** It may list pauses that have ended. */
    private final PriorityQueue<Pause> queue =
            new PriorityQueue<>(Comparator.comparingLong((Pause pause) -> -pause.held));

    private long sweepAt = Long.MIN_VALUE;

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
    int resume(int underWay, long now) {
        if (now >= sweepAt) {
            sweepAt = now + SWEEP_NANOS;
            sweep();
        }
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

    /** Ends the oldest of those that are chosen, whatever the memory. Returns whether there was one. */
    boolean forceOldest(Predicate<Pause> chosen) {
        Optional<Pause> oldest =
                byFrame.values().stream().flatMap(List::stream).filter(chosen).findFirst();
        oldest.ifPresent(pause -> end(pause, true));
        return oldest.isPresent();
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
