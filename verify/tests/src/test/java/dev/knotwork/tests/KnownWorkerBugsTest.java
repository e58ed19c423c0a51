package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs in which a worker crashes, or does not recover from a crash. */
@Tag("heavy")
class KnownWorkerBugsTest {
    private static final String LEAK = """
            /** Keeps so many numbers of each path, for ever, unless that is none. */
            @Knot static int simulate(String dir, int kept) {
                mark(dir, "begun");
                List<double[]> ends = new LinkedList<>();
                Random random = new Random(1);
                while (kept > 0) {
                    double[] path = new double[2000];
                    path[random.nextInt(path.length)] = 1;
                    ends.add(Arrays.copyOf(path, kept));
                }
                return ends.size();
            }

            public static void main(String[] args) { System.out.print(simulate(args[0], Integer.parseInt(args[1]))); }
            """;

    @TempDir
    Path dir;

    @Test
    @KnownBug(value = "7.5", sometimes = true)
    void parentsThatGrowAfterTheirFirstWaitDoNotExhaustTheHeap() throws Exception {
        UserProgram program = program("""
                @Knot static int paths(String dir) { mark(dir, "begun"); work(3000); return 500_000; }

                @Knot static int curve(int paths) { work(3000); return 2; }

                @Knot static int value(String dir, int i) {
                    long[] paths = new long[paths(dir)];
                    Arrays.fill(paths, i);
                    int curve = curve(paths.length);
                    return (int) paths[curve] + curve;
                }

                public static void main(String[] args) { System.out.print(sum(Knotwork.map(upTo(600), i -> value(args[0], i)))); }
                """);
        try (TestCluster cluster =
                TestCluster.start("--coordinators=1", "--workers=1", "--slots=4", "--worker-heap=512m")) {
            ProcessHandle worker = cluster.node("worker-1").process().orElseThrow();

            Command run = cluster.knotwork("run", program.jar(), dir);
            awaitMarks(dir, "begun", 1);

            shows(() -> {
                await().atMost(Duration.ofSeconds(40))
                        .until(() -> !worker.isAlive() || !run.process().isAlive());
                assertThat(worker.isAlive()).as("the worker's first JVM lives").isTrue();
                assertThat(run.await().output()).isEqualTo("180900");
            });
        }
    }

    @Test
    @KnownBug(value = "7.9", sometimes = true)
    void aSlowLeakEndsInAnError() throws Exception {
        try (TestCluster cluster =
                TestCluster.start("--coordinators=1", "--workers=1", "--slots=1", "--worker-heap=128m")) {
            Command run = cluster.knotwork("run", program(LEAK).jar(), dir, 4);
            awaitMarks(dir, "begun", 1);

            shows(() -> assertThat(run.process().waitFor(Duration.ofMinutes(2)))
                    .as("ended")
                    .isTrue());
            assertThat(run.await().err()).contains("KnotworkException");
        }
    }

    @Test
    @KnownBug(value = "7.10", sometimes = true)
    void aWorkerRestartsAfterItsCacheFolderWasRemoved() throws Exception {
        UserProgram program = program(LEAK);
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=0")) {
            Path cache = dir.resolve("cache");
            addWorker(cluster, Map.of("KNOTWORK_CACHE", cache.toString()));
            assertThat(cluster.run(program, dir, 0)).isEqualTo("0");

            Command.start(Map.of(), "rm", "-rf", cache).await().output();
            ProcessHandle worker = cluster.node("worker-1").process().orElseThrow();
            Command.start(Map.of(), "kill", "-SEGV", worker.pid()).await().output();
            worker.onExit().join();
            Thread.sleep(3000); // Until then the cluster may still list the JVM that crashed.

            shows(() -> await().atMost(Duration.ofSeconds(20))
                    .until(() -> !cluster.status().workers().isEmpty()));
        }
    }

    @Test
    @KnownBug(value = "child-inherits-port", sometimes = true)
    void aWorkerWithAJmxPortCanStartAChildProcess() throws Exception {
        UserProgram program = program(LEAK);
        try (PortLease port = PortLease.take();
                TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=0")) {
            String flags = Stream.of("port=" + port.first(), "host=127.0.0.1", "authenticate=false", "ssl=false")
                    .map(setting -> "-Dcom.sun.management.jmxremote." + setting)
                    .collect(joining(" "));
            addWorker(cluster, Map.of("KNOTWORK_JAVA_OPTS", flags));
            assertThat(cluster.run(program, dir, 0)).isEqualTo("0");

            // A call that exhausts the heap is tried again in a child process.
            Command.Result leak =
                    cluster.knotwork("run", program.jar(), dir, 1_000_000).await();
            assertThat(leak.err()).contains("KnotworkException");

            shows(() -> assertThat(Path.of(cluster.node("worker-1").log()))
                    .content()
                    .doesNotContain("Cannot start a child process"));
        }
    }

    private static void addWorker(TestCluster cluster, Map<String, String> variables) throws Exception {
        Command.knotwork(
                        variables,
                        "up",
                        "--dir",
                        cluster.local().dir(),
                        "--workers=1",
                        "--slots=1",
                        "--worker-heap=256m")
                .await()
                .output();
    }
}
