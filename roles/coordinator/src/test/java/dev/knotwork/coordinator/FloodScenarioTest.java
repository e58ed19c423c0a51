package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.KeyMessage.Release;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.AnswerRoom;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Running;
import dev.knotwork.protocol.WorkMessage.Scatter;
import dev.knotwork.values.Key;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One worker has or sends far more than the servers can deal with at once. */
class FloodScenarioTest extends Scenario {
    private Probe worker;

    @BeforeEach
    void start() {
        startHubs(2);
        client(1, RUN);
        worker = worker(0);
    }

    @Test
    void aWorkerGetsRoomForLargeAnswersOnlyWhileTheLeaderReadsThem() {
        controls.getFirst().isBehind = true;
        for (int i = 0; i < 10; i++) {
            say(worker, new Answer(RUN, new Ticket(1, i), new byte[200_000]));
        }
        assertThat(worker.take(AnswerRoom.class)).isEmpty();
        controls.getFirst().isBehind = false;
        network.run(200);
        assertThat(worker.take(AnswerRoom.class))
                .singleElement()
                .matches(room -> room.bytes() >= 2_000_000 + AnswerRoom.LEAST_BYTES);
    }

    @Test
    void lentCallsAreNotQueuedForALeaderThatIsBehind() {
        Scatter lent = new Scatter(RUN, List.of(new Task(KEY, "f", new byte[30_000], 1, null)));
        AtomicInteger sent = count(Scatter.class::isInstance);
        controls.getFirst().isBehind = true;
        say(worker, lent);
        assertThat(sent).as("only the worker has sent it").hasValue(1);
        controls.getFirst().isBehind = false;
        say(worker, lent);
        assertThat(sent).hasValueGreaterThan(2);
    }

    @Test
    void wordsOfRunningCallsArePassedOnByTheirBytes() {
        AtomicLong passed = new AtomicLong();
        network.tap = (link, message) ->
                passed.addAndGet(link != worker.link && message instanceof Running word ? word.heavyBytes() : 0);
        for (int word = 0; word < 100; word++) {
            worker.send(new Running(
                    RUN,
                    1,
                    false,
                    IntStream.range(0, 16)
                            .mapToObj(_ -> new Task(KEY, "f", new byte[30_000], 1, null))
                            .map(task -> task.after(Loss.NO_DEATH, Task.RUNNING))
                            .toList()));
            network.run(10);
        }
        assertThat(passed.get() / COORDINATORS.size()).isBetween(480_000L, 4_000_000L);
    }

    @Test
    void aLostWorkersKeysAreGivenUpInSlicesAndAllGoToOthers() {
        List<Key> keys = IntStream.range(0, 60_000).mapToObj(Scenario::key).toList();
        List<Key> shared = keys.subList(0, 20_000);
        Probe other = worker(1);
        say(worker, keys.stream().map(Claim::new).toArray(Message[]::new));
        network.run(1000);
        say(other, shared.stream().map(Claim::new).toArray(Message[]::new));
        Map<Long, Integer> byTurn = new HashMap<>();
        network.tap = (_, message) -> byTurn.merge(network.now, message instanceof Release ? 1 : 0, Integer::sum);
        worker.link.close();
        network.run(100);
        assertThat(byTurn.values()).allMatch(count -> count < 10_000);
        assertThat(byTurn.values().stream().mapToInt(count -> count).sum()).isEqualTo(keys.size());
        assertThat(other.take(Granted.class))
                .hasSameSizeAs(shared)
                .noneMatch(grant -> grant.crashes() == CrashCount.NONE);
    }
}
