package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.identity.Identities;
import dev.knotwork.values.Key;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What a function's first call waits for. */
class FirstCallsTest {
    @Test
    void anAnalysisHoldsUpOnlyItsOwnFunction() throws Exception {
        Bundle bundle = Sample.of("@Knot static int f() { return 1; } @Knot static int g() { return 2; }")
                .bundle();
        CompletableFuture<Boolean> gate = new CompletableFuture<>();
        AtomicInteger analyses = new AtomicInteger();
        Identities identities = new Identities(
                bundle,
                bundle.catalog(),
                coverage -> {
                    if (analyses.incrementAndGet() == 1) {
                        gate.join();
                    }
                    return new CheckedMethods(bundle.catalog()).coverOf(coverage);
                },
                false);
        List<Symbol> functions = identities.functions();
        FutureTask<Key> first = new FutureTask<>(() -> identities.of(functions.getFirst()));
        Thread held = Thread.ofPlatform().start(first);
        await().forever()
                .until(() -> first.isDone() || (analyses.get() == 1 && held.getState() == Thread.State.WAITING));

        FutureTask<Key> second;
        try {
            assertThat(untilDoneOrBlockedBy(held, () -> identities.of(functions.getLast())))
                    .isDone();
            assertThat(untilDoneOrBlockedBy(
                            held,
                            () -> !identities
                                    .firstAnswersOf(functions.getLast())
                                    .isEmpty()))
                    .isDone();
            second = untilDoneOrBlockedBy(held, () -> identities.of(functions.getFirst()));
        } finally {
            gate.complete(true);
        }

        assertThat(second.get()).isEqualTo(first.get());
        assertThat(analyses).hasValue(2);
    }

    private static <T> FutureTask<T> untilDoneOrBlockedBy(Thread holder, Callable<T> work) {
        FutureTask<T> task = new FutureTask<>(work);
        Thread thread = Thread.ofPlatform().start(task);
        await().forever().until(() -> {
            ThreadInfo info = ManagementFactory.getThreadMXBean().getThreadInfo(thread.threadId());
            return task.isDone() || (info != null && info.getLockOwnerId() == holder.threadId());
        });
        return task;
    }
}
