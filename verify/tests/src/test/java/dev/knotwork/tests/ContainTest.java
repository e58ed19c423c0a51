package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.marks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The calls that are meant to pass a limit never end by themselves, and the others hardly compute. */
class ContainTest extends OnSharedCluster {
    private static final String PRICER = """
        record Trade(String dir, int id, String defect) {
            @Knot double own() { return pv(this); }
            Trade with(String other) { return new Trade(dir, id, other); }
        }
        static double recurse(double x) { return recurse(x + 1) + 1; }
        @Knot static double basket(Trade trade) { return pv(trade); }
        @Knot static double pv(Trade trade) {
            if (!trade.defect().equals("assertion")) mark(trade.dir(), "pv" + trade.id());
            double x = trade.id() + 2;
            switch (trade.defect()) {
                case "exception" -> throw new IllegalArgumentException("no fixing");
                case "assertion" -> throw new AssertionError("negative variance");
                case "overflow" -> x = recurse(x);
                case "caught" -> { try { x = recurse(x); } catch (StackOverflowError e) { throw e; } }
                case "fallback" -> { try { x = recurse(x); } catch (StackOverflowError e) { x = 0; } }
                case "careful" -> { try { x = basket(trade.with("overflow")); } catch (RuntimeException e) { x = 0; } }
                case "careless" -> { try { x = basket(trade.with("overflow")); } catch (StackOverflowError e) { x = 0; } }
                case "hang" -> { while (x > 0) x = Math.sqrt(x); }
                case "memory" -> x = new double[2_000_000_000].length;
                case "cycle" -> x = basket(trade);
                case "exit" -> System.exit(3);
                case "sleep" -> work(2500);
                case "clock" -> x = System.nanoTime();
                case "gated" -> { mark(trade.dir(), "begun"); while (!Probe.exists(trade.dir(), "open")) work(20); }
                default -> {}
            }
            return x;
        }
        @Knot static List<Contained<Double>> book(List<Trade> trades) {
            List<Contained<Double>> all = new ArrayList<>();
            for (Trade trade : trades) {
                int seconds = List.of("hang", "sleep").contains(trade.defect()) ? 1 : 600;
                all.add(Knotwork.contain(() -> pv(trade), java.time.Duration.ofSeconds(seconds)));
            }
            return all;
        }
        @Knot static String desk(List<Trade> trades) { return book(trades).toString(); }
        static List<Trade> trades(String[] args) {
            return IntStream.range(1, args.length).mapToObj(i -> new Trade(args[0], i, args[i])).toList();
        }
        """;
    private static final String NIGHT =
            PRICER + "public static void main(String[] args) { System.out.println(desk(trades(args))); }";

    @Test
    void eachDefectEndsAsInPlainJavaAndIsKeptAndListedThroughSavedParents() throws Exception {
        UserProgram program = program(NIGHT);
        Object[] defects = {"none", "exception", "assertion", "overflow", "caught", "hang", "cycle", "careful", "none"};
        String plain = program.plainOutput(Files.createDirectory(dir.resolve("plain")), List.of(defects));

        Command.Result first = run(program, defects);
        long tries = marks(dir, "pv4");
        Command.Result second = run(program, defects);

        assertThat(first.output()).isEqualTo(plain).contains("StackOverflowError", "TimeoutException", "no fixing");
        assertThat(second.output()).isEqualTo(plain);
        assertThat(tries).isGreaterThanOrEqualTo(2).isEqualTo(marks(dir, "pv4"));
        assertThat(List.of(first.err(), second.err()))
                .allSatisfy(err -> assertThat(err)
                        .contains(
                                "rest on 7 contained failures", "id=4, defect=\"overflow\"]: java.lang.StackOverflow"));
        String name = matches(second.err(), "(?s)\"exception\".*?(\\w{32}\\.contained)")
                .getFirst();
        Command.Result replayed =
                cluster.knotwork("replay", program.jar(), name).await();
        assertThat(replayed.out()).contains("\"exception\"");
        assertThat(replayed.err()).contains("IllegalArgumentException: no fixing");

        String id = matches(second.err(), "Run (\\w{16})").getFirst();
        assertThat(cluster.knotwork("attach", id).await().output()).contains("rest on contained failures: 7 or more");
        assertThat(cluster.knotwork("inspect", "--run", id, "--child", "0,0,5")
                        .await()
                        .output())
                .contains("contained java.util.concurrent.TimeoutException", "its body is not run again");
    }

