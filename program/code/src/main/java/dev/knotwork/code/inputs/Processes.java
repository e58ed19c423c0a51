package dev.knotwork.code.inputs;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The processes that one run of a first answer's body has started. */
final class Processes {
    private final Queue<ProcessHandle> started = new ConcurrentLinkedQueue<>();

    void add(Process process) {
        started.removeIf(each -> !each.isAlive());
        started.add(process.toHandle());
    }

    /** The body has ended. If it was stopped, then they end too. */
    void release(boolean wasStopped) {
        for (ProcessHandle process; (process = started.poll()) != null; ) {
            if (wasStopped) {
                List<ProcessHandle> descendants = process.descendants().toList();
                process.destroyForcibly();
                descendants.forEach(ProcessHandle::destroyForcibly);
            }
        }
    }
}
