package dev.knotwork.sim.cluster;

import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.sim.net.Network;
import dev.knotwork.sim.net.SimLink;
import dev.knotwork.sim.net.Violation;
import dev.knotwork.values.Key;
import dev.knotwork.worker.core.Attempt;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Times how long a call that a sound worker waits for is in no sound worker's hands, or its claim has no answer.
 *
 * <p>The time starts over at each fault of a server. It does not count while the servers are too broken to be held to a
 * limit.
 */
public final class Orphans implements Network.Tap {
    private static final long SAMPLE_NANOS = 500 * MILLIS;
    private static final long LIMIT_NANOS = 10 * SECONDS;

    /** No time counts while this is set, as calls are meant to wait for a mending. */
    public boolean suspended;

    private final World world;

    /** What each worker has asked its hub for, and whether it has had a first answer. */
    private final Map<SimLink, Map<Key, Boolean>> wanted = new LinkedHashMap<>();

    private Map<Key, Long> since = new HashMap<>();
    private long longest;

    Orphans(World world) {
        this.world = world;
        world.clock.every(SAMPLE_NANOS, this::sample);
    }

    /** The longest such time so far, to the half second. */
    public long longest() {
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
        if (message instanceof KeyMessage about && world.workers.containsKey(link.node)) {
            switch (about) {
                case KeyMessage.Claim _ -> wantedOn(link).put(about.key(), false);
                case KeyMessage.Watch _ -> wantedOn(link).put(about.key(), true);
                default -> wantedOn(link).remove(about.key());
            }
        }
    }

    @Override
    public void received(SimLink link, Message message) {
        if (message instanceof KeyMessage about && world.workers.containsKey(link.node)) {
            switch (about) {
                case KeyMessage.Saved _, KeyMessage.Failed _ -> wantedOn(link).remove(about.key());
                default -> wantedOn(link).replace(about.key(), true);
            }
        }
    }

    private Map<Key, Boolean> wantedOn(SimLink link) {
        return wanted.computeIfAbsent(link, _ -> new HashMap<>());
    }

    private void sample() {
        wanted.keySet().removeIf(link -> !link.isOpen());
        Map<Key, Long> before = since;
        since = new HashMap<>();
        if (suspended
                || !world.hasMajorities()
                || world.servers().stream().anyMatch(server -> server.isSlowed() || !server.cutFrom.isEmpty())) {
            return;
        }
        Set<Key> held = world.liveWorkers().stream()
                .filter(worker -> worker.node.machine.isReachable())
                .flatMap(worker -> worker.frames.stream())
                .filter(frame -> frame.task() == null)
                .map(Attempt::key)
                .collect(Collectors.toSet());
        long now = world.clock.now();
        wanted.forEach((link, keys) -> keys.forEach((key, answered) -> {
            if (link.node.machine.isSound()
                    && !world.setAside.includes(link)
                    && link.remote.isSound()
                    && !(answered && held.contains(key))) {
                long from = before.getOrDefault(key, now);
                since.put(key, from);
                longest = Math.max(longest, now - from);
                Violation.unless(
                        longest < LIMIT_NANOS,
                        () -> "P4: for 10 s, " + link.node + " has had no " + (answered ? "holder" : "answer") + " for "
                                + key);
            }
        }));
    }
}
