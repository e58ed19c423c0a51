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

    private static final int TERMINATED = 143;

    /** How long a signal that has ended a process may take to begin the worker's own stop. */
    private static final long SIGNAL_NANOS = 250_000_000;

    private final Queue<Process> started = new ConcurrentLinkedQueue<>();
    private final Set<Integer> statuses = ConcurrentHashMap.newKeySet();

    void add(Process process) {
        noteEnded();
        started.add(process);
    }

    private void noteEnded() {
        for (Iterator<Process> each = started.iterator(); each.hasNext(); ) {
            Process process = each.next();
            if (!process.isAlive()) {
                statuses.add(process.exitValue());
                each.remove();
            }
        }
    }

    /** They share the worker's process group, so a signal that stops the worker cuts them short. */
    Optional<PassingFault> fault() {
        if (started.isEmpty()) {
            return Optional.empty();
        }
        noteEnded();
        if (statuses.contains(TERMINATED)) {
            LockSupport.parkNanos(SIGNAL_NANOS);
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
        for (Process process; (process = started.poll()) != null; ) {
            if (wasStopped) {
                List<ProcessHandle> descendants = process.descendants().toList();
                process.toHandle().destroyForcibly();
                descendants.forEach(ProcessHandle::destroyForcibly);
            }
        }
    }
}
