package dev.knotwork.code.ahead;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ForecastTest {
    private final Forecast forecast = new Forecast();
    private final long now = System.nanoTime();

    @Test
    void passesThatStartNothingAreSoonRefused() {
        record(5000, false);
        assertThat(forecast.mostGap(now, false)).isZero();
    }

    @Test
    void passesThatHaveStartedCallsPayForALongRunOfThoseThatDoNot() {
        record(3000, true);
        record(10_000, false);
        assertThat(forecast.mostGap(now, false)).isPositive();

        record(3000, false);
        assertThat(forecast.mostGap(now, false)).isZero();
    }

    @SuppressWarnings("NullAway") // The pass is not run.
    private void record(int passes, boolean startedAny) {
        for (int i = 0; i < passes; i++) {
            forecast.record(new Pass(null, false, 0, forecast), startedAny, now, now);
        }
    }
}
