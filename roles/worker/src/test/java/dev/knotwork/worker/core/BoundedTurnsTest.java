package dev.knotwork.worker.core;

import static dev.knotwork.worker.core.TestWorker.MILLI;
import static dev.knotwork.worker.core.TestWorker.key;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A worker whose turns grow with its calls falls silent when it has most, and the others then get its work. */
class BoundedTurnsTest {
    private static final int CALLS = 100_000;

    private final TestWorker worker = new TestWorker();
    private final Attempt parent = worker.parent();

    private Attempt hold(int number) {
        worker.ask(parent, number);
        return worker.grant(number);
    }

    private void turn() {
        worker.looksAtName = 0;
        worker.outbox.now += 10 * MILLI;
        worker.run.lost.search();
        assertThat(worker.looksAtName).isLessThan(CALLS / 10);
    }

    @Test
    void theSearchForNamedCallsIsSlicedAndMissesNoneWhileTheTableGrowsAndShrinks() {
        List<Attempt> lasting = new ArrayList<>();
        for (int i = 1; i <= 1000; i++) {
            lasting.add(hold(i));
        }
        int next = 1001;
        for (; next <= CALLS; next++) {
            hold(next);
        }
        worker.looksAtName = 0;
        worker.run.lost.wereRunning(List.of(TestWorker.task().after(Loss.NO_DEATH, Task.RUNNING)));
        assertThat(worker.looksAtName).isLessThan(CALLS / 10);

        turn();
        for (; next <= 2 * CALLS; next++) {
            hold(next);
        }
        turn();
        turn();
        while (--next > 1000) {
            worker.calls.received(new KeyMessage.Saved(key(next), TestWorker.VALUE));
        }
        for (int i = 0; i < 20; i++) {
            turn();
        }
        assertThat(lasting).allMatch(Attempt::isLost);
        assertThat(worker.run.lost.pause()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void amidShortStepsOnlySomeOfAFloodOfLostCallsGoBeforeTheRest() {
        worker.steps = 100_000;
        worker.claimNanos = 1000;
        worker.run.measure();
        Task task = TestWorker.task();

        assertThat(IntStream.rangeClosed(1, 5000)
                        .mapToObj(rank -> worker.run.frameFor(task.after(Loss.NO_DEATH, rank))))
                .filteredOn(Attempt::isLost)
                .hasSizeBetween(16 * TestWorker.SLOTS, 32 * TestWorker.SLOTS);
        assertThat(grantLost(1).isLost()).isFalse();
        assertThat(worker.run.frameFor(task.after(Loss.NO_DEATH, 0)).isLost())
                .as("one that may have been running")
                .isTrue();
        worker.claimNanos = 1000 * MILLI;
        assertThat(grantLost(2).isLost()).as("a long one").isTrue();
    }

    private Attempt grantLost(int number) {
        worker.ask(parent, number);
        worker.calls.received(new KeyMessage.Granted(key(number), CrashCount.LOST));
        return worker.ready.removeLast();
    }

    @Test
    void aCallThatIsMovedUpIsAnnouncedAtItsNewPlace() {
        worker.claimNanos = 1000 * MILLI;
        Attempt last = hold(1);
        for (int i = 2; i <= 40; i++) {
            last = hold(i);
        }
        Call call = Objects.requireNonNull(last.call());
        last.setRank(Task.RUNNING);
        worker.run.announcer.next.queued(call, last, false);
        assertThat(worker.run.announcer.next.waits(Set.of())).containsEntry(call, 0L);
    }

    @Test
    void aLookForStalledWaitsReadsOnlySomeCallersOfAHotKey() {
        Attempt caller = hold(1);
        for (int i = 0; i < CALLS; i++) {
            worker.ask(caller, 2);
        }
        worker.outbox.now = 5000 * MILLI;
        new StallReporter(worker.calls, worker.outbox).report(Stream.of(worker.run));
        assertThat(worker.looksAtRequests).isBetween(1, CALLS / 2);
    }
}
