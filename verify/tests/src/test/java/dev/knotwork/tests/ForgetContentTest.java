package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.Ref;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import probe.Probe;

/** Forgetting on a cluster whose results are mostly content. */
@Tag("heavy") // On 4 cores or fewer, only bin/test --full runs it.
class ForgetContentTest {
    private static TestCluster cluster;

    /** The mark is random, and so shows whether the call ran again. */
    record Marked(long mark, Ref<List<Ref<long[]>>> tables) {}

    static final class Functions {
        /** A worker stores it once, and from then on believes that the cluster has it. */
        static final Ref<long[]> CONSTANT = Ref.of(numbers(0));

        static long[] numbers(int seed) {
            return new SplittableRandom(seed).longs(200_000).toArray();
        }

        @Knot
        static Ref<long[]> table(int seed) {
            return Ref.of(numbers(seed));
        }

        @Knot
        static Marked marked(int call, int seed) {
            return new Marked(Probe.randomLong(), Ref.of(List.of(table(seed), CONSTANT)));
        }

        @Knot
        static int hash(Ref<long[]> table) {
            return Arrays.hashCode(table.get());
        }

        @Knot
        static int hashOfTable(int seed) {
            return hash(table(seed));
        }
    }

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--coordinators", "3", "--shards", "3", "--workers", "1", "--slots", "2");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void allContentIsFreedAndNeitherAFrozenWorkerNorAHubBelievesOtherwise() throws Exception {
        long first = markOfWhole(1, 1);
        cluster.pause("worker-1");

        assertThat(forget()).contains("Kept 0 B");
        assertThat(cluster.status().shards()).allMatch(shard -> shard.results() == 0);

        cluster.resume("worker-1");
        long second = markOfWhole(1, 1);
        assertThat(second).isNotEqualTo(first);
        cluster.killAll();
        cluster.restart();
        assertThat(markOfWhole(1, 1)).isEqualTo(second);
    }

    @Test
    void aYoungResultKeepsOldContentThroughALeadersDeath(@TempDir Path dir) throws Exception {
        Command forget;
        long young;
        try (Cluster client = connect()) {
            // A process holds a name until it collects its garbage. This one never leaves a worker, which then dies.
            client.call(() -> Functions.hashOfTable(3));
        }
        // While the run is open, a call that takes the name could be dealt to the next worker as lost.
        cluster.awaitStatus(status -> status.runs().isEmpty());
        cluster.kill("worker-1");
        cluster.restart();
        String stuck = holdUpCensuses(dir);
        try (Cluster client = connect()) {
            client.call(() -> Functions.table(2));
            forget = forgetUpToItsCensus();
            // As a rule its child comes from the worker's cache, so the content is not stored again.
            young = client.call(() -> Functions.marked(4, 2)).mark();
        }

        cluster.kill(cluster.status().controlLeader());
        cluster.restart();
        cluster.kill(cluster.status().shards().getLast().leader());
        cluster.knotwork("cancel", stuck).await().output();
        assertThat(forget.await().output())
                .contains("which newer results or runs name")
                .doesNotContain("Freed 0 B", "Kept 0 B");

        cluster.killAll();
        cluster.restart();
        try (Cluster client = connect()) {
            Marked again = client.call(() -> Functions.marked(4, 2));
            assertThat(again.mark()).isEqualTo(young);
            assertThat(again.tables().get().getFirst().get()).isEqualTo(Functions.numbers(2));
        }
    }

    @Test
    void aForgetOutlastsItsCommandAndEveryCoordinator(@TempDir Path dir) throws Exception {
        long first = markOfWhole(7, 7);
        String stuck = holdUpCensuses(dir);
        forgetUpToItsCensus().close();
        long before = records(cluster.status());

        cluster.killAll();
        cluster.restart();
        cluster.awaitStatus(status -> records(status) >= before && records(status) < Integer.MAX_VALUE);
        cluster.knotwork("cancel", stuck).await().output();

        cluster.awaitStatus(status -> records(status) < before);
        assertThat(markOfWhole(7, 7)).isNotEqualTo(first);
    }

    /** A shard without a leader reports none, and must not pass for one that has forgotten. */
    private static long records(Status status) {
        return status.shards().stream()
                .mapToLong(shard -> shard.leader().isEmpty() ? Integer.MAX_VALUE : shard.results())
                .sum();
    }

    /** Returns a run that has lost its client with a call unfinished. */
    private static String holdUpCensuses(Path dir) throws IOException {
        UserProgram stuck = Snippets.program("""
                @Knot static int stuck(String dir) { mark(dir, "begun"); work(3_600_000); return 0; }

                public static void main(String[] args) { stuck(args[0]); }
                """);
        try (var _ = cluster.knotwork("run", stuck.jar(), dir)) {
            Snippets.awaitMarks(dir, "begun", 1);
        }
        return cluster.status().runs().stream()
                .filter(run -> run.accepted() > run.finished())
                .findAny()
                .orElseThrow()
                .id();
    }

    private static Command forgetUpToItsCensus() throws IOException {
        Command forget = cluster.knotwork("forget", "--older-than=0s", "--wait=5m");
        await().atMost(Command.LIMIT).until(() -> forget.outSoFar().contains("Waiting to learn"));
        return forget;
    }

    @Test
    void aConnectedClientKeepsItsRefsAndNoOthers() throws Exception {
        try (Cluster client = connect()) {
            Ref<long[]> unread = client.call(() -> Functions.table(5));
            client.call(() -> Functions.hash(Functions.table(6)));

            assertThat(forget()).contains("which newer results or runs name").doesNotContain("Freed 0 B");
            cluster.killAll();
            cluster.restart();

            assertThat(client.call(() -> Functions.hash(unread))).isEqualTo(Arrays.hashCode(Functions.numbers(5)));
        }
    }

    private static long markOfWhole(int call, int seed) {
        try (Cluster client = connect()) {
            Marked marked = client.call(() -> Functions.marked(call, seed));
            assertThat(marked.tables().get())
                    .extracting(table -> Arrays.hashCode(table.get()))
                    .containsExactly(Arrays.hashCode(Functions.numbers(seed)), Arrays.hashCode(Functions.numbers(0)));
            return marked.mark();
        }
    }

    private static String forget() throws Exception {
        return cluster.knotwork("forget", "--older-than=0s").await().output();
    }

    private static Cluster connect() {
        return Cluster.connect(
                cluster.local().address(), cluster.local().credentials().path());
    }
}
