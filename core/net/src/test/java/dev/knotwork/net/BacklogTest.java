package dev.knotwork.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.net.Probe.Closed;
import dev.knotwork.net.Probe.Opened;
import dev.knotwork.net.Probe.Received;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.Link;
import dev.knotwork.values.Key;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes and clients with little memory, each in a JVM of its own. */
@Timeout(120)
class BacklogTest {
    private static final int PEERS = 5;
    private static final Saved CHUNK = new Saved(new Key(1, 2), new byte[256 * 1024]);

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(strings = {"-Xmx128m", "-XX:MaxDirectMemorySize=96m"})
    void peersThatStopReadingTogetherAreCutOffBeforeMemoryRunsOut(String limit) throws Exception {
        assertThat(run(DeafPeers.class, limit)).contains("is not reading");
    }

    /** Some container images give every Java program this limit. */
    @Test
    void clientsCanUploadMoreThanTheirJvmAllowsOffTheHeap() throws Exception {
        assertThat(run(Upload.class, "-XX:MaxDirectMemorySize=10m")).endsWith("all arrived");
    }

    private String run(Class<?> program, String limit) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx1g",
                        limit,
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        program.getName(),
                        dir.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }

    private static Probe exitOnFailure(Probe probe) {
        var _ = probe.failure.thenAccept(failure -> {
            System.out.println(failure);
            System.exit(1);
        });
        return probe;
    }

    static final class Upload {
        private static final int CHUNKS = 64;

        private Upload() {}

        public static void main(String[] args) throws Exception {
            Node node = new Node(Path.of(args[0]));
            exitOnFailure(node.hub);
            Link link = exitOnFailure(node.caller).open(node.address, Node.CLIENT);
            // Each connection has a loop, and each loop could have a part of the pool to itself.
            for (int other = 0; other < PEERS; other++) {
                exitOnFailure(new Probe("idle", node.credentials)).open(node.address, Node.CLIENT);
            }
            for (int opened = 0; opened <= PEERS; opened++) {
                node.hub.next(Opened.class);
            }
            // The hub's loop waits for the client's, so it reads nothing until all has been sent.
            node.hub.loop.execute(() -> node.caller.ask(() -> {
                for (int sent = 0; sent < CHUNKS; sent++) {
                    link.send(CHUNK, 0);
                }
                return link;
            }));
            for (int received = 0; received < CHUNKS; received++) {
                node.hub.next(Received.class);
            }
            System.out.print("all arrived");
        }
    }

    static final class DeafPeers {
        private DeafPeers() {}

        public static void main(String[] args) throws Exception {
            Node node = new Node(Path.of(args[0]));
            exitOnFailure(node.hub);
            List<RawPeer> peers = new ArrayList<>();
            List<Link> links = new ArrayList<>();
            while (peers.size() < PEERS) {
                peers.add(RawPeer.admitted(node, Node.WORKER));
                links.add(node.hub.next(Opened.class).link());
            }
            // In one turn, so that no link is closed for its silence instead.
            node.hub.loop.execute(() -> {
                for (int sent = 0; sent < 400; sent++) {
                    links.forEach(link -> link.send(CHUNK, 0));
                }
            });
            for (int closed = 0; closed < PEERS; closed++) {
                System.out.println(node.hub.next(Closed.class).reason());
            }
            for (RawPeer peer : peers) {
                peer.close();
            }
        }
    }
}
