package dev.knotwork.protocol.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.Suspicion;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.WorkMessage.Tasks;
import dev.knotwork.values.Key;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MarketTest {
    private static final long RUN = 1;
    private static final List<Task> CALL = List.of(new Task(new Key(0, 0), "f", new byte[0], 0, null, Suspicion.NONE));

    private final Market market = new Market(RUN);
    private final Child first = new Child();
    private final Child second = new Child();

    @BeforeEach
    void serveTheFirst() {
        market.demand(first, new Demand(RUN, 5, 0, false, 0), 0);
        market.deal(CALL, null);
        market.demand(second, new Demand(RUN, 5, 0, false, 0), 0);
    }

    @Test
    void singleCallsFollowTheLastUntilThatChildGoesQuiet() {
        market.deal(CALL, null);
        first.fading = true;
        market.deal(CALL, null);
        market.force(CALL, _ -> true);
        assertThat(List.of(first.dealt, second.dealt)).containsExactly(2, 2);
    }

    @Test
    void callsAreStillDealtWhenEveryChildIsQuiet() {
        first.fading = true;
        second.fading = true;
        assertThat(market.deal(CALL, null)).isEmpty();
        assertThat(first.dealt + second.dealt).isEqualTo(2);
    }

    private static final class Child implements Link {
        boolean fading;
        int dealt;

        @Override
        public boolean isFading() {
            return fading;
        }

        @Override
        public void send(Message message, long patienceNanos) {
            dealt += ((Tasks) message).tasks().size();
        }

        @Override
        public Hello hello() {
            throw new UnsupportedOperationException();
        }

        @Override
        public long patience() {
            return 0;
        }

        @Override
        public void pace(long nanos) {}

        @Override
        public void close() {}
    }
}
