package dev.knotwork.tests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.Knot;
import dev.knotwork.guard.jdk.ClassLocation;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** A function has no clock and no chance. It may time itself for a log, and draw from a seed. */
class ClocksAndChanceTest extends OnSharedCluster {
    private static final String IMPORTS = Cases.IMPORTS + """
            import java.io.*;
            import java.lang.invoke.*;
            import java.security.*;
            import java.time.*;
            import java.util.random.*;
            """;

    /** A method reference that another thread runs has no line on that thread's stack. */
    private static final String PLACE = "at Case\\d+(\\S+Main.java:\\d+|\\$\\$Lambda)";

    @Test
    void eachUseIsRefusedWithItsLineOrGivesPlainJavasAnswer() throws Exception {
        check("readings", List.of());
    }

    @Test
    void soIsEachUseThroughALibrary() throws Exception {
        List<Path> jars = new ArrayList<>();
        for (String artifact : List.of("guava", "failureaccess", "commons-math3")) {
            jars.add(UserProgram.library(artifact).jar().toAbsolutePath());
        }
        for (String name : List.of(
                "ch.qos.logback.classic.LoggerContext",
                "ch.qos.logback.core.Appender",
                "org.slf4j.Logger",
                "com.github.benmanes.caffeine.cache.Caffeine",
                "com.fasterxml.jackson.annotation.JsonValue",
                "com.fasterxml.jackson.core.JsonFactory",
                "com.fasterxml.jackson.databind.ObjectMapper")) {
            jars.add(ClassLocation.of(Class.forName(name)));
        }
        check("library-readings", jars);
    }

    @Test
    void aFunctionThatAcceptsItsFirstAnswerHasBothButItsCalleesAndThreadsDoNot() throws Exception {
        UserProgram program = Snippets.program("""
                static final Random SHARED = new Random();
                static class Late { static final double DRAWN = Math.random(); }
                @Knot static double plain() { return Math.random(); }
                @Knot(acceptFirstAnswer = true) static String door(String way) {
                    String all = System.nanoTime() + " " + SHARED.nextGaussian() + Math.random();
                    return all + switch (way) {
                        case "callee" -> plain();
                        case "thread" -> CompletableFuture.supplyAsync(Math::random, task -> new Thread(task).start()).join();
                        case "initializer" -> Late.DRAWN;
                        default -> 0;
                    };
                }
                public static void main(String[] args) {
                    for (String way : args) {
                        try { System.out.println(door(way)); } catch (Throwable e) { System.out.println(e); }
                    }
                }
                """);

        List<String> lines = cluster.run(program, "own", "own", "callee", "thread", "initializer")
                .lines()
                .toList();

        assertThat(lines.get(0)).isEqualTo(lines.get(1)).matches("-?\\d+ .*");
        assertThat(lines.get(2)).contains("Main.plain", "has no seed");
        assertThat(lines.get(3)).contains("has no seed on another thread");
        assertThat(lines.get(4)).contains("has no seed in a class initializer");
    }

    /** A judgement of each number would take half an hour. */
    @Test
    void randomBytesAreOneDraw() throws Exception {
        String printed = cluster.run(Snippets.program("""
                static int zeros(Random random) {
                    byte[] bytes = new byte[20_000_000];
                    for (int i = 0; i < 20; i++) random.nextBytes(bytes);
                    int zeros = 0;
                    for (byte each : bytes) zeros += each == 0 ? 1 : 0;
                    return zeros;
                }
                @Knot(acceptFirstAnswer = true) static int door() { return zeros(new Random()); }
                @Knot static int plain(boolean seeded) { return zeros(seeded ? new Random(1) : new Random()); }
                public static void main(String[] args) {
                    System.out.print((Math.abs(door() - 78_125) < 5000) + " " + (plain(true) == zeros(new Random(1))) + " ");
                    try { plain(false); } catch (KnotworkException e) { System.out.print(e.getMessage()); }
                }
                """));

        assertThat(printed).startsWith("true true").contains("has no seed");
    }