    @Test
    void aFullHeapAnExitAndTheRunsLimitAreContained() throws Exception {
        UserProgram program = program(PRICER + """
            public static void main(String[] args) {
                for (Trade trade : trades(args)) System.out.println(Knotwork.contain(() -> basket(trade)).reason());
            }
            """);

        Command.Result night = cluster.knotwork("run", "--call-limit=2s", program.jar(), dir, "memory", "exit", "hang")
                .await();

        assertThat(night.output().lines())
                .containsExactly(
                        "java.lang.OutOfMemoryError",
                        "java.lang.VirtualMachineError",
                        "java.util.concurrent.TimeoutException");
    }

    @Test
    void itIsNotKeptUnderTheFunctionsKeyAndADropOrAnEditTriesAgain() throws Exception {
        String main = """
            public static void main(String[] args) {
                List<Trade> trades = trades(args);
                System.out.println(args.length > 2 ? pv(trades.get(0)) : desk(trades));
            }
            """;
        UserProgram program = program(PRICER + main);
        assertThat(run(program, "overflow").output()).contains("Failure");
        long once = marks(dir, "pv1");

        assertThat(run(program(PRICER.replace("toString()", "toString() + 1") + main), "overflow")
                        .output())
                .contains("Failure");
        assertThat(marks(dir, "pv1")).isEqualTo(once);

        Command.Result bare = run(program, "overflow", "bare");
        assertThat(bare.status()).isNotZero();
        assertThat(bare.err()).contains("StackOverflowError").doesNotContain("contained");

        long before = marks(dir, "pv1");
        cluster.knotwork("drop", "Main.pv").await().output();
        assertThat(run(program, "overflow").output()).contains("Failure");
        assertThat(marks(dir, "pv1")).isGreaterThan(before);

        Command.Result mended = run(program(PRICER.replace("recurse(x + 1) + 1", "x") + main), "overflow");
        assertThat(mended.output()).contains("Value[value=3.0]");
        assertThat(mended.err()).doesNotContain("contained");
    }

    @Test
    void aCallThatWaitsIsNotOverItsLimitAndARefusalIsNotContained() throws Exception {
        UserProgram program = program(NIGHT);

        assertThat(run(program, "sleep").output()).contains("Value[value=3.0]");
        Command.Result refused = run(program, "clock");
        assertThat(refused.status()).isNotZero();
        assertThat(refused.err()).contains("KnotworkException").doesNotContain("contained");
    }

    @Test
    void aFallbackFromAnOverflowIsRefusedSincePlainJavaHasNoFailure() throws Exception {
        UserProgram program = program(NIGHT);

        for (String defect : List.of("fallback", "careless")) {
            Command.Result refused = run(program, defect);
            assertThat(refused.status()).isNotZero();
            assertThat(refused.err())
                    .contains("Main.pv(Trade) caught java.lang.StackOverflowError", "Let the error pass");
        }
    }

    @Test
    void callsRunSideBySideAndNeitherACancelNorALostWorkerIsContained() throws Exception {
        UserProgram program = program(NIGHT);
        try (Command cancelled = cluster.knotwork("run", program.jar(), dir, "gated", "gated", "gated")) {
            Snippets.awaitMarks(dir, "begun", 3);
            cancelled.process().toHandle().destroy();
            cancelled.await();
        }
        Files.createFile(dir.resolve("open"));
        assertThat(run(program, "gated", "gated", "gated").output()).doesNotContain("Failure");

        Path other = Files.createDirectory(dir.resolve("other"));
        Command night = cluster.knotwork("run", program.jar(), other, "gated", "gated", "gated");
        Snippets.awaitMarks(other, "begun", 3);
        cluster.kill("worker-1");
        Files.createFile(other.resolve("open"));
        cluster.restart();

        assertThat(night.await().output()).contains("Value[value=3.0], Value[value=4.0], Value[value=5.0]");
    }

