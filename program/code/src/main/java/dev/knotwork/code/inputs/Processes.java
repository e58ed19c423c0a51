package dev.knotwork.code.inputs;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/** The processes that one run of a first answer's body has started. */
final class Processes {
    /** The statuses after HUP and INT, which Java cannot send. */
    private static final Set<Integer> OF_TERMINAL = Set.of(129, 130);

    private static final int KILLED = 137;
    private static final int TERMINATED = 143;
    private static final int MOST_DYING_MILLIS = 5000;

    private final Queue<Process> started = new ConcurrentLinkedQueue<>();
    private final Set<Integer> statuses = ConcurrentHashMap.newKeySet();

    /** Those that were alive when the body sent a signal, which may have gone to one of their descendants. */
    private final Set<Process> excused = ConcurrentHashMap.newKeySet();

    /** Whether one has been ended by somebody else, such as the kernel when memory is short. */
    private volatile boolean isOneKilled;

    void add(Process process) {
        noteEnded();
        started.add(process);
    }

    /** The body is about to signal a process. One that has ended already was not ended by that. */
    void destroying() {
        // It must not wait here, since Process.destroy holds the lock under which Java notes an end.
        started.stream()
                .filter(process -> process.isAlive() && !isDying(process))
                .forEach(excused::add);
    }

    /** A process closes its output a moment before Java hears of its end. It has lost its command by then. */
    private void awaitDying() {
        for (Process process : started) {
            for (int left = MOST_DYING_MILLIS; left > 0 && isDying(process); left--) {
                LockSupport.parkNanos(1_000_000);
            }
        }
        noteEnded();
    }

    private boolean isDying(Process process) {
        return process.isAlive()
                && !excused.contains(process)
                && process.info().command().isEmpty();
    }

    private void noteEnded() {
        for (Iterator<Process> each = started.iterator(); each.hasNext(); ) {
            Process process = each.next();
            if (!process.isAlive()) {
                int status = process.exitValue();
                statuses.add(status);
                if (!excused.remove(process) && (status == KILLED || status == TERMINATED)) {
                    isOneKilled = true;
                }
                each.remove();
            }
        }
    }

    /** They share the worker's process group, so a signal that stops the worker also cuts them short. */
    Optional<PassingFault> fault() {
        if (started.isEmpty() && statuses.isEmpty()) {
            return Optional.empty();
        }
        awaitDying();
        if (isOneKilled) {
            return Optional.of(new PassingFault(
                    "a signal from elsewhere that ended its process",
                    "The kernel sends one when memory is short, so give the workers' machines more."));
        }
        boolean mayBeCut = !started.isEmpty() || statuses.stream().anyMatch(status -> status != 0);
        return !Collections.disjoint(statuses, OF_TERMINAL) || (mayBeCut && isWorkerStopping())
                ? Optional.of(new PassingFault(
                        "a signal that may have ended its process", "Stop a worker by a signal to it alone."))
                : Optional.empty();
    }

    private static boolean isWorkerStopping() {
        try {
            return Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
        } catch (IllegalStateException _) {
            return true;
        }
    }

    /** The body has ended, or is to stop. If it is stopped, then they end too. Any thread may call it. */
    void release(boolean wasStopped) {
        statuses.clear();
        excused.clear();
        isOneKilled = false;
        for (Process process; (process = started.poll()) != null; ) {
            if (wasStopped) {
                List<ProcessHandle> descendants = process.descendants().toList();
                process.toHandle().destroyForcibly();
                descendants.forEach(ProcessHandle::destroyForcibly);
            }
        }
    }
}
