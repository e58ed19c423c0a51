package dev.knotwork.worker.slot;

import dev.knotwork.code.deadlock.InitializerWatch;
import dev.knotwork.worker.restart.Restart;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the JVM when class initializers deadlock, since nothing else frees their slots. No call is blamed, and the
 * next JVM initializes those classes before it runs any. A class causes at most one replacement.
 */
final class DeadlockedCalls {
    private static final Logger LOG = LoggerFactory.getLogger(DeadlockedCalls.class);

    private final InitializerWatch watch;

    DeadlockedCalls(Slots slots) {
        watch = new InitializerWatch(() -> carriers(slots));
    }

    private static Collection<Thread> carriers(Slots slots) {
        return slots.carried().stream()
                .<Thread>mapMulti((strand, to) -> {
                    StrandThread thread = strand.thread;
                    if (thread != null) {
                        to.accept(thread.slot.thread);
                    }
                })
                .toList();
    }

    void look() {
        for (InitializerWatch.Stall stall : Restart.cause == null ? watch.look() : List.<InitializerWatch.Stall>of()) {
            try {
                if (!stall.record()) {
                    continue;
                }
                LOG.warn("The initializers of {} are deadlocked. A new JVM will run them first.", stall.classes());
            } catch (IOException e) {
                LOG.warn("The initializers of {} are deadlocked, and the cache cannot record it.", stall.classes(), e);
            }
            Restart.after(Restart.PLANNED);
        }
    }
}
