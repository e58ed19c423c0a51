package dev.knotwork.hub;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.hub.HubClaims.Merged;
import dev.knotwork.protocol.CommitGate;
import dev.knotwork.protocol.relay.Claims;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator's values are too small to fill a gate, so this plays a hub's part with gates that are mostly full. */
class ShardGatesTest {
    private static final int SHARDS = 3;
    private static final int HUBS = 2000;
    private static final int MOST_VALUE_BYTES = 2 * CommitGate.LARGE_BYTES;

    private final List<Merged> unsaved = new ArrayList<>();
    private final Set<Merged> sent = new HashSet<>();
    private final ShardGates gates = new ShardGates(this::send, (_, _) -> ShardGates.GONE);
    private int heldBack;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noGateOverflowsOrSticksWhateverTheOrderOfSavesAndElections(long seed) {
        Random random = new Random(seed);
        gates.shareAmong(HUBS);
        for (int step = 0; step < 5000; step++) {
            int choice = random.nextInt(100);
            if (choice == 0) {
                elect(random.nextInt(SHARDS));
            } else if (random.nextInt(200) >= unsaved.size()) {
                Merged merged = new Merged(new Key(random.nextLong(), random.nextLong()));
                merged.valueBytes = random.nextInt(MOST_VALUE_BYTES);
                unsaved.add(merged);
                offer(merged);
            } else {
                // One that is held back can be saved too, through another hub.
                save(unsaved.get(random.nextInt(unsaved.size())));
            }
            IntStream.range(0, SHARDS).forEach(this::checkShare);
        }
        while (!sent.isEmpty()) {
            save(unsaved.stream().filter(sent::contains).findFirst().orElseThrow());
        }

        assertThat(unsaved).as("commits that were never sent").isEmpty();
        assertThat(heldBack).isGreaterThan(1000);
        ShardGates fresh = new ShardGates(this::send, (_, _) -> ShardGates.GONE);
        fresh.shareAmong(HUBS);
        for (int shard = 0; shard < SHARDS; shard++) {
            assertThat(room(gates, shard)).as("room once all is saved").isEqualTo(room(fresh, shard));
        }
    }

    /** A shard cuts off a hub beyond this, so the gates of all hubs together must stay below it. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5, 100})
    void fullGatesOfEveryKindFitInAShard(int hubs) {
        gates.shareAmong(hubs);
        long bytes = ShardGates.smallShareOf(hubs);
        for (int valueBytes : new int[] {100, CommitGate.LARGE_BYTES}) {
            while (gates.admitAtOnce(0, valueBytes, true)) {
                bytes += Claims.COMMIT_HEAD_BYTES + valueBytes;
            }
        }
        assertThat(hubs * bytes).isLessThan(Claims.SHARD_FULL_BYTES);
        assertThat(Claims.SHARD_FULL_BYTES).isEqualTo(96 << 20);
    }

    /** How many empty values a shard's gate lets through. */
    private static int room(ShardGates gates, int shard) {
        int count = 0;
        while (gates.admit(shard, new Merged(new Key(0, count)))) {
            count++;
        }
        return count;
    }

    private void offer(Merged merged) {
        if (gates.admit(shardOf(merged), merged)) {
            send(merged);
        } else {
            heldBack++;
        }
    }

    private void send(Merged merged) {
        assertThat(unsaved).contains(merged);
        assertThat(sent.add(merged)).as("it is sent once to each leader").isTrue();
    }

    private void save(Merged merged) {
        unsaved.remove(merged);
        sent.remove(merged);
        gates.end(shardOf(merged), merged);
    }

    private void elect(int shard) {
        gates.clear(shard);
        sent.removeIf(merged -> shardOf(merged) == shard);
        unsaved.stream().filter(merged -> shardOf(merged) == shard).forEach(this::offer);
    }

    /** Each of a shard's two gates may let one value cross its limit. */
    private void checkShare(int shard) {
        long bytes = sent.stream()
                .filter(merged -> shardOf(merged) == shard)
                .mapToLong(merged -> merged.valueBytes)
                .sum();
        assertThat(bytes).isLessThan((96 << 20) / HUBS + 2 * MOST_VALUE_BYTES);
    }

    private static int shardOf(Merged merged) {
        return merged.key().shard(SHARDS);
    }
}