    @Test
    void anySupplierIsContainedAnywhere() throws Exception {
        UserProgram program = program(PRICER + """
            record Pricing(Trade trade) implements java.util.function.Supplier<Double> {
                public Double get() { return pv(trade); }
                Contained<Double> twice() { return Knotwork.contain(() -> 2 * get()); }
            }
            static <T> Contained<T> safely(java.util.function.Supplier<T> work) { return Knotwork.contain(work); }
            @Knot(acceptFirstAnswer = true) static double door(Trade trade) { return pv(trade); }
            @Knot(acceptFirstAnswer = true) static boolean within(Trade trade) { return Knotwork.contain(() -> pv(trade)).failed(); }
            @Knot static int[] same(int[] numbers) { return numbers; }
            static class Size { int get() { return 1; } }
            static class Endless extends Size { int get() { return (int) recurse(0); } }
            @Knot static int twice(int size) { return 2 * size; }
            static final Object LOCK = new Object();
            static List<Object> forms(List<Trade> trades) {
                List<Object> all = new ArrayList<>();
                for (int i = 0; i <= trades.size(); i++) {
                    int at = i;
                    all.add(Knotwork.contain(() -> pv(trades.get(at))).failed());
                }
                for (Trade trade : trades) {
                    all.add(Knotwork.contain(trade::own));
                    all.add(Knotwork.contain(new Pricing(trade)));
                    all.add(new Pricing(trade).twice());
                    all.add(safely(() -> pv(trade)));
                    all.add(Knotwork.contain(() -> door(trade)));
                    all.add(within(trade));
                    all.add(Knotwork.contain(() -> Knotwork.contain(() -> basket(trade))));
                    all.add(Knotwork.contain(() -> trade.id() > 1 ? recurse(0) : 1));
                    all.add(Knotwork.contain(() -> Knotwork.map(List.of(trade), each -> basket(each))));
                }
                all.add(Knotwork.map(trades, trade -> Knotwork.contain(() -> pv(trade))));
                Size size = new Endless();
                all.add(Knotwork.contain(() -> twice(size.get())));
                int[] numbers = {1};
                all.add(Knotwork.contain(() -> same(numbers)).value() == numbers);
                return all;
            }
            @Knot static String onWorker(List<Trade> trades) {
                synchronized (LOCK) {
                    System.out.print(Knotwork.contain(() -> 3 * basket(trades.get(1))).failed() ? "" : "sound");
                }
                return forms(trades).toString();
            }
            public static void main(String[] args) {
                System.out.println(forms(trades(args)) + "\\n" + onWorker(trades(args)));
            }
            """);

        assertThat(run(program, "none", "overflow").output()).isEqualTo(program.plainOutput(dir, "none", "overflow"));
    }

    @Test
    void aClientListsThemAndOnlyFreeingFirstAnswersTriesAgain() throws Exception {
        UserProgram program = program(PRICER + """
            public static void main(String[] args) {
                List<Trade> trades = List.of(new Trade(System.getProperty("dir"), 1, "overflow"));
                try (var cluster = Cluster.at(System.getenv("KNOTWORK_CLUSTER")).connect()) {
                    System.out.println(cluster.call(() -> desk(trades) + "."));
                }
            }
            """);
        assertThat(Snippets.client(cluster, program, "-Ddir=" + dir).await().err())
                .contains("rest on 1 contained failure:", "\"overflow\"", "knotwork replay JAR");
        long once = marks(dir, "pv1");

        cluster.knotwork("forget", "--older-than", "0s").await().output();
        assertThat(Snippets.client(cluster, program, "-Ddir=" + dir).await().err())
                .contains("\"overflow\"");
        assertThat(marks(dir, "pv1")).isEqualTo(once);

        cluster.knotwork("forget", "--older-than", "0s", "--first-answers")
                .await()
                .output();
        assertThat(Snippets.client(cluster, program, "-Ddir=" + dir).await().output())
                .contains("Failure");
        assertThat(marks(dir, "pv1")).isGreaterThan(once);
    }

    private Command.Result run(UserProgram program, Object... defects) throws Exception {
        return cluster.knotwork("run", program.jar(), dir, List.of(defects)).await();
    }

    private static List<String> matches(String text, String pattern) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map((MatchResult found) -> found.group(1))
                .toList();
    }
}
