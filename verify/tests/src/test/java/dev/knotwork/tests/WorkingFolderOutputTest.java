package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.guard.jdk.ClassLocation;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client may write into a class path of {@code .}. Only a call that looks for the new file notices. */
class WorkingFolderOutputTest extends OnSharedCluster {
    @Test
    void aFirstAnswerThatReadsResourcesOutlastsTheReports() throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static String price() { return Main.class.getResource("absent.txt") + " " + Math.random(); }

                public static void main(String[] args) throws IOException {
                    try (Cluster cluster = Cluster.connect()) {
                        System.out.println(cluster.call(() -> price()));
                        Files.writeString(Path.of(args[0]), "" + Math.random());
                        System.out.println(cluster.call(() -> price()));
                    }
                }
                """);

        String printed = "";
        for (String report : List.of("first.csv", "first.csv", "second.csv")) {
            printed += runIn(program, report).output();
        }

        assertThat(printed.lines().distinct()).singleElement().asString().startsWith("null ");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "" + item                                                             | 012345
            Main.class.getResource("absent" + item) == null ? "" + item : "found" | 012345
            "" + (Main.class.getResource("report" + (item - 3) + ".csv") != null) | falsefalsefalse refused
            """)
    void aMapsConsumerMayWriteReports(String result, String printed) throws Exception {
        UserProgram program = program("""
                @Knot static String line(int item) { return %s; }

                public static void main(String[] args) {
                    try (Cluster cluster = Cluster.connect()) {
                        cluster.map(upTo(6), item -> line(item), (item, line) -> {
                            System.out.print(line);
                            try { Files.writeString(Path.of("report" + item + ".csv"), line); }
                            catch (IOException e) { throw new UncheckedIOException(e); }
                        });
                    } catch (KnotworkException e) {
                        System.out.print(e.getMessage().contains("report0.csv") ? " refused" : e);
                    }
                }
                """.formatted(result));

        assertThat(runIn(program, "").output()).isEqualTo(printed);
    }

    /** Runs a client in its folder of classes. The tests' own classes would count as the program's. */
    private static Command.Result runIn(UserProgram program, String argument) throws Exception {
        String classPath = System.getProperty("java.class.path").replace("" + ClassLocation.of(Snippets.class), ".");
        Path java = Path.of(System.getProperty("java.home"), "bin", "java");
        return Command.start(
                        cluster.environment(),
                        "env",
                        "-C",
                        Snippets.classes(program),
                        java,
                        "-cp",
                        classPath,
                        "Main",
                        argument)
                .await();
    }
}
