package dev.knotwork.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ContainersTest {
    /** Otherwise one with a small quota would have no peer to be compared with. */
    @Test
    void twoContainersOnOneHostDoNotSeemToShareTheirCores() throws Exception {
        assumeTrue(inContainer("true").waitFor() == 0, "This user may not make namespaces.");
        String[] java = {
            ProcessHandle.current().info().command().orElseThrow(),
            "-cp",
            System.getProperty("java.class.path"),
            ContainersTest.class.getName()
        };
        List<Process> both = List.of(inContainer(java), inContainer(java));
        try {
            assertThat(Long.parseLong(both.getFirst().inputReader().readLine()))
                    .isNotEqualTo(Long.parseLong(both.getLast().inputReader().readLine()));
        } finally {
            both.forEach(Process::destroy);
        }
    }

    /** It stays, since the number of a namespace that has ended is used again. */
    static void main() {
        IO.println(RunQueues.cores());
        var _ = IO.readln();
    }

    private static Process inContainer(String... command) throws Exception {
        return new ProcessBuilder(Stream.concat(Stream.of("unshare", "--map-root-user", "--cgroup"), Stream.of(command))
                        .toList())
                .start();
    }
}
