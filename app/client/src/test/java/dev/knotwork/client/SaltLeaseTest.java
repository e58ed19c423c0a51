package dev.knotwork.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.bundle.Salts;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SaltLeaseTest {
    private static final long SECOND = 1_000_000_000;
    private static final int CALLERS = 1000;

    private final AtomicInteger queries = new AtomicInteger();
    private final AtomicLong now = new AtomicLong();

    @Test
    void callersWhoComeWhileAQueryIsUnansweredShareIt() throws InterruptedException {
        CompletableFuture<String> reply = new CompletableFuture<>();
        AtomicInteger arrived = new AtomicInteger();
        SaltLease lease = new SaltLease(
                () -> {
                    queries.incrementAndGet();
                    return reply.join();
                },
                () -> {
                    if (arrived.incrementAndGet() == CALLERS) {
                        reply.complete("");
                    }
                    return now.get();
                });

        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(threads.invokeAll(Collections.<Callable<Salts>>nCopies(CALLERS, lease::current)))
                    .extracting(Future::resultNow)
                    .containsOnly(Salts.parse(""));
        }
        assertThat(queries).hasValue(1);
    }

    @Test
    void neitherAnAnswerNorAFailureOutlastsItsTerm() {
        SaltLease lease = new SaltLease(
                () -> {
                    if (queries.incrementAndGet() == 2) {
                        throw new KnotworkException("There is no leader.");
                    }
                    return "";
                },
                now::get);
        Salts first = lease.current();

        now.addAndGet(SECOND);
        assertThatThrownBy(lease::current).hasMessage("There is no leader. The call was not accepted.");

        now.addAndGet(SECOND);
        assertThat(lease.current()).isSameAs(first);
        assertThat(queries).hasValue(3);
    }
}
