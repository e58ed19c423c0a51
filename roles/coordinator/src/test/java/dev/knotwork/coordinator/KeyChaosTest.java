package dev.knotwork.coordinator;

import static dev.knotwork.coordinator.Network.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Fail;
import dev.knotwork.protocol.KeyMessage.Failed;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.KeyMessage.Hold;
import dev.knotwork.protocol.KeyMessage.Release;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.KeyMessage.Watch;
import dev.knotwork.protocol.KeyMessage.Won;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Poll;
import dev.knotwork.protocol.NodeMessage.Polled;
import dev.knotwork.protocol.Status;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Workers fight over a few keys while messages cross, links close and leaders change. */
class KeyChaosTest extends Scenario {
    private static final int HUBS = 3;

    private final Map<Key, Set<Byte>> seen = new HashMap<>();
    private Random random;
    private boolean calm;

    /** Computes a different value each time, so that a second answer would show. */
    private final class Fighter implements Endpoint {
        private final Map<Key, KeyMessage> said = new LinkedHashMap<>();
        private final Loop loop;
        private Link link;
        private boolean open;

        Fighter(Loop loop) {
            this.loop = loop;
            closed(null, "");
        }

        void act(Key key) {
            KeyMessage last = said.get(key);
            if (last == null || last instanceof Watch) {
                tell(random.nextInt(4) == 0 ? new Watch(key) : new Claim(key));
            } else if (!(last instanceof Commit) && random.nextInt(3) == 0) {
                tell(new Release(key, random.nextBoolean() ? CrashCount.OVER_LIMIT : CrashCount.NONE));
            }
        }

        /** As a victim takes back what no thief holds. */
        void claimWhatIsWatched() {
            List.copyOf(said.values()).stream()
                    .filter(Watch.class::isInstance)
                    .forEach(watch -> tell(new Claim(watch.key())));
        }

        @Override
        public void opened(Link link) {
            open = true;
            said.values().forEach(message -> link.send(message, 0));
        }

        @Override
        public void received(Link link, Message message) {
            if (message instanceof Poll poll) {
                link.send(new Polled(poll.id()), 0);
            }
            if (!(message instanceof KeyMessage about)) {
                return;
            }
            KeyMessage last = said.get(about.key());
            switch (about) {
                case Saved saved -> {
                    seen.computeIfAbsent(saved.key(), unused -> new HashSet<>()).add(saved.value()[0]);
                    said.remove(saved.key());
                }
                case Won won
                when last instanceof Commit commit && won.confirms(commit.value()) ->
                    received(link, new Saved(won.key(), commit.value()));
                case Granted granted when last == null -> tell(new Release(granted.key(), CrashCount.NONE));
                case Granted granted when last instanceof Claim || last instanceof Watch -> compute(granted.key());
                case Failed failed
                when last instanceof Claim || last instanceof Watch -> tell(new Release(failed.key(), CrashCount.NONE));
                default -> {}
            }
        }

        @Override
        public void closed(Link old, String reason) {
            open = false;
            link = loop.connect(hub(random.nextInt(HUBS)), new Hello(Hello.Role.WORKER, "w", Hello.HUB));
        }

        @Override
        public long tick(long now) {
            return Long.MAX_VALUE;
        }

        private void compute(Key key) {
            Hold hold = new Hold(key);
            said.put(key, hold);
            network.after(random.nextInt(6) * MILLI, () -> {
                if (said.get(key) == hold) {
                    byte[] outcome = {(byte) random.nextInt()};
                    tell(calm || random.nextInt(3) == 0 ? new Commit(key, outcome) : new Fail(key, outcome));
                }
            });
        }

        private void tell(KeyMessage message) {
            boolean leaves = message instanceof Release || message instanceof Fail;
            said.compute(message.key(), (key, last) -> leaves ? null : message);
            if (open) {
                link.send(message, 0);
            }
        }
    }

    @RepeatedTest(60)
    void everyClaimEndsAndEachKeyHasOneValue(RepetitionInfo seed) throws IOException {
        random = new Random(seed.getCurrentRepetition());
        startHubs(HUBS);
        List<Fighter> fighters = Stream.generate(() -> (Fighter) network.start(Fighter::new).endpoint)
                .limit(6)
                .toList();
        for (int step = 0; step < 20_000; step++) {
            Fighter fighter = fighters.get(random.nextInt(fighters.size()));
            fighter.act(key(step / 20 + random.nextInt(3)));
            switch (random.nextInt(4000)) {
                case 0 -> elect(random.nextInt(3));
                case 1 -> shardLog.failures = 1;
                case 2, 3, 4, 5, 6, 7, 8, 9 -> fighter.link.close();
                default -> network.run(random.nextInt(2));
            }
        }
        calm = true;
        if (!isLed()) {
            elect(0);
        }
        fighters.forEach(Fighter::claimWhatIsWatched);
        network.run(4000);
        assertThat(fighters).allSatisfy(fighter -> assertThat(fighter.said).isEmpty());
        assertThat(seen).hasSizeGreaterThan(100);
        for (Map.Entry<Key, Set<Byte>> values : seen.entrySet()) {
            assertThat(values.getValue()).containsExactly(store().get(values.getKey())[0]);
        }
        assertThat(query(Status.class, "status").shards().getFirst().claims()).isZero();
    }
}
