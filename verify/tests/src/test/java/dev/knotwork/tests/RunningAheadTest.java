package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing but speed shows that {@code map}, {@code fork} and looking ahead run code before its turn. */
class RunningAheadTest {
    private static final long SEED = Long.getLong("knotwork.seed", 22);

    /** Each kind of state gets so many programs, in {@code main} and again in a function. */
    private static final int EACH = Command.FULL ? 24 : 4;

    /** What an item does. CHANGE is an int with a side effect, and a call for the item {@code bad} throws. */
    private static final List<String> ITEMS = List.of(
            "f(id, i + CHANGE, bad == i)",
            "f(id, i + CHANGE, bad == i) + 1",
            "f(id, i, bad == i) + CHANGE",
            "f(id, f(id, i, false) + CHANGE, bad == i)",
            "f(id, i + (i % 3 == 2 ? CHANGE : 0), bad == i)",
            "f(id, i, false) + (i == 1 ? CHANGE : 0) + check(bad == i)",
            "f(id, i + CHANGE + check(bad == i), false)",
            "Knotwork.map(List.of(0, 1), j -> f(id, i + j, bad == i) + CHANGE).getLast()",
            "Knotwork.fork(() -> f(id, i + CHANGE, bad == i)).join()");

    private static final List<String> LOOPS = List.of(
            "out.addAll(Knotwork.map(items, i -> ITEM));",
            "Function<Integer, Integer> each = i -> ITEM; out.addAll(Knotwork.map(items, each));",
            "Knotwork.map(items, i -> out.add(ITEM));",
            "for (int i : items) { out.add(ITEM); }",
            "List<Fork<Integer>> forks = new ArrayList<>(); for (int i : items) { forks.add(Knotwork.fork(() -> ITEM)); }"
                    + " for (var fork : forks) { out.add(fork.join()); }");

    @SuppressWarnings("NullAway.Init")
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--coordinators=1", "--workers=2", "--slots=2", "--worker-heap=384m");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void composedProgramsGivePlainJavasValuesOutputAndEffects(@TempDir Path dir) throws Exception {
        List<String> cases = compose(new Random(SEED));
        UserProgram program = programOf(cases);
        Map<Integer, String> plain = Cases.split(program.plainOutput(Files.createDirectory(dir.resolve("plain"))));
        assertThat(plain).hasSameSizeAs(cases);
        assertThat(plain.values()).anyMatch(text -> text.contains("bad item")).anyMatch(text -> !text.contains("bad"));

