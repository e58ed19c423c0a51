package dev.knotwork.tests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Functions that write to shared state, on a cluster. Each gives plain Java's answer or is refused, in every run. */
class SharedWritesTest {
    @Test
    void aWriteIsRefusedByNameAndNothingThatFollowedFromItIsSaved() throws Exception {
        List<String[]> cases =
                Cases.named("writes").stream().map(line -> line.split(" \\| ")).toList();
        UserProgram program = programOf(cases);
        Map<Integer, String> plain = Cases.split(program.plainOutput());
        assertThat(plain.values()).hasSameSizeAs(cases).noneMatch(answer -> answer.contains("Exception"));

        try (TestCluster cluster =
                TestCluster.start("--coordinators=1", "--workers=2", "--slots=2", "--worker-heap=512m")) {
            for (int run = 0; run < 2; run++) {
                Map<Integer, String> clustered = Cases.split(cluster.run(program));
                assertSoftly(softly -> plain.forEach((number, answer) -> {
                    String[] parts = cases.get(number);
                    var actual = softly.assertThat(clustered.get(number)).as(String.join(" | ", parts));
                    if (parts[0].equals("same")) {
                        actual.isEqualTo(answer);
                    } else {
                        actual.contains("KnotworkException", parts[0], "Main.java:");
                    }
                }));
            }
        }
    }

    @Test
    void oneErrorNamesAllOfALibrarysFieldsAndALargeInitializerIsChecked() throws Exception {
        UserProgram library = UserProgram.ofSource("org.vendor.Roots", """
                package org.vendor;
                public class Roots {
                    private static final java.util.Map<Integer, Double> KNOWN = new java.util.concurrent.ConcurrentHashMap<>();
                    private static int asked, inverted;
                    public static double of(int n) { asked++; return KNOWN.computeIfAbsent(n, Math::sqrt); }
                    public static double inverse(int n) { inverted++; return 1.0 / n; }
                    public static int uses() { return asked + inverted + KNOWN.size(); }
                }
                """);
        String stores =
                IntStream.range(0, 7000).mapToObj(i -> "all[" + i + "] = 1;").collect(joining());
        UserProgram program = UserProgram.using(library, "Main", """
                import dev.knotwork.*;
                import java.util.*;
                import org.vendor.Roots;
                class Own { static final double[] TABLE = new double[7000]; static { double[] all = TABLE; %1$s } }
                class Others { static { double[] all = Main.TABLE; %1$s } static int one() { return 1; } }
                public class Main {
                    static final double[] TABLE = new double[7000];
                    @Knot static double inverse(int n) { return Roots.inverse(n); }
                    @Knot static double root(int n) { return Roots.of(n) + Knotwork.map(List.of(1, 2), i -> inverse(i)).get(1); }
                    @Knot static int uses() { return Roots.uses(); }
                    @Knot static double own() { return Own.TABLE[5]; }
                    @Knot static double others() { return Others.one() * TABLE[5]; }
                    static void attempt(int number, java.util.function.Supplier<Object> code) {
                        System.out.println("@@" + number);
                        try { System.out.println(code.get()); } catch (KnotworkException e) { System.out.println(e); }
                    }
                    public static void main(String[] args) {
                        attempt(0, () -> root(4));
                        attempt(1, () -> uses());
                        attempt(2, () -> own());
                        attempt(3, () -> others());
                    }
                }
                """.formatted(stores));

        try (TestCluster cluster =
                TestCluster.start("--coordinators=1", "--workers=1", "--slots=2", "--worker-heap=512m")) {
            Map<Integer, String> answers = Cases.split(cluster.run(program));

            assertThat(answers.get(0))
                    .contains("org.vendor.Roots.KNOWN", "org.vendor.Roots.asked", "org.vendor.Roots.inverted");
            assertThat(answers.get(1))
                    .as("what later calls see of those writes")
                    .isEqualToIgnoringWhitespace("0");
            assertThat(answers.get(2)).isEqualToIgnoringWhitespace("1.0");
            assertThat(answers.get(3)).contains("KnotworkException", "Main.TABLE");
        }
    }

    /** The caller would fall back to a value if it could, and that must not be saved either. */
    private static UserProgram programOf(List<String[]> cases) throws IOException {
        StringBuilder classes = new StringBuilder();
        StringBuilder calls = new StringBuilder();
        for (int i = 0; i < cases.size(); i++) {
            classes.append("""
                    class Case { %s
                        @Knot static int leg(int i) { return i; }
                        @Knot static Object f(int i, Ref<int[]> ref) throws Exception { %s }
                        @Knot static Object caller(int i, Ref<int[]> ref) { try { return f(i, ref); } catch (Exception e) { return "fallback"; } }
                        static Object run() { var ref = Ref.of(new int[] {3, 1, 2}); return Knotwork.map(List.of(1, 2, 3, 4, 5, 6), i -> caller(i, ref)); }
                    }
                    """.formatted(cases.get(i)[1], cases.get(i)[2]).replaceAll("\\bCase\\b", "Case" + i));
            calls.append("attempt(%d, Case%d::run);\n".formatted(i, i));
        }
        return UserProgram.ofClient("Main", Cases.IMPORTS + classes + """

                public class Main {
                    static void attempt(int number, Supplier<Object> code) {
                        System.out.println("@@" + number);
                        try { System.out.println(code.get()); } catch (RuntimeException e) { System.out.println(e); }
                    }
                    public static void main(String[] args) { %s }
                }
                """.formatted(calls));
    }
}
