package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.local.Jvm;
import dev.knotwork.cli.local.Role;
import dev.knotwork.protocol.Status;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker's next JVM, and the child in which it runs the calls that saw the crash, do all that the first would have. */
@Tag("heavy")
class ReplacedJvmTest {
    @TempDir
    private Path dir;

    private TestCluster cluster;

    @BeforeEach
    void start() throws Exception {
        cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2");
    }

    @AfterEach
    void stop() throws Exception {
        cluster.close();
    }

    @Test
    void itFindsAClusterThatHasLeftEveryAddressThatTheWorkerWasGiven() throws Exception {
        try (PortLease old = PortLease.take();
                Forwarder forwarder = new Forwarder(
                        old.first(), cluster.local().addresses().getFirst().port());
                Command worker = Command.start(
                        cluster.environment(),
                        Jvm.script("supervise.sh", "supervisor"),
                        Jvm.command(Role.WORKER, List.of("-Xmx256m")),
                        "worker",
                        "--slots=1",
                        "--cluster=127.0.0.1:" + old.first())) {
            cluster.awaitStatus(status -> status.workers().size() == 2);
            forwarder.close();

            ProcessHandle first = worker.process().children().findFirst().orElseThrow();
            crash(first);

            cluster.awaitStatus(status -> status.workers().stream()
                    .map(Status.Worker::name)
                    .anyMatch(name -> !name.equals("worker-1") && !name.endsWith("-" + first.pid())));
        }
    }

    @Test
    void aParentInAChildIsNotHeldUpByItemsThatJavaNeverReaches() throws Exception {
        assertThat(runInAChild("""
                @Knot static int solve(int id) {
                    work(500);
                    if (id == 0) throw new IllegalArgumentException();
                    while (true) work(100);
                }
                @Knot static int approximate() { return 7; }
                static int body() {
                    try {
                        return sum(Knotwork.map(upTo(8), id -> solve(id)));
                    } catch (IllegalArgumentException bad) {
                        return approximate();
                    }
                }
                """)).isEqualTo("7");
    }

    @Test
    void whatACallStoresFromAChildCountsAsUsage() throws Exception {
        runInAChild("""
                @Knot static int count(Ref<long[]> paths) { return paths.get().length; }
                static int body() { return count(Ref.of(new Random(1).longs(500_000).toArray())); }
                """);

        assertThat(cluster.knotwork("usage", "--json").await().json().findValues("storedBytes").stream()
                        .mapToLong(bytes -> bytes.asLong())
                        .sum())
                .isGreaterThanOrEqualTo(4_000_000);
    }

    private String runInAChild(String body) throws Exception {
        UserProgram program = program(body + """
                @Knot static int parent(String dir) {
                    if (isFirst(dir)) {
                        mark(dir, "begun");
                        work(1_000_000);
                    }
                    return body();
                }
                public static void main(String[] args) { System.out.print(parent(args[0])); }
                """);
        Command run = cluster.knotwork("run", program.jar(), dir);
        awaitMarks(dir, "begun", 1);
        crash(cluster.node("worker-1").process().orElseThrow());
        String output = run.await().output();
        assertThat(Path.of(cluster.node("worker-1").log())).content().contains("child process");
        return output;
    }

    private static void crash(ProcessHandle jvm) throws Exception {
        Command.start(Map.of(), "kill", "-SEGV", jvm.pid()).await().output();
    }
}
