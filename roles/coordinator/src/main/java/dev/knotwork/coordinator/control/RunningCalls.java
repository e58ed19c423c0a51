package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage.Running;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What each worker last said that it was running. Every member of the control group keeps this, so it outlasts a leader
 * that is lost together with the worker and its hub.
 */
final class RunningCalls {
    /** A worker that has not repeated itself for this long has lost its link, and with it its claims. */
    private static final long LOST_NANOS = FailureTimes.SILENCE_NANOS + Running.REPEAT_NANOS;

    /** A lost worker's calls are dealt this often for as long as the promise lasts, since their taker may be lost too. */
    private static final long AGAIN_NANOS = 1_500_000_000;

    private record Source(long run, long worker) {}

    /** @param hub the one that passed it on */
    record Word(Link hub, Running running, long dueAt, long until) {}

    private final Map<Source, Word> words = new LinkedHashMap<>();
    private long lookedAt;

    void heard(Link hub, Running running, long now) {
        lookedAt = words.isEmpty() ? now : lookedAt;
        Source source = new Source(running.run(), running.worker());
        if (running.tasks().isEmpty()) {
            words.remove(source);
        } else {
            words.put(
                    source,
                    new Word(hub, running, running.lost() ? now : now + LOST_NANOS, now + FailureTimes.REASSIGN_NANOS));
        }
    }

    long nextLook() {
        return words.isEmpty() ? Long.MAX_VALUE : lookedAt + FailureTimes.CHECK_NANOS;
    }

    /** Returns the words of lost workers that are to be acted on now. */
    List<Word> due(long now) {
        if (now < lookedAt + FailureTimes.CHECK_NANOS) {
            return List.of();
        }
        // After a pause of this process, what the workers have said meanwhile is still to be read.
        boolean paused = now - lookedAt > FailureTimes.QUIET_NANOS;
        lookedAt = now;
        words.values().removeIf(word -> now >= word.until());
        List<Word> due = new ArrayList<>();
        for (Map.Entry<Source, Word> entry : words.entrySet()) {
            Word word = entry.getValue();
            if (now >= word.dueAt()) {
                entry.setValue(new Word(word.hub(), word.running(), now + AGAIN_NANOS, word.until()));
                if (!paused) {
                    due.add(word.running().lost() ? word : aged(word));
                }
            }
        }
        return due;
    }

    /** A worker goes on without its hub until it gives that up, and nobody hears which of its next calls it begins meanwhile. */
    private static Word aged(Word word) {
        int ranks = (int) (FailureTimes.SILENCE_NANOS / Running.RANK_NANOS);
        Running said = word.running();
        List<Task> tasks = said.tasks().stream()
                .map(task -> task.rank() > 0 ? task.after(Loss.NO_DEATH, Math.max(0, task.rank() - ranks)) : task)
                .toList();
        return new Word(word.hub(), new Running(said.run(), said.worker(), false, tasks), word.dueAt(), word.until());
    }
}
