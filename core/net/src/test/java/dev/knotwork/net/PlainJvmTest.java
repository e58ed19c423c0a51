package dev.knotwork.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.net.Probe.Received;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.Poll;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A JVM with no flags, as a user's program is. It runs on NIO, where the other tests run on epoll. */
@Timeout(120)
class PlainJvmTest {
    @TempDir
    Path dir;

    @Test
    void printsNoWarningsAndExitsWithItsLoopsStillOpen() throws Exception {
        Process process = start("talk");
        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).isEqualTo("Poll[id=7]");
        assertThat(process.waitFor()).isZero();
    }

    @Test
    void aNodeWhoseLoopFailsHalts() throws Exception {
        Process process = start("fail");
        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("Halting", "planted");
        assertThat(process.waitFor()).isEqualTo(70);
    }

    private Process start(String mode) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Program.class.getName(),
                dir.toString(),
                mode);
        builder.environment().remove("JAVA_TOOL_OPTIONS");
        return builder.redirectErrorStream(true).start();
    }

    static final class Program {
        private Program() {}

        public static void main(String[] args) throws Exception {
            Node node = new Node(Path.of(args[0]));
            if (args[1].equals("fail")) {
                SocketLoop.start("node", node.credentials, loop -> node.shard).execute(() -> {
                    throw new OutOfMemoryError("planted");
                });
                Thread.sleep(60_000);
            }
            node.hub.onMessage = (link, message) -> link.send(message, 0);
            Link link = node.caller.open(node.address, Node.CLIENT);
            node.caller.send(link, new Poll(7), 1_000_000);
            System.out.print(node.caller.next(Received.class).message());
        }
    }
}
