package dev.knotwork.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.PulseMeter;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PulseTest {
    private static final String LATER =
            "cpu  3 0 3 370 5\ncpu0 1 0 1 140 0\ncpu1 1 0 1 110 5\ncpu32 1 0 1 120 0\nintr 9\n";

    /** Otherwise a node that has just started would pass for a sound one on another machine. */
    @Test
    void theFirstPulseNamesItsCores() {
        assertThat(PulseThread.latest().cores()).isEqualTo(RunQueues.cores());
    }

    @Test
    void onlyCoresThatOthersTakeCountAsLacking() {
        assertThat(RunQueues.servedShare(2, 30, 0, 2))
                .as("it crowds its own cores")
                .isOne();
        assertThat(RunQueues.servedShare(0.001, 0.05, 0, 2))
                .as("it wants little")
                .isGreaterThan(0.9);
        assertThat(RunQueues.servedShare(0.2, 7.8, 0, 2)).isBetween(0.09, 0.11);
    }

    @Test
    @Timeout(120)
    void theTimeOfItsOwnProcessesCountsOnceWhetherTheyRunOrHaveEnded() throws Exception {
        Descendants own = new Descendants();
        own.takeNanos();
        String burn = "(ulimit -t 1; while :; do :; done); echo; read";
        Process child = new ProcessBuilder("bash", "-c", burn).start();
        assertThat(child.getInputStream().read()).isEqualTo('\n');
        assertThat(own.takeNanos()).isBetween(500_000_000L, 1_900_000_000L);
        child.getOutputStream().close();
        child.waitFor();
        assertThat(own.takeNanos()).isLessThan(100_000_000);
    }

    /** These are the figures of a sound coordinator on a virtual machine of its own. */
    @Test
    void threadsThatWaitBesideIdleCoresLackNothing() {
        assertThat(RunQueues.servedShare(1.4, 4.5, 6.5, 8)).isOne();
    }

    @Test
    void onlyTheCoresThatTheProcessMayUseAreSpare() {
        Map<String, String> files = machine("0::/\n");
        SpareCores spare = new SpareCores(file -> files.getOrDefault(file, ""));
        spare.takeNanos(PulseMeter.WINDOW_NANOS);
        files.put("/proc/stat", LATER);
        assertThat(spare.takeNanos(PulseMeter.WINDOW_NANOS)).isEqualTo(350_000_000);
        assertThat(spare.takeNanos(PulseMeter.WINDOW_NANOS)).isZero();
    }

    @Test
    void whatAHypervisorStealsIsNotSpare() {
        Map<String, String> files = machine("0::/\n");
        SpareCores spare = new SpareCores(file -> files.getOrDefault(file, ""));
        spare.takeNanos(PulseMeter.WINDOW_NANOS);
        files.put("/proc/stat", "cpu1 1 0 1 140 0 0 0 38\ncpu32 1 0 1 140 0 0 0 38\n");
        assertThat(spare.takeNanos(PulseMeter.WINDOW_NANOS)).isEqualTo(40_000_000);
    }

    @Test
    void aProcessCannotWantMoreCoresThanItMayUse() {
        Map<String, String> files = machine("0::/\n");
        assertThat(new SpareCores(file -> files.getOrDefault(file, "")).limit(8))
                .isEqualTo(2);
        assertThat(new SpareCores(_ -> "").limit(8)).isEqualTo(8);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ' ',
            value = {
                "0::/ /sys/fs/cgroup/cpu.stat",
                "0::/a.slice/b.service /sys/fs/cgroup/a.slice/cpu.stat",
                "3:cpu,cpuacct:/pod/b /sys/fs/cgroup/cpu/pod/b/cpu.stat"
            })
    void aThrottledGroupHasNoSpareCores(String group, String statistics) {
        Map<String, String> files = machine(group + "\n");
        files.put(statistics, "nr_periods 9\nnr_throttled 3\n");
        SpareCores spare = new SpareCores(file -> files.getOrDefault(file, ""));
        spare.takeNanos(PulseMeter.WINDOW_NANOS);
        files.put("/proc/stat", LATER);
        files.put(statistics, "nr_periods 13\nnr_throttled 7\n");
        assertThat(spare.takeNanos(PulseMeter.WINDOW_NANOS)).isZero();
    }

    private static Map<String, String> machine(String groups) {
        return new HashMap<>(Map.of(
                "/proc/self/cgroup", groups,
                "/proc/self/status", "Name:\tjava\nCpus_allowed:\t00000001,00000002\n",
                "/proc/stat", "cpu  3 0 3 300 0\ncpu0 1 0 1 100 0\ncpu1 1 0 1 100 0\ncpu32 1 0 1 100 0\nintr 7\n"));
    }
}
