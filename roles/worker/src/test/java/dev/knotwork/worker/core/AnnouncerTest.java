package dev.knotwork.worker.core;

import static dev.knotwork.worker.core.TestWorker.MILLI;
import static dev.knotwork.worker.core.TestWorker.key;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.WorkMessage.Running;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnnouncerTest {
    private final TestWorker worker = new TestWorker();

    @Test
    void aCallThatWasStartedEarlyIsNamed() {
        startEarly(1, 4000 * MILLI, 8);
        assertThat(words()).singleElement().matches(word -> word.tasks().size() == 1);
    }

    @Test
    void aShortCallWithLargeArgumentsIsNot() {
        startEarly(1, 20 * MILLI, 30_000);
        assertThat(words()).isEmpty();
    }

    @Test
    void wordsWithLargeArgumentsWaitForCompany() {
        for (int i = 0; i < 100; i++) {
            startEarly(i, 1000 * MILLI, 30_000);
        }
        assertThat(words().stream().mapToLong(Running::heavyBytes).sum()).isBetween(500_000L, 3_000_000L);
    }

    @Test
    void queuedCallsAreNamedOnceTheirFunctionTurnsOutLong() {
        worker.claimNanos = 1000;
        Attempt parent = worker.parent();
        for (int i = 1; i <= 10; i++) {
            worker.ask(parent, i);
            worker.onSlots = List.of(worker.grant(i));
        }
        worker.claimNanos = 1000 * MILLI;
        worker.longSteps = 1;
        worker.run.measure();
        worker.run.announcer.look();

        assertThat(words()).singleElement().matches(word -> word.tasks().size() == 10);
    }

    private void startEarly(int number, long nanos, int bytes) {
        Callee callee = (Callee) Proxy.newProxyInstance(
                Callee.class.getClassLoader(),
                new Class<?>[] {Callee.class},
                (_, method, arguments) ->
                        method.getName().equals("claimNanos") ? (Object) nanos : method.invoke(worker, arguments));
        worker.calls.open(new Request(worker.parent(), callee, key(number), new byte[bytes]) {
            @Override
            protected Waiter waiter() {
                return Waiter.NOBODY;
            }

            @Override
            protected boolean isEarly() {
                return true;
            }

            @Override
            protected void answer(Outcome outcome) {}
        });
        worker.outbox.now += 10 * MILLI;
        worker.run.announcer.look();
    }

    private List<Running> words() {
        return worker.takeSent().stream()
                .filter(Running.class::isInstance)
                .map(Running.class::cast)
                .toList();
    }
}
