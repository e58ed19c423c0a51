package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call can have two copies, and only the one that holds its claim may change the outside. */
class LateCopiesTest {
    private static TestCluster cluster;

    @TempDir
    Path dir;

    @BeforeAll
    static void start() throws Exception {
        cluster = TestCluster.start("--coordinators=1", "--workers=2", "--slots=2");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            write(dir)                               | try (var out = new FileOutputStream(report)) { meet(dir); out.write(me.getBytes()); }
            write(dir)                               | meet(dir); Files.writeString(Path.of(report), me);
            write(dir)                               | meet(dir); new ProcessBuilder("sh", "-c", "echo $0 >$1", me, report).start().waitFor();
            Cluster.connect().call(() -> body(dir))  | try (var out = Files.newOutputStream(Path.of(report))) { meet(dir); out.write(me.getBytes()); }
            """)
    void aPausedWorkersCopyChangesNothingOnceAnotherHasEnded(String call, String body) throws Exception {
        assertReportStays(overtake(call, body));
    }

    @Test
    void aPausedWorkersCopyWritesNothingToMappedMemory() throws Exception {
        assertReportStays(overtake("write(dir)", """
                new FileOutputStream(report).close();
                var file = new RandomAccessFile(report, "rw");
                var memory = file.getChannel().map(java.nio.channels.FileChannel.MapMode.READ_WRITE, 0, me.length());
                byte[] bytes = me.getBytes();
                meet(dir);
                memory.put(bytes);
                """));
    }

    @Test
    void norDoesAThreadThatItHasGivenAnOpenFile() throws Exception {
        assertReportStays(overtake("write(dir)", """
                var file = new RandomAccessFile(report, "rw");
                byte[] bytes = me.getBytes();
                var task = new FutureTask<>(() -> { work(3000); file.write(bytes); file.setLength(bytes.length); return 0; });
                new Thread(task).start();
                meet(dir);
                task.get();
                """));
    }

    @Test
    void aStoppedCopysProcessesEndWithIt() throws Exception {
        overtake("write(dir)", """
                var process = new ProcessBuilder("sh", "-c", "mkdir $0/first || exit 0; sleep 100 & echo $! >$0/child; wait", dir).start();
                while (new File(dir, "child").length() == 0) work(20);
                meet(dir);
                process.waitFor();
                """);

        long child = Long.parseLong(Files.readString(dir.resolve("child")).strip());
        await().atMost(Duration.ofSeconds(30))
                .until(() -> ProcessHandle.of(child)
                        .flatMap(it -> it.info().command())
                        .isEmpty());
    }

    @Test
    @KnownBug(value = "11.3", sometimes = true)
    void aProcessChangesNothingWhileItsWorkerIsPaused() throws Exception {
        String winner = overtake("write(dir)", """
                String script = "if mkdir $1.first; then for i in $(seq 600); do [ -s $1 ] && break; sleep 0.1; done; fi; echo $0 >$1";
                var process = new ProcessBuilder("sh", "-c", script, me, report).start();
                while (!new File(report + ".first").exists()) work(20);
                meet(dir);
                process.waitFor();
                """);
        String report = Files.readString(dir.resolve("report")).strip();
        shows(() -> assertThat(report).isEqualTo(winner));
    }

    @ParameterizedTest
    @CsvSource({"return 60", "throw new IllegalStateException()"})
    void aWokenCopysOutcomeDoesNotCutShortItsSuccessorsFile(String ending) throws Exception {
        UserProgram program = program("""
                @Knot static int export(String dir) throws IOException {
                    try (var out = new FileOutputStream(dir + "/report")) {
                        for (int row = 0; row < 60; row++) { work(60); out.write('r'); if (row == 5) mark(dir, "rows"); }
                    }
                    Files.writeString(Path.of(dir, "pids"), ProcessHandle.current().pid() + " ", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
                    work(3000);
                    %s;
                }
                public static void main(String[] args) throws IOException {
                    try { export(args[0]); } catch (IllegalStateException e) {}
                    System.out.print(new File(args[0], "report").length());
                }
                """.formatted(ending));
        awaitBothWorkers();
        try (Command run = cluster.knotwork("run", program.jar(), dir)) {
            awaitMarks(dir, "pids", 1);
            String late = Files.readString(dir.resolve("pids")).strip();
            Command.start(Map.of(), "kill", "-STOP", late).await().output();
            try {
                awaitMarks(dir, "rows", 2);
            } finally {
                Command.start(Map.of(), "kill", "-CONT", late).await().output();
            }

            assertThat(run.await().output()).isEqualTo("60");
        }
    }

    /** The second failure is one that other workers get to try. */
    @ParameterizedTest
    @CsvSource({"java.net.SocketException", "FileNotFoundException"})
    void aLambdaWritesNoMoreOnceItsClientHasItsFailure(String failure) throws Exception {
        UserProgram program = program("""
                static int export(String dir) throws IOException {
                    String me = "" + ProcessHandle.current().pid();
                    Files.writeString(Path.of(dir, "pids"), ProcessHandle.current().pid() + " ", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
                    while (!new File(dir, "paused").exists()) work(20);
                    save(dir, "report", me);
                    throw new %s();
                }
                public static void main(String[] args) throws Exception {
                    String dir = args[0];
                    try { Cluster.connect().call(() -> export(dir)); } catch (IOException e) { save(dir, "report", "failed"); }
                    mark(dir, "ended");
                    System.in.read();
                }
                """.formatted(failure));
        awaitBothWorkers();
        try (Command _ = cluster.knotwork("run", program.jar(), dir)) {
            whileFirstCopyIsPaused(() -> {
                Files.createFile(dir.resolve("paused"));
                awaitMarks(dir, "ended", 1);
                return "";
            });
            awaitBothWorkers();

            assertReportStays("failed");
        }
    }

    private static void awaitBothWorkers() {
        cluster.awaitStatus(
                status -> status.workers().size() == 2 && status.sick().isEmpty());
    }

    private String whileFirstCopyIsPaused(Callable<String> action) throws Exception {
        awaitMarks(dir, "pids", 1);
        String late = Files.readString(dir.resolve("pids")).split(" ", 2)[0];
        Command.start(Map.of(), "kill", "-STOP", late).await().output();
        try {
            return action.call();
        } finally {
            Command.start(Map.of(), "kill", "-CONT", late).await().output();
        }
    }

    private void assertReportStays(String content) {
        await().during(Duration.ofSeconds(2))
                .atMost(Duration.ofSeconds(10))
                .untilAsserted(() -> assertThat(dir.resolve("report")).hasContent(content));
    }

    /** Pauses the worker of a body until another has answered, and returns that one's process id. */
    private String overtake(String call, String body) throws Exception {
        UserProgram program = program("""
                /** The time is over when a paused worker wakes, and nothing on its way to the change asks whether to stop. */
                static void meet(String dir) throws IOException {
                    Files.writeString(Path.of(dir, "pids"), ProcessHandle.current().pid() + " ", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
                    work(3000);
                }
                static String body(String dir) throws Exception {
                    String me = "" + ProcessHandle.current().pid(), report = dir + "/report";
                    %s
                    return me;
                }
                @Knot(acceptFirstAnswer = true) static String write(String dir) throws Exception { return body(dir); }
                public static void main(String[] args) throws Exception { String dir = args[0]; System.out.print(%s); }
                """.formatted(body, call));
        awaitBothWorkers();
        try (Command run = cluster.knotwork("run", program.jar(), dir)) {
            return whileFirstCopyIsPaused(() -> run.await().output());
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            reads the pipe        | Files.readString(Path.of(dir, "pipe"))
            has not made          | new RandomAccessFile(dir + "/book", "rw").getChannel().map(java.nio.channels.FileChannel.MapMode.READ_WRITE, 0, 1)
            asynchronously        | java.nio.channels.AsynchronousFileChannel.open(Path.of(dir, "a"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)
            """)
    void whatTwoCopiesCouldNotBeKeptFromSharingIsRefused(String deed, String use) throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static int use(String dir) throws Exception { %s; return 1; }
                public static void main(String[] args) throws Exception { System.out.print(use(args[0])); }
                """.formatted(use));
        Files.writeString(dir.resolve("book"), "1");
        Command.start(Map.of(), "mkfifo", dir.resolve("pipe")).await().output();
        try (Command _ = Command.start(Map.of(), "sh", "-c", "echo 5 >$0", dir.resolve("pipe"))) {
            assertThat(cluster.knotwork("run", program.jar(), dir).await().err())
                    .contains("KnotworkException", deed);
        }
    }
}
