package dev.knotwork.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class MovedProcessTest {
    /** Otherwise it would still seem to share its peers' cores, and could starve with nobody to be compared with. */
    @Test
    @Timeout(60)
    void aProcessThatLosesItsStandingWhileItRunsSaysSoInItsPulse() throws Exception {
        long before = PulseThread.latest().cores();
        String pid = Long.toString(ProcessHandle.current().pid());

        assertThat(new ProcessBuilder("renice", "19", "-p", pid).start().waitFor())
                .isZero();
        while (PulseThread.latest().cores() == before) {
            Thread.sleep(50);
        }

        assertThat(PulseThread.latest().cores()).isEqualTo(RunQueues.cores());
    }
}
