package dev.knotwork.worker.restart;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationTargetException;
import org.junit.jupiter.api.Test;

class RestartTest {
    @Test
    void aFullHeapIsNoFaultOfTheWorkersHoweverItIsWrapped() {
        assertThat(Restart.statusOf(new IllegalStateException(new InvocationTargetException(new OutOfMemoryError()))))
                .isEqualTo(Restart.EXHAUSTED);
        assertThat(Restart.statusOf(new IllegalStateException())).isNotIn(Restart.EXHAUSTED, Restart.ON_PURPOSE);
        assertThat(Restart.statusOf(Restart.PLANNED)).isEqualTo(Restart.ON_PURPOSE);
    }
}
