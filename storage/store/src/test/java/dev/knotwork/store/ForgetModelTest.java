package dev.knotwork.store;

import static dev.knotwork.store.Samples.key;
import static dev.knotwork.store.Trees.assertWhole;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.Ref;
import dev.knotwork.store.Trees.Tree;
import dev.knotwork.store.forget.Forget;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Runs come and go, and store, save and read nested Refs, at any entry of forgettings that fail, change leaders and
 * overtake each other. No name that a saved result or an open run holds may ever lead to missing content.
 */
class ForgetModelTest {
    private static final int CALLS = 12;
    private static final int TREES = 24;
    private static final String STOPPED = "stopped";

    private record Run(Trees process, List<Ref<Tree>> held) {}

    private Shards shards;
    private SplittableRandom random;
    private Run run;
    private int depth;
    private int burst;

    /** Commits of ended runs, which a frozen hub delivers at any time until it is shut out. */
    private final Map<Key, byte[]> strays = new HashMap<>();

    private final Map<Key, byte[]> straysOfEndedEpochs = new HashMap<>();

    /** How many records each shard had at its last entry. */
    private final long[] counts = new long[Shards.COUNT];

    @Property(tries = 20, seed = "1", shrinking = ShrinkingMode.OFF)
    void nothingThatIsNamedIsLostAndAllElseIsFreed(@ForAll long seed) throws IOException {
        random = new SplittableRandom(seed);
        run = null;
        burst = -1;
        strays.clear();
        straysOfEndedEpochs.clear();
        try (Shards made = new Shards()) {
            shards = made;
            shards.stepBytes = random.nextInt(1, 400_000);
            shards.turns = seed % 2 == 0 ? new SplittableRandom(seed) : null;
            shards.quiet = this::endEpoch;
            shards.onShutOut = this::shutOut;
            shards.beforeEntry = this::meanwhile;
            shards.afterEntry = this::checkAfterCut;
            for (int round = 0; round < 10; round++) {
                for (int left = random.nextInt(15); left > 0; left--) {
                    act();
                }
                shards.now += random.nextInt(2) * 100L;
                for (int left = random.nextInt(4); left > 0 && run != null && !run.held.isEmpty(); left--) {
                    shards.save(key(random.nextInt(CALLS)), run.process.encode(some().getFirst()));
                }
                forget();
                check();
            }

            run = null;
            strays.clear();
            straysOfEndedEpochs.clear();
            shards.beforeEntry = _ -> {};
            shards.forget(0);
            assertThat(shards.records()).isZero();
        }
    }

    private void forget() throws IOException {
        if (random.nextInt(3) > 0) {
            run = null;
        }
        depth++;
        try {
            shards.forget(random.nextInt(25));
        } catch (IOException e) {
            assertThat(e.getMessage()).isIn(STOPPED, Forget.OVERTAKEN);
        }
        depth--;
    }

    private void meanwhile(int shard) throws IOException {
        // The first entries after a fence are few, and most can go wrong there.
        if (burst-- == 0) {
            for (int left = random.nextInt(20); left > 0; left--) {
                act();
            }
        }
        int draw = random.nextInt(150);
        if (draw == 0) {
            throw new IOException(STOPPED);
        } else if (draw == 1 && depth == 1) {
            forget();
        } else if (draw == 2) {
            shards.checkpoint(shard);
        } else if (draw == 3) {
            shards.elect(shard);
        } else if (draw < (run == null ? 12 : 30)) {
            act();
        }
    }

    private void act() {
        if (run == null) {
            run = new Run(new Trees(shards), new ArrayList<>());
        }
        Key call = key(random.nextInt(CALLS));
        switch (run.held.isEmpty() ? random.nextInt(2) : random.nextInt(8)) {
            case 0 -> {
                Ref<Tree> tree = Trees.tree(random.nextInt(TREES), random.nextBoolean() ? some() : List.of());
                run.process.encode(tree);
                run.held.add(tree);
            }
            case 1 -> hold(shards.get(call));
            case 2 -> hold(shards.save(call, run.process.encode(some().getFirst())));
            case 3 -> run.held.addAll(some().getFirst().get().branches());
            case 4 -> strays.put(call, run.process.encode(some().getFirst()));
            case 5 -> storeAgainElsewhere();
            case 6 -> {
                Ref<Tree> nested =
                        Trees.tree(random.nextInt(TREES), List.of(Trees.tree(random.nextInt(TREES), List.of())));
                hold(shards.save(call, run.process.encode(nested)));
            }
            default -> {
                byte[] stray = strays.containsKey(call) ? strays.remove(call) : straysOfEndedEpochs.remove(call);
                hold(stray == null ? null : shards.save(call, stray));
            }
        }
    }

    /** Another worker, at another hub, makes a new Ref of content that it has read. Those inside it go by name. */
    private void storeAgainElsewhere() {
        Trees other = new Trees(shards.uncached());
        other.encode(Ref.of(other.decode(run.process.encode(some().getFirst())).get()));
    }

    private List<Ref<Tree>> some() {
        return run.held.isEmpty() ? List.of() : List.of(run.held.get(random.nextInt(run.held.size())));
    }

    private void hold(byte[] outcome) {
        if (outcome != null) {
            run.held.add(run.process.decode(outcome));
        }
    }

    private boolean endEpoch() {
        if (run == null) {
            straysOfEndedEpochs.putAll(strays);
            strays.clear();
        }
        return run == null;
    }

    private void shutOut(int shard) {
        for (Key call : List.copyOf(straysOfEndedEpochs.keySet())) {
            if (call.shard(Shards.COUNT) == shard) {
                shards.save(call, straysOfEndedEpochs.remove(call));
            }
        }
        burst = random.nextInt(4);
    }

    private void checkAfterCut(int shard) {
        long count = shards.store(shard).count();
        if (count < counts[shard]) {
            check();
        }
        counts[shard] = count;
    }

    private void check() {
        List<byte[]> outcomes = new ArrayList<>();
        for (int call = 0; call < CALLS; call++) {
            outcomes.add(shards.get(key(call)));
        }
        if (run != null) {
            run.held.forEach(tree -> outcomes.add(run.process.encode(tree)));
        }
        outcomes.stream().filter(Objects::nonNull).forEach(outcome -> assertWhole(shards, outcome));
    }
}
