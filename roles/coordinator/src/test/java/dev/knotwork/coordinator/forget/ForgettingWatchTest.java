package dev.knotwork.coordinator.forget;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.store.forget.Marks;
import dev.knotwork.store.forget.ShardOrder.State;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ForgettingWatchTest {
    private final ForgettingWatch watch = new ForgettingWatch();
    private long now;

    @Test
    void aForgettingIsUnderWayForAsLongAsItTakesTicketsOrCuts() {
        assertThat(look(1, 900, 0)).isTrue();
        assertThat(look(2, 900, 0)).isTrue();
        assertThat(look(2, 500, 0)).isTrue();
        assertThat(look(2, 0, 0)).isFalse();
    }

    @Test
    void oneThatStandsStillIsAbandoned() {
        assertThat(look(1, 900, 900)).isTrue();
        assertThat(look(1, 900, 900)).isFalse();
    }

    private boolean look(long ticket, long... retiredBytes) {
        return watch.isUnderWay(LongStream.of(retiredBytes)
                .mapToObj(bytes -> new State(new Marks(ticket, 1, 0, 0, 0), ++now, bytes))
                .toList());
    }
}
