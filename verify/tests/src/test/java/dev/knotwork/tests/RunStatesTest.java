package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.cli.local.Jvm;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Status.State;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each kind of client tells the cluster how its run has ended, and a run whose client says nothing is not finished. */
class RunStatesTest extends OnSharedCluster {
    private static UserProgram program;
    private Set<String> earlier;

    @BeforeAll
    static void compile() throws IOException {
        program = program("""
                @Knot static int slow(String dir) { mark(dir, "slow"); work(600_000); return 1; }

                @Knot static int picky(int n) { return 1 / n; }

                public static void main(String[] args) throws IOException {
                    picky(1);
                    mark(args[1], "called");
                    if (args[0].equals("leave")) Thread.ofPlatform().daemon().start(() -> slow(args[1]));
                    System.in.read();
                }
                """);
    }

    @BeforeEach
    void noteEarlierRuns() throws IOException {
        earlier = Set.copyOf(runs().map(Status.Run::id).toList());
    }

    /** A loop's early calls are withdrawn, and a map's go on. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            for (int book = 0; book < 60; book++) base(gate, book); | 1
            Knotwork.map(upTo(60), book -> base(gate, book));       | 60
            """)
    void aDetachedRunExecutesEveryCallThatItCounts(String calls, int least) throws Exception {
        UserProgram night = program(Snippets.signals(), """
                @Knot static int base(String gate, int book) {
                    while (!signals.Signals.isGiven(gate)) work(20);
                    signals.Signals.give(gate + book);
                    return book;
                }

                public static void main(String[] args) { String gate = args[0]; %s }
                """.formatted(calls));
        Command command = cluster.knotwork("run", "--detach", night.jar(), dir.resolve("gate"));
        await().atMost(Command.LIMIT)
                .until(() -> runs().anyMatch(run -> !earlier.contains(run.id()) && run.accepted() == 60));
        command.process().toHandle().destroy();
        command.await();
        await().atMost(Command.LIMIT)
                .until(() -> runs().anyMatch(run -> !earlier.contains(run.id()) && run.accepted() == least));
        Files.createFile(dir.resolve("gate"));

        assertThat(ended())
                .extracting(Status.Run::accepted, Status.Run::finished)
                .containsOnly((long) least);
        IntStream.range(0, least)
                .forEach(book -> assertThat(dir.resolve("gate" + book)).exists());
    }

    @Test
    void aDetachedRunShowsTheExceptionThatNobodyTook() throws Exception {
        UserProgram night = program(Snippets.signals(), """
                @Knot static int late(String gate) {
                    while (!signals.Signals.isGiven(gate)) work(20);
                    throw new IllegalStateException("no curve");
                }

                public static void main(String[] args) { late(args[0]); }
                """);
        Command command = cluster.knotwork("run", "--detach", night.jar(), dir.resolve("gate"));
        await().atMost(Command.LIMIT)
                .until(() -> runs().anyMatch(run -> !earlier.contains(run.id()) && run.accepted() == 1));
        command.process().toHandle().destroy();
        command.await();
        Files.createFile(dir.resolve("gate"));

        assertThat(cluster.knotwork("attach", ended().id()).await().out())
                .containsSubsequence("IllegalStateException: no curve", "at Main.late");
    }

    @Test
    void aCallThatThrewIsFailed() throws Exception {
        assertThat(cluster.knotwork("call", program.jar(), "Main.picky", 0)
                        .await()
                        .status())
                .isOne();

        assertThat(ended().state()).isEqualTo(State.FAILED);
    }

    @Test
    void aProgramThatEndsWellIsFinishedAlthoughItsLastCallIsDropped() throws Exception {
        Command run = cluster.knotwork("run", program.jar(), "leave", dir);
        awaitMarks(dir, "slow", 1);
        Snippets.release(run);
        run.await().output();

        assertThat(cluster.knotwork("attach", ended().id()).await().output()).contains("is finished");
    }

    @Test
    void aRunThatVerifyFindsImpureIsFailed() throws Exception {
        UserProgram impure = program("""
                @Knot static long process() { return Probe.pid(); }

                public static void main(String[] args) { process(); }
                """);

        assertThat(cluster.knotwork("run", "--verify", impure.jar()).await().status())
                .isEqualTo(3);

        assertThat(ended().state()).isEqualTo(State.FAILED);
    }

    @Test
    void aRunWhoseClientWasKilledIsAbandonedUntilItIsCancelled() throws Exception {
        try (Command _ = cluster.knotwork("run", program.jar(), "wait", dir)) {
            awaitMarks(dir, "called", 1);
        }
        String id = ended().id();

        Command.Result attach = cluster.knotwork("attach", id).await();

        assertThat(attach.out()).contains("is abandoned");
        assertThat(attach.status()).isOne();
        assertThat(cluster.knotwork("cancel", id).await().output()).contains("is cancelled");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            cluster.call(() -> 1 / one)                       | FINISHED
            cluster.call(() -> 1 / (one - 1))                 | FAILED
            cluster.submit(() -> 1 / (one - 1))               | FAILED
            cluster.map(List.of(1, 0), n -> one / n)          | FAILED
            Math.floorDiv(1, cluster.call(() -> one - 1))     | FAILED
            cluster.call(() -> one); System.exit(0)           | ABANDONED
            """)
    void aJavaClientSaysHowItsRunEnded(String statements, State expected) throws Exception {
        UserProgram client = program("""
                public static void main(String[] args) {
                    int one = args.length + 1;
                    try (Cluster cluster = Cluster.connect()) { %s; }
                }""".formatted(statements));

        Snippets.client(cluster, client).await();

        assertThat(ended().state()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            try { fail(); } finally { cluster.close(); }                      | FAILED
            try (Desk _ = new Desk(cluster)) { fail(); }                      | FAILED
            try { fail(); } catch (RuntimeException _) { cluster.close(); }   | FINISHED
            try (cluster) { try { fail(); } catch (RuntimeException _) {} }   | FINISHED
            """)
    void aJavaClientHasFailedIfAnExceptionClosesItsCluster(String statements, State expected) throws Exception {
        UserProgram client = program("""
                record Desk(Cluster cluster) implements AutoCloseable { public void close() { cluster.close(); } }

                static void fail() { throw new IllegalStateException(); }

                public static void main(String[] args) {
                    Cluster cluster = Cluster.connect();
                    cluster.call(() -> 1);
                    %s
                }""".formatted(statements));

        Snippets.client(cluster, client).await();

        assertThat(ended().state()).isEqualTo(expected);
    }

    @Test
    void aJavaClientHasFailedIfAHookClosesItsClusterAfterAnException() throws Exception {
        UserProgram client = program("""
                public static void main(String[] args) {
                    Cluster cluster = Cluster.connect();
                    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
                    cluster.call(() -> 1);
                    throw new IllegalStateException();
                }""");

        assertThat(Snippets.client(cluster, client).await().err())
                .contains("Exception in thread \"main\" java.lang.IllegalStateException");

        assertThat(ended().state()).isEqualTo(State.FAILED);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            with model: pass                        | FINISHED
            pass                                    | FINISHED
            with model: model.call("Main.picky", 0) | FAILED
            with model: 1 / 0                       | FAILED
            with model: raise GeneratorExit         | FINISHED
            1 / 0                                   | FAILED
            with model: sys.exit(1)                 | FAILED
            sys.exit(1)                             | FAILED
            raise SystemExit(10)                    | FAILED
            sys.exit(0)                             | FINISHED
            import pickle; pickle.dumps(sys.exit)   | FINISHED
            with suppress(SystemExit): sys.exit(1)  | FINISHED
            os.kill(os.getpid(), 9)                 | ABANDONED
            """)
    void pythonSaysHowItsRunEnded(String statement, State expected) throws Exception {
        assertThat(stateAfterPython(statement)).isEqualTo(expected);
    }

    private State stateAfterPython(String statement) throws Exception {
        String script = """
                import os, sys
                from contextlib import suppress
                sys.path.insert(0, "../../python")
                import knotwork
                model = knotwork.Program(sys.argv[1], command=sys.argv[2:])
                model.call("Main.picky", 1)
                """;

        Command.start(cluster.environment(), "python3", "-B", "-c", script + statement, program.jar(), Jvm.command())
                .await();

        return ended().state();
    }

    private Status.Run ended() {
        List<Status.Run> own = await().atMost(Command.LIMIT)
                .ignoreExceptions()
                .until(
                        () -> runs().filter(run -> !earlier.contains(run.id())).toList(),
                        runs -> runs.stream()
                                .noneMatch(run -> run.state() == State.RUNNING || run.state() == State.DETACHED));
        assertThat(own).hasSize(1);
        return own.getFirst();
    }

    private static Stream<Status.Run> runs() throws IOException {
        return Stream.of(cluster.query(Status.Run[].class, "runs"));
    }
}
