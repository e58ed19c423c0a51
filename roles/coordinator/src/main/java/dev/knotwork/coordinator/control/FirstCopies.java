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
    /** A limping worker's word can wait this long behind its result, or for the worker to get round to it. */
    private static final long LATEST_WORD_NANOS = 60_000_000_000L;

    /** @param namesCalls if so, it holds while its worker is connected */
    private record Word(Predicate<Key> isRunning, long at, boolean namesCalls) {}

    private record Copy(long run, String worker, Key key) {}

    private final Map<String, Word> words = new HashMap<>();
    private final Map<Copy, LongConsumer> withheld = new LinkedHashMap<>();

    /** Until a worker has said what it runs, it may be running anything. */
    void expect(SetAside ruling, long now) {
        ruling.nodes().stream()
                .filter(node -> node.role() == Status.Role.WORKER)
                .forEach(node -> words.putIfAbsent(node.name(), new Word(_ -> true, now, false)));
    }

    void heard(StillRunning news, long now) {
        words.put(
                news.worker(),
                new Word(Set.copyOf(news.keys())::contains, now, !news.keys().isEmpty()));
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

    void tick(long now, Predicate<String> isConnected) {
        if (!words.isEmpty()
                && words.entrySet().removeIf(word -> hasLapsed(word.getKey(), word.getValue(), now, isConnected))) {
            release(now);
        }
    }

    private static boolean hasLapsed(String worker, Word word, long now, Predicate<String> isConnected) {
        long age = now - word.at;
        return age >= FailureTimes.SILENCE_NANOS
                && (!word.namesCalls || age >= LATEST_WORD_NANOS || !isConnected.test(worker));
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
