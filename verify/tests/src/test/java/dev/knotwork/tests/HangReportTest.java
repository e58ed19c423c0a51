package dev.knotwork.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HangReportTest extends OnSharedCluster {
    @Test
    void aCommandThatRunsOutOfTimeLeavesEachNodesThreadsAndLog() throws Exception {
        ByteArrayOutputStream printed = new ByteArrayOutputStream();
        PrintStream out = System.out;
        System.setOut(new PrintStream(printed, true, UTF_8));
        try (Command endless = Command.start(Map.of(), "cat")) {
            assertThatThrownBy(() -> endless.await(Duration.ZERO)).hasMessageContaining("Still running");
        } finally {
            System.setOut(out);
        }

        assertThat(printed.toString(UTF_8))
                .containsSubsequence("Full thread dump", "Full thread dump")
                .containsPattern("The end of .*coordinator-1.log")
                .containsPattern("The end of .*worker-1.log");
    }
}
