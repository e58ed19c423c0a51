package dev.knotwork.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SubmittedMainTest {
    @Test
    void outputThatCannotBeWrittenEndsTheAttempt(@TempDir Path folder) throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process attempt = new ProcessBuilder(
                        java,
                        "-cp",
                        System.getProperty("java.class.path"),
                        SubmittedMain.class.getName(),
                        "1",
                        folder.toString(),
                        "--help")
                .redirectOutput(new File("/dev/full"))
                .start();

        assertThat(attempt.waitFor()).isEqualTo(WholeOutput.STATUS);
    }
}
