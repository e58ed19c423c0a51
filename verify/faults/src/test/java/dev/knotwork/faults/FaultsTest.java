package dev.knotwork.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.knotwork.faults.check.Checker;
import dev.knotwork.faults.check.Verdict;
import dev.knotwork.faults.record.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Tag("heavy") // On 4 cores or fewer, only bin/test --full runs it.
class FaultsTest {
    /** Beside other tests, the run can be late, which is an open bug. Alone, it must not be. */
    private static final boolean IS_ALONE = Boolean.getBoolean("knotwork.alone");

    private static final Pattern LATE = Pattern.compile(" (stood still for|was answered after) ");

    @Test
    void thePromisesHoldThroughAShortRun(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temp) throws IOException {
        Path dir = temp.resolve("run");

        int status = Faults.commandLine().execute("--seed=1", "--faults=freeze-chain,lose-disks", "--dir=" + dir);

        List<Verdict> verdicts = Checker.check(History.read(dir.resolve("record")));
        List<String> violations = verdicts.stream()
                .flatMap(verdict -> verdict.violations().stream())
                .toList();
        if (!IS_ALONE && !violations.isEmpty() && violations.stream().allMatch(LATE.asPredicate())) {
            abort("Known bug short-fault-run-starved: " + violations.getFirst());
        }
        assertThat(verdicts)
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
