package dev.knotwork.hub;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.Ration;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage.Running;
import dev.knotwork.protocol.relay.Patience;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What each of a hub's workers last said that it runs of one run. The control group gets a copy, in case the hub is lost
 * too. It could not follow all the short calls of a large cluster, nor all large arguments, so beyond a rate it hears of
 * those only after a loss.
 */
final class RunningWords {
    /** Whole words are passed on at up to this rate. A word itself counts as several calls. */
    private static final long CALLS_PER_SECOND = 50_000;

    private static final int CALLS_PER_WORD = 32;

    /** For the large arguments of all runs together, each of which goes to every member. */
    private static final long BYTES_PER_SECOND = 2_000_000;

    /** @param passed the calls on its slots, as the control group was last told of them */
    private record Last(Running word, Set<Task.Name> passed, long passedAt) {}

    private final Map<Link, Last> words = new HashMap<>();
    private final Upstream control;
    private final Ration calls = new Ration(CALLS_PER_SECOND);
    private final Ration bytes;

    RunningWords(Upstream control, Ration bytes) {
        this.control = control;
        this.bytes = bytes;
    }

    static Ration rationOfBytes() {
        return new Ration(BYTES_PER_SECOND);
    }

    void heard(Link worker, Running word, long now) {
        Running affordable = bytes.hasSome(now) ? word : word.only(Running::isLight);
        Running running = affordable.only(task -> task.rank() == Task.RUNNING);
        Set<Task.Name> names = running.tasks().stream().map(Task::name).collect(Collectors.toSet());
        Last last = words.get(worker);
        boolean isWhole = calls.hasSome(now);
        if (isWhole) {
            calls.spend(CALLS_PER_WORD + affordable.tasks().size(), now);
        } else if (last != null && now - last.passedAt < Running.REPEAT_NANOS / 2 && last.passed.containsAll(names)) {
            words.put(worker, new Last(word, last.passed, last.passedAt));
            return;
        }
        words.put(worker, new Last(word, names, now));
        Running passed = isWhole ? affordable : running;
        bytes.spend(passed.heavyBytes(), now);
        control.sendToAll(passed, running.only(Running::isLight), Patience.upFrom(worker));
    }

    void closed(Link worker, Loss loss) {
        Last last = words.remove(worker);
        if (last != null && loss.isDeath()) {
            control.sendToAll(new Running(last.word.run(), last.word.worker(), true, last.word.tasks()), 0);
        }
    }
}
