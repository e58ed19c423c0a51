package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run's fate depends only on its own calls. */
class NeighbouringRunsTest {
    static final String ZONE = """
            @Knot(acceptFirstAnswer = true) static String zone(String dir) {
                String zone = java.time.ZoneId.systemDefault().getId();
                mark(dir, "begun");
                while (zone.equals("Europe/London") && !Probe.exists(dir, "over")) work(20);
                return zone;
            }
            public static void main(String[] args) throws IOException {
                mark(args[0], "main");
                System.in.read();
                System.out.print(zone(args[0]));
            }
            """;

    private static TestCluster cluster;

    @TempDir
    Path dir;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=4", "--worker-heap=512m");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aCallThatIsStuckInOneTimeZoneEndsInAnotherAlthoughItCouldUseFiles() throws Exception {
        UserProgram program = program("""
                @Knot static String zone(int id) throws IOException {
                    if (id < 0) new FileWriter("log", true).close();
                    String zone = java.time.ZoneId.systemDefault().getId();
                    while (zone.equals("Europe/London")) work(20);
                    return zone;
                }
                public static void main(String[] args) throws IOException {
                    mark(args[0], "main");
                    System.in.read();
                    System.out.print(zone(4711));
                }
                """);
        try (Command stuck = inZone("Europe/London", program);
                Command sound = inZone("Asia/Tokyo", program)) {
            awaitMarks(dir, "main", 2);
            Snippets.release(stuck);
            cluster.awaitStatus(status -> status.workers().stream()
                    .anyMatch(worker -> worker.longestCall() != null
                            && worker.longestCall().arguments().contains("4711")));
            Snippets.release(sound);

            await().atMost(Duration.ofSeconds(10)).until(() -> sound.outSoFar().equals("Asia/Tokyo"));
            stuck.process().toHandle().destroy();
            stuck.await();
            assertThat(stuck.outSoFar()).isEmpty();
        }
    }

    @Test
    void aFirstAnswerThatIsStuckInACancelledRunBeginsAgainForTheRunThatWaits() throws Exception {
        UserProgram program = program(ZONE);
        try (Command stuck = inZone("Europe/London", program);
                Command sound = inZone("Asia/Tokyo", program)) {
            awaitMarks(dir, "main", 2);
            Snippets.release(stuck);
            awaitMarks(dir, "begun", 1);
            Snippets.release(sound);
            Thread.sleep(2000); // If it has not joined the call by then, the test only shows less.
            cancel(stuck);

            assertThat(sound.await().output()).isEqualTo("Asia/Tokyo");
        }
    }

    @Test
    void callsThatNeedTheHeapWhichAnotherRunHoldsEndInAChild() throws Exception {
        UserProgram program = program("""
                static class Table { static final double[] DRAWS = new double[28_000_000]; }
                @Knot static int hold(String dir) {
                    byte[][] parts = new byte[300][1 << 20];
                    mark(dir, "holding");
                    while (!Probe.exists(dir, "over")) work(20);
                    return parts[299].length;
                }
                @Knot static int draw(int i) { return i + (int) Table.DRAWS[i]; }
                @Knot static int inPool() {
                    return java.util.concurrent.CompletableFuture.supplyAsync(() -> new double[28_000_000]).join().length / 1_000_000;
                }
                public static void main(String[] args) {
                    System.out.print(switch (args[1]) {
                        case "hold" -> hold(args[0]);
                        case "pool" -> inPool();
                        case "shared" -> draw(28 + (int) Table.DRAWS[0]);
                        default -> sum(Knotwork.map(upTo(8), i -> draw(i)));
                    });
                }
                """);
        Command holder = cluster.knotwork("run", program.jar(), dir, "hold");
        awaitMarks(dir, "holding", 1);
        try {
            for (String way : List.of("pool", "shared", "map")) {
                assertThat(cluster.run(program, dir, way)).as(way).isEqualTo("28");
            }
        } finally {
            Files.createFile(dir.resolve("over"));
        }
        holder.await().output();
    }

    @Test
    void socketsWorkAfterTheRunThatFirstUsedOneIsCancelled() throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static int quote(String dir, int port, boolean stays) throws IOException {
                    try (var socket = new java.net.Socket("127.0.0.1", port)) {
                        int quote = socket.getInputStream().read();
                        mark(dir, "read");
                        while (stays) work(20);
                        return quote;
                    }
                }
                public static void main(String[] args) throws IOException {
                    System.out.print(quote(args[0], Integer.parseInt(args[1]), args.length > 2));
                }
                """);
        try (ServerSocket feed = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            feed.setSoTimeout((int) Command.LIMIT.toMillis());
            Command first = cluster.knotwork("run", program.jar(), dir, feed.getLocalPort(), "stays");
            quoteLate(feed);
            awaitMarks(dir, "read", 1);
            cancel(first);
            cluster.awaitStatus(status -> status.workers().stream().allMatch(worker -> worker.longestCall() == null));
            Thread.sleep(3000); // If its program has not been unloaded by then, the test only shows less.

            Command second = cluster.knotwork("run", program.jar(), dir, feed.getLocalPort());
            quoteLate(feed);
            assertThat(second.await().output()).isEqualTo("7");
        }
    }

    private static void quoteLate(ServerSocket feed) throws Exception {
        try (Socket reader = feed.accept()) {
            Thread.sleep(500);
            reader.getOutputStream().write(7);
        }
    }

    private Command inZone(String zone, UserProgram program) throws Exception {
        return WrongAnswers.withFlags(cluster, "-Duser.timezone=" + zone, "run", program.jar(), dir);
    }

    private static void cancel(Command run) throws Exception {
        run.process().toHandle().destroy();
        run.await();
    }
}
