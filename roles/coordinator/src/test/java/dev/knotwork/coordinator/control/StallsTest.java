package dev.knotwork.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.WorkMessage.Break;
import dev.knotwork.protocol.WorkMessage.Edge;
import dev.knotwork.values.Key;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StallsTest {
    private static final int CROWD = 300_000;
    private static final long SECOND = 1_000_000_000;
    private static final long ROUND_NANOS = 4_000_000_000L;

    private final List<Break> orders = new ArrayList<>();
    private final Stalls stalls = new Stalls(_ -> {});
    private final Link hub = (Link) Proxy.newProxyInstance(
            Link.class.getClassLoader(),
            new Class<?>[] {Link.class},
            (self, method, given) ->
                    method.getName().equals("equals") ? given[0] == self : orders.add((Break) given[0]));

    /** The crowd waits for one call, or in long chains. The cycle's waits are reported spread among the crowd's. */
    @ParameterizedTest
    @CsvSource({"2, 1", "100, 1", "100, 30000"})
    void aCycleIsFoundBesideMoreWaitsThanAreKept(int length, int chain) {
        for (int round = 0; round < 12 && orders.isEmpty(); round++) {
            for (int i = 0; i < CROWD; i++) {
                long now = round * ROUND_NANOS + i * (ROUND_NANOS / CROWD);
                report(length + i, i % chain == 0 ? 0 : length + i - 1, now);
                int link = i / (CROWD / length);
                if (round > 0 && i % (CROWD / length) == 0) {
                    report(link, (link + 1) % length, now);
                }
                stalls.tick(now);
            }
        }
        assertThat(orders).isNotEmpty().allSatisfy(order -> {
            assertThat(order.parent().low()).isLessThan(length);
            assertThat(order.message()).contains("needs its own result");
        });
    }

    @Test
    void aCrowdThatLastsIsSearchedInSlicesAndExpires() {
        IntStream.range(10, 50_000).forEach(i -> report(i, -i, 0));
        long now = stalls.tick(0);

        report(0, 1, now);
        now = takeShortTurn(now);
        report(1, 0, now);
        now = stalls.tick(now);
        assertThat(orders).hasSize(1);

        assertThat(tickUntil(now, 9 * SECOND)).isLessThan(10 * SECOND);
        assertThat(tickUntil(10 * SECOND, 30 * SECOND)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void anOldWaitInACrowdStaysWhileItLeadsToAFreshOne() {
        report(0, 1, 0);
        long now = 0;
        for (int second = 0; second < 40; second++) {
            for (int i = 0; i < 2000; i++) {
                report(10 + 2000 * second + i, -1, now);
            }
            report(1, 2, now);
            now = tickUntil(now, (second + 1) * SECOND);
        }
        report(2, 0, now);
        stalls.tick(now);
        assertThat(orders).hasSize(1);
    }

    /** It rests the longer the more it has read. */
    private long takeShortTurn(long now) {
        long next = stalls.tick(now);
        assertThat(next - now).isLessThan(SECOND / 20);
        return next;
    }

    private long tickUntil(long from, long until) {
        long now = from;
        while (now < until) {
            now = stalls.tick(now);
        }
        return now;
    }

    private void report(int parent, int child, long now) {
        stalls.add(hub, new Edge(1, 1, key(parent), "f", key(child), "f"), now);
    }

    private static Key key(int number) {
        return new Key(number * 0x9E3779B97F4A7C15L, number);
    }
}
