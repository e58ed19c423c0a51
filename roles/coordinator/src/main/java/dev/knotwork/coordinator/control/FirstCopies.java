package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.NodeMessage.SetAside;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.WorkMessage.FailedHere;
import dev.knotwork.protocol.WorkMessage.StillRunning;
import dev.knotwork.values.Key;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** Keeps the failure of a call's second copy from its callers, while the first may still succeed on a sick worker. */
final class FirstCopies {
    private record Word(Predicate<Key> isRunning, long at) {}

    private record Copy(long run, String worker, Key key) {}

    private final Map<String, Word> words = new HashMap<>();
    private final Map<Copy, LongConsumer> withheld = new LinkedHashMap<>();

    /** Until a worker has said what it runs, it may be running anything. */
    void expect(SetAside ruling, long now) {
        ruling.nodes().stream()
                .filter(node -> node.role() == Status.Role.WORKER)
                .forEach(node -> words.putIfAbsent(node.name(), new Word(_ -> true, now)));
    }

    void heard(StillRunning news, long now) {
        words.put(news.worker(), new Word(Set.copyOf(news.keys())::contains, now));
        release(now);
    }

    boolean withholds(FailedHere failure) {
        return withheld.containsKey(copyOf(failure));
    }

    boolean wouldWithhold(FailedHere failure) {
        return hasRival(copyOf(failure));
    }

    /** Runs an action once no other worker has a copy of the call, which may be now. */
    void afterOthers(FailedHere failure, long now, LongConsumer stand) {
        if (wouldWithhold(failure)) {
            withheld.put(copyOf(failure), stand);
        } else {
            stand.accept(now);
        }
    }

    void tick(long now) {
        if (!words.isEmpty() && words.values().removeIf(word -> now - word.at >= FailureTimes.SILENCE_NANOS)) {
            release(now);
        }
    }

    private void release(long now) {
        for (Copy copy : List.copyOf(withheld.keySet())) {
            LongConsumer stand = hasRival(copy) ? null : withheld.remove(copy);
            if (stand != null) {
                stand.accept(now);
            }
        }
    }

    private boolean hasRival(Copy copy) {
        return words.entrySet().stream()
                .anyMatch(word -> !word.getKey().equals(copy.worker)
                        && word.getValue().isRunning.test(copy.key));
    }

    private static Copy copyOf(FailedHere failure) {
        return new Copy(failure.run(), failure.worker(), failure.key());
    }
}
