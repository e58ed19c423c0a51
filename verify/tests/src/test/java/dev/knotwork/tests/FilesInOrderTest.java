package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Functions that change files, or ask about them, do so in plain Java's order. */
class FilesInOrderTest extends OnSharedCluster {
    @ParameterizedTest
    @ValueSource(strings = {"", "@Knot"})
    void aCallDoesNotWriteItsFileBeforeItsTurn(String place) throws Exception {
        UserProgram program = program("""
                @Knot static int value(String dir) { work(2000); return 1; }

                @Knot static int validate(String dir) { work(2000); throw new IllegalArgumentException(); }

                @Knot static int write(String dir, String name) { mark(dir, name); return 1; }

                @Knot static int publish(String dir, String name) { return write(dir, name); }

                %s static int night(String dir) {
                    value(dir);
                    new File(dir, "report").delete();
                    publish(dir, "report");
                    try {
                        return validate(dir) + publish(dir, "invalid");
                    } catch (IllegalArgumentException e) {
                        return -1;
                    }
                }

                public static void main(String[] args) {
                    System.out.print(night(args[0]) + " " + List.of(new File(args[0]).list()));
                }
                """.formatted(place));

        assertThat(cluster.run(program, dir)).isEqualTo("-1 [report]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "@Knot"})
    void aForkIsOverBeforeItsParentTouchesAFile(String place) throws Exception {
        UserProgram program = program("""
                @Knot static String same(String name) { return name; }

                @Knot static boolean has(String dir, String name) { work(1000); return new File(dir, name).exists(); }

                @Knot static int publish(String dir) { work(1000); mark(dir, "report"); throw new IllegalStateException(); }

                %s static String night(String dir) {
                    Fork<Boolean> ending = Knotwork.fork(() -> has(dir, "first"));
                    mark(dir, "first");
                    Fork<Boolean> waiting = Knotwork.fork(() -> has(dir, same("second")));
                    mark(dir, "second");
                    Fork<Integer> report = Knotwork.fork(() -> publish(dir));
                    String seen = new File(dir, "report").exists() + " " + ending.join() + " " + waiting.join();
                    for (File each : List.of(new File(dir, "first"), new File(dir, "second"))) each.delete();
                    try { return seen + report.join(); } catch (IllegalStateException e) { return seen + " threw"; }
                }

                public static void main(String[] args) { System.out.print(night(args[0])); }
                """.formatted(place));

        assertThat(cluster.run(program, dir)).isEqualTo("true false false threw");
    }

    @Test
    void anItemsCallWritesNoFilePastAnItemThatThrows() throws Exception {
        UserProgram program = program(Snippets.signals(), """
                @Knot static int step(String dir, int i) {
                    if (i == 0) {
                        while (!new File(dir, "tried").exists()) work(10);
                        throw new IllegalArgumentException();
                    }
                    try { save(dir, "report", i); } finally { signals.Signals.give(dir + "/tried"); }
                    return i;
                }
                public static void main(String[] args) {
                    try { Knotwork.map(upTo(2), i -> step(args[0], i)); } catch (IllegalArgumentException e) {}
                }
                """);

        cluster.run(program, dir);

        assertThat(dir.resolve("report")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "@Knot"})
    void theLastCallOfAMapOrOfSeveralForksWritesLast(String place) throws Exception {
        UserProgram program = program("""
                @Knot static int write(String dir, String name, int i) { work(i == 0 ? 300 : 0); save(dir, name, i); return i; }

                %s static int night(String dir) {
                    Knotwork.map(upTo(3), i -> write(dir, "map", i));
                    Fork<Integer> first = Knotwork.fork(() -> write(dir, "forks", 0));
                    Fork<Integer> second = Knotwork.fork(() -> write(dir, "forks", 1));
                    Knotwork.fork(() -> write(dir, "call", 0));
                    write(dir, "call", 1);
                    return first.join() + second.join();
                }

                @Knot static int unjoined(String dir) { Knotwork.fork(() -> write(dir, "unjoined", 0)); return 0; }

                public static void main(String[] args) throws IOException {
                    night(args[0]);
                    unjoined(args[0]);
                    for (String name : List.of("map", "forks", "call", "unjoined")) System.out.print(Files.readString(Path.of(args[0], name)));
                }
                """.formatted(place));

        assertThat(cluster.run(program, dir)).isEqualTo("2110");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "@Knot"})
    void aForksLibraryDoesNotSeeALaterChange(String place) throws Exception {
        UserProgram program = program(Snippets.signals(), """
                @Knot static boolean has(String file) { work(500); return signals.Signals.isGiven(file); }

                @Knot static int make(String dir) { save(dir, "b", ""); return 0; }

                %s static String night(String dir) {
                    Fork<Boolean> first = Knotwork.fork(() -> has(dir + "/a"));
                    save(dir, "a", "");
                    Fork<Boolean> second = Knotwork.fork(() -> has(dir + "/b"));
                    make(dir);
                    String seen = first.join() + " " + second.join();
                    for (String name : List.of("a", "b")) new File(dir, name).delete();
                    return seen;
                }

                public static void main(String[] args) { System.out.print(night(args[0])); }
                """.formatted(place));

        assertThat(cluster.run(program, dir)).isEqualTo("false false");
    }

    private static final String REPORTS = """
            @Knot static int same(int i) { return i; }

            @Knot static int publish(String dir, String name) { work(1000); mark(dir, name); return 1; }

            static Fork<Integer> report(String dir, String name) { return Knotwork.fork(() -> publish(dir, name)); }
            """;

    @ParameterizedTest
    @ValueSource(strings = {"", "@Knot"})
    void aForkIsOverBeforeAFileIsTouchedOnTheOtherSideOfAMap(String place) throws Exception {
        UserProgram program = program(REPORTS + """
                %s static String night(String dir) {
                    Fork<Integer> outer = report(dir, "outer");
                    String seen = "" + Knotwork.map(upTo(2), i -> new File(dir, "outer").exists() + "" + same(i));
                    List<Fork<Integer>> inner = Knotwork.map(upTo(2), i -> report(dir, "inner" + same(i)));
                    return seen + new File(dir, "inner1").exists() + outer.join() + inner.get(0).join() + inner.get(1).join();
                }

                public static void main(String[] args) { System.out.print(night(args[0])); }
                """.formatted(place));

        assertThat(cluster.run(program, dir)).isEqualTo("[true0, true1]true111");
    }

    @Test
    void aForkIsOverBeforeAProcessOrAThreadStartsAndDespiteAnInterrupt() throws Exception {
        UserProgram program = program(REPORTS + """
                public static void main(String[] args) throws Exception {
                    String dir = args[0];
                    report(dir, "a");
                    System.out.print(new ProcessBuilder("test", "-e", dir + "/a").start().waitFor());
                    report(dir, "b");
                    Thread.ofPlatform().start(() -> System.out.print(" " + new File(dir, "b").exists())).join();
                    report(dir, "c");
                    Thread.currentThread().interrupt();
                    System.out.print(" " + new File(dir, "c").exists() + " " + Thread.interrupted());
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("0 true true true");
    }

    @Test
    void mainIsNotGivenTheFailureOfACallThatBeganTooSoon() throws Exception {
        UserProgram library = UserProgram.ofSource("reports.Reports", """
                package reports;
                import java.nio.file.*;

                public class Reports {
                    public static void write(String file) throws java.io.IOException { Files.writeString(Path.of(file), "x"); }
                }
                """);
        UserProgram program = program(library, """
                @Knot static int value(String dir) { work(5000); return 1; }

                @Knot static int report(String dir) throws IOException { reports.Reports.write(dir + "/out/report"); return 2; }

                public static void main(String[] args) throws IOException {
                    int value = value(args[0]);
                    Files.createDirectories(Path.of(args[0], "out"));
                    System.out.print(value + report(args[0]));
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("3");
    }

    @Test
    void aCalleesSavedAnswerGivesWayToWhatItsParentHasDoneToTheFile() throws Exception {
        UserProgram program = program("""
                @Knot static boolean has(String dir, String name) { return new File(dir, name).exists(); }

                @Knot static String state(String dir, String name) { return has(dir, name) ? "there" : "absent"; }

                @Knot static String make(String dir) { mark(dir, "new"); return state(dir, "new"); }

                @Knot static String remove(String dir) throws IOException {
                    Files.deleteIfExists(Path.of(dir, "old"));
                    return state(dir, "old");
                }

                public static void main(String[] args) throws IOException {
                    String dir = args[0];
                    mark(dir, "old");
                    System.out.print(List.of(state(dir, "new"), make(dir), state(dir, "old"), remove(dir)));
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("[absent, there, there, absent]");
    }

    @Test
    void aNewFirstAnswerIsNotMadeFromWhatAnInitializerSawInAnEarlierRun() throws Exception {
        UserProgram program = program("""
                static class Flags { static final boolean STRESSED = new File("DIR/stress").exists(); }

                @Knot(acceptFirstAnswer = true) static boolean isStressed(String edition) { return Flags.STRESSED; }

                public static void main(String[] args) { System.out.print(isStressed(args[0])); }
                """.replace("DIR", dir.toString()));

        assertThat(cluster.run(program, "first")).isEqualTo("false");
        Files.createFile(dir.resolve("stress"));

        assertThat(cluster.run(program, "second")).isEqualTo("true");
        assertThat(cluster.run(program, "first")).isEqualTo("false");
    }
}
