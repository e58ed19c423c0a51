package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.cli.local.Jvm;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import probe.Probe;

/** What was made from a dropped or forgotten result goes with it, or is refused. No other first answer goes. */
class DependantsTest extends OnSharedCluster {
    @Test
    void aDropEndsOnlyTheFirstAnswersThatSurelyCalledTheFunction() throws Exception {
        UserProgram program = program("""
                static long parse(String text) { return Long.parseLong(text); }
                @Knot static long parse(long packed) { return packed; }
                static long draw() { return new Random().nextLong(); }

                @Knot(acceptFirstAnswer = true) static long namesake() { return parse("" + draw()); }
                @Knot(acceptFirstAnswer = true) static long branch(boolean calls) { return calls ? parse(1) : draw(); }
                @Knot(acceptFirstAnswer = true) static long items(int count) { return draw() + Knotwork.map(upTo(count), i -> parse(i)).size(); }
                @Knot(acceptFirstAnswer = true) static Object reflected() throws Exception {
                    return Main.class.getDeclaredMethod("parse", long.class).invoke(null, draw());
                }
                @Knot(acceptFirstAnswer = true) static long always(boolean up) { return parse(up ? draw() : -draw()); }

                public static void main(String[] args) throws Exception {
                    for (var call : List.<java.util.concurrent.Callable<Object>>of(
                            () -> namesake(), () -> branch(false), () -> items(0), () -> reflected(), () -> always(true))) {
                        try { System.out.println(call.call()); }
                        catch (KnotworkException e) { System.out.println(e.getMessage().contains("drop --keep") ? "refused" : e); }
                    }
                }
                """);
        List<String> first = cluster.run(program).lines().toList();
        cluster.knotwork("drop", "Main.parse").await().output();

        List<String> second = cluster.run(program).lines().toList();
        assertThat(second).startsWith(first.getFirst(), "refused", "refused", "refused");
        assertThat(second.getLast()).matches("-?\\d+").isNotEqualTo(first.getLast());

        cluster.knotwork("drop", "--keep", "Main.branch").await().output();
        assertThat(cluster.run(program).lines()).startsWith(first.get(0), first.get(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"Equities.price", "Priced.price"})
    void aDropTakesAnInheritedOrOverriddenName(String name) throws Exception {
        UserProgram program = program("""
                interface Priced { long price(); }
                abstract static class Feed implements Priced { @Knot public long price() { return Probe.randomLong(); } }
                static final class Equities extends Feed {}

                public static void main(String[] args) { System.out.println(new Equities().price()); }
                """);
        String first = cluster.run(program);
        cluster.knotwork("drop", name).await().output();

        assertThat(cluster.run(program)).isNotEqualTo(first);
    }

    @Test
    void noCacheOnAWorkerServesAFreedFirstAnswer() throws Exception {
        UserProgram program = program("""
                @Cache static final Map<Integer, Long> SHOCKS = new java.util.concurrent.ConcurrentHashMap<>();

                @Knot(acceptFirstAnswer = true) static long shock() { return new Random().nextLong(); }

                @Knot static long value(String trade) {
                    if (SHOCKS.get(0) == null) SHOCKS.put(0, shock());
                    return SHOCKS.get(0);
                }

                public static void main(String[] args) { System.out.print(shock() == value(args[0])); }
                """);
        assertThat(cluster.run(program, "first")).isEqualTo("true");
        cluster.knotwork("forget", "--first-answers", "--older-than=0s").await().output();

        assertThat(cluster.run(program, "second")).isEqualTo("true");
    }

    @Test
    void neitherACallNorAMainMixesAFreedFirstAnswerWithItsSuccessor(@TempDir Path dir) throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static long rate() { return new Random().nextLong(); }
                @Knot static long hedge(String dir, String way, long position) {
                    Probe.mark(dir, "hedging");
                    Probe.await(dir, "forgotten");
                    return position | 1;
                }
                @Knot static long leg(long amount) { return amount == 0 ? 0 : rate(); }
                @Knot static long net(String dir) { long position = leg(2); return position - leg(hedge(dir, "call", position)); }

                public static void main(String[] args) {
                    String dir = args[0];
                    if (args[1].equals("call")) {
                        System.out.print(net(dir));
                    } else {
                        long position = leg(4);
                        System.out.print(position - leg(hedge(dir, "main", position) + 2));
                    }
                }
                """);
        try (TestCluster own = TestCluster.start("--coordinators=1", "--workers=1", "--slots=4")) {
            List<Command> runs = List.of(
                    own.knotwork("run", program.jar(), dir, "call"), own.knotwork("run", program.jar(), dir, "main"));
            Snippets.awaitMarks(dir, "hedging", 2);

            own.knotwork("forget", "--first-answers", "--older-than=0s").await().output();
            Probe.save("" + dir, "forgotten", "");

            for (Command run : runs) {
                assertThat(run.await().err()).contains("could mix old and new");
            }
            assertThat(own.run(program, dir, "call")).isEqualTo("0");
        }
    }

    @Test
    void norDoesOneMapOfAClientOrOfPython() throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static long rate() { return new Random().nextLong(); }
                @Knot static long leg(int sign) { return sign * rate(); }
                public static void main(String[] args) {
                    try (Cluster cluster = Cluster.connect()) {
                        try {
                            cluster.map(() -> List.of(1, -1).iterator(), (Integer sign) -> leg(sign), (_, _) -> IO.readln("waiting "));
                        } catch (KnotworkException e) {
                            System.out.println(e.getMessage());
                        }
                        System.out.print(cluster.map(List.of(1, -1), sign -> leg(sign)).stream().reduce(0L, Long::sum));
                    }
                }
                """);
        String script = """
                import knotwork, sys
                def signs():
                    yield 1
                    print("waiting ", end="", flush=True)
                    sys.stdin.read()
                    yield -1
                with knotwork.Program(sys.argv[1], command=sys.argv[2:]) as model:
                    model.call("Main.leg", 1)
                    try:
                        model.map("Main.leg", signs())
                    except Exception as e:
                        print(e)
                    print(sum(model.map("Main.leg", [1, -1])), end="")
                """;
        try (TestCluster own = TestCluster.start("--coordinators=1", "--workers=1", "--slots=4");
                Command java = Snippets.clientAlone(own, program);
                Command python = Command.start(
                        own.environment(),
                        "env",
                        "PYTHONPATH=../../python",
                        "python3",
                        "-B",
                        "-c",
                        script,
                        program.jar(),
                        Jvm.command())) {
            await().atMost(Command.LIMIT).until(() -> (java.outSoFar() + python.outSoFar()).equals("waiting waiting "));

            own.knotwork("forget", "--first-answers", "--older-than=0s").await().output();

            for (Command client : List.of(java, python)) {
                Snippets.release(client);
                assertThat(client.await().out())
                        .contains("this map has used, so it could mix")
                        .endsWith("\n0");
            }
        }
    }

    /** An ordinary draw between two first answers would be made again, while the upper one kept the old draw. */
    @Test
    void aForgetThatFreesNothingChangesNothingBetweenTwoFirstAnswers() throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static double price(String name) { return Math.random(); }
                @Knot static double simulated(String name, boolean seeds) {
                    return price(name) + (seeds ? new Random(1) : new Random()).nextDouble();
                }
                @Knot(acceptFirstAnswer = true) static double sold(String name, boolean seeds) { return simulated(name, seeds); }

                public static void main(String[] args) {
                    for (boolean seeds : new boolean[] {true, false}) {
                        try { System.out.println(sold(args[0], seeds) + " " + simulated(args[0], seeds)); }
                        catch (KnotworkException e) { System.out.println(e.getMessage().contains("seed") ? "refused" : e); }
                    }
                }
                """);
        // On the shared cluster, another test's later cut would make this forget keep first answers.
        try (TestCluster fresh = TestCluster.start("--coordinators=1", "--shards=1", "--workers=1", "--slots=2")) {
            String before = fresh.run(program, dir);
            fresh.knotwork("forget", "--first-answers", "--older-than=30d")
                    .await()
                    .output();

            assertThat(fresh.run(program, dir)).isEqualTo(before).matches("([\\d.]+) \\1\nrefused\n");
        }
    }

    /** No age is sure to fall between two runs. So a round counts only if the newer run's first result has stayed. */
    @Test
    void aNewerParentDoesNotOutlastAChildThatWouldNowDiffer() throws Exception {
        String source = """
                @Knot static double witness(String name) { return Probe.random(); }
                @Knot static double total(String name) { return Knotwork.map(List.of(name, name), it -> passed(it)).get(1); }
                @Knot(acceptFirstAnswer = true) static double fixing(String name) { return Math.random(); }
                @Knot static double passed(String name) { return fixing(name); }
                @Knot(acceptFirstAnswer = true) static double booked(String name) { return passed(name); }

                public static void main(String[] args) {
                    String old = "old" + args[0], young = "young" + args[0];
                    if (args.length == 1) {
                        System.out.print(fixing(old));
                        return;
                    }
                    System.out.println(witness(args[0]));
                    System.out.println(booked(young));
                    System.out.println(total(old) == fixing(old));
                    try { System.out.println(booked(old)); } catch (KnotworkException e) { System.out.println(e.getMessage()); }
                }
                """;
        UserProgram otherBuild = program(source);
        UserProgram program =
                LastingAnswersTest.withResource(program(source), "META-INF/knotwork/caches", "org.Curve.loaded\n");
        for (int gap = 4; ; gap *= 2) {
            String children = cluster.run(program, gap);
            long between = System.nanoTime();
            Thread.sleep(Duration.ofSeconds(gap));
            List<String> before = cluster.run(program, gap, "parents").lines().toList();
            assertThat(cluster.run(otherBuild, gap)).isEqualTo(children);
            long age = Duration.ofNanos(System.nanoTime() - between).toSeconds();
            cluster.knotwork("forget", "--first-answers", "--older-than=" + age + "s")
                    .await()
                    .output();

            List<String> after = cluster.run(program, gap, "parents").lines().toList();
            assertThat(after.get(2)).isEqualTo("true");
            assertThat(cluster.run(program, gap)).isEqualTo(cluster.run(otherBuild, gap));
            if (after.getFirst().equals(before.getFirst())) {
                assertThat(after.get(1)).isEqualTo(before.get(1));
                assertThat(after.getLast()).contains("drop --keep Main.booked");
                cluster.knotwork("drop", "--keep", "Main.booked").await().output();
                assertThat(children)
                        .endsWith(cluster.run(program, gap, "parents")
                                .lines()
                                .toList()
                                .getLast());
                return;
            }
        }
    }
}
