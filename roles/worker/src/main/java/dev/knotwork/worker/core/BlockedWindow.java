package dev.knotwork.worker.core;

import dev.knotwork.protocol.Task;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Lets other work pass while a run's window is full of blocked threads, and slots are idle.
 *
 * <p>Such threads count against the window, since more of their kind would only block too, and a call that has begun cannot move.
 * So only the tasks of other routines begin, and maps that are newer than the blocking get a window of their own. To find such
 * tasks the worker takes ever more, which thieves can take in turn.
 */
final class BlockedWindow {
    /** Loading a program blocks all its tasks, as a rule for less than this. */
    private static final long PATIENCE_NANOS = 2_000_000_000;

    private static final long LOOK_NANOS = 125_000_000;
    private static final int MOST_TASKS = 4096;

    private final WorkerRun run;
    private final Engine engine;
    private long lookAt;
    private int extraTasks;
    private long endedTasks;

    /** How many threads were blocked when patience ended, and the agenda's newest place when none was. */
    private int excused;

    private long lastOld;

    BlockedWindow(WorkerRun run, Engine engine) {
        this.run = run;
        this.engine = engine;
        lookAt = run.outbox.now + PATIENCE_NANOS;
    }

    /** How many tasks to keep beyond those that the window needs. */
    int extraTasks() {
        return extraTasks;
    }

    /** How many of its blocked threads do not count against the maps that {@link #isNew}. */
    int excused() {
        return Math.min(excused, run.load.blocked());
    }

    boolean isNew(MapItems group) {
        return group.order > lastOld;
    }

    /** Comes after each turn's other starts. */
    void look() {
        long now = run.outbox.now;
        if (run.load.blocked() <= excused / 2) {
            lookAt = now + PATIENCE_NANOS;
            lastOld = run.agenda.newestOrder();
            excused = 0;
            extraTasks = 0;
        } else if (now >= lookAt) {
            lookAt = now + LOOK_NANOS;
            boolean isIdle = engine.idleSlots() > 0 && run.load.ready() == 0;
            boolean mayPass = isIdle && run.budget.hasRoom() && !run.waitsForMemory();
            boolean isStill = mayPass && endedTasks == run.window.endedTasks() && !run.tasks.isEmpty();
            endedTasks = run.window.endedTasks();
            extraTasks = isStill ? Math.min(MOST_TASKS, extraTasks + engine.slots()) : extraTasks / 2;
            if (mayPass) {
                excused = excused > 0 ? excused : run.load.blocked();
                startOthers();
            }
        }
    }

    private void startOthers() {
        Set<String> open = run.taskFrames.stream()
                .map(frame -> Objects.requireNonNull(frame.task()).plainRoutine())
                .collect(Collectors.toSet());
        for (Task task : run.tasks.removeIf(task -> !open.contains(task.plainRoutine()), engine.idleSlots())) {
            run.starter.start(task, false);
        }
    }
}
