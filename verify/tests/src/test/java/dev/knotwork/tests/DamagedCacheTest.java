package dev.knotwork.tests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.guard.jdk.CacheFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is damaged or gone in the cache folder is fetched again, by a client and by a worker, running or new. */
class DamagedCacheTest {
    private static final String SOURCE = """
            import dev.knotwork.Knot;
            import java.io.*;
            import java.net.URL;

            public class Rates {
                static final URL RATE = Rates.class.getResource("rate.txt");

                @Knot
                static String rate(String salt) {
                    try {
                        var connection = RATE.openConnection();
                        connection.setUseCaches(false);
                        try (InputStream in = connection.getInputStream()) {
                            return new String(in.readAllBytes());
                        }
                    } catch (IOException e) {
                        return "fallback";
                    }
                }

                public static void main(String[] args) {
                    System.out.print(rate(args[0]));
                }
            }
            """;

    private final String rate = UUID.randomUUID().toString();

    @Test
    void aDamagedOrRemovedJarChangesNoAnswer(@TempDir Path dir) throws Exception {
        Path jar = Files.copy(UserProgram.ofSource("Rates", SOURCE).jar(), dir.resolve(rate + ".jar"));
        Files.writeString(dir.resolve("rate.txt"), rate);
        ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(System.out, System.err, "-u0f", jar.toString(), "-C", dir.toString(), "rate.txt");
        UserProgram program = new UserProgram(jar, "Rates");
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=1")) {
            assertThat(cluster.run(program, "sound")).isEqualTo(rate);

            damage(copyOf(jar));
            assertThat(cluster.run(program, "damaged")).isEqualTo(rate);

            Files.delete(copyOf(jar));
            assertThat(cluster.run(program, "removed")).isEqualTo(rate);

            cluster.kill("worker-1");
            Files.write(copyOf(jar), new byte[10]);
            cluster.restart();
            assertThat(cluster.run(program, "cut short")).isEqualTo(rate);
        }
    }

    private void damage(Path copy) throws IOException {
        Files.writeString(
                copy, Files.readString(copy, ISO_8859_1).replace(rate, "x".repeat(rate.length())), ISO_8859_1);
    }

    private static Path copyOf(Path jar) throws IOException {
        try (Stream<Path> entries = Files.list(CacheFolder.chosen())) {
            List<Path> copies = entries.map(entry -> entry.resolve("archive").resolve(jar.getFileName()))
                    .filter(Files::exists)
                    .toList();
            assertThat(copies).hasSize(1);
            return copies.getFirst();
        }
    }
}
