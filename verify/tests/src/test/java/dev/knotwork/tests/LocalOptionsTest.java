package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.knotwork.cli.common.Replies;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What {@code up} makes of its surroundings, and what the commands print of users' text. */
class LocalOptionsTest {
    @AutoClose
    private static TestCluster cluster;

    private static UserProgram program;

    @BeforeAll
    static void start() throws Exception {
        cluster = TestCluster.start("--coordinators=1", "--shards=1", "--workers=1", "--slots=2", "--worker-heap=300m");
        program = Snippets.program("""
                @Knot static int length(String text) { return text.length(); }

                public static void main(String[] args) { System.out.print(length(args[0])); }
                """);
    }

    @Test
    void theWorkersHeapCountsForMoreThanTheVariable() throws Exception {
        cluster.kill("worker-1");
        Command.knotwork(
                        Map.of("KNOTWORK_JAVA_OPTS", "-Xmx700m"),
                        "up",
                        "--dir",
                        cluster.local().dir())
                .await()
                .output();

        String command = Files.readString(Path.of(
                "/proc", "" + cluster.node("worker-1").process().orElseThrow().pid(), "cmdline"));
        assertThat(Stream.of(command.split("\0", -1)).filter(word -> word.startsWith("-Xmx")))
                .endsWith("-Xmx300m");
    }

    @Test
    void credentialsThatHaveNoneForWorkersAreMadeAnew() throws Exception {
        Path secrets = Path.of(cluster.environment().get("KNOTWORK_CREDENTIALS"));
        cluster.killAll();
        Files.move(secrets.resolve("worker"), secrets.resolve("unknown"));

        cluster.restart();

        assertThat(cluster.run(program, "four")).isEqualTo("4");
    }

    @Test
    void jsonHasNoControlCharactersOfAUsers() throws Exception {
        String name = "a\u009b2J\177";
        String json = Replies.json(Map.of("name", name));

        assertThat(json).matches("[ -~]*");
        assertThat(Replies.read(json, JsonNode.class).get("name").asText()).isEqualTo(name);
    }
}
