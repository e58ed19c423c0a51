package dev.knotwork.protocol.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.CommitGate;
import dev.knotwork.protocol.KeyMessage.Won;
import dev.knotwork.protocol.Link;
import dev.knotwork.values.Key;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoneClaimsTest {
    private final LoneClaims table = new LoneClaims();
    private final List<Link> links = List.of(link(0), link(1), link(2));
    private final List<Key> keys = new ArrayList<>();
    private final Map<Key, Link> waiters = new HashMap<>();
    private final Map<Key, byte[]> values = new HashMap<>();

    /** The table grows and shrinks twice, with more values than its kept pages hold, and keys that collide. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void itAgreesWithPlainMaps(long seed) {
        Random random = new Random(seed);
        for (int goal : new int[] {30_000, 0, 30_000, 0}) {
            for (int step = 0; keys.size() != goal; step++) {
                if (keys.isEmpty() || random.nextInt(4) < (goal == 0 ? 1 : 3)) {
                    add(random);
                } else {
                    Collections.swap(keys, random.nextInt(keys.size()), keys.size() - 1);
                    checkAndRemove(keys.removeLast());
                }
                if (step % 500 == 0) {
                    table.trim();
                }
            }
            assertThat(table.size()).isEqualTo(goal);
            for (Link link : links) {
                Set<Key> found = new HashSet<>();
                for (LoneClaims.Sweep sweep = table.new Sweep(); !sweep.isOver(); ) {
                    found.addAll(sweep.slice(100, Set.of(link)));
                }
                assertThat(found)
                        .hasSize(Collections.frequency(waiters.values(), link))
                        .allMatch(key -> waiters.get(key) == link);
            }
            assertThat(table.keysWhere(_ -> true)).hasSize(goal);
        }
    }

    private void add(Random random) {
        long low = random.nextLong();
        Key key = new Key(low ^ (random.nextLong() & ~7L), low);
        Link link = links.get(random.nextInt(links.size()));
        table.add(key.high(), key.low(), link, LoneClaims.HELD, -1);
        keys.add(key);
        waiters.put(key, link);
        if (random.nextBoolean()) {
            byte[] value = new byte[random.nextInt(10) == 0 ? 0 : random.nextInt(CommitGate.LARGE_BYTES)];
            random.nextBytes(value);
            assertThat(table.findToCommit(link(3), key.high(), low, value.length))
                    .isEqualTo(LoneClaims.ABSENT);
            int slot = table.findToCommit(link, key.high(), low, value.length);
            table.commit(
                    slot,
                    key.shard(5),
                    value,
                    0,
                    value.length,
                    Won.of(key, value).checksum());
            values.put(key, value);
        }
    }

    private void checkAndRemove(Key key) {
        byte[] value = values.remove(key);
        int slot = table.find(key.high(), key.low(), value == null ? LoneClaims.HELD : LoneClaims.COMMITTED);
        assertThat(table.waiter(slot)).isSameAs(waiters.remove(key));
        if (value != null) {
            assertThat(table.value(slot)).isEqualTo(value);
            assertThat(new Won(key, table.mark(slot)).confirms(value)).isTrue();
        }
        table.remove(slot);
        assertThat(table.find(key.high(), key.low())).isEqualTo(LoneClaims.ABSENT);
    }

    /** The table only tells links apart. */
    private static Link link(int number) {
        return (Link) Proxy.newProxyInstance(
                Link.class.getClassLoader(),
                new Class<?>[] {Link.class},
                (self, method, arguments) ->
                        method.getName().equals("equals") ? (Object) (self == arguments[0]) : number);
    }
}
