package dev.knotwork.sim.cluster;

import static dev.knotwork.sim.net.Clock.MILLIS;

import dev.knotwork.sim.net.Clock;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.sim.net.Node;
import java.util.List;

/** Stops a machine's processes again and again, until it is ended. */
final class Limp {
    private static final long RUNNING_NANOS = 10 * MILLIS;

    private final Clock clock;
    private final Machine machine;

    /** How many times as long as it runs it is stopped. */
    private final int ratio;

    private boolean ended;

    Limp(Clock clock, Machine machine) {
        this.clock = clock;
        this.machine = machine;
        ratio = (int) clock.spread(9, 49);
        machine.limps++;
        // A pause only puts off the end of a call's work, so that is stretched too.
        machine.slowness += ratio;
        stop();
    }

    void end() {
        ended = true;
        machine.limps--;
        machine.slowness -= ratio;
    }

    private void stop() {
        if (!ended) {
            List<Node> nodes = List.copyOf(machine.nodes);
            nodes.forEach(Node::pause);
            clock.after(ratio * RUNNING_NANOS + clock.random.nextLong(MILLIS), () -> {
                nodes.forEach(Node::resume);
                clock.after(RUNNING_NANOS, this::stop);
            });
        }
    }
}
