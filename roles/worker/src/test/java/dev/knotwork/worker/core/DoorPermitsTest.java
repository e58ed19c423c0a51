package dev.knotwork.worker.core;

import static dev.knotwork.worker.core.TestWorker.SLOTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A long line at a door with one permit. */
class DoorPermitsTest {
    private final TestWorker worker = new TestWorker();
    private final List<KeyMessage> sent = new ArrayList<>();
    private final DoorPermits permits = new DoorPermits(sent::add);
    private final List<Taker> woken = new ArrayList<>();
    private final List<Taker> line =
            Stream.generate(() -> take(worker)).limit(1000).toList();

    @Test
    void aCallThatWasRunningOnALostWorkerGoesFirst() {
        line.subList(500, 1000).forEach(taker -> taker.frame.setRank(0));
        line.get(900).frame.setRank(Task.RUNNING);
        permits.tidy();
        serve(2);
        assertThat(woken).containsExactly(line.get(900), line.get(500));
    }

    @Test
    void runsTakeTurns() {
        Taker other = take(new TestWorker());
        serve(3);
        assertThat(woken).containsExactly(line.get(0), other, line.get(1));
    }

    @Test
    void aRunAsksForNoTasksUntilItsLineIsShort() {
        StealClient client = new StealClient(worker.run, worker, worker.outbox);
        worker.idleSlots = SLOTS;
        client.update();
        assertThat(worker.takeSent()).isEmpty();
        serve(900);
        client.update();
        assertThat(((WorkMessage.Demand) worker.takeSent().getLast()).want()).isPositive();
    }

    private Taker take(TestWorker on) {
        Taker taker = new Taker(on.parent());
        permits.take(taker);
        return taker;
    }

    private void serve(int count) {
        for (int i = 0; i < count; i++) {
            permits.received(new KeyMessage.Granted(sent.getLast().key(), CrashCount.NONE));
            permits.giveBack(woken.getLast());
        }
    }

    private final class Taker implements DoorPermits.Taker {
        final Attempt frame;

        Taker(Attempt frame) {
            this.frame = frame;
        }

        @Override
        public DoorPermits.Door door() {
            return new DoorPermits.Door("door", 1);
        }

        @Override
        public Attempt frame() {
            return frame;
        }

        @Override
        public boolean isLeftBehind() {
            return false;
        }

        @Override
        public void wake() {
            woken.add(this);
        }
    }
}
