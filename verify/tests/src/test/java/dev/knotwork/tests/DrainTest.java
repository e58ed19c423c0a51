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
    void aLongCallBeginsElsewhereWhileItsWorkerDrainsAndADoorDoesNot(@TempDir Path dir) throws Exception {
        UserProgram program = Snippets.program("""
                @Knot static int price(String dir) { mark(dir, "price"); Probe.await(dir, "open"); return 1; }

                @Knot(acceptFirstAnswer = true) static int order(String dir) { mark(dir, "order"); Probe.await(dir, "open"); return 2; }

                public static void main(String[] args) { System.out.print(args[1].equals("door") ? order(args[0]) : price(args[0])); }
                """);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=2", "--slots=2")) {
            cluster.restartWithDrain("worker-1", "90s");
            cluster.kill("worker-2");
            cluster.awaitStatus(status -> status.workers().size() == 1);
            Command door = cluster.knotwork("run", program.jar(), dir, "door");
            Command plain = cluster.knotwork("run", program.jar(), dir, "plain");
            Snippets.awaitMarks(dir, "order", 1);
            Snippets.awaitMarks(dir, "price", 1);
            cluster.restart();

            CompletableFuture<?> gone = cluster.stop("worker-1");
            Snippets.awaitMarks(dir, "price", 2);
            assertThat(gone).isNotDone();
            Files.createFile(dir.resolve("open"));

            assertThat(plain.await().output()).isEqualTo("1");
            assertThat(door.await().output()).isEqualTo("2");
            assertThat(Snippets.marks(dir, "order")).isOne();
            assertThat(gone).succeedsWithin(Command.LIMIT);
        }
    }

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
