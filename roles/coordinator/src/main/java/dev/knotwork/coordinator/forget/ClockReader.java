package dev.knotwork.coordinator.forget;

import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.NodeMessage.Reply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Keeps a {@link MajorityClock} supplied with the readings of a machine's peers. */
public final class ClockReader implements AutoCloseable {
    /** The verb of the order that asks a machine for its own time. */
    public static final String VERB = "clock";

    private static final Duration PAUSE = Duration.ofSeconds(20);
    private static final Duration RETRY = Duration.ofSeconds(2);
    private static final Duration LOOK = Duration.ofMillis(100);

    /** A leader waits this long for a majority of the clocks to agree, and then makes do with those it has. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final MajorityClock clock;
    private final Credentials credentials;
    private final CountDownLatch closed = new CountDownLatch(1);
    private final CompletableFuture<Boolean> ready = new CompletableFuture<>();

    public ClockReader(MajorityClock clock, Credentials credentials) {
        this.clock = clock;
        this.credentials = credentials;
    }

    /** @param peers each gives the address that a machine has now */
    public void start(List<Supplier<Address>> peers, Runnable whenReady) {
        var _ = ready.thenRun(whenReady);
        checkReady();
        peers.forEach(peer -> Thread.ofPlatform().daemon().name("clock").start(() -> follow(peer)));
    }

    /** Whether the clock may date results. If not, it soon will. */
    public boolean isReady() {
        return ready.completeOnTimeout(true, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .isDone();
    }

    private void follow(Supplier<Address> peer) {
        try {
            boolean heard = false;
            long dueAt = System.nanoTime();
            do {
                if (System.nanoTime() - dueAt >= 0 || (heard && !clock.isCurrent(peer))) {
                    heard = read(peer);
                    dueAt = System.nanoTime() + (heard ? PAUSE : ready.isDone() ? RETRY : Duration.ZERO).toNanos();
                }
            } while (!closed.await(LOOK.toMillis(), TimeUnit.MILLISECONDS));
        } catch (InterruptedException e) {
            throw new IllegalStateException("Nothing interrupts this thread", e);
        }
    }

    private boolean read(Supplier<Address> peer) {
        Reply reply = Order.give(peer.get(), credentials, VERB, List.of());
        if (reply.ok()) {
            clock.heard(peer, Long.parseLong(reply.text()));
            checkReady();
        }
        return reply.ok();
    }

    private void checkReady() {
        if (clock.isAgreed()) {
            ready.complete(true);
        }
    }

    @Override
    public void close() {
        closed.countDown();
    }
}
