package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A folder of the class path has a file that stays behind, and its copy has other times. */
class CopiedFilesTest {
    @AutoClose
    private static TestCluster cluster;

    private static UserProgram program;

    @BeforeAll
    static void start() throws Exception {
        cluster = TestCluster.start("--coordinators=1", "--shards=1", "--workers=1", "--slots=2");
        program = UserProgram.ofSource("Main", """
                import java.nio.file.*;
                import java.util.*;

                public class Main {
                    @dev.knotwork.Knot static String look(String how) throws Exception {
                        Path folder = Path.of(Main.class.getResource("/quotes").toURI());
                        List<Object> seen = new ArrayList<>();
                        for (Path file : Files.walk(folder).filter(Files::isRegularFile).sorted(Comparator.reverseOrder()).toList()) {
                            try {
                                seen.add(switch (how) {
                                    case "names" -> file.getFileName();
                                    case "sizes" -> Files.size(file);
                                    case "content" -> Files.readString(file);
                                    case "update" -> new java.io.RandomAccessFile(file.toFile(), "rw").read();
                                    case "link" -> Files.readString(Files.createSymbolicLink(Files.createTempDirectory("").resolve("a"), file));
                                    case "file" -> file.toFile().lastModified();
                                    case "url" -> file.toUri().toURL().openConnection().getLastModified();
                                    case "visitor" -> Files.find(file, 0, (_, it) -> it.lastModifiedTime().toMillis() == 0).count();
                                    default -> Files.getLastModifiedTime(file);
                                });
                            } catch (Throwable t) {
                                seen.add("fallback");
                            }
                        }
                        return seen.toString();
                    }

                    public static void main(String[] args) throws Exception { System.out.print(look(args[0])); }
                }
                """).withClassPath("conf/");
        Path quotes = Files.createDirectories(program.jar().resolveSibling("conf/quotes"));
        Files.writeString(quotes.resolve("open.csv"), "1");
        Files.writeString(quotes.resolve(".hidden.csv"), "40");
        Files.setLastModifiedTime(quotes.resolve("open.csv"), FileTime.fromMillis(0));
    }

    @ParameterizedTest
    @CsvSource({"names", "sizes"})
    void aListingIsPlainJavas(String how) throws Exception {
        assertThat(cluster.run(program, how)).isEqualTo(program.plainOutput(how));
    }

    @ParameterizedTest
    @CsvSource({
        "content,not sent",
        "update,not sent",
        "link,not sent",
        "file,the times of",
        "url,the times of",
        "path,the times of"
    })
    void whatTheCopyLacksIsRefused(String how, String reason) throws Exception {
        Command.Result result = cluster.knotwork("run", program.jar(), how).await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains(reason);
    }

    @Test
    @KnownBug("visited-resource-time")
    void aVisitorGetsNoWrongTime() throws Exception {
        String plain = program.plainOutput("visitor");
        String got = cluster.knotwork("run", program.jar(), "visitor").await().out();

        ExpectedFailure.shows(() -> assertThat(got).isIn("", plain));
    }
}
