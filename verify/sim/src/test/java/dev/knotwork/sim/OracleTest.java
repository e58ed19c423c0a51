package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.SECONDS;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.sim.cluster.Oracle;
import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.net.Clock;
import dev.knotwork.sim.net.Network;
import dev.knotwork.sim.net.SimLink;
import dev.knotwork.sim.program.Program;
import dev.knotwork.sim.program.Programs;
import dev.knotwork.sim.program.Sum;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Outcomes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The checks can fail. */
class OracleTest {
    private static final Program CHAIN = Programs.chain(1, 0);
    private static final Key PARENT = Program.keyOf(0);
    private static final Key CHILD = Program.keyOf(1);

    private final Oracle oracle = new Oracle(CHAIN);

    private static byte[] child(long nonce) {
        return new Sum(1, CHAIN.script(1)).outcome(nonce);
    }

    private static byte[] parent(byte[] child) {
        Sum sum = new Sum(0, CHAIN.script(0));
        sum.take(1, _ -> child);
        return sum.outcome(0);
    }

    @Test
    void aValueMustBeSavedBeforeItIsSeen() {
        assertThatThrownBy(() -> oracle.seen(CHILD, child(1))).hasMessageStartingWith("P2");
        assertThatThrownBy(() -> oracle.saved(PARENT, parent(child(1)))).hasMessageStartingWith("P2");
    }

    @Test
    void aRerunMustNotShow() {
        oracle.saved(CHILD, child(1));
        assertThatThrownBy(() -> oracle.seen(CHILD, child(2))).hasMessageStartingWith("P3");
        assertThatThrownBy(() -> oracle.saved(PARENT, parent(child(2)))).hasMessageStartingWith("P1");
    }

    @Test
    void aFailureIsNeitherSavedNorGivenWithoutCause() {
        assertThatThrownBy(() -> oracle.saved(CHILD, Sum.FLAKE)).hasMessageStartingWith("P1");
        assertThatThrownBy(() -> oracle.answered(0, Sum.FLAKE)).hasMessageStartingWith("P1");
        assertThatThrownBy(() -> oracle.answered(0, Outcomes.failure("a cycle")))
                .hasMessageStartingWith("P1");
    }

    @Test
    void aCallRunsOnceUnlessSomethingWentWrong() {
        oracle.began(1);
        assertThatThrownBy(() -> oracle.began(1)).hasMessageStartingWith("P3");
    }

    @Test
    void aWorkerWhoseHubThinksThatItWantsNoCallsIsCaught() {
        World world = new World(new Clock(1), Shape.of(1), CHAIN);
        Map<SimLink, Long> runs = new LinkedHashMap<>();
        world.network.taps.add(new Network.Tap() {
            @Override
            public void sent(SimLink link, Message message) {
                if (message instanceof Demand demand && world.workerMachines.contains(link.node.machine)) {
                    runs.put(link, demand.run());
                }
            }
        });
        world.boot();
        world.submit(List.of(0L));
        world.finish(5 * SECONDS);
        world.clock.pass(2 * SECONDS);
        runs.forEach((link, run) -> link.send(new Demand(run, 0, 0, false, 0), 0));

        assertThatThrownBy(() -> world.drain(5 * SECONDS)).hasMessageContaining("asks for no calls");
    }

    @Test
    void aClusterThatNeverFinishesIsCaught() {
        World world = new World(new Clock(1), Shape.of(0), CHAIN);
        world.boot();
        world.submit(List.of(0L));
        assertThatThrownBy(() -> world.finish(5 * SECONDS)).hasMessageStartingWith("P4");
    }
}
