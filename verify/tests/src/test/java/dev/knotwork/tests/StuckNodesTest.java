package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.tools.attach.VirtualMachine;
import dev.knotwork.cli.local.LocalNode;
import dev.knotwork.protocol.ThreadDump;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real nodes with a bug, which an agent plants in them while they run. */
class StuckNodesTest extends OnSharedCluster {
    private static final String PARENT = """
            @Knot static int leaf(String dir) {
                mark(dir, "begun");
                while (!Probe.exists(dir, "over")) work(20);
                return 41;
            }
            @Knot static int waitingParent(String dir) { return leaf(dir) + 1; }
            public static void main(String[] args) { System.out.print(waitingParent(args[0])); }
            """;

    @ParameterizedTest
    @CsvSource({
        "worker-1, worker, waitingParent",
        "coordinator-1, control, acquireUninterruptibly",
        "coordinator-1, none, NoSuchElementException"
    })
    void aBrokenNodeShowsItsThreadsAndStartsAgainAndTheRunEnds(String node, String loop, String shown)
            throws Exception {
        Path log = Path.of(cluster.node(node).log());
        int before = Files.readString(log).length();
        Command run = cluster.knotwork("run", program(PARENT).jar(), dir);
        Snippets.awaitMarks(dir, "begun", 1);
        cluster.broken.add(node);
        plant(node, loop);

        await().atMost(Command.LIMIT).until(() -> Files.readString(log).indexOf(ThreadDump.LAST_LINE, before) > 0);
        Files.createFile(dir.resolve("over"));

        assertThat(Files.readString(log).substring(before)).contains(ThreadDump.FAULT, shown);
        assertThat(run.await().output()).isEqualTo("42");
    }

    @Test
    void aWorkerShowsItsWaitingCallsWhenAsked() throws Exception {
        Command run =
                cluster.knotwork("run", program(PARENT.replace("leaf", "child")).jar(), dir);
        Snippets.awaitMarks(dir, "begun", 1);
        LocalNode worker = cluster.node("worker-1");

        String threads = HangReport.threadsOf(worker.process().orElseThrow(), Path.of(worker.log()));
        Files.createFile(dir.resolve("over"));

        assertThat(threads).contains("waitingParent");
        assertThat(run.await().output()).isEqualTo("42");
    }

    private void plant(String node, String loop) throws Exception {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
        manifest.getMainAttributes().putValue("Agent-Class", "Plant");
        Path jar = dir.resolve("plant.jar");
        try (var out = new JarOutputStream(Files.newOutputStream(jar), manifest)) {
            out.putNextEntry(new JarEntry("Plant.class"));
            Files.copy(Snippets.classes(UserProgram.named("Plant")).resolve("Plant.class"), out);
        }
        VirtualMachine jvm = VirtualMachine.attach(
                "" + cluster.node(node).process().orElseThrow().pid());
        try {
            jvm.loadAgent(jar.toString(), loop);
        } finally {
            jvm.detach();
        }
    }
}
