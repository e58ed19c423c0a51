package dev.knotwork.worker.slot;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jetbrains.lincheck.Lincheck;
import org.junit.jupiter.api.Test;

/** Lincheck's model checker chooses how the threads interleave, and prints the history of a failure. It cannot run AssertJ. */
class InboxTest {
    private static final int INTERLEAVINGS = 300;

    /** The scheduler clears its flag and then reads, so news that it misses must have set the flag again. */
    @Test
    void urgentNewsIsToldOnceAndInOrderOrElseWakesTheScheduler() {
        Lincheck.runConcurrentTest(INTERLEAVINGS, () -> {
            AtomicBoolean woken = new AtomicBoolean();
            Inbox inbox = new Inbox(1, () -> woken.set(true));
            List<String> told = new ArrayList<>();
            Threads.runTogether(
                    () -> {
                        inbox.post(0, _ -> told.add("first"), true);
                        inbox.post(0, _ -> told.add("second"), true);
                    },
                    () -> inbox.post(Inbox.NO_SLOT, _ -> told.add("other"), true),
                    () -> {
                        woken.set(false);
                        inbox.tellAll(null, 1);
                    });
            if (woken.get()) {
                inbox.tellAll(null, 1);
            }
            assertTrue(told.remove("other"));
            assertEquals(List.of("first", "second"), told);
        });
    }
}
