package dev.knotwork.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class PosixTest {
    private static final int O_CLOEXEC = 0x80000;

    @Test
    void anOlderKernelAlsoClosesAllButTheStandardStreamsOnExec() throws Exception {
        int[] ends = Posix.pipe();
        try {
            assertThat(closesOnExec(ends[0])).isFalse();
            // The thread gets a table of its own, which must end with it.
            FutureTask<boolean[]> marked = new FutureTask<>(() -> {
                Posix.closeEachOnExec();
                return new boolean[] {closesOnExec(ends[0]), closesOnExec(ends[1]), closesOnExec(2)};
            });
            Thread.ofPlatform().start(marked).join();

            assertThat(marked.get()).containsExactly(true, true, false);
        } finally {
            Posix.close(ends[0]);
            Posix.close(ends[1]);
        }
    }

    private static boolean closesOnExec(int descriptor) throws IOException {
        return Files.readAllLines(Path.of("/proc/thread-self/fdinfo/" + descriptor)).stream()
                .filter(line -> line.startsWith("flags:"))
                .anyMatch(line -> (Integer.parseInt(line.replaceAll("\\D", ""), 8) & O_CLOEXEC) != 0);
    }
}
