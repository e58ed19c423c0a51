package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.marks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A report's lines come in plain Java's order, and a log's hold up no call. */
class AppendsTest extends OnSharedCluster {
    private static final String APPEND = """
            static void append(String dir, Object line) {
                try (var out = new FileWriter(new File(dir, "report"), true)) { out.write(line + " "); }
                catch (IOException e) { throw new UncheckedIOException(e); }
            }
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Knotwork.map(upTo(6), i -> line(dir, i))",
                "Knotwork.map(upTo(9), i -> line(dir, i) + 1)",
                "all(dir)",
                "Knotwork.map(upTo(4), i -> encoded(dir, i))",
                "Knotwork.map(upTo(4), i -> wrapped(dir, i))",
                "Knotwork.map(upTo(4), i -> section(dir, i))",
                "for (int i = 1; i < 4; i++) grouped(dir, i)",
                "afresh(dir)",
                "confirmed(dir)",
                "forking(dir)",
                "Knotwork.map(upTo(6), i -> row(dir, i))",
                "var first = Knotwork.fork(() -> line(dir, 0)); line(dir, 1); first.join()",
                "Knotwork.map(upTo(20), i -> once(dir, i))"
            })
    void aReportHasPlainJavasLines(String use) throws Exception {
        UserProgram program = program(APPEND + """
                static int price(String dir, int i) {
                    work(i == 0 ? 700 : 0);
                    if (i == 7) throw new IllegalArgumentException();
                    append(dir, i);
                    return i;
                }
                @Knot static int line(String dir, int i) { return price(dir, i); }
                @Knot(acceptFirstAnswer = true) static int once(String dir, int i) { return price(dir, i); }
                static void put(Writer out, int i) throws IOException { out.write("" + i); }
                @Knot static int row(String dir, int i) {
                    work(i == 0 ? 700 : 0);
                    try (var out = new FileWriter(new File(dir, "report"), true)) { put(out, i); out.write(" "); }
                    catch (IOException e) { throw new UncheckedIOException(e); }
                    return i;
                }
                @Knot static int all(String dir) { return sum(Knotwork.map(upTo(12), i -> line(dir, i))); }

