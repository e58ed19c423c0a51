package dev.knotwork.worker.core;

import static dev.knotwork.worker.core.TestWorker.MILLI;
import static dev.knotwork.worker.core.TestWorker.SLOTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.FrameDraft;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HurryTest {
    private final TestWorker worker = new TestWorker();
    private final Outbox outbox = worker.outbox;
    private final Hurry hurry = worker.run.hurry;

    @Test
    void aRunThatKeepsSendingIsHurriedOnlyAtFirstAndSoonAfterItStops() {
        assertThat(hurriedOf(hurry, 3000)).isBetween(2000L, 2100L);
        for (int turn = 0; turn < 100; turn++) {
            outbox.now += 10 * MILLI;
            assertThat(hurriedOf(hurry, 100)).isZero();
        }
        outbox.now += 300 * MILLI;
        assertThat(hurriedOf(hurry, 100)).isEqualTo(100);
    }

    @Test
    void aLargeRunThatIsShortOfWorkStaysPatientUntilItNarrows() {
        long hurried = 0;
        for (int burst = 0; burst < 200; burst++) {
            outbox.now += 100 * MILLI;
            hurry.leastPatience(0);
            long now = hurriedOf(hurry, 200);
            hurried += burst < 100 ? 0 : now;
            hurry.leastPatience(300);
        }
        assertThat(hurried).isZero();
        assertThat(hurry.leastPatience(0)).isPositive();
        outbox.roundTrip = 80 * MILLI;
        assertThat(hurry.leastPatience(0)).isEqualTo(10 * MILLI);

        outbox.now += 200 * MILLI;
        assertThat(hurry.leastPatience(2)).isZero();
        assertThat(hurriedOf(hurry, 2)).isEqualTo(2);
    }

    @Test
    void aLargeRunStaysSoWhileItsCallsWaitForAShardAndItCanSendNothing() {
        hurriedOf(hurry, 20_000);
        for (int second = 0; second < 10; second++) {
            assertThat(hurry.leastPatience(50_000)).isPositive();
            assertThat(hurriedOf(hurry, 10)).isZero();
            outbox.now += 1000 * MILLI;
        }
        hurry.leastPatience(2);
        assertThat(hurriedOf(hurry, 2)).isEqualTo(2);
    }

    @Test
    void aRunThatSendsAsMuchIsLargeOnlyWithOver64CallsUnderWayForEachSlot() {
        for (int burst = 0; burst < 200; burst++) {
            outbox.now += 100 * MILLI;
            hurriedOf(hurry, 200);
            assertThat(hurry.leastPatience(64 * SLOTS)).isZero();
        }
        assertThat(hurry.leastPatience(64 * SLOTS + 1)).isPositive();
    }

    @Test
    void aRunWithWorkInHandStaysPatientUnlessAnswersAreSlow() {
        assertThat(hurry.patienceFor(5 * MILLI)).isEqualTo(5 * MILLI);
        outbox.roundTrip = 100 * MILLI;
        assertThat(FrameDraft.isHurried(hurry.patienceFor(5 * MILLI))).isTrue();
    }

    @Test
    void oneUsersManyRunsAreHurriedNoMoreThanAFew() {
        Allowance user = Hurry.ofUser(SLOTS);
        long hurried = 0;
        for (int run = 0; run < 100; run++) {
            Hurry each = new Hurry(outbox, SLOTS);
            each.drawOn(user);
            hurried += hurriedOf(each, 1000);
        }
        assertThat(hurried).isBetween(8000L, 8400L);
        assertThat(hurriedOf(hurry, 10)).isEqualTo(10);
    }

    @Test
    void aBodyOfABusyRunIsHurriedFromItsFourthWait() {
        worker.run.window.patience = 5 * MILLI;
        Attempt loop = worker.parent();
        assertThat(IntStream.range(0, 6).mapToObj(waits -> hurry.review(waitOf(loop, waits))))
                .containsExactly(false, false, false, true, true, true);
    }

    @Test
    void aLongSeriesIsPickedFromManyShortOnes() {
        worker.run.window.patience = 5 * MILLI;
        Attempt loop = worker.parent();
        long shortOnes = 0;
        for (int hop = 0; hop < 100; hop++) {
            outbox.now += 50 * MILLI;
            List<Attempt> others = Stream.generate(worker::parent).limit(50).toList();
            shortOnes += others.stream()
                    .filter(other -> hurry.review(waitOf(other, 4)))
                    .count();
            hurry.review(waitOf(loop, hop));
        }
        assertThat(shortOnes).isLessThan(20);
        assertThat(loop.isHurried()).isTrue();
    }

    private static long hurriedOf(Hurry hurry, int messages) {
        return IntStream.range(0, messages)
                .filter(_ -> FrameDraft.isHurried(hurry.patienceFor(0)))
                .count();
    }

    private Request waitOf(Attempt frame, int waits) {
        return new Request(frame, worker, TestWorker.key(waits), new byte[0]) {
            @Override
            protected Waiter waiter() {
                return Waiter.BODY;
            }

            @Override
            protected int earlierWaits() {
                return waits;
            }

            @Override
            protected void answer(Outcome outcome) {}
        };
    }
}
