package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.WorkMessage.Deadlocked;
import dev.knotwork.protocol.WorkMessage.Edge;
import dev.knotwork.protocol.WorkMessage.LockWait;
import dev.knotwork.protocol.WorkMessage.Stalled;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Call 1 is blocked on the first worker, by a holder that waits for call 2, which waits for call 3. */
class LockCycleScenarioTest extends Scenario {
    private Probe first;
    private Probe second;

    @BeforeEach
    void block() {
        startHubs(2);
        first = worker(0);
        second = worker(1);
        say(first, new LockWait(List.of(key(1)), List.of(key(2))));
        say(second, new Stalled(List.of(new Edge(RUN, 0, key(2), "f", key(3), "g"))));
    }

    @Test
    void holdersThatWaitForEachOthersBlockedCallsAreDeadlocked() {
        say(second, new LockWait(List.of(key(3)), List.of(key(1))));
        network.run(1500);

        assertThat(first.take(Deadlocked.class)).containsExactly(new Deadlocked(List.of(key(2))));
        assertThat(second.take(Deadlocked.class)).containsExactly(new Deadlocked(List.of(key(1))));
    }

    @Test
    void oneCallThatMayEndIsEnoughToFreeThemAll() {
        say(second, new LockWait(List.of(key(3)), List.of(key(1), key(4))));
        network.run(1500);

        assertThat(first.take(Deadlocked.class)).isEmpty();
        assertThat(second.take(Deadlocked.class)).isEmpty();
    }
}
