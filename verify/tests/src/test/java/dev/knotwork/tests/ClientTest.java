package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.KnotworkException;
import dev.knotwork.Ref;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code Cluster}, and the commands that make and follow runs. */
class ClientTest {
    private static TestCluster cluster;
    private static Cluster client;
    private static UserProgram habits;

    record Point(int x, List<String> tags) {}

    static final class Missing extends IOException {
        private static final long serialVersionUID = 1;

        Missing(String message) {
            super(message);
        }
    }

    static final class Functions {
        @Knot
        static long twice(long number) {
            return 2 * number;
        }

        @Knot
        static Point moved(Point point) {
            if (point.x() < 0) {
                throw new IllegalArgumentException("at " + point.x());
            }
            return new Point(point.x() + 1, point.tags());
        }

        @Knot
        static Ref<double[]> zeros(int count) {
            return Ref.of(new double[count]);
        }

        @Knot
        static int find(String name) throws Missing {
            if (!name.equals("here")) {
                throw new Missing(name);
            }
            return 1;
        }
    }

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--coordinators", "1", "--workers", "1", "--slots", "2");
        client = Cluster.connect(
                cluster.local().address(), cluster.local().credentials().path());
        habits = UserProgram.named("Habits");
    }

    @AfterAll
    static void stop() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void resultsAndExceptionsComeBackInTheCallersClasses() throws Exception {
        Point point = new Point(1, List.of("a"));
        assertThat(client.call(() -> Functions.moved(point))).isEqualTo(new Point(2, List.of("a")));
        assertThat(client.submit(() -> Functions.twice(21)).get()).isEqualTo(42);
        assertThat(client.call(() -> Functions.zeros(100_000)).get()).hasSize(100_000);
        assertThatThrownBy(() -> client.call(() -> Functions.find("x")))
                .isInstanceOf(Missing.class)
                .hasMessage("x");
    }

    @Test
    void aLambdaMayReturnWhatItCapturedButNotChangeIt() {
        int[] cells = {1};
        assertThat(client.<int[], RuntimeException>call(() -> cells)).isSameAs(cells);
        assertThatThrownBy(() -> client.call(() -> cells[0]++)).hasMessageContaining("changed its parameter 1 (int[]");
    }

    @Test
    void mapKeepsOrderAndThrowsTheFirstFailure() {
        List<Integer> items = IntStream.range(0, 20_000).boxed().toList();
        assertThat(client.<Integer, Long, RuntimeException>map(items, Functions::twice))
                .isEqualTo(items.stream().map(i -> 2L * i).toList());
        assertThatThrownBy(() -> client.map(items, i -> Functions.moved(new Point(50 - i, List.of()))))
                .hasMessage("at -1");
    }

    /** Sent with every item, the table would come to 20 GB. */
    @Test
    void aLargeCapturedValueIsSentOnce() {
        long[] table = new Random(1).longs(250_000).toArray();
        List<Long> seen = new ArrayList<>();
        client.map(IntStream.range(0, 10_000).boxed().toList(), i -> table[i], (_, value) -> seen.add(value));
        assertThat(seen).isEqualTo(Arrays.stream(table, 0, 10_000).boxed().toList());
    }

    @Test
    void largeCapturedValuesKeepTheirObjects() {
        List<int[]> all = Stream.generate(() -> new int[1]).limit(400).toList();
        List<int[]> some = new ArrayList<>(all.subList(2, 6));
        List<Integer> places = List.of(0, 1, 2, 3);

        assertThat(client.<int[], Integer, RuntimeException>map(some, book -> all.indexOf(book)))
                .containsExactly(2, 3, 4, 5);
        assertThat(client.<Integer, Integer, RuntimeException>map(places, i -> all.indexOf(some.get(i))))
                .containsExactly(2, 3, 4, 5);
        assertThat(client.<Integer, int[], RuntimeException>map(places, i -> all.get(i)))
                .isEqualTo(all.subList(0, 4));
    }

    @Test
    void aMapHandsOverNoResultOfACallThatWouldNowBeAnother() {
        long[] table = new long[1000];
        List<Long> seen = new ArrayList<>();
        Throwable byConsumer = catchThrowable(() -> client.map(List.of(0, 1, 2, 3), _ -> table[0], (_, value) -> {
            seen.add(value);
            table[0]++;
        }));
        assertThat(seen).isEqualTo(List.of(0L, 1L, 2L, 3L).subList(0, byConsumer == null ? 4 : seen.size()));

        int[] reused = new int[1];
        Iterable<int[]> books = () ->
                Stream.generate(() -> reused).limit(4).peek(book -> book[0]++).iterator();
        Throwable byIterator = catchThrowable(() -> client.map(
                books, book -> book[0], (book, limit) -> assertThat(limit).isEqualTo(book[0])));
        assertThat(Stream.of(byConsumer, byIterator).filter(Objects::nonNull))
                .allSatisfy(error -> assertThat(error).hasMessageContaining("changed something during the map"));
    }

    @Test
    void anIteratorsFailureComesAfterTheEarlierResults() {
        Iterable<Integer> items = () -> Stream.of(1, 2, 0).map(i -> 2 / i).iterator();
        List<Long> seen = new ArrayList<>();

        assertThatThrownBy(() -> client.map(items, i -> Functions.twice(i), (_, value) -> seen.add(value)))
                .isInstanceOf(ArithmeticException.class);

        assertThat(seen).containsExactly(4L, 2L);
    }

    @Test
    void aCallbackThatCallsAgainDoesNotHoldUpTheClient() throws Exception {
        CompletableFuture<Long> chained =
                client.submit(() -> Functions.twice(1)).thenApply(two -> client.call(() -> Functions.twice(two)));
        assertThat(chained.get()).isEqualTo(4);
    }

    @Test
    void closingWaitsForSubmittedCallsAndTheirCallbacks() {
        CompletableFuture<Long> chained;
        try (Cluster own = Cluster.connect(
                cluster.local().address(), cluster.local().credentials().path())) {
            chained = own.submit(() -> Functions.twice(-3)).thenApply(six -> own.call(() -> Functions.twice(six)));
        }
        assertThat(chained).isCompletedWithValue(-12L);
    }

    @Test
    void anUnsupportedCaptureIsNamed() {
        Thread thread = Thread.currentThread();
        assertThatThrownBy(() -> client.call(() -> thread.getName()))
                .isInstanceOf(KnotworkException.class)
                .hasMessageContaining("java.lang.Thread");
    }

    @Test
    void anotherClustersCredentialsAreRefused(@TempDir Path dir) {
        Path strangers = Credentials.create(dir.resolve("credentials")).path();
        assertThatThrownBy(() -> Cluster.connect(cluster.local().address(), strangers))
                .isInstanceOf(KnotworkException.class)
                .hasMessageContainingAll("refused", strangers.toString());
    }

    @Test
    void branchesInMainGiveWhatPlainJavaGives() throws Exception {
        Command.Result result =
                cluster.knotwork("run", habits.jar(), "branches").await();
        assertThat(result.output()).isEqualTo(habits.plainOutput("branches"));
        assertThat(result.err()).containsPattern("Habits.digits\\(int\\) +100,000 +1 +100.0%");
    }

    @Test
    void argumentsInputAndExitStatusPassThrough() throws Exception {
        Command command = cluster.knotwork("run", habits.jar(), "echo", "--cluster", "-h", "--", "@x", "");
        try (var input = command.process().getOutputStream()) {
            input.write("typed".getBytes(StandardCharsets.UTF_8));
        }
        Command.Result result = command.await();
        assertThat(result.out()).isEqualTo("[echo, --cluster, -h, --, @x, ]typed9\n");
        assertThat(result.status()).isEqualTo(7);
    }

    @Test
    void anUncaughtExceptionShowsTheChainOfCalls() throws Exception {
        Command.Result result = cluster.knotwork("run", habits.jar(), "throw").await();
        assertThat(result.status()).isEqualTo(1);
        assertThat(result.err())
                .containsSubsequence(
                        "Exception in thread \"main\" java.lang.IllegalArgumentException: not 37",
                        "picky(int) with 37",
                        "outer(int) with 36",
                        "Habits.main");
    }

    @Test
    void verifyBlamesTheNestedFunctionThatIsImpure() throws Exception {
        Command.Result result =
                cluster.knotwork("run", "--verify", habits.jar(), "impure").await();
        assertThat(result.status()).isEqualTo(3);
        assertThat(result.err()).contains("Habits.process(int) is impure", "1 proved impure");
    }

    @Test
    void sharedMutableObjectsBehaveAsInPlainJavaOrFail() throws Exception {
        UserProgram sharing = UserProgram.named("Sharing");
        assertThat(cluster.run(sharing)).isEqualTo(sharing.plainOutput());
        assertThat(cluster.run(sharing, "formats")).isEqualTo(sharing.plainOutput("formats"));
        List<String> kinds = List.of("scratch", "kept", "memo", "bound", "captured", "got", "seeded", "bump", "hidden");
        List<String> named =
                List.of("SCRATCH", "SCRATCH", "MEMO", "BOUND", "CLOSURE", "singleton", "RANDOM", "Ref", "Ref");
        assertThat(cluster.run(sharing, kinds).lines())
                .zipSatisfy(
                        named,
                        (line, name) -> assertThat(line).startsWith("refused").contains(name));
    }

    @Test
    void aChangeInAStaticTableIsNoticedWheneverMainMakesIt() throws Exception {
        UserProgram bumps = UserProgram.named("Bumps");
        for (String moment : List.of("before", "during", "after")) {
            assertThat(cluster.knotwork("run", bumps.jar(), moment).await().err())
                    .as(moment)
                    .contains("Bumps.rate(int) reads the field Bumps.CURVES, which your process has changed");
        }
    }

    @Test
    void aFunctionThatChangesItsArgumentFails() throws Exception {
        assertThat(cluster.knotwork("run", habits.jar(), "sorts").await().err())
                .contains("Habits.least changed its parameter 1 (int[])");
    }

    @Test
    void verifyFindsHashedEnumsInTheSameOrderAsOnTheCluster() throws Exception {
        Command.Result result =
                cluster.knotwork("run", "--verify", habits.jar(), "groups").await();
        assertThat(result.err()).contains("Verified 1 calls of 1 functions. All agree with the cluster.");
        assertThat(result.status()).isZero();
    }

    @Test
    void callPrintsJsonAndLogsFindsWhatWasPrinted() throws Exception {
        assertThat(cluster.knotwork("call", habits.jar(), "Habits.pair", "\"x\"", "-3")
                        .await()
                        .output())
                .isEqualTo("{\"name\":\"x\",\"value\":9}\n");
        String id = List.of(cluster.query(Status.Run[].class, "runs")).stream()
                .filter(run -> run.name().endsWith("Habits.pair"))
                .findAny()
                .orElseThrow()
                .id();
        assertThat(cluster.knotwork("logs", id).await().output()).contains("pairing x");
    }

    @Test
    void aMapWhoseCallsGoOneAtATimeIsNamed() throws Exception {
        UserProgram program = UserProgram.ofSource("Serial", """
                public class Serial {
                    @dev.knotwork.Knot static int next(int n) { try { Thread.sleep(300); } catch (InterruptedException e) { throw new IllegalStateException(e); } return n + 1; }
                    public static void main(String[] args) throws Exception {
                        int[] sum = {0};
                        dev.knotwork.Knotwork.map(java.util.Collections.nCopies(9, 0), n -> sum[0] = next(sum[0]));
                    }
                }""");
        assertThat(cluster.knotwork("run", program.jar()).await().err())
                .containsOnlyOnce(
                        "(Serial.java:5) run one at a time, because their arguments depend on an earlier result");
    }

    @Test
    void anInterruptCancelsTheRun() throws Exception {
        assertThat(cluster.knotwork("attach", interrupted()).await().out()).contains("is cancelled");
    }

    @Test
    void aDetachedRunGoesOnUntilItIsCancelled() throws Exception {
        String id = interrupted("--detach");
        assertThat(cluster.knotwork("runs").await().output()).containsPattern(id + " +detached");
        assertThat(cluster.knotwork("cancel", id).await().output()).contains("is cancelled");
    }

    /** Starts a long run, signals it once its call is accepted, and returns its id. */
    private static String interrupted(Object... options) throws Exception {
        Command command = cluster.knotwork("run", options, habits.jar(), "sleep", 600);
        String id = sleeping(cluster.awaitStatus(status -> !sleeping(status).isEmpty()))
                .getFirst()
                .id();
        command.process().toHandle().destroy();
        assertThat(command.await().err()).doesNotContain("Exception");
        return id;
    }

    private static List<Status.Run> sleeping(Status status) {
        return status.runs().stream()
                .filter(run -> run.name().startsWith("app.jar") && run.state() == Status.State.RUNNING)
                .filter(run -> run.accepted() > run.finished())
                .toList();
    }
}
