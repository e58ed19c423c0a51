package dev.knotwork.sim;

import static dev.knotwork.sim.Clock.MILLIS;
import static dev.knotwork.sim.Clock.SECONDS;

import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.values.Key;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Times how long a call that a sound worker waits for is in no sound worker's hands, since the last fault of a server.
 * The time does not count without a sound majority, or while suspects wait for a slot in a busy trial process.
 */
final class Orphans implements Network.Tap {
    private static final long SAMPLE_NANOS = 500 * MILLIS;
    private static final long LIMIT_NANOS = 10 * SECONDS;

    private final World world;

    /** What each worker has asked its hub for. */
    private final Map<Node, Set<Key>> wanted = new LinkedHashMap<>();

    private Map<Key, Long> since = new HashMap<>();
    private long longest;

    Orphans(World world) {
        this.world = world;
        world.clock.every(SAMPLE_NANOS, this::sample);
    }

    /** The longest such time so far, to the half second. */
    long longest() {
        return longest;
    }

    void startOver() {
        since.clear();
    }

    void began(Key key) {
        since.remove(key);
    }

    @Override
    public void sent(SimLink link, Message message) {
        if (message instanceof KeyMessage about && link.hello().role() == Hello.Role.WORKER) {
            switch (about) {
                case KeyMessage.Claim _, KeyMessage.Watch _ -> wantedBy(link).add(about.key());
                case KeyMessage.Release _, KeyMessage.Fail _ -> wantedBy(link).remove(about.key());
                default -> {}
            }
        }
    }

    @Override
    public void received(SimLink link, Message message) {
        boolean settled = message instanceof KeyMessage.Saved || message instanceof KeyMessage.Failed;
        if (settled && link.hello().role() == Hello.Role.WORKER) {
            wantedBy(link).remove(((KeyMessage) message).key());
        }
    }

    private Set<Key> wantedBy(SimLink link) {
        return wanted.computeIfAbsent(link.node, _ -> new HashSet<>());
    }

    private void sample() {
        wanted.keySet().removeIf(node -> !node.isAlive());
        Map<Key, Long> before = since;
        since = new HashMap<>();
        if (2 * world.coordinators.stream().filter(Machine::isSound).count() < world.coordinators.size()
                || world.servers().stream().anyMatch(server -> server.delay > 0 || !server.cutFrom.isEmpty())
                || world.liveWorkers().stream().anyMatch(worker -> worker.isHere() && worker.isStuck())) {
            return;
        }
        long now = world.clock.now();
        List<ScriptedWorker> sound = world.liveWorkers().stream()
                .filter(worker -> worker.node.machine.isSound())
                .toList();
        for (ScriptedWorker worker : sound) {
            Set<Key> keys = wanted.getOrDefault(worker.node, new HashSet<>());
            keys.removeIf(key -> !worker.awaited.containsKey(key));
            keys.forEach(key -> since.put(key, before.getOrDefault(key, now)));
        }
        for (ScriptedWorker worker : sound) {
            worker.frames.stream().filter(frame -> frame.task() == null).forEach(frame -> since.remove(frame.key()));
        }
        since.forEach((key, time) -> {
            longest = Math.max(longest, now - time);
            Violation.unless(longest < LIMIT_NANOS, () -> "P4: key " + key + " has had no holder for 10 seconds");
        });
    }
}