        Map<Integer, String> clustered = Cases.split(cluster.run(program, Files.createDirectory(dir.resolve("run"))));
        assertSoftly(softly -> plain.forEach((number, expected) -> softly.assertThat(clustered.get(number))
                .as("seed %d: %s", SEED, cases.get(number))
                .isEqualTo(expected)));
    }

    /** Each never ends, or fails, if work that plain Java does not reach is waited for or keeps its slot. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "rejected",
                "checked",
                "stale",
                "helper",
                "cycle",
                "deep",
                "fed",
                "threads",
                "early-read",
                "memory"
            })
    void workThatIsNeverReachedChangesNothing(String kind, @TempDir Path dir) throws Exception {
        UserProgram program = UserProgram.named("Unreached");
        assertThat(cluster.run(program, kind, dir)).isEqualTo(program.plainOutput(kind, dir));
    }

    @ParameterizedTest
    @ValueSource(strings = {"loop", "pool"})
    void aLoopThrowsAlthoughItsLaterCallsFillTheWindow(String kind) throws Exception {
        UserProgram program = Snippets.program("""
                @Knot static int value(String kind, int trade) {
                    for (long step = 0; trade > 0 || step < 100; step++) work(20);
                    if (trade == 0) throw new IllegalArgumentException();
                    return trade;
                }
                public static void main(String[] args) throws Exception {
                    String kind = args[0];
                    ExecutorService pool = Executors.newFixedThreadPool(1);
                    int total = 0;
                    try {
                        if (kind.equals("loop")) for (int i = 0; i < 20_000; i++) total += value(kind, i);
                        for (var each : upTo(20_000).stream().map(i -> pool.submit(() -> value(kind, i))).toList()) total += each.get();
                    } catch (IllegalArgumentException | ExecutionException e) {
                        System.out.print("failed at " + total);
                    } finally {
                        pool.shutdownNow();
                    }
                }
                """);
        assertThat(cluster.run(program, kind)).isEqualTo("failed at 0");
    }

    @Test
    void endlessLambdasDoNotKeepEveryCarrierFromTheFirstItem() throws Exception {
        UserProgram program = Snippets.program("""
                @Knot static int next(int n) { return n + 1; }
                public static void main(String[] args) {
                    int[] step = {next(-1)};
                    System.out.print(Knotwork.map(upTo(4), i -> {
                        if (i == 0) step[0] = next(0);
                        int total = 0;
                        while (total < i) total += step[0];
                        return total;
                    }));
                }
                """);
        Map<String, String> environment = new HashMap<>(cluster.environment());
        environment.put("JDK_JAVA_OPTIONS", "-Djdk.virtualThreadScheduler.parallelism=1");

        try (Command run = Command.knotwork(environment, "run", program.jar())) {
            assertThat(run.await().output()).isEqualTo("[0, 1, 2, 3]");
        }
    }

    /** The first call of each shape ends only once the last has begun. */
    @Test
    void theCommonShapesStayParallel(@TempDir Path dir) throws Exception {
        UserProgram program = UserProgram.using(Snippets.signals(), "Abreast", UserProgram.sourceOf("Abreast"));

        assertThat(cluster.run(program, dir).lines()).hasSize(14).allMatch(line -> line.endsWith(" parallel"));
    }

    private static List<String> compose(Random random) throws IOException {
        List<String> cases = new ArrayList<>();
        for (String line : Cases.named("ahead")) {
            String[] parts = line.split(" \\| ", -1);
            List<String> items = new ArrayList<>(ITEMS);
            for (String place : parts[0].equals("main") ? List.of("") : List.of("", "@Knot")) {
                Collections.shuffle(items, random);
                for (int i = 0; i < EACH; i++) {
                    // The first two are maps, which run ahead in the most ways.
                    String loop = LOOPS.get(i < 2 ? 0 : random.nextInt(LOOPS.size()));
                    String item = items.get(i % items.size()).replace("CHANGE", "(" + parts[3] + ")");
                    cases.add("""
                            %s
                            %s static String run(int id, String file) throws Exception {
                                int bad = %d; List<Integer> items = new ArrayList<>(List.of(0, 1, 2, 3, 4, 5)); List<Object> out = new ArrayList<>();
                                %s
                                try { %s } catch (RuntimeException e) { out.add(e instanceof KnotworkException ? e : e.getClass() + " " + e.getMessage()); }
                                return out + " " + %s;
                            }""".formatted(
                            parts[1], place, random.nextInt(10), parts[2], loop.replace("ITEM", item), parts[4]));
                }
            }
        }
        return cases;
    }

    private static UserProgram programOf(List<String> cases) throws IOException {
        StringBuilder classes = new StringBuilder();
        StringBuilder calls = new StringBuilder();
        for (int i = 0; i < cases.size(); i++) {
            classes.append("class Case%d extends Tools { %s }\n".formatted(i, cases.get(i)));
            calls.append(
                    "System.out.println(\"@@%1$d\"); System.out.println(Case%1$d.run(%1$d, args[0] + \"/%1$d\"));\n"
                            .formatted(i));
        }
        return UserProgram.ofSource("Main", Cases.IMPORTS + """
                import java.io.*;
                import java.net.*;
                import java.nio.ByteBuffer;
                import java.nio.channels.*;
                import java.nio.file.*;
                import java.util.concurrent.locks.*;

                class Tools {
                    interface Act { void run() throws Exception; }
                    static int act(Act act) { return get(() -> { act.run(); return 1; }); }
                    static int get(Callable<Integer> act) {
                        try { return act.call(); } catch (RuntimeException e) { throw e; } catch (Exception e) { throw new AssertionError(e); }
                    }
                    static int orElse(IntSupplier value) { try { return value.getAsInt(); } catch (Throwable any) { return -1; } }
                    static int check(boolean bad) { if (bad) throw new IllegalStateException("bad item"); return 0; }
                    /** Later items tend to finish first. */
                    @Knot static int f(int id, int n, boolean bad) { LockSupport.parkNanos(n %% 3 == 0 ? 5_000_000 : 0); return 3 * n + check(bad); }
                }
                %s
                public class Main { public static void main(String[] args) throws Exception { %s } }
                """.formatted(classes, calls));
    }
}
