package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.marks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.local.Jvm;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** A function is told of a file what its caller would be told, and reads only what it has written itself. */
class FileInputsTest extends OnSharedCluster {
    private static final String SHOW = """
            static void show(Callable<Object> call) throws Exception {
                try {
                    System.out.println(call.call());
                } catch (KnotworkException e) {
                    System.out.println("refused: " + e.getMessage().replace('\\n', ' '));
                }
            }
            """;

    @Test
    void aResultFollowsAFileThatComesAndGoesAndIsKeptForEachState() throws Exception {
        UserProgram program = program("""
                @Knot static String day(String dir, int i) {
                    mark(dir, "ran");
                    return i == 0 ? "" + Files.exists(Path.of(dir, "holiday")) : "" + new File(dir, "holiday").isFile();
                }

                @Knot static List<String> week(String dir) { return Knotwork.map(upTo(2), i -> day(dir, i)); }

                public static void main(String[] args) throws IOException {
                    for (int round = 0; round < 2; round++) {
                        System.out.print(week(args[0]));
                        mark(args[0], "holiday");
                        System.out.print(week(args[0]));
                        Files.delete(Path.of(args[0], "holiday"));
                    }
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("[false, false][true, true]".repeat(2));
        assertThat(marks(dir, "ran")).isEqualTo(4);
    }

    @Test
    void aFailureFollowsTheFileThatItsCalleeAskedAbout() throws Exception {
        UserProgram program = program("""
                @Knot static boolean isReady(String dir) { return Files.exists(Path.of(dir, "ready")); }

                @Knot static String report(String dir) throws IOException {
                    if (!isReady(dir)) throw new FileNotFoundException("missing");
                    return "done";
                }

                @Knot static String summary(String dir) throws IOException { return report(dir); }

                public static void main(String[] args) {
                    for (int round = 0; round < 2; round++) {
                        try {
                            System.out.print(summary(args[0]));
                        } catch (IOException e) {
                            System.out.print(e.getMessage() + " ");
                        }
                        mark(args[0], "ready");
                    }
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("missing done");
    }

    @Test
    void aNewFirstAnswerIsNotMadeFromWhatACalleeOnceSawOfAFile() throws Exception {
        UserProgram program = program("""
                @Knot static boolean has(String dir) { return Files.exists(Path.of(dir, "override")); }

                @Knot static String source(String dir, int i) { return has(dir) ? "override" : "default"; }

                @Knot(acceptFirstAnswer = true) static String rate(String dir, int edition) {
                    return source(dir, 0) + Knotwork.map(upTo(2), i -> source(dir, i).length());
                }

                public static void main(String[] args) throws IOException {
                    System.out.print(rate(args[0], 1));
                    mark(args[0], "override");
                    System.out.print(rate(args[0], 1) + rate(args[0], 2));
                    Files.delete(Path.of(args[0], "override"));
                    System.out.print(rate(args[0], 2) + rate(args[0], 3));
                }
                """);

        assertThat(cluster.run(program, dir))
                .isEqualTo("default[7, 7]".repeat(2) + "override[8, 8]".repeat(2) + "default[7, 7]");
    }

    @Test
    void aClientsLambdaFollowsAFileToo() throws Exception {
        UserProgram program = program("""
                @Knot static boolean has(String file) { return Files.isDirectory(Path.of(file)); }

                public static void main(String[] args) throws Exception {
                    String file = "DIR/made";
                    try (Cluster cluster = Cluster.connect()) {
                        for (int round = 0; round < 2; round++) {
                            System.out.print(cluster.submit(() -> has(file) + " " + new File(file).exists()).get() + ",");
                            Files.createDirectories(Path.of(file));
                        }
                    }
                }
                """.replace("DIR", dir.toString()));

        assertThat(Snippets.client(cluster, program).await().output()).isEqualTo("false false,true true,");
    }

    @Test
    void aLibraryDoesWithoutAFileOnlyWhileItsUserHasNone() throws Exception {
        UserProgram library = UserProgram.ofSource("dates.Days", """
                package dates;
                import java.io.*;

                public class Days {
                    public static final int IN_YEAR = read();

                    static int read() {
                        try (InputStream in = new FileInputStream("DIR/days")) { return in.read(); } catch (IOException e) { return 365; }
                    }
                }
                """.replace("DIR", dir.toString()));
        UserProgram program = program(library, SHOW + """
                @Knot static int days(int years) { return years * dates.Days.IN_YEAR; }

                public static void main(String[] args) throws Exception { show(() -> days(2)); }
                """);

        assertThat(cluster.run(program).strip()).isEqualTo("730");
        Files.writeString(dir.resolve("days"), "x");
        assertThat(cluster.run(program)).startsWith("refused").contains("reads the file " + dir.resolve("days"));
    }

    @Test
    void aRelativeNameMeansTheCallersFolder() throws Exception {
        UserProgram program = program("""
                @Knot static boolean has(String name) { return new File(name).exists(); }

                public static void main(String[] args) { System.out.print(has("holiday")); }
                """);
        Files.createFile(dir.resolve("holiday"));

        Command run = Command.start(
                cluster.environment(),
                "bash",
                "-c",
                "cd \"$1\" && shift && exec \"$@\"",
                "bash",
                dir,
                Jvm.commandNamed("run"),
                program.jar());

        assertThat(run.await().output()).isEqualTo("true");
    }

    @Test
    void aFunctionThatMakesWhatItFoundMissingRunsOnce() throws Exception {
        UserProgram program = program("""
                @Knot static int log(String dir) throws IOException {
                    mark(dir, "ran");
                    File logs = new File(dir, "logs");
                    if (!logs.exists()) new File(logs, "today").mkdirs();
                    Path draft = Files.writeString(Path.of(dir, "draft"), "seven");
                    Path done = Files.move(draft, Path.of(dir, "done"));
                    int length = Files.exists(done) ? Files.readString(done).length() : 0;
                    Files.delete(done);
                    return length;
                }

                public static void main(String[] args) throws IOException { System.out.print(log(args[0]) + log(args[0])); }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("10");
        assertThat(marks(dir, "ran")).isEqualTo(1);
    }

    @Test
    void aFileIsNotAFunctionsOwnForBeingLinkedOrMovedIntoItsFolder() throws Exception {
        UserProgram program = program(SHOW + """
                @Knot static String rate(String dir, int how) throws IOException {
                    Path rate = Path.of(dir, "rate" + how);
                    Path input = Files.createTempDirectory(Path.of(dir), "scratch").resolve("input");
                    return Files.readString(switch (how) {
                        case 0 -> Files.createSymbolicLink(input, rate);
                        case 1 -> Files.createSymbolicLink(input, Path.of(dir)).resolve("rate1");
                        case 2 -> Files.createLink(input, rate);
                        case 3 -> Files.move(rate, input);
                        default -> { rate.toFile().renameTo(input.toFile()); yield input; }
                    });
                }

                public static void main(String[] args) throws Exception {
                    for (int how : upTo(5)) mark(args[0], "rate" + how);
                    for (int how : upTo(5)) show(() -> rate(args[0], how));
                }
                """);

        assertThat(cluster.run(program, dir).lines()).hasSize(5).allMatch(line -> line.contains("reads the file"));
    }

    @Test
    void aCallNeverReadsBackWhatAnotherHasWritten() throws Exception {
        UserProgram program = program(SHOW + """
                @Knot static String viaFile(String dir, int scenario) {
                    try (var in = Files.newBufferedReader(Files.writeString(Path.of(dir, "scratch"), "" + scenario))) {
                        work(300);
                        return "" + in.readLine();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }

                public static void main(String[] args) throws Exception {
                    show(() -> Knotwork.map(upTo(6), scenario -> viaFile(args[0], scenario)));
                }
                """);

        assertThat(cluster.run(program, dir).strip()).matches("\\[0, 1, 2, 3, 4, 5]|refused.*another call.*");
    }
}
