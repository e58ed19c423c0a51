package dev.knotwork.worker.call;

import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.statics.FingerprintText;
import dev.knotwork.protocol.ChildMessage.Preload;
import dev.knotwork.protocol.Task;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.restart.Restart;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Does for a function what its first call would otherwise wait for: fetches the program, analyses the function and
 * weaves its class. It runs no body.
 */
public final class Preloader {
    private final Programs programs;
    private final Executor thread =
            Executors.newSingleThreadExecutor(Restart.essential("preload").factory());

    public Preloader(Programs programs) {
        this.programs = programs;
    }

    /** The order for an attempt's function. It leaves out a client's static fields, since comparing them runs code. */
    public static Preload orderFor(Attempt attempt) {
        Task task = attempt.task();
        return task == null
                ? new Preload(attempt.callee().bundle(), attempt.callee().name())
                : new Preload(task.bundle(), FingerprintText.withoutFingerprint(task.plainRoutine()));
    }

    /** Returns at once. */
    public void load(Preload order) {
        thread.execute(() -> {
            try {
                Routine routine =
                        programs.functionOf(new Task(order.bundle(), order.routine(), new byte[0], 0, null)).routine;
                routine.signature();
                if (routine.isKnot()) {
                    routine.identity();
                }
            } catch (RuntimeException | LinkageError _) {
                // A call of it would meet the same error, and has a caller to tell.
            }
        });
    }
}
