package dev.knotwork.coordinator.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.RunMessage.Ending;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.values.Jdk;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunDetailsTest {
    @ParameterizedTest
    @CsvSource({"true, false, false, FINISHED", "true, true, true, FAILED", "true, false, true,", "false, false, false,"
    })
    void thoseOfControlLogFormatThreeAreRead(boolean departed, boolean failed, boolean cancelled, Ending ending) {
        String stored = """
                {"startedMillis":5,"finished":3,"expected":4,"departed":%s,"failed":%s,
                 "functions":[{"name":"f","requests":6,"executions":7,"cpuNanos":8,"resultBytes":9}]}""".formatted(departed, failed);

        RunDetails details = RunDetails.of(new Change.Details(1, stored.getBytes(UTF_8)), cancelled);

        assertThat(details)
                .isEqualTo(new RunDetails(
                        5, 3, 4, ending, false, 0, 0, List.of(new RunSummary.Totals("f", 6, 7, 8, 9)), Jdk.UNKNOWN, 0));
    }
}
