package dev.knotwork.code.ahead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.stream.IntStream;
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

    @Test
    @SuppressWarnings("NullAway") // A call in doubt is not looked at.
    void aThreadThatHasWaitedAloneEarnsNoSearchOfAllLaterRounds() {
        long inAnHour = now + Duration.ofHours(1).toNanos();
        forecast.record(new Pass(null, false, 0, forecast), false, inAnHour, inAnHour);
        Pass.Finder insatiable = (Pass.Finder) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Pass.Finder.class}, (_, _, _) -> true);
        Pass pass = new Pass(insatiable, true, AheadLimits.MOST_GAP_STEPS, forecast);
        pass.enterDoubt();

        assertThatThrownBy(() -> IntStream.range(0, 1000).forEach(_ -> pass.call(null, null)))
                .isSameAs(Halt.END);
    }

    @SuppressWarnings("NullAway") // The pass is not run.
    private void record(int passes, boolean startedAny) {
        for (int i = 0; i < passes; i++) {
            forecast.record(new Pass(null, false, 0, forecast), startedAny, now, now);
        }
    }
}
