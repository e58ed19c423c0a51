package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.Main;
import dev.knotwork.cli.local.Jvm;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two workers, of which the cluster's own lacks a file and a property. */
class LocalFailuresTest extends OnSharedCluster {
    @Test
    void whatOneWorkerLacksFailsNoCallAndWhatAllLackNamesThem() throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static int file(String name, int item) {
                    try { return Integer.parseInt(java.nio.file.Files.readString(java.nio.file.Path.of(name))); }
                    catch (java.io.IOException e) { throw new java.io.UncheckedIOException(e); }
                }

                @Knot static int property(int item) { return Integer.getInteger("risk.fixing"); }

                @Knot static int files(String name, int count) { return sum(Knotwork.map(upTo(count), item -> file(name, item))); }

                static void show(java.util.function.Function<dev.knotwork.Cluster, Object> run) {
                    try (var cluster = dev.knotwork.Cluster.connect(System.getenv("KNOTWORK_CLUSTER"))) {
                        System.out.println(run.apply(cluster));
                    } catch (RuntimeException e) {
                        System.out.println(e.getMessage() + " " + List.of(e.getSuppressed()));
                    }
                }

                public static void main(String[] args) {
                    show(cluster -> sum(cluster.map(upTo(40), item -> property(item))));
                    show(cluster -> sum(cluster.map(upTo(40), item -> Integer.getInteger("risk.fixing"))));
                    show(cluster -> sum(cluster.map(upTo(8), item -> files("./".repeat(item) + "fixing", 5))));
                    show(cluster -> cluster.call(() -> files("absent", 1)));
                    show(cluster -> cluster.call(() -> System.getProperty("risk.unset")));
                }
                """);
        Files.writeString(dir.resolve("fixing"), "3");
        List<String> worker = new ArrayList<>(Jvm.commandNamed("worker"));
        worker.add(worker.indexOf(Main.class.getName()), "-Drisk.fixing=3");

        try (Command _ = Command.start(cluster.environment(), "env", "-C", dir, worker, "--slots=2", "--name=sound")) {
            cluster.awaitStatus(status -> status.workers().size() == 2);
            List<String> lines = Snippets.client(cluster, program, "-Drisk.fixing=3", "-Drisk.unset=1")
                    .await()
                    .output()
                    .lines()
                    .toList();

            assertThat(lines).hasSize(5).startsWith("120", "120", "120");
            assertThat(lines.get(3)).startsWith("java.nio.file.NoSuchFileException: absent [");
            assertThat(lines.get(4)).contains("risk.unset");
            assertThat(lines.subList(3, 5))
                    .allSatisfy(
                            line -> assertThat(line).containsOnlyOnce("sound").containsOnlyOnce("worker-1"));
        }
    }
}