                @Knot static int section(String dir, int i) { mark(dir, "report"); return line(dir, i); }
                @Knot static int encoded(String dir, int i) {
                    work(i == 0 ? 700 : 0);
                    try (var out = new FileOutputStream(new File(dir, "report"), true)) { out.write(("" + i).getBytes("UTF-8")); }
                    catch (IOException e) { throw new UncheckedIOException(e); }
                    return i;
                }
                record Printer(Writer out) { void print(int i) throws IOException { put(out, i); } }
                @Knot static int wrapped(String dir, int i) {
                    work(i == 0 ? 700 : 0);
                    try (var out = new FileWriter(new File(dir, "report"), true)) { out.write("#"); new Printer(out).print(i); }
                    catch (IOException e) { throw new UncheckedIOException(e); }
                    return i;
                }
                enum Side { BUY, SELL }
                static int sides() { return sum(List.copyOf(new HashMap<>(Map.of(Side.BUY, 1, Side.SELL, 2)).values())); }
                @Knot static int grouped(String dir, int i) {
                    append(dir, sides());
                    return sum(Knotwork.map(List.of(1, 2), n -> price(dir, n)));
                }
                @Knot static int afresh(String dir) { save(dir, "report", "head "); append(dir, sides()); return 0; }
                @Knot static boolean has(String dir) { return new File(dir, "override").exists(); }
                @Knot(acceptFirstAnswer = true) static int confirmed(String dir) { append(dir, has(dir)); return 0; }
                @Knot static int forking(String dir) {
                    append(dir, "head");
                    int[] count = {0};
                    var first = Knotwork.fork(() -> line(dir, 1));
                    var second = Knotwork.fork(() -> count[0] += line(dir, 2));
                    return first.join() + second.join();
                }
                public static void main(String[] args) throws IOException {
                    String dir = args[0];
                    try { %s; } catch (IllegalArgumentException e) { System.out.print("threw "); }
                    System.out.print(Files.readString(Path.of(dir, "report")));
                }
                """.formatted(use));

        assertThat(cluster.run(program, dir))
                .isEqualTo(program.plainOutput(Files.createDirectory(dir.resolve("plain"))));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void callsThatLogRunSideBySide(boolean isFirstAnswer) throws Exception {
        UserProgram program = program(APPEND + """
                @Knot(acceptFirstAnswer = %s) static int load(String dir, int i) {
                    if (new File(dir).exists()) { append(dir, i + ":" + ProcessHandle.current().pid()); mark(dir, "begun"); }
                    while (!new File(dir, "go").exists()) work(10);
                    return i;
                }
                public static void main(String[] args) {
                    String dir = args[0];
                    System.out.print(sum(Knotwork.map(upTo(20), i -> load(dir, i))));
                }
                """.formatted(isFirstAnswer));

        try (Command run = cluster.knotwork("run", program.jar(), dir)) {
            await().atMost(Command.LIMIT)
                    .until(() -> marks(dir, "begun") >= 3 || !run.process().isAlive());
            Files.createFile(dir.resolve("go"));
            assertThat(run.await().output()).isEqualTo("190");
        }
        assertThat(marks(dir, "begun")).isEqualTo(20);
    }

    @Test
    void onlyTheFirstOfAMapsFirstAnswersFindsNoLog() throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static int opens(String dir, int i) {
                    boolean isNew = !new File(dir, "log").exists();
                    work(i < 4 ? 500 : 0);
                    mark(dir, "log");
                    return isNew ? 1 : 0;
                }
                public static void main(String[] args) {
                    String dir = args[0];
                    System.out.print(sum(Knotwork.map(upTo(20), i -> opens(dir, i))));
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"load(dir, true)", "outer(dir)", "impatient(dir)"})
    void aBodyThatHasAppendedIsRefusedRatherThanRunAgain(String call) throws Exception {
        UserProgram program = program(APPEND + """
                @Knot static boolean has(String dir) { return new File(dir, "override").exists(); }
                @Knot(acceptFirstAnswer = true) static boolean load(String dir, boolean appends) {
                    if (appends) append(dir, "head");
                    return has(dir);
                }
                @Knot static boolean outer(String dir) { append(dir, "head"); return load(dir, false); }
                @Knot static boolean impatient(String dir) throws Exception {
                    append(dir, "head");
                    return new CountDownLatch(1).await(1, TimeUnit.MILLISECONDS);
                }
                public static void main(String[] args) throws Exception { String dir = args[0]; %s; }
                """.formatted(call));

        assertThat(cluster.knotwork("run", program.jar(), dir).await().err()).contains("would repeat those lines");
        assertThat(Files.readString(dir.resolve("report"))).isEqualTo("head ");
    }

    @Test
    void theSearchForARefusedCallsFieldsIsItsOwnAndRepeatsNoLine() throws Exception {
        UserProgram library = UserProgram.ofSource("vendor.Counts", """
                package vendor;
                public class Counts {
                    static int a, b, c, d;
                    public static int next(String which) { return which.equals("first") ? ++a + ++b : ++c + ++d; }
                }
                """);
        UserProgram program = program(library, APPEND + """
                @Knot static int count(String dir, String which) { append(dir, which); return vendor.Counts.next(which); }
                public static void main(String[] args) {
                    try { count(args[0], "first"); } catch (KnotworkException e) { count(args[0], "second"); }
                }
                """);

        assertThat(cluster.knotwork("run", program.jar(), dir).await().err())
                .contains("Counts.d")
                .doesNotContain("Counts.b");
        assertThat(Files.readString(dir.resolve("report"))).isEqualTo("first second ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"new java.io.FileOutputStream(file)", "Files.newOutputStream(Path.of(file))"})
    void aWorkersLoggerLeavesMainsFileAlone(String opening) throws Exception {
        UserProgram library = UserProgram.ofSource("org.tinylog.Sink", """
                package org.tinylog;
                import java.nio.file.*;
                public class Sink {
                    public static void begin(String file) {
                        try (var out = %s) { out.write('#'); } catch (java.io.IOException e) { throw new IllegalStateException(e); }
                    }
                }
                """.formatted(opening));
        UserProgram program = program(library, APPEND + """
                static { org.tinylog.Sink.begin("%s"); }
                @Knot static int one(String dir) { return 1; }
                public static void main(String[] args) { append(args[0], 0); append(args[0], one(args[0])); }
                """.formatted(dir.resolve("report")));

        assertThat(cluster.run(program, dir)).isEmpty();

        assertThat(Files.readString(dir.resolve("report"))).isEqualTo("#0 1 ");
        assertThat(dir).isDirectoryContaining("glob:**/report.worker-*");
    }
}
