package dev.knotwork.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Status;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskForecastTest {
    private static final long MB = 1_000_000;

    private final DiskForecast forecast = new DiskForecast();
    private long free = 100_000 * MB;
    private long now;

    @ParameterizedTest
    @ValueSource(longs = {100, 250, 50_000})
    void spaceThatIsFreedDoesNotHideThePresentRate(long freedMegabytes) {
        pass(300, MB);
        pass(2, -freedMegabytes * MB / 2);

        pass(10, MB);

        assertThat(soonest().bytesPerSecond()).isBetween(MB * 9 / 10, MB * 11 / 10);
    }

    @Test
    void filesThatComeAndGoAreEvenedOut() {
        for (int merge = 0; merge < 30; merge++) {
            pass(19, 2 * MB);
            pass(1, -18 * MB);
        }

        assertThat(soonest().bytesPerSecond()).isBetween(MB * 9 / 10, MB * 11 / 10);
    }

    @Test
    void aDiskThatIsLeftAloneAfterBeingFreedIsNotFilling() {
        pass(100, MB);
        pass(1, -100 * MB);
        pass(10, 0);

        assertThat(soonest()).isNull();
    }

    private void pass(int seconds, long bytesPerSecond) {
        for (int second = 0; second < seconds; second++) {
            forecast.note(host(), now);
            free -= bytesPerSecond;
            now += 1_000_000_000;
        }
    }

    private Status.DiskForecast soonest() {
        return forecast.soonest(List.of(host()));
    }

    private Status.Coordinator host() {
        return new Status.Coordinator("c", "c:1", true, false, free, 200_000 * MB, List.of());
    }
}
