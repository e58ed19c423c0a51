package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.sim.net.SimLink;
import dev.knotwork.sim.program.Programs;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StrandedHubTest {
    @Test
    void workersGetAwayThoughTheyCannotReachTheLeaderThatTheirHubHasLost() {
        Trial trial = new Trial(Scenario.CALM, 1, 0, null);
        World world = trial.start(Shape.of(10), Programs.tree(30, 1, 50 * MILLIS));
        Machine leader = world.groups.getFirst().leader().orElseThrow();
        Machine control = world.groups.getLast().leader().orElseThrow();
        Machine hub = world.coordinators.stream()
                .filter(machine -> machine != leader && machine != control)
                .findFirst()
                .orElseThrow();
        world.oracle.allowReruns();
        Stream.concat(Stream.of(hub), world.workerMachines.stream()).forEach(machine -> {
            machine.cutFrom.add(leader);
            leader.cutFrom.add(machine);
        });

        world.clock.pass(40 * SECONDS);
        assertThat(hubsOfWorkers(world)).hasSize(10).doesNotContain(hub);
        world.submit(List.of(0L));
        world.finish(10 * SECONDS);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void workersAreNotSentBackToSeparateHubsThatHaveLostALeader(long seed) {
        Trial trial = new Trial(Scenario.CALM, seed, 0, null);
        World world = trial.start(new Shape(6, 1, 2, MILLIS, 300 << 20, 10_000), Programs.tree(60, 1, 50 * MILLIS));
        world.clock.pass(world.clock.random.nextLong(20 * SECONDS, 21 * SECONDS));
        Machine control = world.groups.getLast().leader().orElseThrow();
        Machine leader = world.groups.stream()
                .flatMap(group -> group.leader().stream())
                .filter(machine -> machine != control)
                .findFirst()
                .orElseThrow();
        world.oracle.allowReruns();
        for (Machine hub : world.hubs) {
            hub.cutFrom.add(leader);
            leader.cutFrom.add(hub);
        }

        world.clock.pass(FailureTimes.ELECTION_NANOS + SECONDS);

        assertThat(hubsOfWorkers(world)).hasSize(6).doesNotContainAnyElementsOf(world.hubs);
    }

    private static List<Machine> hubsOfWorkers(World world) {
        return world.liveWorkers().stream()
                .flatMap(worker -> worker.node.links().stream())
                .filter(SimLink::isOpen)
                .map(link -> link.remote)
                .toList();
    }
}
