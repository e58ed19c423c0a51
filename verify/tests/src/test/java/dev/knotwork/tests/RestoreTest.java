package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.KnotworkException;
import dev.knotwork.Ref;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import probe.Probe;

/** Shards that go on from different moments, or from nothing. */
@Tag("heavy")
class RestoreTest {
    private static final int CALLS = 12;
    private static final List<String> COORDINATORS = List.of("coordinator-1", "coordinator-2", "coordinator-3");

    static final class Functions {
        static long[] numbers(int seed) {
            return new SplittableRandom(seed).longs(150_000).toArray();
        }

        @Knot
        static long[] large(int seed) {
            return numbers(seed);
        }

        @Knot
        static int hash(Ref<long[]> table, int call) {
            return Arrays.hashCode(table.get());
        }

        @Knot
        static long draw(int call) {
            return Probe.randomLong();
        }

        @Knot(acceptFirstAnswer = true)
        static long fixing(int day) {
            return ThreadLocalRandom.current().nextLong();
        }

        @Knot
        static long negated(int day) {
            return -fixing(day);
        }

        @Knot(acceptFirstAnswer = true)
        static long booked(int day) {
            return fixing(day);
        }
    }

    private TestCluster cluster;

    @TempDir
    private Path backups;

    @BeforeEach
    void start() throws Exception {
        cluster = TestCluster.start("--coordinators", "3", "--shards", "2", "--workers", "1", "--slots", "2");
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
    }

    @Test
    void resultsWhoseContentIsNotInTheBackupAreComputedAgain() throws Exception {
        List<Long> draws = draws();
        backUp("early");
        useContent(0);
        backUp("late");

        restore("late", "shard-0", "early");

        useContent(1);
        assertThat(draws()).isEqualTo(draws);
    }

    @ParameterizedTest
    @ValueSource(strings = {"control", "shard-1"})
    void aBackupMaySpanAForgetting(String earlyGroup) throws Exception {
        useContent(0);
        List<Long> draws = draws();
        List<Long> fixings = fixingsThatAgreeWithTheirCallers();
        backUp("early");
        forgetAll("--first-answers");
        backUp("late");

        restore("late", earlyGroup, "early");

        assertThat(fixingsThatAgreeWithTheirCallers()).doesNotContainAnyElementsOf(fixings);
        assertThat(draws()).doesNotContainAnyElementsOf(draws);
        useContent(1);
        forgetAll();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardGoesOnFromNothing(boolean hasForgotten) throws Exception {
        if (hasForgotten) {
            useContent(-1);
            forgetAll();
        }
        useContent(0);

        loseAShard();

        useContent(1);
    }

    @Test
    void aResultDoesNotOutlastAFirstAnswerThatItUsed() throws Exception {
        List<Long> before = fixingsThatAgreeWithTheirCallers();

        loseAShard();

        assertThat(fixingsThatAgreeWithTheirCallers()).isNotEqualTo(before).containsAnyElementsOf(before);
    }

    @Test
    void nothingIsServedThatCameOfALostFirstAnswer() throws Exception {
        assertThat(agreements()).containsOnly("true");

        loseAShard();

        assertThat(agreements()).containsOnly("true", "refused");
        cluster.knotwork("drop", "--keep", "Functions.booked").await().output();
        assertThat(agreements()).containsOnly("true", "false");
    }

    private List<String> agreements() {
        List<Integer> days = IntStream.range(0, 64).boxed().toList();
        try (Cluster client = cluster.connect()) {
            return days.stream()
                    .map(day -> {
                        try {
                            return client.call(() -> "" + (Functions.booked(day) == Functions.fixing(day)));
                        } catch (KnotworkException e) {
                            assertThat(e).hasMessageContaining("drop --keep");
                            return "refused";
                        }
                    })
                    .toList();
        }
    }

    private List<Long> fixingsThatAgreeWithTheirCallers() {
        List<Integer> days = IntStream.range(0, 64).boxed().toList();
        try (Cluster client = cluster.connect()) {
            List<Long> fixings = client.map(days, day -> Functions.fixing(day));
            assertThat(client.map(days, day -> -Functions.negated(day))).isEqualTo(fixings);
            return fixings;
        }
    }

    private void loseAShard() throws Exception {
        cluster.killAll();
        for (String name : COORDINATORS) {
            shell("rm", "-r", folder(name).resolve("shard-1"));
        }
        cluster.restartAfterLoss();
    }

    private void useContent(int call) {
        try (Cluster client = cluster.connect()) {
            for (int seed : IntStream.range(0, CALLS).toArray()) {
                assertThat(Arrays.equals(client.call(() -> Functions.large(seed)), Functions.numbers(seed)))
                        .isTrue();
                Ref<long[]> table = Ref.of(Functions.numbers(-seed));
                assertThat(client.call(() -> Functions.hash(table, call))).isEqualTo(Arrays.hashCode(table.get()));
            }
        }
    }

    private List<Long> draws() {
        try (Cluster client = cluster.connect()) {
            return IntStream.range(0, CALLS)
                    .mapToObj(call -> client.call(() -> Functions.draw(call)))
                    .toList();
        }
    }

    private void forgetAll(String... options) throws Exception {
        assertThat(cluster.knotwork("forget", "--older-than=0s", "--wait=5m", options)
                        .await()
                        .output())
                .doesNotContain("Freed 0 B");
    }

    /** One that was stopped, with its peers up, has all that was saved. */
    private void backUp(String name) throws Exception {
        cluster.stop("coordinator-1").join();
        shell("cp", "-a", folder("coordinator-1"), backups.resolve(name));
        cluster.restart();
    }

    /** Restores one backup, with one group's folder from another, as the machines of two stripes may differ. */
    private void restore(String backup, String group, String other) throws Exception {
        cluster.killAll();
        for (String name : COORDINATORS) {
            cluster.wipe(name);
        }
        shell("rm", "-r", backups.resolve(backup).resolve(group));
        shell("cp", "-a", backups.resolve(other).resolve(group), backups.resolve(backup));
        shell("cp", "-a", backups.resolve(backup), folder("coordinator-1"));
        cluster.restartAfterLoss();
    }

    private Path folder(String node) {
        return Path.of(cluster.node(node).dir());
    }

    private static void shell(Object... words) throws Exception {
        Command.start(Map.of(), words).await().output();
    }
}
