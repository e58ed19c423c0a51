package dev.knotwork.coordinator;

import static dev.knotwork.coordinator.Network.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.hub.Hub;
import dev.knotwork.hub.HubConfig;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.NodeMessage.Move;
import dev.knotwork.protocol.NodeMessage.Pace;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.WorkMessage.Give;
import dev.knotwork.protocol.WorkMessage.Runs;
import dev.knotwork.protocol.WorkMessage.Tasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many workers. Times here are the made-up clock's, so they count round trips and not this machine's speed. */
class SpreadScenarioTest extends Scenario {
    private final List<TreeWorker> workers = new ArrayList<>();

    @Test
    void oneRootFills800WorkersAndThenAllFallQuiet() {
        start(10, 800, 2, 10 * MILLI);
        var moved = count(
                message -> message instanceof Tasks tasks && !tasks.tasks().isEmpty());
        submitRoot(16);
        int millis = 0;
        while (workers.stream().filter(TreeWorker::isBusy).count() < 790 && millis < 5000) {
            network.run(5);
            millis += 5;
        }
        assertThat(millis).isLessThan(1000);
        while (workers.stream().anyMatch(TreeWorker::isBusy)) {
            network.run(5);
        }
        assertThat(executions().getSum()).isEqualTo((1 << 17) - 1);
        assertThat(moved.get()).isLessThan(1 << 17);
        assertThat(executions().getMin())
                .isGreaterThan((int) (0.85 * executions().getAverage()));
        network.run(100);
        var chatter = count(message -> message instanceof WorkMessage);
        network.run(5000);
        assertThat(chatter).hasValue(0);
    }

    @Test
    void asManyLongCallsAsWorkersRunAllAtOnce() {
        start(4, 100, 100, 5000 * MILLI);
        submitRoot(1);
        network.run(5200);
        assertThat(workers).allMatch(TreeWorker::isBusy);
    }

    @Test
    void busyWorkersDoNotPassSpareCallsAround() {
        start(4, 40, 65, 5000 * MILLI);
        submitRoot(1);
        network.run(5500);
        var chatter = count(message -> message instanceof WorkMessage);
        network.run(4000);
        assertThat(chatter).hasValue(0);
        network.run(7000);
        assertThat(executions().getSum()).isEqualTo(66);
    }

    @Test
    void aWorkerThatClaimsSpareAndGivesNoneIsAskedRarely() {
        startHubs(1);
        client(0, RUN);
        Probe liar = worker(0);
        say(worker(0), new Demand(RUN, 4, 0, true, 0));
        say(liar, new Demand(RUN, 0, 9, false, 0));
        var asked = count(message -> message instanceof Give);
        for (int i = 0; i < 2000; i++) {
            liar.take(Give.class)
                    .forEach(give -> liar.send(new Tasks(RUN, List.of()), new Demand(RUN, 0, 9, false, 0)));
            network.run(1);
        }
        assertThat(asked.get()).isBetween(5, 20);
    }

    @Test
    void aFrozenVictimDoesNotStarveAThief() {
        startHubs(2);
        client(0, RUN);
        Probe frozen = worker(0);
        Probe far = worker(1);
        say(frozen, new Demand(RUN, 0, 100, false, 0));
        say(far, new Demand(RUN, 0, 10, false, 0));
        say(worker(0), new Demand(RUN, 2, 0, true, 0));
        network.run(200);
        assertThat(frozen.take(Give.class)).hasSize(1);
        assertThat(far.take(Give.class)).containsExactly(new Give(RUN, 2));
    }

    @Test
    void workersLeaveTheCoordinatorsHubsAndSpreadWithoutFlapping() throws IOException {
        for (Address address : COORDINATORS) {
            HubConfig config = new HubConfig(address.host(), address, COORDINATORS, false);
            network.listen(address, Hello.HUB, loop -> new Hub(loop, config));
        }
        addWorkers(30, COORDINATORS.subList(0, 1), 0, 0);
        startHubs(3);
        addWorkers(60, COORDINATORS, 0, 0);
        network.run(5000);
        var moves = count(message -> message instanceof Move);
        network.run(40_000);
        assertThat(moves).hasValue(0);
        assertThat(query(Status.class, "status").hubs())
                .extracting(Status.Hub::workers)
                .containsExactly(0, 0, 30, 30, 30);
        assertThat(workers).allMatch(worker -> worker.links <= 3);
    }

    @Test
    void aWorkerThatCannotReachItsNewHubIsServedWhereItIs() {
        Address address = COORDINATORS.getFirst();
        network.listen(address, Hello.HUB, loop -> new Hub(loop, new HubConfig("c0", address, COORDINATORS, false)));
        startHubs(1);
        Probe sent = probe(address, Hello.Role.WORKER, "w");
        assertThat(sent.take(Move.class)).containsExactly(new Move(hub(0)));
        assertThat(sent.take(Runs.class)).isEmpty();
        sent.link.close();
        Probe back = probe(address, Hello.Role.WORKER, "w");
        network.run(5000);
        assertThat(back.take(Move.class)).isEmpty();
        assertThat(back.take(Runs.class)).hasSize(1);
    }

    @Test
    void aHubThatReachesControlButNoShardIsLeftAlone() throws IOException {
        network.cut = new Hello(Hello.Role.HUB, "h0", 0)::equals;
        start(3, 12, 0, 0);
        network.run(10_000);
        var moves = count(message -> message instanceof Move);
        network.run(40_000);
        assertThat(moves).hasValue(0);
        assertThat(query(Status.class, "status").hubs().getFirst().workers()).isZero();
    }

    @Test
    void onlyACrowdedHubSetsAPace() {
        startHubs(1);
        Probe first = worker(0);
        IntStream.range(0, 5).forEach(i -> worker(0));
        assertThat(first.take(Pace.class)).isEmpty();
        IntStream.range(0, 74).forEach(i -> worker(0));
        assertThat(first.take(Pace.class).getLast()).isEqualTo(new Pace(80 * 30_000));
    }

    private void start(int hubs, int count, int fanOut, long callNanos) {
        startHubs(hubs);
        addWorkers(count, IntStream.range(0, hubs).mapToObj(Scenario::hub).toList(), fanOut, callNanos);
        network.run(3000);
    }

    private void addWorkers(int count, List<Address> seeds, int fanOut, long callNanos) {
        for (int i = 0; i < count; i++) {
            Network.Node node = network.start(loop -> new TreeWorker(loop, workers.size(), seeds, fanOut, callNanos));
            workers.add((TreeWorker) node.endpoint);
        }
    }

    private void submitRoot(int levels) {
        Task root = new Task(KEY, "f", new byte[] {(byte) levels}, 0, null);
        say(client(0, RUN), new Submit(RUN, 0, List.of(root), false));
    }

    private IntSummaryStatistics executions() {
        return workers.stream().mapToInt(worker -> worker.executions).summaryStatistics();
    }
}
