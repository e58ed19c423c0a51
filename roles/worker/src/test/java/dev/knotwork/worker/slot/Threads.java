package dev.knotwork.worker.slot;

import java.util.ArrayList;
import java.util.List;

final class Threads {
    private Threads() {}

    /** Runs each on a thread of its own, and waits for all. */
    static void runTogether(Runnable... actions) {
        List<Thread> threads = new ArrayList<>();
        for (Runnable action : actions) {
            threads.add(new Thread(action));
        }
        threads.forEach(Thread::start);
        try {
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
