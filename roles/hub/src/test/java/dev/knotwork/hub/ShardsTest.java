package dev.knotwork.hub;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Level;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Leading;
import dev.knotwork.protocol.Stripes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardsTest {
    private static final long SEARCH_NANOS = 50;
    private static final long SECOND = 1_000_000_000;
    private static final Hello HELLO = new Hello(Hello.Role.HUB, "hub", 0);

    private final Shards shards = new Shards();
    private final List<String> searches = new ArrayList<>();
    private long now;

    private final Loop loop = new Loop() {
        @Override
        public long now() {
            return now;
        }

        @Override
        public Link connect(Address address, Hello hello) {
            return new IdleLink();
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }
    };

    private static final class IdleLink implements Link {
        @Override
        public Hello hello() {
            return HELLO;
        }

        @Override
        public void send(Message message, long patienceNanos) {}

        @Override
        public long patience() {
            return 0;
        }

        @Override
        public long quietNanos() {
            return 0;
        }

        @Override
        public void pace(long nanos) {}

        @Override
        public void close() {}
    }

    @BeforeEach
    void dial() {
        shards.dial(
                Stripes.single(List.of(new Address("one", 1)), 4),
                shard -> new Upstream(loop, HELLO, List.of(), () -> shards.hasCandidate(shard)));
    }

    @Test
    void leadersThatComeTogetherShareOneSearch() {
        elect(0, 2, 3);

        assertThat(choose()).isEqualTo(Long.MAX_VALUE);
        assertThat(searches).containsExactly("{0, 2, 3}");
    }

    @Test
    void aHubRestsForAsLongAsItHasSearched() {
        elect(0);
        choose();
        elect(1, 2);

        assertThat(choose()).isEqualTo(2 * SEARCH_NANOS);
        assertThat(shards.get(1).leader()).isNull();

        now = 2 * SEARCH_NANOS;
        choose();
        assertThat(searches).containsExactly("{0}", "{1, 2}");
    }

    @Test
    void aHubThatWasFrozenInASearchRestsASecondAtMost() {
        elect(0);
        shards.chooseLeaders(loop, _ -> now += 60 * SECOND);
        elect(1);

        assertThat(choose()).isEqualTo(61 * SECOND);
    }

    @Test
    void aLeaderThatIsGoneBeforeItsTurnIsNotTakenUp() {
        Link leader = new IdleLink();
        shards.get(1).leading(leader, new Leading(1, 0, 0));
        shards.get(1).following(leader);

        choose();

        assertThat(searches).isEmpty();
        assertThat(shards.get(1).leader()).isNull();
    }

    @Test
    void aLeaderHasAllResultsOnlyInALaterTermOfTheSameEraAndIfItWasThereBefore() {
        assertThat(hasAllResults(new Leading(6, 1, 2, 3), _ -> {})).isTrue();
        assertThat(hasAllResults(new Leading(5, 1, 2, 3), _ -> {})).isFalse();
        assertThat(hasAllResults(new Leading(1L << 32, 1, 2, 3), _ -> {})).isFalse();
        assertThat(hasAllResults(new Leading(6, 1, 2, 4), _ -> {})).isFalse();
        assertThat(hasAllResults(new Leading(6, 1, 3, 3), _ -> {})).isFalse();
        assertThat(hasAllResults(new Leading(6, 1, 2, 3), _ -> shards.get(0).doubtNextLeader()))
                .isFalse();
        assertThat(hasAllResults(new Leading(6, 1, 2, 3), link -> shards.get(0).opened(link)))
                .isFalse();
    }

    private boolean hasAllResults(Leading greeting, Consumer<Link> meanwhile) {
        Level.enter(Level.newest());
        Upstream shard = shards.get(0);
        Link before = new IdleLink();
        Link next = new IdleLink();
        List.of(before, next).forEach(shard::opened);
        shard.leading(before, new Leading(5, 1, 2, 3));
        shard.choose();
        now += SECOND;
        shard.closed(before);
        now += SECOND;
        meanwhile.accept(next);
        shard.leading(next, greeting);
        shard.choose();
        boolean has = shard.hasAllResults();
        shard.closed(next);
        return has;
    }

    private void elect(int... numbers) {
        for (int shard : numbers) {
            shards.get(shard).leading(new IdleLink(), new Leading(1, 0, 0));
        }
    }

    private long choose() {
        return shards.chooseLeaders(loop, changed -> {
            searches.add(changed.toString());
            now += SEARCH_NANOS;
        });
    }
}
