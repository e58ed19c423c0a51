package dev.knotwork.cli.stress;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class StressReportTest {
    @Test
    void workersThatTheSummaryLeavesOutAreCounted() {
        assertThat(printed(1)).containsPattern("Workers +2 with 4 slots.*\\RJoined later +1 more");
        assertThat(printed(0)).doesNotContain("Joined later");
    }

    private static String printed(int latecomers) {
        StringWriter text = new StringWriter();
        new StressReport("d", true, 1, 9, 9, 9, 1, 9, 1, 4, 2, 4, 1, 1, 0, 9, 1, 7, 1, 1, 1, "d", "run")
                .print(List.of(), latecomers, new PrintWriter(text));
        return text.toString();
    }
}
