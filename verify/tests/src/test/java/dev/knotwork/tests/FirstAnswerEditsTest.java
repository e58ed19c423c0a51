package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The edits that Knotwork itself asks for do not replace a first answer. */
class FirstAnswerEditsTest {
    private static final String CACHES = "META-INF/knotwork/caches";
    private static final String API = "META-INF/maven/dev.knotwork/knotwork-api/";

    private static final String SOURCE = """
            import dev.knotwork.Knot;
            import java.util.*;

            public class Drawn {
                static long draw() { return java.util.concurrent.ThreadLocalRandom.current().nextLong(); }

                @Knot(acceptFirstAnswer = true) static long plain(String name) { return draw(); }

                @Knot(acceptFirstAnswer = true) static String withResources(String name) {
                    return draw() + " " + (Drawn.class.getResource("absent.txt") == null);
                }

                @Knot(acceptFirstAnswer = true) static List<long[]> beside(String name, long[] given) {
                    return List.of(given, new long[] {draw()});
                }

                @Knot(acceptFirstAnswer = true) static long refused(String name) {
                    throw new IllegalStateException("refused " + draw());
                }

                public static void main(String[] args) {
                    long[] given = {1};
                    List<long[]> both = beside(args[0], given);
                    System.out.println(plain(args[0]) + " " + withResources(args[0]));
                    System.out.println((both.getFirst() == given) + " " + both.getLast()[0]);
                    try {
                        refused(args[0]);
                    } catch (IllegalStateException e) {
                        System.out.println(e.getMessage() + " " + Arrays.toString(e.getStackTrace()));
                    }
                }
            }
            """;

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws Exception {
        cluster = TestCluster.start("--coordinators", "1", "--shards", "1", "--workers", "2", "--slots", "2");
    }

    @AfterAll
    static void stop() throws Exception {
        cluster.close();
    }

    @Test
    void norDoesAnyLineInTheListOfCaches() throws Exception {
        String first = printed("list", Map.of(CACHES, "org.other.Curve.memo\n"));

        assertThat(first).contains("true ", "refused");
        for (String list : List.of("# Ours\norg.other.Bond.memo\norg.other.Curve.memo", "org.other.Bond.memo\r\n")) {
            assertThat(printed("list", Map.of(CACHES, list))).as(list).isEqualTo(first);
        }
        assertThat(printed("list", Map.of())).isEqualTo(first);
        assertThatThrownBy(() -> printed("list", Map.of("rates.txt", "1")))
                .hasMessageContaining("drop Drawn.withResources`");
    }

    @Test
    void norDoesANewerApiInAFatJar() throws Exception {
        String pom = Files.readString(Path.of("src/test/resources/released/knotwork-api-0.1.0.pom"));
        String properties = "artifactId=knotwork-api\ngroupId=dev.knotwork\nversion=0.1.0\n";
        String first = printed("fat", Map.of(API + "pom.xml", pom, API + "pom.properties", properties));

        Map<String, String> later = Map.of(
                API + "pom.xml",
                pom.replace("0.1.0", "7.0.0"),
                API + "pom.properties",
                properties.replace("0.1.0", "7.0.0"),
                CACHES,
                "org.other.Curve.memo\n");
        assertThat(printed("fat", later)).isEqualTo(first);
    }

    private static String printed(String name, Map<String, String> resources) throws Exception {
        return cluster.run(with(resources), name);
    }

    private static UserProgram with(Map<String, String> resources) throws IOException {
        UserProgram program = UserProgram.ofSource("Drawn", SOURCE);
        try (FileSystem jar = FileSystems.newFileSystem(program.jar())) {
            for (Map.Entry<String, String> resource : resources.entrySet()) {
                Path file = jar.getPath("/", resource.getKey());
                Files.createDirectories(file.getParent());
                Files.writeString(file, resource.getValue());
            }
        }
        return program;
    }
}
