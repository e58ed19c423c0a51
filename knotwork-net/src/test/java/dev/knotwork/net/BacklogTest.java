package dev.knotwork.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.net.Probe.Closed;
import dev.knotwork.net.Probe.Opened;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.Link;
import dev.knotwork.values.Key;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node with little memory, in a JVM of its own. */
@Timeout(120)
class BacklogTest {
    private static final int PEERS = 5;

    @Test
    void peersThatStopReadingTogetherAreCutOffBeforeMemoryRunsOut(@TempDir Path dir) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Program.class.getName(),
                        dir.toString())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("is not reading");
        assertThat(process.waitFor()).isZero();
    }

    static final class Program {
        private Program() {}

        public static void main(String[] args) throws Exception {
            Node node = new Node(Path.of(args[0]));
            List<RawPeer> peers = new ArrayList<>();
            List<Link> links = new ArrayList<>();
            while (peers.size() < PEERS) {
                peers.add(RawPeer.admitted(node, Node.WORKER));
                links.add(node.hub.next(Opened.class).link());
            }
            Saved chunk = new Saved(new Key(1, 2), new byte[256 * 1024]);
            // In one turn, so that no link is closed for its silence instead.
            node.hub.loop.execute(() -> {
                for (int sent = 0; sent < 400; sent++) {
                    links.forEach(link -> link.send(chunk, 0));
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
