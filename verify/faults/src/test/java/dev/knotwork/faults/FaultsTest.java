package dev.knotwork.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.faults.check.Checker;
import dev.knotwork.faults.check.Verdict;
import dev.knotwork.faults.record.History;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("heavy") // On 4 cores or fewer, only bin/test --full runs it.
class FaultsTest {
    @Test
    void thePromisesHoldThroughAShortRun(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temp) throws IOException {
        Path dir = temp.resolve("run");

        int status = Faults.commandLine().execute("--seed=1", "--faults=freeze-chain,lose-disks", "--dir=" + dir);

        assertThat(Checker.check(History.read(dir.resolve("record"))))
                .hasSize(5)
                .allSatisfy(verdict ->
                        assertThat(verdict.result()).as(verdict.report()).isEqualTo(Verdict.Result.HELD));
        assertThat(status).isZero();
    }

    @Test
    void cancelsChangeNoAnswer(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temp) {
        assertThat(Faults.commandLine()
                        .execute(
                                "cancels",
                                "--seed=1",
                                "--rounds=4",
                                temp.resolve("run").toString()))
                .isZero();
    }
}
