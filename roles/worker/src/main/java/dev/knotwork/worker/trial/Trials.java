package dev.knotwork.worker.trial;

import static java.util.stream.Collectors.joining;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.restart.Restart;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tries suspects in a {@link Child} process, so that one which kills its JVM does not go on to kill every worker.
 *
 * <p>The first child runs them side by side. If it dies, the next runs one call at a time and writes down which. Only a
 * call that this child dies in is found guilty. Verdicts are forgotten when no trial is open, so a later call tries
 * again.
 */
final class Trials {
    private static final Logger LOG = LoggerFactory.getLogger(Trials.class);

    /** A kill from outside says little about the call, unless it keeps happening, as it does for want of memory. */
    private static final int KILLS_FOR_GUILT = 10;

    private static final List<Integer> KILLED = List.of(128 + 9, 128 + 15);

    /** After this many children in a row that got as far as no call, the suspects fail. */
    private static final int MOST_FALSE_STARTS = 10;

    private static final long IDLE_NANOS = 10_000_000_000L;

    /** @param mark that of the call's function */
    @SuppressWarnings("ArrayRecordComponent")
    private record Verdict(long mark, byte[] failure) {}

    private final Supplier<ProcessBuilder> command;
    private final Function<Key, byte[]> findings;
    private final BiConsumer<Attempt, byte[]> finish;
    private final BiConsumer<Trials, Notebook.Note> convicted;

    /** By their numbers, which rise. The scheduler's budget bounds them, as it does all frames. */
    private final ConcurrentNavigableMap<Long, Attempt> open = new ConcurrentSkipListMap<>();

    private final Semaphore news = new Semaphore(0);
    private final Map<Key, Verdict> verdicts = new ConcurrentHashMap<>();
    private final Map<Key, Integer> kills = new HashMap<>();
    private long lastNumber;
    private int falseStarts;
    private volatile @Nullable Child child;

    /** The actions are called from other threads. */
    Trials(
            Supplier<ProcessBuilder> command,
            Function<Key, byte[]> findings,
            BiConsumer<Attempt, byte[]> finish,
            BiConsumer<Trials, Notebook.Note> convicted) {
        this.convicted = convicted;
        this.command = command;
        this.findings = findings;
        this.finish = finish;
        Restart.essential("trials").start(this::serve);
    }

    synchronized void open(Attempt frame) {
        open.put(++lastNumber, frame);
        news.release();
    }

    /** Moves a run's trials, with the verdicts so far. Call it on a conviction, when there is no child. */
    void handOver(long run, Trials other) {
        open.forEach((number, frame) -> {
            if (frame.runId() == run && open.remove(number, frame)) {
                other.verdicts.putAll(verdicts);
                other.open(frame);
            }
        });
    }

    /** Call it now and then. The trials' own thread cannot watch, since a frozen child blocks it. */
    void watch() {
        Child current = child;
        if (current != null) {
            current.killIfSilent();
        }
    }

    private void serve() {
        try {
            while (true) {
                news.acquire();
                boolean oneAtATime =
                        !verdicts.isEmpty() || open.values().stream().anyMatch(Attempt::hasRunOutOfMemory);
                while (anyOpen()) {
                    tryInChild(oneAtATime);
                    oneAtATime = true;
                }
                forget();
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    private void tryInChild(boolean oneAtATime) throws InterruptedException {
        LOG.info("Trying {} suspect calls in a child process{}", open.size(), oneAtATime ? ", one at a time" : "");
        try {
            String guilty = verdicts.values().stream()
                    .map(verdict -> Long.toString(verdict.mark()))
                    .distinct()
                    .collect(joining(" "));
            Child current = new Child(
                    command.get(),
                    oneAtATime,
                    guilty,
                    answer -> end(answer.ticket().job(), answer.outcome()));
            child = current;
            if (feed(current, oneAtATime)) {
                current.retire();
                forget();
            } else {
                judge(current.notebook.read(), current.process.waitFor());
            }
        } catch (IOException e) {
            LOG.warn("Cannot start a process to try suspect calls in: {}", e.toString());
            falseStart(e.toString());
            Thread.sleep(500);
        } finally {
            child = null;
        }
    }

    /** Sends a child every trial, until it dies or is no longer needed. Returns whether it lives. */
    private boolean feed(Child current, boolean oneAtATime) throws InterruptedException {
        verdicts.forEach((key, verdict) -> current.send(new KeyMessage.Failed(key, verdict.failure())));
        Set<Long> introduced = new HashSet<>();
        long sent = 0;
        long busyAt = System.nanoTime();
        while (current.process.isAlive()) {
            if (anyOpen()) {
                busyAt = System.nanoTime();
            } else if (oneAtATime || System.nanoTime() - busyAt > IDLE_NANOS) {
                return true;
            }
            for (Map.Entry<Long, Attempt> trial : open.tailMap(sent, false).entrySet()) {
                sent = trial.getKey();
                Attempt frame = trial.getValue();
                Task task = frame.asTask(new Ticket(sent, 0));
                if (introduced.add(Distrust.markOf(frame))) {
                    current.send(new KeyMessage.Saved(task.bundle(), findings.apply(task.bundle())));
                }
                current.send(new WorkMessage.Tasks(frame.runId(), List.of(task)));
            }
            if (news.tryAcquire(50, TimeUnit.MILLISECONDS)) {
                news.drainPermits();
            }
        }
        return false;
    }

    private void judge(Notebook.@Nullable Note note, int status) {
        LOG.warn("The process that tries suspect calls ended with status {}", status);
        if (note == null) {
            falseStart("it ended with status " + status);
            return;
        }
        falseStarts = 0;
        if (KILLED.contains(status) && kills.merge(note.key(), 1, Integer::sum) < KILLS_FOR_GUILT) {
            return;
        }
        String harm = status == Restart.EXHAUSTED
                ? "ran out of memory"
                : "halted or crashed its JVM, with exit status " + status;
        LOG.warn("{} {}", note.label(), harm);
        byte[] verdict = Outcomes.Failure.GUILTY.outcome(
                "A call of " + note.label() + " " + harm + ", even when it was run alone in a process of its own.");
        verdicts.put(note.key(), new Verdict(note.mark(), verdict));
        endAll(
                (number, frame) -> note.key().equals(Dock.keyOf(number))
                        || (frame.task() == null && note.key().equals(frame.key())),
                verdict);
        convicted.accept(this, note);
    }

    private void falseStart(String why) {
        if (++falseStarts >= MOST_FALSE_STARTS) {
            endAll(
                    (_, _) -> true,
                    Outcomes.failure(
                            "A call may have killed a worker, and no process to try it in will start: " + why));
        }
    }

    private void forget() {
        verdicts.clear();
        kills.clear();
        falseStarts = 0;
    }

    /** Ends the trials that nobody waits for any more, and returns whether others are left. */
    private boolean anyOpen() {
        endAll((_, frame) -> frame.isClosed(), Outcome.ABANDONED.bytes);
        return !open.isEmpty();
    }

    private void endAll(BiPredicate<Long, Attempt> which, byte[] outcome) {
        open.forEach((number, frame) -> {
            if (which.test(number, frame)) {
                end(number, outcome);
            }
        });
    }

    private void end(long number, byte[] outcome) {
        Attempt frame = open.remove(number);
        if (frame != null) {
            news.release();
            finish.accept(frame, outcome);
        }
    }
}
