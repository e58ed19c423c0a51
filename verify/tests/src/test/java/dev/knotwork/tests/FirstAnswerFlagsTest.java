package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A first answer cannot be computed again, so how its caller's JVM is tuned must not replace it. */
class FirstAnswerFlagsTest {
    private static final String SOURCE = """
            @Knot(acceptFirstAnswer = true)
            static String fixing(String file) throws Exception { return Files.readString(Path.of(file)); }

            @Knot static boolean trade(int number) throws Exception {
                assert number >= 0;
                javax.xml.parsers.DocumentBuilderFactory.newInstance().newDocumentBuilder()
                        .parse(new org.xml.sax.InputSource(new StringReader("<a/>")));
                return Runtime.getRuntime().maxMemory() > 0;
            }

            @Knot(acceptFirstAnswer = true) static String mode() { return System.getProperty("jdk.mode", "none"); }

            public static void main(String[] args) throws Exception {
                if (args[0].equals("first")) for (int number : upTo(20)) trade(number);
                System.out.print(fixing(args[1]) + " " + mode());
            }
            """;

    @Test
    void onlyWhatTheProgramAskedForByNameSetsFirstAnswersApart(@TempDir Path dir) throws Exception {
        UserProgram program = program(SOURCE);
        Path file = Files.writeString(dir.resolve("fixing"), "first");
        try (TestCluster cluster = TestCluster.start("--coordinators", "1", "--workers", "1", "--slots", "2")) {
            assertThat(run(cluster, program, "-Xmx400m", "first", file)).isEqualTo("first none");
            Files.writeString(file, "second");

            for (String options : List.of(
                    "-Xmx300m -ea -Djava.awt.headless=true",
                    "-Xmx400m -Djavax.xml.parsers.DocumentBuilderFactory=other.Factory")) {
                assertThat(run(cluster, program, options, "again", file))
                        .as(options)
                        .isEqualTo("first none");
            }
            assertThat(run(cluster, program, "-Xmx400m -Djdk.mode=7", "again", file))
                    .endsWith(" 7");
        }
    }

    private static String run(TestCluster cluster, UserProgram program, String options, String step, Path file)
            throws Exception {
        Map<String, String> all = new HashMap<>(cluster.environment());
        all.put("JAVA_TOOL_OPTIONS", options);
        return Command.knotwork(all, "run", program.jar(), step, file.toString())
                .await()
                .output();
    }
}
