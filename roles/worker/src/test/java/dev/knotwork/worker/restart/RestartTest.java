package dev.knotwork.worker.restart;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartTest {
    @Test
    void aFullHeapIsNoFaultOfTheWorkersHoweverItIsWrapped() {
        assertThat(Restart.statusOf(new IllegalStateException(new InvocationTargetException(new OutOfMemoryError()))))
                .isEqualTo(Restart.EXHAUSTED);
        assertThat(Restart.statusOf(new IllegalStateException())).isNotIn(Restart.EXHAUSTED, Restart.ON_PURPOSE);
        assertThat(Restart.statusOf(Restart.PLANNED)).isEqualTo(Restart.ON_PURPOSE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"unnoticed", "undescribed"})
    void aJvmEndsThoughEveryThreadThatNeedsMemoryIsStuck(String kind) throws Exception {
        Process jvm = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin/java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Stuck.class.getName(),
                        kind)
                .start();
        try {
            assertThat(jvm.waitFor(2, TimeUnit.MINUTES)).isTrue();
            assertThat(jvm.exitValue()).isEqualTo(Restart.EXHAUSTED);
        } finally {
            jvm.destroyForcibly();
        }
    }

    /** A JVM whose main thread gets nowhere, and an error that takes for ever to describe. */
    static final class Stuck extends Error {
        private static final long serialVersionUID = 1;

        public static void main(String[] arguments) {
            boolean isUnnoticed = arguments[0].equals("unnoticed");
            Restart.standBy();
            Restart.watch(() -> isUnnoticed);
            if (!isUnnoticed) {
                Restart.after(new Stuck());
            }
            new Semaphore(0).acquireUninterruptibly();
        }

        @Override
        public void printStackTrace() {
            new Semaphore(0).acquireUninterruptibly();
        }
    }
}
