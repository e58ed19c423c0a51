package dev.knotwork.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopWatchTest {
    private final LoopWatch watch = new LoopWatch(Thread.currentThread());

    @ParameterizedTest
    @CsvSource({
        "deadlocked, BLOCKED, 0, 1000, 30",
        "never woken, WAITING, 0, 1000, 30",
        "spinning, RUNNABLE, 500, 1000, 120",
        "starved, RUNNABLE, 5, 1000, -1",
        "slow but turning, BLOCKED, 500, 20, -1"
    })
    void onlyALoopThatWaitsOrComputesForTooLongIsStuck(
            String kind, Thread.State state, long cpuMillis, int napsInTurn, int stuckAt) {
        IntStream stuck = IntStream.range(0, 1000).filter(nap -> {
            if (nap % napsInTurn == 0) {
                watch.turned();
            }
            return watch.isStuck(state, nap * cpuMillis * 1_000_000);
        });
        assertThat(stuck.findFirst().orElse(-1)).as(kind).isEqualTo(stuckAt);
    }
}
