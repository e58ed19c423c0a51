package dev.knotwork.store;

import static dev.knotwork.store.Samples.key;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.store.ResultStore.Part;
import dev.knotwork.store.base.Limits;
import dev.knotwork.store.forget.Directives;
import dev.knotwork.store.log.ResultBatch;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Whatever its limits, crashes and copies, a store must answer as a plain map that got the same entries. */
class ReplicaModelTest {
    private static final int KEYS = 4_000;

    private record Saved(ByteBuffer value, long time) {}

    private record Entry(byte[] bytes, List<Key> lost) {}

    private final Map<Key, Saved> model = new HashMap<>();
    private final List<Entry> entries = new ArrayList<>();
    private long clock;
    private long retired;

    @Property(tries = 16, seed = "1", shrinking = ShrinkingMode.OFF)
    void answersAsAPlainMap(@ForAll long seed) throws IOException {
        play(seed, () -> false);
    }

    /** It is told of most entries in which no record loses, and must still take the losers out of the others. */
    @Property(tries = 6, seed = "2", shrinking = ShrinkingMode.OFF)
    void soDoesAFollower(@ForAll long seed) throws IOException {
        SplittableRandom verdicts = new SplittableRandom(~seed);
        play(seed, () -> verdicts.nextInt(8) > 0);
    }

    private void play(long seed, BooleanSupplier hearsVerdict) throws IOException {
        model.clear();
        entries.clear();
        clock = 0;
        retired = 0;
        SplittableRandom random = new SplittableRandom(seed);
        Path root = Files.createTempDirectory("store");
        Path dir = root.resolve("first");
        ResultStore store = ResultStore.open(dir, limits(random));
        try {
            long checkpoint = -1;
            int applied = 0;
            EntryFiles files = new EntryFiles(root.resolve("entries"));
            for (int step = 0; step < 120; step++) {
                switch (random.nextInt(20)) {
                    case 0 -> forget(random);
                    case 1, 2 -> {
                        checkpoint = applied - 1L;
                        store.checkpoint(checkpoint);
                    }
                    case 3 -> {
                        store.close();
                        store = ResultStore.open(dir, limits(random));
                        assertThat(store.openedAt()).isEqualTo(checkpoint);
                        applied = (int) checkpoint + 1;
                    }
                    case 4 -> {
                        checkpoint = applied - 1L;
                        List<Part> parts = store.checkpoint(checkpoint);
                        dir = Samples.copy(parts, root.resolve("copy" + step));
                        store.close();
                        store = ResultStore.open(dir, limits(random));
                    }
                    default -> save(random, 10L * step + random.nextInt(50));
                }
                for (; applied < entries.size(); applied++) {
                    Entry entry = entries.get(applied);
                    if (random.nextInt(3) == 0) {
                        files.beginFile();
                    }
                    ByteBuffer bytes = ByteBuffer.wrap(entry.bytes);
                    boolean allWin = entry.lost.isEmpty() && hearsVerdict.getAsBoolean();
                    assertThat(store.apply(applied, bytes, files.write(bytes), allWin))
                            .isEqualTo(entry.lost);
                }
                if (step % 20 == 19) {
                    compare(store);
                    Samples.verify(dir);
                }
            }
        } finally {
            store.close();
            Samples.delete(root);
        }
    }

    private static Limits limits(SplittableRandom random) {
        return new Limits(
                random.nextInt(1 << 20),
                random.nextInt(100, 1_500),
                random.nextInt(50_000, 1_000_000),
                random.nextInt(1, 200_000),
                random.nextInt(20_000),
                random.nextInt(1, 5),
                random.nextInt(100_000));
    }

    private void save(SplittableRandom random, long time) {
        ResultBatch batch = new ResultBatch();
        List<Key> lost = new ArrayList<>();
        // Only a batch with no loser can stay in the file that it came in.
        boolean allWin = random.nextBoolean();
        for (int left = random.nextInt(150); left > 0; left--) {
            Key key = key(random.nextInt(KEYS));
            if (allWin && model.containsKey(key)) {
                continue;
            }
            byte[] value = new byte[random.nextInt(1_000) == 0 ? 256 * 1024 : random.nextInt(600)];
            random.nextBytes(value);
            batch.add(key, value);
            if (model.containsKey(key)) {
                lost.add(key);
            } else {
                clock = Math.max(clock, time);
                model.put(key, new Saved(ByteBuffer.wrap(value), clock));
            }
        }
        entries.add(new Entry(batch.finish(time), lost));
    }

    private void forget(SplittableRandom random) {
        long before = Math.max(retired, clock + random.nextInt(-400, 50));
        retired = before;
        clock = Math.max(clock, before);
        Set<Key> keep = new LinkedHashSet<>();
        random.ints(random.nextInt(600), 0, KEYS).forEach(number -> keep.add(key(number)));
        for (Key key : keep) {
            Saved saved = model.get(key);
            if (saved != null && saved.time < before) {
                model.put(key, new Saved(saved.value, clock));
            }
        }
        model.values().removeIf(saved -> saved.time < before);
        Directives.forgetting(entries.size() + 1L, before, keep)
                .forEach(bytes -> entries.add(new Entry(bytes, List.of())));
    }

    private void compare(ResultStore store) throws IOException {
        Map<Key, Saved> scanned = new HashMap<>();
        store.log().scan((key, value, time) -> scanned.put(key, new Saved(ByteBuffer.wrap(value), time)) == null);
        assertThat(scanned).isEqualTo(model);
        assertThat(store.count()).isEqualTo(model.size());
        for (List<Key> keys : LongStream.range(0, KEYS)
                .mapToObj(Samples::key)
                .gather(Gatherers.windowFixed(Long.SIZE))
                .toList()) {
            Sighting seen = store.screen(keys);
            long mayHold = seen.recent() | seen.older();
            for (int i = 0; i < keys.size(); i++) {
                assertThat((mayHold >>> i & 1) != 0 || store.get(keys.get(i)) == null)
                        .as("a saved key is never said to be absent")
                        .isTrue();
            }
        }
        for (int number = 0; number < KEYS; number++) {
            Saved saved = model.get(key(number));
            byte[] found = store.get(key(number));
            assertThat(found == null ? null : ByteBuffer.wrap(found)).isEqualTo(saved == null ? null : saved.value);
        }
    }
}
