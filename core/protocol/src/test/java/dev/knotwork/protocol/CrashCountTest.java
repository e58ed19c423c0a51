package dev.knotwork.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CrashCountTest {
    @ParameterizedTest
    @CsvSource({"DEATH,1,1", "DEATH,2,2", "DEATH,4,4", "DEATH,9,4", "PAUSE,2,8", "PAUSE,4,16", "KILL,4,16"})
    void whatACallCanCauseIsBounded(Loss.Kind kind, int maxCrashes, long losses) {
        assertThat(counts(new Loss(kind, maxCrashes)).takeWhile(count -> count != CrashCount.OVER_LIMIT))
                .hasSize((int) losses);
    }

    @Test
    void machinesThatAreCutOffNeitherBlameACallNorClearIt() {
        Loss cut = new Loss(Loss.Kind.CUT_OFF, 1);

        assertThat(counts(cut).skip(1)).containsOnly(CrashCount.LOST);
        assertThat(CrashCount.LOST.plus(new Loss(Loss.Kind.DEATH, 2))).isSameAs(CrashCount.ONCE);
        assertThat(CrashCount.values()).allMatch(count -> count == CrashCount.NONE || count.plus(cut) == count);
    }

    private static Stream<CrashCount> counts(Loss loss) {
        return Stream.iterate(CrashCount.NONE, count -> count.plus(loss)).limit(100);
    }
}
