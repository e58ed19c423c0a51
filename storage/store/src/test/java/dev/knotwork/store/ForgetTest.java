package dev.knotwork.store;

import static dev.knotwork.store.Samples.key;
import static dev.knotwork.store.Samples.value;
import static dev.knotwork.store.Trees.assertWhole;
import static dev.knotwork.store.Trees.tree;
import static dev.knotwork.values.content.Recomputable.marked;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.Ref;
import dev.knotwork.store.Trees.Tree;
import dev.knotwork.store.base.Hashes;
import dev.knotwork.store.base.Limits;
import dev.knotwork.store.forget.Forget;
import dev.knotwork.store.forget.Forgetting;
import dev.knotwork.store.forget.Forgetting.FirstAnswers;
import dev.knotwork.store.forget.ShardOrder;
import dev.knotwork.store.log.Log;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Origins;
import dev.knotwork.values.content.Signpost;
import dev.knotwork.values.content.Stamped;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ForgetTest {
    private static final Key OLD = key(-1);
    private static final Key YOUNG = key(-2);

    private Shards shards;
    private byte[] old;

    /** Three levels of Refs, in 7 chunks. */
    private static Ref<Tree> nested() {
        return tree(0, List.of(tree(1, List.of(tree(4, List.of())))));
    }

    @BeforeEach
    void saveAnOldResult() throws IOException {
        shards = new Shards();
        old = shards.save(OLD, new Trees(shards).encode(nested()));
        shards.now += 1_000;
    }

    @AfterEach
    void close() throws IOException {
        shards.close();
    }

    @Test
    void contentThatOnlyOldResultsNameIsFreedWithThem() throws IOException {
        IntStream.range(0, 600).forEach(number -> shards.save(key(number), marked(value(number))));

        ShardOrder.Step total = shards.forget(0).total();

        assertThat(total.results()).isEqualTo(601);
        assertThat(total.freedContentBytes()).isGreaterThan(600_000);
        assertThat(shards.records()).isZero();
        assertThat(shards.store(0).wantsCheckpoint()).isTrue();
    }

    @Test
    void whatAYoungResultOnlyCitesStaysToo() throws IOException {
        Key record = Content.namedBy(old).getFirst();
        byte[] footnote = ("names 0a\0" + Stamped.CITATION + record + "\0").getBytes(UTF_8);
        byte[] noted = Origins.UNKNOWN.around(Stamped.withAssumptions(new byte[] {0x20, 7}, footnote));
        shards.save(YOUNG, marked(Stamped.wrap(noted, new byte[] {1})));
        shards.now += 1_000;

        shards.forget(1_500);

        assertThat(shards.get(OLD)).isNull();
        assertWhole(shards, old);
    }

    @Test
    void aForgottenResultLeavesItsStubForAsLongAsItsNewestSignpost() throws IOException {
        Key beside = Signpost.beside(OLD);
        byte[] signpost = Signpost.of(OLD, new byte[] {7}, null, false);
        shards.save(beside, signpost);
        shards.now += 1_000;
        shards.save(beside, signpost);
        assertThat(shards.get(OLD)).isEqualTo(old);

        shards.forget(500);

        assertThat(shards.save(OLD, marked(value(1)))).isEqualTo(Signpost.stubOf(signpost));
        assertThat(Hashes.of(beside)).as("what the filters are asked").isEqualTo(Hashes.of(OLD));
        shards.forget(0);
        assertThat(shards.get(OLD)).isNull();
    }

    @Test
    void aFirstAnswerIsNeverAbsentAndKeepsItsContentUntilItIsFreedExplicitly() throws IOException {
        byte[] first = shards.save(YOUNG, new Trees(shards).firstAnswer(tree(12, List.of(tree(13, List.of())))));
        shards.afterEntry = _ -> {
            assertThat(shards.get(YOUNG)).isEqualTo(first);
            assertThat(shards.save(YOUNG, value(1))).isEqualTo(first);
        };

        for (boolean swept : List.of(true, false, true)) {
            shards.quiet = () -> swept;
            assertThat(shards.forget(0).total().keptFirstAnswers()).isOne();
            assertWhole(shards, first);
        }
        assertThat(shards.get(OLD)).isNull();
        assertThat(shards.records()).isEqualTo(1 + 4);

        shards.afterEntry = _ -> {};
        shards.forget(0, FirstAnswers.FREE);
        assertThat(shards.records()).isZero();
    }

    @Test
    void ofTwoRetiredFirstAnswersTheLaterStands() throws IOException {
        shards.save(YOUNG, value(1));
        stopAtTheCensus(FirstAnswers.FREE);
        assertThat(shards.save(YOUNG, value(2))).isEqualTo(value(2));

        shards.forget(0);

        assertThat(shards.get(YOUNG)).isEqualTo(value(2));
    }

    @Test
    void freeingOldFirstAnswersSparesYoungOnesThatAnotherForgettingHasRetired() throws IOException {
        shards.save(YOUNG, value(1));
        stopAtTheCensus(FirstAnswers.KEEP);

        shards.forget(500, FirstAnswers.FREE);

        assertThat(shards.get(YOUNG)).isEqualTo(value(1));
    }

    @Test
    void firstAnswersThatAnInterruptedForgettingWasFreeingDoNotComeBack() throws IOException {
        interruptAFreeingOfFirstAnswers();

        shards.forget(1_000_000);

        assertThat(shards.records()).isZero();
    }

    @Test
    void norDoTheyComeBackThroughAForgettingThatStalledBeforeThatOneBegan() throws IOException {
        LongUnaryOperator stall = _ -> {
            interruptAFreeingOfFirstAnswers();
            return shards.now;
        };
        assertThatThrownBy(() -> Forgetting.run(shards, stall, FirstAnswers.KEEP, new SplittableRandom(2)))
                .hasMessage(Forget.OVERTAKEN);

        shards.forget(1_000_000);

        assertThat(shards.records()).isZero();
    }

    @Test
    void aFreeingThatHasOnlyReachedAnEmptyShardIsFinishedToo() throws IOException {
        shards.forget(0);
        IntStream.range(0, 12)
                .filter(number -> key(number).shard(Shards.COUNT) > 0)
                .forEach(number -> shards.save(key(number), value(number)));
        shards.beforeEntry = shard -> {
            if (shard == 1 && shards.store(0).marks().retiredBefore() == shards.now) {
                throw new IOException("interrupted");
            }
        };
        assertThatThrownBy(() -> shards.forget(0, FirstAnswers.FREE)).hasMessage("interrupted");
        shards.beforeEntry = _ -> {};

        shards.forget(1_000_000);

        assertThat(shards.records()).isZero();
    }

    private void interruptAFreeingOfFirstAnswers() {
        Trees trees = new Trees(shards);
        IntStream.range(0, 12).forEach(number -> shards.save(key(number), trees.firstAnswer(tree(number, List.of()))));
        shards.beforeEntry = shard -> {
            if (shard == 1 && shards.store(0).count() == 0) {
                throw new IOException("interrupted");
            }
        };
        assertThatThrownBy(() -> shards.forget(0, FirstAnswers.FREE)).hasMessage("interrupted");
        shards.beforeEntry = _ -> {};
    }

    @Test
    void withNoAgreedTimeItWaitsOrFailsInPlaceOfForgettingNothing() throws IOException {
        long later = shards.now + 1;
        shards.beforeEntry = _ -> shards.now = 0;
        assertThatThrownBy(() -> shards.forget(0, FirstAnswers.FREE)).hasMessageContaining("clocks");

        shards.retries = 2;
        shards.beforeEntry = _ -> shards.now = shards.retries > 1 ? 0 : later;
        shards.forget(0, FirstAnswers.FREE);

        assertThat(shards.records()).isZero();
    }

    @Test
    void keptFirstAnswersAreTakenInStepsTheNextTimeToo() throws IOException {
        IntStream.range(0, 600).forEach(number -> shards.save(key(number), value(number)));
        shards.afterEntry = _ -> shards.now++;
        shards.forget(0);
        shards.steps = 0;

        assertThat(shards.forget(0).total().keptFirstAnswers()).isEqualTo(600);

        assertThat(shards.steps).isGreaterThan(3 * Shards.COUNT);
    }

    @Test
    void whatStaysIsNeverAllHeldTwice() throws IOException {
        List<byte[]> answers = saveLargeFirstAnswers();
        long before = heldBytes();
        shards.afterEntry = _ -> {
            shards.now++;
            assertThat(heldBytes()).isLessThan(before + before / 4);
        };

        shards.forget(0);

        answers.forEach(answer -> assertWhole(shards, answer));
    }

    @Test
    void withNoRoomNothingIsCopiedAndALaterPassWithNoCensusLosesNothing() throws IOException {
        List<byte[]> answers = saveLargeFirstAnswers();
        shards.beforeEntry = _ -> shards.room = shards.steps < 3 ? Long.MAX_VALUE : 1 << 20;
        assertThatThrownBy(() -> shards.forget(0)).hasMessageContaining("MB of free disk");

        shards.beforeEntry = _ -> shards.room = Long.MAX_VALUE;
        shards.quiet = () -> false;
        shards.forget(0);

        answers.forEach(answer -> assertWhole(shards, answer));
    }

    private List<byte[]> saveLargeFirstAnswers() {
        Trees trees = new Trees(shards);
        return IntStream.range(2, 40)
                .mapToObj(i -> shards.save(key(i), trees.firstAnswer(tree(4 * i, List.of()))))
                .toList();
    }

    private long heldBytes() {
        return IntStream.range(0, Shards.COUNT)
                .mapToObj(shard -> shards.store(shard).log())
                .mapToLong(log -> log.end() - log.floor())
                .sum();
    }

    private void stopAtTheCensus(FirstAnswers firstAnswers) {
        shards.quiet = () -> {
            throw new IllegalStateException("interrupted");
        };
        assertThatThrownBy(() -> shards.forget(0, firstAnswers)).hasMessage("interrupted");
        shards.quiet = () -> true;
    }

    @Test
    void theCopiesOfWhatIsKeptDoNotHoldTheOldFileOnDisk() throws IOException {
        shards.close();
        shards = new Shards(new Limits(1, 500, 200_000, 100 << 20, 2_000, 2, 1_000));
        shards.held = Content.namedBy(shards.save(OLD, new Trees(shards).encode(nested())));
        IntStream.range(0, 600).forEach(number -> shards.save(key(number), marked(value(number))));

        shards.forget(0);

        assertThat(shards.records()).isEqualTo(7);
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            Log log = shards.store(shard).log();
            assertThat(log.infos()).allMatch(segment -> segment.start() >= log.floor());
        }
    }

    @Test
    void aYoungResultKeepsOldContentToAnyDepthAndNoOther() throws IOException {
        shards.save(YOUNG, new Trees(shards).encode(nested().get().branches().getFirst()));

        shards.forget(500);

        assertThat(shards.get(OLD)).isNull();
        assertWhole(shards, shards.get(YOUNG));
        assertThat(shards.records()).isEqualTo(1 + 4);
    }

    @Test
    void whatACensusReportsStaysToAnyDepthEvenIfTheFirstCensusFails() throws IOException {
        Iterator<Boolean> succeeds = List.of(false, true).iterator();
        shards.quiet = succeeds::next;
        shards.retries = 1;
        shards.held = Content.namedBy(old);
        new Trees(shards).encode(tree(8, List.of()));

        assertThat(shards.forget(0).swept()).isTrue();

        assertWhole(shards, old);
        assertThat(shards.records()).isEqualTo(7);
    }

    @Test
    void youngContentThatNoResultNamesStillVouchesForItsOldParts() throws IOException {
        byte[] uploaded = new Trees(shards).encode(tree(2, List.of(nested())));

        shards.forget(500);

        assertWhole(shards, uploaded);
    }

    @Test
    void whileARunIsOpenResultsGoAndAllContentStays() throws IOException {
        shards.quiet = () -> false;

        assertThat(shards.forget(0).swept()).isFalse();

        assertThat(shards.get(OLD)).isNull();
        assertWhole(shards, old);
    }

    @Test
    void withNothingOldNoEpochBegins() throws IOException {
        shards.quiet = () -> {
            throw new AssertionError("It would restart every worker for nothing");
        };

        assertThat(shards.forget(5_000).total().results()).isZero();
    }

    @Test
    void aNewRunThatWritesContentAboutToBeFreedMakesItsOwnCopy() throws IOException {
        AtomicReference<byte[]> uploaded = new AtomicReference<>();
        shards.onShutOut = _ -> uploaded.compareAndSet(null, new Trees(shards).encode(nested()));

        shards.forget(0);

        assertWhole(shards, uploaded.get());
    }

    @Test
    void aManifestThatIsWrittenAgainAfterTheFenceIsStillTraced() throws IOException {
        shards.save(YOUNG, old);
        int[] entries = {-1};
        shards.onShutOut = shard -> entries[0] = shard == Shards.COUNT - 1 ? 0 : -1;
        shards.beforeEntry = _ -> {
            // After the last fence, a run reads the young result and another hub stores the same outer Ref.
            if (entries[0] >= 0 && entries[0]++ == 1) {
                Trees reader = new Trees(shards.uncached());
                reader.encode(Ref.of(reader.decode(shards.get(YOUNG)).get()));
            }
        };

        shards.forget(500);

        assertWhole(shards, shards.get(YOUNG));
    }

    @Test
    void theLastCommitOfAnOldHubKeepsWhatItNames() throws IOException {
        shards.onShutOut = shard -> {
            if (shard == YOUNG.shard(Shards.COUNT)) {
                shards.save(YOUNG, old);
            }
        };

        shards.forget(0);

        assertWhole(shards, shards.get(YOUNG));
    }

    @Test
    void aRetiredResultCanBeSavedAgainEvenUnderASlowClock() throws IOException {
        shards.quiet = () -> {
            shards.now = 0;
            assertThat(shards.save(OLD, value(1))).isEqualTo(value(1));
            return true;
        };

        shards.forget(0);

        assertThat(shards.get(OLD)).isEqualTo(value(1));
    }

    @Test
    void aSweepThatStopsBetweenShardsLeavesNoManifestToVouchForWhatIsGone() throws IOException {
        List<Ref<Tree>> trees =
                IntStream.range(2, 12).mapToObj(i -> tree(4 * i, List.of())).toList();
        trees.forEach(new Trees(shards)::encode);
        shards.beforeEntry = _ -> {
            if (shards.store(0).count() == 0) {
                throw new IOException("interrupted");
            }
        };
        assertThatThrownBy(() -> shards.forget(0)).hasMessage("interrupted");

        shards.beforeEntry = _ -> {};
        shards.quiet = () -> false;
        shards.forget(0);

        trees.forEach(tree -> assertWhole(shards, new Trees(shards).encode(Ref.of(tree.get()))));
    }

    @Test
    void aForgettingThatIsOvertakenStopsBeforeItFreesWhatARunHasRead() throws IOException {
        shards.save(YOUNG, old);
        shards.onShutOut = _ -> {
            // A new run reads the young result, and a second forgetting drops that before the first has traced it.
            shards.quiet = () -> false;
            shards.forget(0);
        };

        assertThatThrownBy(() -> shards.forget(500)).hasMessage(Forget.OVERTAKEN);

        assertWhole(shards, old);
    }
}
