package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.values.Key;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The CPU that each role's loop spends on a key and on a top-level call, without sockets or Raft. Run it with {@code
 * mvn test -pl roles/coordinator -am -Dtest=RoleBenchmark -Dsurefire.failIfNoSpecifiedTests=false}.
 */
class RoleBenchmark extends Scenario {
    private static final int ROUNDS = 5;
    private static final int BATCHES = 200;
    private static final int BATCH = 2000;

    @Test
    void keys() {
        network.framed = true;
        startHubs(1);
        Probe worker = worker(0);
        Random random = new Random(1);
        for (int round = 0; round < ROUNDS; round++) {
            for (int i = 0; i < BATCHES; i++) {
                List<Key> keys = Stream.generate(() -> new Key(random.nextLong(), random.nextLong()))
                        .limit(BATCH)
                        .toList();
                say(worker, keys.stream().map(Claim::new).toArray(Message[]::new));
                say(
                        worker,
                        keys.stream().map(key -> new Commit(key, new byte[51])).toArray(Message[]::new));
                assertThat(worker.take(KeyMessage.class)).hasSize(2 * BATCH);
            }
            System.out.printf("ns a key: hub %d, shard %d%n", spent(hubs.getFirst()), spent(shards.getFirst()));
        }
    }

    /** Keys that are saved already, each asked for too long after the last time for a hub to have it. */
    @Test
    void scatteredDuplicates() {
        network.framed = true;
        startHubs(1);
        Probe worker = worker(0);
        int saved = 0;
        Random random = new Random(1);
        for (int round = 0; round < 2 * ROUNDS; round++) {
            for (int i = 0; i < BATCHES; i++, saved += BATCH) {
                say(
                        worker,
                        IntStream.range(saved, saved + BATCH)
                                .mapToObj(n -> new Commit(key(n), new byte[9]))
                                .toArray(Message[]::new));
                network.run(100);
                assertThat(worker.take(KeyMessage.class)).hasSize(BATCH);
            }
            spent(hubs.getFirst());
            spent(shards.getFirst());
            for (int i = 0; i < BATCHES; i++) {
                say(
                        worker,
                        random.ints(BATCH, Math.max(0, saved - 2_000_000), saved)
                                .distinct()
                                .mapToObj(n -> new Claim(key(n)))
                                .toArray(Message[]::new));
                assertThat(worker.take(KeyMessage.class)).allMatch(KeyMessage.Saved.class::isInstance);
            }
            System.out.printf(
                    "ns a duplicate among %d: hub %d, shard %d%n",
                    saved, spent(hubs.getFirst()), spent(shards.getFirst()));
        }
    }

    @Override
    long recentBytes() {
        return 256 << 20;
    }

    @Test
    void topLevelCalls() {
        network.framed = true;
        startHubs(1);
        Probe worker = worker(0);
        Probe client = client(0, RUN);
        for (int round = 0; round < ROUNDS; round++) {
            for (long job = (long) round * BATCHES; job < (round + 1L) * BATCHES; job++) {
                say(worker, new Demand(RUN, BATCH, 0, true, job * BATCH));
                say(client, job(RUN, job, BATCH, false));
                Stream<Message> answers =
                        worker.takeTasks().stream().map(task -> new Answer(RUN, task.ticket(), new byte[9]));
                say(worker, answers.toArray(Message[]::new));
                assertThat(client.take(Answer.class)).hasSize(BATCH);
            }
            System.out.printf("ns a call: hub %d, control %d%n", spent(hubs.getFirst()), spent(controls.getFirst()));
        }
    }

    private static long spent(Network.Node node) {
        long each = node.spentNanos / (BATCHES * BATCH);
        node.spentNanos = 0;
        return each;
    }
}
