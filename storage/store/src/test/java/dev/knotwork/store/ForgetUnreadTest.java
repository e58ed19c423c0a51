package dev.knotwork.store;

import static dev.knotwork.store.Samples.key;
import static dev.knotwork.store.Trees.assertWhole;
import static dev.knotwork.store.Trees.tree;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.store.base.Folder;
import dev.knotwork.store.base.Limits;
import dev.knotwork.store.log.SegmentInfo;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Passage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Files of nothing but ordinary results go unread. What stays is hidden among them, one record to a file. */
class ForgetUnreadTest {
    private static final Limits SMALL_FILES = new Limits(1, 500, 200_000, 4_000, 2_000, 2, 1_000);
    private static final byte MARKED_VALUE = (byte) 0xa0;
    private static final int RESULTS_BETWEEN = 400;

    private final Map<Key, byte[]> firstAnswers = new HashMap<>();
    private final List<byte[]> trees = new ArrayList<>();
    private Shards shards;
    private byte[] heldChunk;
    private int results;

    @AfterEach
    void close() throws IOException {
        shards.close();
    }

    private void fill() throws IOException {
        shards = new Shards(SMALL_FILES);
        results = 0;
        trees.clear();
        Trees process = new Trees(shards);
        saveResults();
        saveFirstAnswer(new byte[] {0x20, 7});
        saveFirstAnswer(new byte[0]);
        trees.add(saveFirstAnswer(process.firstAnswer(tree(1, List.of(tree(2, List.of()))))));
        byte[] held = process.encode(tree(3, List.of()));
        trees.add(held);
        saveResults();
        // The shortest chunk that can begin as a result does.
        heldChunk = new byte[Passage.MIN_BYTES];
        heldChunk[0] = MARKED_VALUE;
        shards.save(Key.ofContent(heldChunk), heldChunk);
        shards.held = List.of(Key.ofContent(heldChunk), Content.namedBy(held).getFirst());
        saveResults();
        shards.save(key(results++), process.encode(tree(5, List.of())));
        saveResults();
    }

    private byte[] saveFirstAnswer(byte[] value) {
        firstAnswers.put(key(-results), shards.save(key(-results), value));
        saveResults();
        return value;
    }

    private void saveResults() {
        for (int i = 0; i < RESULTS_BETWEEN; i++) {
            shards.save(key(results++), new byte[] {MARKED_VALUE, (byte) i});
        }
    }

    private void assertThatWhatStaysIsThere() {
        firstAnswers.forEach((key, value) -> assertThat(shards.get(key)).isEqualTo(value));
        trees.forEach(tree -> assertWhole(shards, tree));
        assertThat(shards.uncached().read(Key.ofContent(heldChunk)).join()).isEqualTo(heldChunk);
    }

    private void assertThatNothingElseIs() {
        assertThatWhatStaysIsThere();
        assertThat(shards.records()).isEqualTo(firstAnswers.size() + 4);
    }

    @Test
    void aPlainFileIsNotReadAfterARestartEitherAndItsResultsAreCounted() throws IOException {
        fill();
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            shards.checkpoint(shard);
            shards.elect(shard);
            List<SegmentInfo> files = shards.store(shard).log().infos();
            List<SegmentInfo> unread = files.subList(2, files.size() - 1).stream()
                    .filter(SegmentInfo::plain)
                    .toList();
            assertThat(unread).hasSizeGreaterThan(5);
            for (SegmentInfo file : unread) {
                Path path = file.file(new Folder(shards.dir(shard)));
                Files.write(path, new byte[Math.toIntExact(file.length())]);
            }
        }
        shards.stepBytes = Integer.MAX_VALUE;

        assertThat(shards.forget(0).total().results()).isEqualTo(results);

        assertThatNothingElseIs();
    }

    @Test
    void whatStaysOutlastsACrashOfEveryShardAtEachEntry() throws IOException {
        fill();
        shards.stepBytes = 12_000;
        SplittableRandom random = new SplittableRandom(1);
        shards.turns = random;
        // Each try gets one entry further than the last, and begins where that one left the shards.
        for (int entries = 0; ; entries++) {
            AtomicInteger left = new AtomicInteger(entries);
            shards.afterEntry = shard -> {
                if (left.getAndDecrement() == 0) {
                    throw new IOException("crashed");
                } else if (random.nextInt(8) == 0) {
                    shards.checkpoint(shard);
                }
            };
            try {
                shards.forget(0);
                break;
            } catch (IOException e) {
                assertThat(e).hasMessage("crashed");
            }
            for (int shard = 0; shard < Shards.COUNT; shard++) {
                shards.elect(shard);
            }
            assertThatWhatStaysIsThere();
            saveResults();
        }
        assertThatNothingElseIs();
    }
}
