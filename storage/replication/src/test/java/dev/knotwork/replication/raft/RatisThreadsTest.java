package dev.knotwork.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RatisThreadsTest {
    private final List<Throwable> fatal = new ArrayList<>();
    private final ThreadGroup process = new ThreadGroup("process") {
        @Override
        public void uncaughtException(Thread thread, Throwable error) {
            fatal.add(error);
        }
    };

    @Test
    void onlyAnExceptionAfterTheLogHasClosedSparesTheProcess() {
        Throwable bug = new IllegalStateException("a bug");
        Throwable error = new OutOfMemoryError();
        new RatisThreads(process, () -> false).uncaughtException(Thread.currentThread(), bug);
        new RatisThreads(process, () -> true).uncaughtException(Thread.currentThread(), error);
        new RatisThreads(process, () -> true).uncaughtException(Thread.currentThread(), new IllegalStateException());
        assertThat(fatal).containsExactly(bug, error);
    }
}
