package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.sim.net.SimLink;
import dev.knotwork.sim.program.Programs;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
        assertThat(world.liveWorkers().stream()
                        .flatMap(worker -> worker.node.links().stream())
                        .filter(SimLink::isOpen))
                .hasSize(10)
                .noneMatch(link -> link.remote == hub);
        world.submit(List.of(0L));
        world.finish(10 * SECONDS);
    }
}
