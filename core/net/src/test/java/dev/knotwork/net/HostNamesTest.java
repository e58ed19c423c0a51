package dev.knotwork.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostNamesTest {
    /** It needs a JVM of its own, since that chooses its resolver once. */
    static final class Probe {
        static void main(String[] hosts) throws IOException {
            for (String entries : List.of("127.0.0.9 grid.test", "")) {
                Files.writeString(Path.of(hosts[0]), entries);
                HostNames.lookUp("grid.test").join().forEach(address -> System.out.println(address.getHostAddress()));
            }
        }
    }

    @Test
    void aNameKeepsItsAddressesWhileLookUpsFailAtOnce(@TempDir Path dir) throws IOException {
        String hosts = dir.resolve("hosts").toString();
        Process probe = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-Djdk.net.hosts.file=" + hosts,
                        "-Dsun.net.inetaddr.ttl=0",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Probe.class.getName(),
                        hosts)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        assertThat(probe.inputReader().lines()).containsExactly("127.0.0.9", "127.0.0.9");
    }
}
