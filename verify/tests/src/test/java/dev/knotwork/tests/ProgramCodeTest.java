package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import probe.Probe;

/** How a cluster loads programs, and drops their results. */
class ProgramCodeTest {
    /** Each answer is random, and so shows whether its call ran again. */
    private static final String MARKS = """
            package com.acme;
            import dev.knotwork.Knot;
            public class Marks {
                static long mark() { return Probe.randomLong(); }
                @Knot static long curve() { return mark(); }
                @Knot static long value() { return curve() ^ mark(); }
                @Knot static long other() { return mark(); }
                public static void main(String[] args) { System.out.println(curve() + "\\n" + value() + "\\n" + other()); }
            }""";

    private static TestCluster cluster;

    static final class Functions {
        @Knot
        static long dropped() {
            return Probe.randomLong();
        }

        @Knot
        static long kept() {
            return Probe.randomLong();
        }
    }

    static final class Context {
        static final boolean[] IS_OWN = {
            Thread.currentThread().getContextClassLoader() == Context.class.getClassLoader()
        };

        @Knot
        static boolean wasOwn() {
            return IS_OWN[0];
        }
    }

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--coordinators", "1", "--workers", "1", "--slots", "2", "--worker-heap", "512m");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void theSystemLoaderAndTheCommonPoolFindTheProgram() throws Exception {
        UserProgram program = UserProgram.named("Lookups");
        try (FileSystem jar = FileSystems.newFileSystem(program.jar())) {
            Path services = Files.createDirectories(jar.getPath("META-INF/services"));
            Files.writeString(services.resolve("java.util.function.IntSupplier"), "Lookups$Fee");
        }
        assertThat(cluster.run(program)).isEqualTo(program.plainOutput()).contains("[5, 5, 1000, 5, 5, true");
    }

    @Test
    void aClientsClassesAreInitializedWithTheirOwnContextLoader() {
        try (Cluster client = Cluster.connect(
                cluster.local().address(), cluster.local().credentials().path())) {
            assertThat(client.call(Context::wasOwn)).isTrue();
        }
    }

    /** Together the versions would fill the worker's old generation. */
    @Test
    void oldVersionsGoWithTheirThreads() throws Exception {
        String source = Files.readString(Path.of("src/test/resources/programs/Lingerers.java"));
        for (int edit = 1; edit <= 9; edit++) {
            UserProgram version = UserProgram.ofSource("Lingerers", source.replace("EDIT = 0", "EDIT = " + edit));
            assertThat(cluster.run(version).strip()).isEqualTo("" + edit);
        }
        // Two versions fit the budget for idle programs, and each has five threads.
        await().untilAsserted(() ->
                assertThat(threadsOfWorker()).filteredOn("lingerer"::equals).hasSizeBetween(5, 10));
        assertThat(Path.of(cluster.node("worker-1").log())).content().doesNotContain("Starting again", "OutOfMemory");
    }

    private static List<String> threadsOfWorker() throws IOException {
        List<String> names = new ArrayList<>();
        try (var tasks = Files.newDirectoryStream(
                Path.of("/proc/" + cluster.node("worker-1").pid() + "/task"))) {
            for (Path task : tasks) {
                try {
                    names.add(Files.readString(task.resolve("comm")).strip());
                } catch (IOException _) {
                    // The thread has just ended.
                }
            }
        }
        return names;
    }

    @Test
    void aDropRerunsAFunctionAndItsCallersOnceAndOutlastsARestart() throws Exception {
        UserProgram program = UserProgram.ofSource("com.acme.Marks", MARKS);
        List<String> before = cluster.run(program).lines().toList();

        cluster.knotwork("drop", "Marks.curve").await().output();
        List<String> after = cluster.run(program).lines().toList();
        assertThat(after.subList(0, 2)).doesNotContainAnyElementsOf(before);
        assertThat(after.getLast()).isEqualTo(before.getLast());

        cluster.killAll();
        cluster.restart();
        String value = cluster.knotwork("call", program.jar(), "com.acme.Marks.value")
                .await()
                .output();
        assertThat(value.strip()).isEqualTo(after.get(1));
    }

    @Test
    void aClientThatIsAlreadyConnectedHonoursADrop() throws Exception {
        try (Cluster client = Cluster.connect(
                cluster.local().address(), cluster.local().credentials().path())) {
            long dropped = client.call(Functions::dropped);
            long kept = client.call(Functions::kept);
            assertThat(client.call(Functions::dropped)).isEqualTo(dropped);

            cluster.knotwork("drop", "ProgramCodeTest.Functions.dropped")
                    .await()
                    .output();
            assertThat(client.call(Functions::dropped)).isNotEqualTo(dropped);
            assertThat(client.call(Functions::kept)).isEqualTo(kept);
        }
    }

    @Test
    void aMapThatIsUnderWayHonoursADrop() throws Exception {
        try (Cluster client = cluster.connect()) {
            long before = client.call(Functions::dropped);
            List<Long> results = new ArrayList<>();
            Iterable<Integer> items =
                    () -> Stream.of(0, 1).map(ProgramCodeTest::dropBeforeSecond).iterator();

            assertThatCode(() -> client.map(items, _ -> Functions.dropped(), (_, result) -> results.add(result)))
                    .hasMessageContaining("during this map");

            assertThat(results).containsExactly(before);
            assertThat(client.call(Functions::dropped)).isNotEqualTo(before);
        }
    }

    private static int dropBeforeSecond(int item) {
        if (item == 1) {
            assertThatCode(() -> cluster.knotwork("drop", "ProgramCodeTest.Functions.dropped")
                            .await()
                            .output())
                    .doesNotThrowAnyException();
        }
        return item;
    }
}
