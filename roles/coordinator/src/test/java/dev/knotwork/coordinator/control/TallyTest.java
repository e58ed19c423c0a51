package dev.knotwork.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.NodeMessage.Usage;
import java.util.List;
import org.junit.jupiter.api.Test;

class TallyTest {
    @Test
    void aLaterReportCountsAlthoughItsRequestsHaveFallenAndAnOvertakenOneDoesNot() {
        Report worker = new Report("worker", 1, 4, 0, 0, 0, null, List.of());
        Tally tally = new Tally();

        tally.add(worker, new Usage(1, "f", 4, 10, 600, 0));
        tally.add(worker, new Usage(1, "f", 0, 80, 8000, 0));
        tally.add(worker, new Usage(1, "f", 4, 50, 4600, 0));

        assertThat(tally.executions()).isEqualTo(80);
    }

    @Test
    void aWorkerThatCountsFromNothingAgainAddsToItsEarlierFigures() {
        Report worker = new Report("worker", 1, 4, 0, 0, 0, null, List.of());
        Tally tally = new Tally();

        tally.add(worker, new Usage(1, "f", 10, 10, 600, 0, 0));
        tally.add(worker, new Usage(1, "f", 3, 3, 180, 0, 1));

        assertThat(tally.executions()).isEqualTo(13);
    }
}
