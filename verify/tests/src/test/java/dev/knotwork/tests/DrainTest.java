package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrainTest {
    private static final String SOURCE = """
            import dev.knotwork.Knot;
            import java.awt.image.BufferedImage;
            import java.io.*;
            import javax.imageio.ImageIO;

            public class Chart {
                @Knot(acceptFirstAnswer = true)
                static boolean draw(String dir) throws Exception {
                    Probe.mark(dir, "begun");
                    Probe.await(dir, "open");
                    return ImageIO.write(new BufferedImage(2, 2, BufferedImage.TYPE_INT_RGB), "png", new ByteArrayOutputStream());
                }

                public static void main(String[] args) throws Exception {
                    System.out.println(draw(args[0]));
                }
            }
            """;

    @Test
    void aCallThatEndsWhileItsWorkerDrainsDoesNotSeeTheJvmShutDown(@TempDir Path dir) throws Exception {
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=1")) {
            cluster.restartWithEndlessDrain("worker-1");
            Command run = cluster.knotwork(
                    "run", UserProgram.ofSource("Chart", SOURCE).jar(), dir);
            await().atMost(Command.LIMIT).until(() -> Files.exists(dir.resolve("begun")));

            cluster.awaitStatus(status -> status.workers().size() == 1);
            CompletableFuture<?> gone = cluster.stop("worker-1");
            // A worker that drains is not listed.
            cluster.awaitStatus(status -> status.workers().isEmpty());
            Files.createFile(dir.resolve("open"));
            assertThat(gone).succeedsWithin(Command.LIMIT);
            cluster.restart();

            assertThat(run.await().output()).isEqualToIgnoringNewLines("true");
        }
    }
}
