package dev.knotwork.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.NodeMessage.HubReport;
import dev.knotwork.protocol.NodeMessage.Trip;
import dev.knotwork.protocol.NodeMessage.Trips;
import dev.knotwork.protocol.Pulse;
import dev.knotwork.protocol.Pulse.Range;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Stripes;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Coordinators whose shards answer late, on eight stripes. */
class TriageTest {
    private static final List<Address> MACHINES =
            IntStream.range(0, 40).mapToObj(i -> new Address("c" + i, 1)).toList();

    private final Triage triage =
            new Triage(new Stripes(MACHINES, 8, 10), (_, _, _) -> OptionalLong.empty(), _ -> {}, 0);
    private long now;
    private int accusers;

    @Test
    void oneThatMostOfItsPeersFindStarvedIsSetAsideBeforeItHasMeasuredThatItself() {
        accusers = MACHINES.size() / 8 / 2; // Only its own stripe watches it.
        assertThat(asideAfter(3, _ -> 40, _ -> 90)).isEmpty();
        accusers++;
        assertThat(asideAfter(1, _ -> 40, _ -> 90)).containsExactly("c2");
    }

    @Test
    void thoseThatLoseTimeAndAnswerLateAreSetAsideButEachStripeKeepsAMajority() {
        IntUnaryOperator millis = i -> i < 4 || i == 32 ? 900 : 40;
        IntUnaryOperator usable = i -> i < 4 || i > 30 ? 45 : 90;
        assertThat(asideAfter(1, millis, usable)).as("it may be one pause").isEmpty();
        assertThat(asideAfter(2, millis, usable)).containsExactly("c0", "c1", "c32");
        assertThat(asideAfter(31, _ -> 40, usable)).isEmpty();
    }

    @Test
    void overloadSetsNobodyAsideWhereverItQueues() {
        assertThat(asideAfter(10, _ -> 900, i -> i == 7 ? 50 : 90)).isEmpty();
        assertThat(asideAfter(10, i -> i == 7 ? 3000 : 40, i -> i == 7 ? 75 : 90))
                .isEmpty();
    }

    private List<String> asideAfter(int seconds, IntUnaryOperator millis, IntUnaryOperator usable) {
        List<Trip> leaders = IntStream.range(0, MACHINES.size())
                .mapToObj(i -> new Trip(MACHINES.get(i).toString(), millis.applyAsInt(i), millis.applyAsInt(i)))
                .toList();
        for (int step = 0; step < 10 * seconds; step++) {
            now += 100_000_000;
            for (int i = 0; i < MACHINES.size(); i++) {
                var hub = new Status.Hub("c" + i, MACHINES.get(i).toString(), false, false, 0, 0, 0, 0);
                var pulse = new Pulse(Range.FULL, Range.FULL, Range.UNKNOWN, usable.applyAsInt(i), i);
                triage.reported(
                        new HubReport(
                                hub,
                                List.of(),
                                List.of(),
                                List.of(),
                                pulse,
                                false,
                                new Trips(
                                        List.of(),
                                        List.of(),
                                        leaders,
                                        i < accusers ? List.of(MACHINES.get(2)) : List.of())),
                        now);
            }
            triage.tick(now);
        }
        return triage.list().stream()
                .filter(Status.Sick::setAside)
                .map(Status.Sick::name)
                .toList();
    }
}
