package dev.knotwork.cli.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Status;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class DemandTest {
    private final Demand demand = new Demand(new Demand.Pool("pool-", 8, 1, 10, Duration.ofSeconds(60)));

    @Test
    void aPoolGrowsAtOnceWithinItsBoundsAndShrinksAfterItsLinger() {
        assertThat(at(0, 0).workers()).isEqualTo(1);
        assertThat(at(1, 17).workers()).isEqualTo(3);
        assertThat(at(2, Long.MAX_VALUE).workers()).isEqualTo(10);
        assertThat(at(30, 40).workers()).isEqualTo(10);
        assertThat(at(62, 0).workers()).isEqualTo(5);
        assertThat(at(90, 0).workers()).isEqualTo(1);
    }

    @Test
    void otherWorkersCountAgainstTheDemandAndThoseThatDrainDoNot() {
        Demand.Plan plan = at(0, 48, worker("fixed", 32, 0), worker("pool-a", 0, 0), worker("pool-b", 8, 0));

        assertThat(plan).isEqualTo(new Demand.Plan(2, List.of("pool-b")));
    }

    @Test
    void workersThatWereThereBeforeTheFirstLookLingerToo() {
        Status.Worker[] idle = {worker("pool-a", 8, 0), worker("pool-b", 8, 0), worker("pool-c", 8, 0)};

        assertThat(at(0, 0, idle).workers()).isEqualTo(3);
        assertThat(at(59, 0, idle).workers()).isEqualTo(3);
        assertThat(at(60, 0, idle).workers()).isEqualTo(1);
    }

    @Test
    void workersInLongCallsAreKeptThoughOneCouldHoldThemAll() {
        at(0, 0);
        Demand.Plan plan = at(100, 3, worker("pool-a", 8, 900), worker("pool-b", 8, 1), worker("pool-c", 8, 20));

        assertThat(plan).isEqualTo(new Demand.Plan(2, List.of("pool-b", "pool-c", "pool-a")));
    }

    @Test
    void workersWithASubmittedMainAreKeptThoughTheyAreInNoCall() {
        at(0, 0);
        Demand.Plan plan = at(100, 2, host("pool-a"), host("pool-b"), worker("pool-c", 8, 1));
        assertThat(plan).isEqualTo(new Demand.Plan(2, List.of("pool-c", "pool-a", "pool-b")));
    }

    private Demand.Plan at(int seconds, long slotsWanted, Status.Worker... workers) {
        return demand.plan(
                List.of(workers), slotsWanted, Duration.ofSeconds(seconds).toNanos());
    }

    private static Status.Worker worker(String name, int slots, double inCall) {
        var call = inCall == 0 ? null : new Status.LongestCall("f", "", "run", inCall);
        return new Status.Worker(name, "hub", slots, 0, 0, 0, 0, 0, 0, call, 0);
    }

    private static Status.Worker host(String name) {
        return new Status.Worker(name, "hub", 8, 0, 0, 0, 0, 0, 0, null, 1);
    }
}
