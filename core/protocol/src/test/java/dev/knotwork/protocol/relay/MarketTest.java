package dev.knotwork.protocol.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.values.Key;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One worker has run the program's first call, and is now busy with other runs. The other is idle, and has not. */
class MarketTest {
    private static final long RUN = 1;

    private final Market market = new Market(RUN, _ -> false, _ -> 2);
    private final List<String> dealtTo = new ArrayList<>();
    private final Link warm = link("warm");
    private final Link cold = link("cold");

    @BeforeEach
    void runFirstCall() {
        market.demand(warm, new Demand(RUN, 4, 0, true, 0), 0);
        deal(0);
        market.answered(new Ticket(0, 0));
        market.demand(warm, new Demand(RUN, 4, 0, false, 1), 0);
        market.demand(cold, new Demand(RUN, 4, 0, true, 0), 0);
        dealtTo.clear();
    }

    @Test
    void callsThatComeOneAtATimeStayWhereTheProgramIsLoaded() {
        deal(1);
        market.answered(new Ticket(1, 0));
        deal(2);

        assertThat(dealtTo).containsExactly("warm", "warm");
    }

    @Test
    void aCallBesideAnotherGoesToTheIdleWorker() {
        deal(1);
        deal(2);

        assertThat(dealtTo).containsExactly("warm", "cold");
    }

    @Test
    void aWorkerThatWantsNothingIsPassedOver() {
        market.demand(warm, new Demand(RUN, 0, 0, false, 1), 0);
        deal(1);

        assertThat(dealtTo).containsExactly("cold");
    }

    private void deal(long job) {
        Task task = new Task(Key.ofContent(new byte[0]), "f", new byte[0], 0, new Ticket(job, 0));
        assertThat(market.deal(List.of(task), null)).isEmpty();
    }

    private Link link(String name) {
        return (Link) Proxy.newProxyInstance(
                Link.class.getClassLoader(),
                new Class<?>[] {Link.class},
                (self, method, arguments) -> switch (method.getName()) {
                    case "send" -> dealtTo.add(name);
                    case "patience" -> 0L;
                    case "hashCode" -> name.hashCode();
                    case "equals" -> self == arguments[0];
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }
}
