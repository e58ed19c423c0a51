package dev.knotwork.hub;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage.Running;
import dev.knotwork.protocol.relay.Patience;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What each of a hub's workers last said that it runs of one run. The control group gets a copy, in case the hub is lost
 * too. It could not follow all the short calls of a large cluster, so beyond a rate it hears of those only after a loss.
 */
final class RunningWords {
    /** Whole words are passed on at up to one call in this time. A word itself counts as several. */
    private static final long NANOS_PER_CALL = 20_000;

    private static final int CALLS_PER_WORD = 32;
    private static final long BURST_NANOS = 500_000_000;

    /** @param passed the calls on its slots, as the control group was last told of them */
    private record Last(Running word, Set<Task.Name> passed, long passedAt) {}

    private final Map<Link, Last> words = new HashMap<>();
    private final Upstream control;
    private long spentUntil = Long.MIN_VALUE;

    RunningWords(Upstream control) {
        this.control = control;
    }

    void heard(Link worker, Running word, long now) {
        List<Task> running = word.tasks().stream()
                .filter(task -> task.rank() == Task.RUNNING)
                .toList();
        Set<Task.Name> names = running.stream().map(Task::name).collect(Collectors.toSet());
        Last last = words.get(worker);
        boolean isWhole = spentUntil <= now + BURST_NANOS;
        if (isWhole) {
            spentUntil = Math.max(spentUntil, now)
                    + NANOS_PER_CALL * (CALLS_PER_WORD + word.tasks().size());
        } else if (last != null && now - last.passedAt < Running.REPEAT_NANOS / 2 && last.passed.containsAll(names)) {
            words.put(worker, new Last(word, last.passed, last.passedAt));
            return;
        }
        words.put(worker, new Last(word, names, now));
        control.sendToAll(
                isWhole ? word : new Running(word.run(), word.worker(), false, running), Patience.upFrom(worker));
    }

    void closed(Link worker, Loss loss) {
        Last last = words.remove(worker);
        if (last != null && loss.isDeath()) {
            control.sendToAll(new Running(last.word.run(), last.word.worker(), true, last.word.tasks()), 0);
        }
    }
}
