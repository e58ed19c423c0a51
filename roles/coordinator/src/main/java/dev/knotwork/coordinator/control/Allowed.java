package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.RunMessage.Allowance;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The limit that a run's client was last told. One that it holds back sends no job, so it must hear of a rise unasked, and of a fall that would have its next job refused. */
final class Allowed {
    private static final long LOOK_NANOS = 20_000_000;

    private final Backlog backlog;
    private final Consumer<Message> client;
    private long told = Long.MAX_VALUE;
    private long lookAt;

    Allowed(Backlog backlog, Consumer<Message> client) {
        this.backlog = backlog;
        this.client = client;
    }

    void tell(Allowance allowance, long now) {
        told = allowance.calls();
        lookAt = now + LOOK_NANOS;
        client.accept(allowance);
    }

    /** Returns when to call it again. */
    long tick(Supplier<Allowance> current, long now) {
        // A client stops at half of its limit.
        if (backlog.calls() < told / 4) {
            return Long.MAX_VALUE;
        }
        if (now >= lookAt) {
            lookAt = now + LOOK_NANOS;
            Allowance allowance = current.get();
            if (allowance.calls() > told + told / 16 || allowance.calls() < told - told / 3) {
                tell(allowance, now);
            }
        }
        return lookAt;
    }
}