    @Test
    void onlyAFirstAnswerMayReturnAGeneratorThatHasNoSeed() throws Exception {
        String printed = cluster.run(Snippets.program(UserProgram.library("commons-math3"), """
                static org.apache.commons.math3.distribution.NormalDistribution made(long seed) {
                    var normal = new org.apache.commons.math3.distribution.NormalDistribution(5, 1);
                    if (seed > 0) normal.reseedRandomGenerator(seed);
                    return normal;
                }
                @Knot static org.apache.commons.math3.distribution.NormalDistribution fit(long seed) { return made(seed); }
                @Knot(acceptFirstAnswer = true) static org.apache.commons.math3.distribution.NormalDistribution kept() { return made(0); }
                public static void main(String[] args) {
                    System.out.print((fit(1).sample() == made(1).sample()) + " " + kept().getMean() + " ");
                    try { System.out.print(fit(0).sample()); } catch (KnotworkException e) { System.out.print(e.getMessage()); }
                }
                """));

        assertThat(printed).startsWith("true 5.0").contains("Well19937c has no seed");
    }

    @Test
    void aFirstAnswerThatHasDrawnBeforeMayNotLeaveADrawInACache() throws Exception {
        String printed = cluster.run(Snippets.program("""
                static class Shock {
                    private Double size;
                    Double size() { if (size == null) size = Math.random(); return size; }
                }
                static final Shock SHOCK = new Shock();
                @Knot(acceptFirstAnswer = true) static double door() { return Math.random() + SHOCK.size(); }
                public static void main(String[] args) {
                    try { System.out.print(door()); } catch (KnotworkException e) { System.out.print(e.getMessage()); }
                }
                """));

        assertThat(printed).contains("Main.door", "size");
    }

    @Test
    void aLogThatIsKeptInMemoryIsRefused() throws Exception {
        String printed = cluster.run(Snippets.program("""
                @Knot static String now() {
                    var text = new ByteArrayOutputStream();
                    var handler = new java.util.logging.StreamHandler(text, new java.util.logging.SimpleFormatter());
                    handler.publish(new java.util.logging.LogRecord(java.util.logging.Level.INFO, ""));
                    handler.flush();
                    return text.toString();
                }
                public static void main(String[] args) {
                    try { System.out.print(now()); } catch (KnotworkException e) { System.out.print("refused"); }
                }
                """));

        assertThat(printed).isEqualTo("refused");
    }

    private static void check(String table, List<Path> libraries) throws Exception {
        List<String> cases = Cases.named(table);
        StringBuilder classes = new StringBuilder();
        StringBuilder calls = new StringBuilder();
        for (int i = 0; i < cases.size(); i++) {
            String[] parts = cases.get(i).split(" \\| ", 3);
            classes.append("class Case%d { %s @Knot static Object f(int n) throws Throwable { %s } }%n"
                    .formatted(i, parts[1], parts[2]));
            calls.append("""
                    if (args.length == 0 || %b) {
                        System.out.print("@@%d ");
                        try { System.out.print(Case%2$d.f(7)); } catch (Throwable e) { for (; e != null; e = e.getCause()) System.out.print(e); }
                    }
                    """.formatted(parts[0].equals("ok"), i));
        }
        String source = IMPORTS + classes
                + "public class Main { public static void main(String[] args) throws Throwable {" + calls + "} }";
        String classPath =
                libraries.stream().map(jar -> File.pathSeparator + jar).collect(joining());
        UserProgram program = UserProgram.compile("Main", source, ClassLocation.of(Knot.class) + classPath)
                .withClassPath(libraries.stream().map(jar -> "" + jar.toUri()).collect(joining("\n  ")));

        Map<Integer, String> got = Cases.split(cluster.run(program));
        Map<Integer, String> plain = Cases.split(program.plainOutput("only the allowed"));

        SoftAssertions.assertSoftly(softly -> {
            for (int i = 0; i < cases.size(); i++) {
                String expected = cases.get(i).split(" \\| ", 2)[0];
                if (expected.equals("ok")) {
                    softly.assertThat(got.get(i)).as(cases.get(i)).isEqualTo(plain.get(i));
                } else {
                    softly.assertThat(got.get(i))
                            .as(cases.get(i))
                            .contains(expected, "acceptFirstAnswer")
                            .containsPattern(PLACE);
                }
            }
        });
    }
}
