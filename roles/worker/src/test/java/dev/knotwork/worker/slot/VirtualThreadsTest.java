package dev.knotwork.worker.slot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class VirtualThreadsTest {
    @Test
    void aParkedThreadsStackIsMeasured() {
        assertThat(stackBytesAt(0)).isBetween(1L, 8000L);
        assertThat(stackBytesAt(1000)).isGreaterThan(8000);
    }

    private static long stackBytesAt(int depth) {
        Queue<Runnable> steps = new ArrayDeque<>();
        Thread thread = VirtualThreads.create(steps::add, () -> parkAt(depth));
        thread.start();
        steps.remove().run();
        return VirtualThreads.stackBytes(thread);
    }

    private static void parkAt(int depth) {
        if (depth == 0) {
            LockSupport.park();
        } else {
            parkAt(depth - 1);
        }
    }
}
