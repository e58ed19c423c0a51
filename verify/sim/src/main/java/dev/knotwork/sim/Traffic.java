package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.protocol.Message;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.net.Network;
import dev.knotwork.sim.net.Node;
import dev.knotwork.sim.net.SimLink;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Counts the messages that each process sends and receives. Heartbeats are not messages. */
final class Traffic implements Network.Tap {
    private final Map<Node, Long> counts = new LinkedHashMap<>();

    /** Lets time pass, and notes the rate of the busiest process in each role. */
    static void measure(Trial trial, World world, String phase, long nanos) {
        Traffic traffic = new Traffic();
        world.network.taps.add(traffic);
        world.clock.pass(nanos);
        world.network.taps.remove(traffic);
        for (String role : List.of("worker", "hub", "coordinator")) {
            long most = traffic.counts.entrySet().stream()
                    .filter(count -> count.getKey().name.startsWith(role))
                    .mapToLong(Map.Entry::getValue)
                    .max()
                    .orElse(0);
            trial.note(phase + ": messages/s at the busiest " + role, most * SECONDS / nanos);
        }
    }

    @Override
    public void sent(SimLink link, Message message) {
        counts.merge(link.node, 1L, Long::sum);
    }

    @Override
    public void received(SimLink link, Message message) {
        sent(link, message);
    }
}
