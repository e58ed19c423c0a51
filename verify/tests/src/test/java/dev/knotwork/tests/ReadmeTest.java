package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Status;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The README does what it says. */
class ReadmeTest {
    private static final Path ROOT = Path.of("../..");

    @Test
    void itsProgramPrintsTheSameOnAClusterAndIsSavedForTheNextRun() throws Exception {
        String readme = Files.readString(ROOT.resolve("README.md"));
        UserProgram risk = UserProgram.ofSource(
                "Risk", found("(?s)```java\n(.*?)```", readme).getFirst());
        String printed = found("# prints (\\d+)", readme).getFirst() + "\n";
        assertThat(risk.plainOutput()).isEqualTo(printed);

        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1")) {
            assertThat(cluster.run(risk)).isEqualTo(printed);
            assertThat(cluster.run(risk)).isEqualTo(printed);
            assertThat(cluster.status().workers())
                    .extracting(Status.Worker::executions)
                    .containsExactly(1L + 3 + 2);
        }
    }

    @Test
    void everyLinkInTheManualLeadsToAFile() throws Exception {
        try (Stream<Path> docs = Files.list(ROOT.resolve("docs"))) {
            for (Path page :
                    Stream.concat(Stream.of(ROOT.resolve("README.md")), docs).toList()) {
                if (page.toString().endsWith(".md")) {
                    assertThat(found("\\]\\(([\\w./-]+)(?:#[\\w-]+)?\\)", Files.readString(page)))
                            .allSatisfy(link ->
                                    assertThat(page.resolveSibling(link)).exists());
                }
            }
        }
    }

    private static List<String> found(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
