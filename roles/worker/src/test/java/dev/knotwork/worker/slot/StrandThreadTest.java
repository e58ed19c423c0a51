package dev.knotwork.worker.slot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.values.Pinned;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Attempts;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Real slots, whose scheduler the test plays. */
class StrandThreadTest implements Slots.Witness, RunLane.Owner {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final Slots slots = new Slots(1, Slots.FIRST_RESERVES, new HeldMemory(() -> 1L << 30), this, () -> {});
    private final RunLane lane = new RunLane(1, this, slots, new Inbox(1 + Slots.FIRST_RESERVES, () -> {}), _ -> {});
    private final Semaphore gate = new Semaphore(0);

    @Test
    void aStrandThatHasHeldMemoryKeepsItsSlotWhileItWaitsToBeTakenOffTheCount() {
        Work strand = new Work();
        strand.code = () -> {
            strand.allocated(2 * HeldMemory.LEAST_BYTES);
            strand.await(() -> gate.availablePermits() > 0);
        };
        lane.resume(strand);
        until(() -> lane.deepestHolder() != null && slots.idle() == 1);

        synchronized (strand) {
            gate.release();
            LockSupport.unpark(strand.own);
            until(() -> strand.is(Thread.State.BLOCKED));
            assertThat(strand.own).extracting("carrierThread").isNotNull();
        }

        until(() -> strand.is(Thread.State.TERMINATED) && lane.deepestHolder() == null);
    }

    @Test
    void aThreadWhoseStackIsReadInTheQueueIsQueuedOnce() {
        Work waiter = start(gate::acquireUninterruptibly);
        until(() -> waiter.is(Thread.State.WAITING) && slots.idle() == 1);
        slots.beginTurn(); // What this thread queues now wakes no slot.
        gate.release();

        assertThat(Objects.requireNonNull(waiter.own).getStackTrace()).isNotEmpty();

        assertThat(lane.load().ready()).isLessThanOrEqualTo(1);
    }

    @Test
    void theOwnerOfALockGetsASlotWhenPinnedThreadsWaitForItOnAllTheOthers() {
        Object lock = new Object();
        CountDownLatch left = new CountDownLatch(20);
        Work owner = start(() -> {
            synchronized (lock) {
                gate.acquireUninterruptibly();
            }
        });
        until(() -> owner.is(Thread.State.WAITING) && slots.idle() == 1);
        for (long i = left.getCount(); i > 0; i--) {
            var _ = start(() -> Pinned.run(lock, left::countDown));
        }
        gate.release();

        until(() -> {
            slots.watch();
            slots.adjustReserves(() -> true);
            return left.getCount() == 0;
        });
    }

    private Work start(Runnable code) {
        Work strand = new Work();
        strand.code = code;
        lane.resume(strand);
        return strand;
    }

    private static void until(BooleanSupplier condition) {
        long began = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(PATIENCE);
            LockSupport.parkNanos(1_000_000);
        }
    }

    private final class Work extends Strand {
        Runnable code = () -> {};
        volatile @Nullable Thread own;

        Work() {
            super(StrandThreadTest.this.lane, Attempts.ofTask());
        }

        boolean is(Thread.State state) {
            Thread known = own;
            return known != null && known.getState() == state;
        }

        @Override
        protected void work() {
            own = Thread.currentThread();
            code.run();
        }
    }

    @Override
    public Strand strandFor(RunLane lane, Attempt frame) {
        throw new AssertionError("No body is granted here");
    }

    @Override
    public void closed(RunLane lane) {}

    @Override
    public void enter(int slot, Attempt frame) {}

    @Override
    public void leave(int slot) {}
}
