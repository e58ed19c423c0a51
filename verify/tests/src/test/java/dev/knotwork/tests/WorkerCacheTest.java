package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.marks;
import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.Snippets.release;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.cli.local.Jvm;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker's own trouble, with its cache folder or its flags, fails no call and changes no answer. */
class WorkerCacheTest {
    private static final String SQUARE = """
            @Knot static int square(int n) { return n * n; }

            public static void main(String[] args) { System.out.print(square(Integer.parseInt(args[0]))); }
            """;

    @TempDir
    Path dir;

    private static TestCluster withoutWorkers() throws IOException {
        return TestCluster.start("--coordinators=1", "--shards=1", "--workers=0");
    }

    private static Command worker(TestCluster cluster, Map<String, String> variables) throws IOException {
        Map<String, String> all = new HashMap<>(cluster.environment());
        all.putAll(variables);
        Path supervisor = Path.of("../../app/cli/src/main/resources/jvm/supervise.sh");
        return Command.start(all, "bash", supervisor, Jvm.commandNamed("worker"), "--slots=1");
    }

    private static void up(TestCluster cluster, Map<String, String> variables) throws Exception {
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

    @Test
    void aWorkerThatCannotWriteItsCacheHandsItsCallsBackUntilItCan() throws Exception {
        Path cache = Files.createFile(dir.resolve("cache"));
        try (TestCluster cluster = withoutWorkers();
                Command worker = worker(cluster, Map.of("KNOTWORK_CACHE", cache.toString()))) {
            Command run = cluster.knotwork("run", program(SQUARE).jar(), 7);
            await().atMost(Command.LIMIT)
                    .until(() -> !run.process().isAlive() || worker.errSoFar().contains("takes no calls until"));

            Files.delete(cache);

            assertThat(run.await().output()).isEqualTo("49");
        }
    }

    @Test
    void aWorkersJdkIsBuiltAgainIfItIsDamagedOrGone() throws Exception {
        UserProgram program = program(SQUARE);
        Path cache = dir.resolve("cache");
        try (TestCluster cluster = withoutWorkers()) {
            up(cluster, Map.of("KNOTWORK_CACHE", cache.toString()));
            ProcessHandle first = cluster.node("worker-1").process().orElseThrow();
            Path modules = Path.of(first.info().command().orElseThrow()).resolveSibling("../lib/modules");
            assertThat(modules.toRealPath()).startsWith(cache.toRealPath());
            try (RandomAccessFile file = new RandomAccessFile(modules.toFile(), "rw")) {
                file.seek(file.length() - 8);
                file.writeLong(0x0123456789abcdefL);
            }

            Command.start(Map.of(), "kill", "-SEGV", first.pid()).await().output();
            first.onExit().join();

            assertThat(cluster.run(program, 7)).isEqualTo("49");
            try (RandomAccessFile file = new RandomAccessFile(modules.toFile(), "r")) {
                file.seek(file.length() - 8);
                assertThat(file.readLong()).isNotEqualTo(0x0123456789abcdefL);
            }

            ProcessHandle second = cluster.node("worker-1").process().orElseThrow();
            Command.start(Map.of(), "rm", "-rf", cache).await().output();
            await().atMost(Command.LIMIT).until(() -> !second.isAlive());

            assertThat(cluster.run(program, 8)).isEqualTo("64");
        }
    }

    @Test
    void damageThatLeavesACachedFilesSizeAndTimeChangesNoAnswer() throws Exception {
        UserProgram program = program("""
                @Knot static String rate(String name, String way, int salt) throws IOException {
                    var connection = java.net.URI.create(Main.class.getResource(name).toString()).toURL().openConnection();
                    connection.setUseCaches(way.equals("cached"));
                    try (var in = way.equals("stream") ? Main.class.getResourceAsStream(name) : connection.getInputStream()) {
                        return new String(in.readNBytes(36));
                    }
                }

                public static void main(String[] args) throws IOException {
                    for (String name : List.of("rate", "loose")) {
                        for (String way : List.of("cached", "afresh", "stream")) {
                            System.out.println(rate(name, way, 0));
                            mark(args[0], "read");
                            System.out.println(rate(name, way, System.in.read()));
                        }
                    }
                }
                """);
        String rate = UUID.randomUUID().toString();
        Files.writeString(dir.resolve("rate"), rate + " and more");
        Files.writeString(Files.createDirectory(dir.resolve("conf")).resolve("loose"), rate);
        Path manifest = Files.writeString(
                dir.resolve("manifest"), "Class-Path: " + dir.resolve("conf").toUri() + "\n");
        ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(System.out, System.err, "-u0fm", "" + program.jar(), "" + manifest, "-C", "" + dir, "rate");
        Path cache = dir.resolve("cache");
        try (TestCluster cluster = withoutWorkers();
                var _ = worker(cluster, Map.of("KNOTWORK_CACHE", cache.toString()))) {
            Command run = cluster.knotwork("run", program.jar(), dir);
            for (int read = 1; read <= 6; read++) {
                int count = read;
                await().atMost(Command.LIMIT)
                        .until(() ->
                                marks(dir, "read") >= count || !run.process().isAlive());
                assertThat(run.process().isAlive()).as(run.errSoFar()).isTrue();
                damage(cache, read <= 3 ? program.jar().getFileName() : Path.of("loose"), rate);
                run.process().getOutputStream().write(1);
                run.process().getOutputStream().flush();
            }
            release(run);

            assertThat(run.await().output().lines()).hasSize(12).containsOnly(rate);
        }
    }

    private static void damage(Path cache, Path name, String text) throws IOException {
        Path copy;
        try (Stream<Path> files = Files.walk(cache)) {
            copy = files.filter(file -> file.endsWith(name)).findAny().orElseThrow();
        }
        FileTime time = Files.getLastModifiedTime(copy);
        try (RandomAccessFile file = new RandomAccessFile(copy.toFile(), "rw")) {
            file.seek(Math.max(0, Files.readString(copy, ISO_8859_1).indexOf(text)));
            file.write('x');
        }
        Files.setLastModifiedTime(copy, time);
    }

    @Test
    void aChildProcessNeedsNeitherItsWorkersPortsNorATemporaryFolder() throws Exception {
        UserProgram program = program("""
                @Knot static int leak() { for (List<byte[]> held = new ArrayList<>(); ; ) held.add(new byte[1_000_000]); }

                public static void main(String[] args) { leak(); }
                """);
        try (PortLease ports = PortLease.take();
                TestCluster cluster = withoutWorkers()) {
            String jmx = Stream.of("port=" + ports.first(), "host=127.0.0.1", "authenticate=false", "ssl=false")
                    .map(setting -> "-Dcom.sun.management.jmxremote." + setting)
                    .collect(Collectors.joining(" "));
            up(
                    cluster,
                    Map.of(
                            "KNOTWORK_JAVA_OPTS",
                            jmx + " -Djava.io.tmpdir=" + Files.createFile(dir.resolve("no-folder"))));

            // A call that exhausts the heap is tried again in a child process.
            assertThat(cluster.knotwork("run", program.jar()).await().err()).contains("KnotworkException");

            assertThat(Path.of(cluster.node("worker-1").log()))
                    .content()
                    .doesNotContain("Cannot start a child process");
        }
    }
}
