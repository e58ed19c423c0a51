package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.knotwork.Cluster;
import dev.knotwork.KnotworkException;
import java.time.DayOfWeek;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@code Cluster.map} reads items ahead, while its consumer may change what the later ones would have been. */
class MapItemsTest extends OnSharedCluster {
    /** Checks that the consumer gets what it would in a loop, or the first of that and then an error. */
    private static void check(Iterable<Integer> items, Runnable change, Integer... inLoop) {
        List<Integer> seen = new ArrayList<>();
        Throwable error;
        try (Cluster client = cluster.connect()) {
            error = catchThrowable(() -> client.map(items, item -> item, (_, result) -> {
                seen.add(result);
                change.run();
            }));
        }
        if (error == null) {
            assertThat(seen).containsExactly(inLoop);
        } else {
            assertThat(error).isInstanceOfAny(KnotworkException.class, ConcurrentModificationException.class);
            assertThat(inLoop).startsWith(seen.toArray(Integer[]::new));
        }
    }

    @Test
    @SuppressWarnings("JdkObsolete")
    void noResultIsHandedOverForAnItemThatHasLeftItsCollection() {
        List<Integer> list = new LinkedList<>(List.of(1, 2, 3));
        check(list, () -> list.set(2, 9), 1, 2, 9);
        Map<String, Integer> map = new HashMap<>(Map.of("a", 1, "b", 2));
        check(map.values(), () -> map.put("b", 9), 1, 9);
        Queue<Integer> queue = new PriorityQueue<>(List.of(1, 2, 3));
        check(queue, queue::clear, 1);
    }

    @Test
    void aConsumerMayChangeAConcurrentCollectionOrOneOfTheProgramsOwn() {
        Map<String, Integer> map = new ConcurrentSkipListMap<>(Map.of("a", 1, "b", 2, "c", 3));
        check(map.values(), () -> map.put("c", 9), 1, 2, 9);
        List<Integer> list = new ArrayList<>(List.of(1, 2, 3));
        check(
                new AbstractList<>() {
                    @Override
                    public Integer get(int index) {
                        return list.get(index);
                    }

                    @Override
                    public int size() {
                        return list.size();
                    }
                },
                () -> list.set(2, 9),
                1,
                2,
                9);
    }

    /** One by one, no more calls would ever be answered than the consumer has had. */
    @Test
    void aViewThatMakesItsItemsIsMappedAheadOfItsConsumer() {
        List<int[]> view = new AbstractList<>() {
            @Override
            public int[] get(int index) {
                return new int[] {index};
            }

            @Override
            public int size() {
                return 2000;
            }
        };
        List<Integer> results = new ArrayList<>();
        List<Long> ahead = new ArrayList<>();
        try (Cluster client = cluster.connect()) {
            client.map(view, item -> item[0], (_, result) -> {
                results.add(result);
                ahead.add(client.answered() - results.size());
            });
        }

        assertThat(results).isEqualTo(IntStream.range(0, view.size()).boxed().toList());
        assertThat(Collections.max(ahead)).isPositive();
    }

    @Test
    void norIsOneForAnItemThatHasLeftAWrappedCollection() {
        List<Integer> list = new ArrayList<>(List.of(1, 2, 3));
        check(Collections.unmodifiableList(list), () -> list.set(2, 9), 1, 2, 9);
        Map<String, Integer> map = Collections.synchronizedMap(new HashMap<>(Map.of("a", 1, "b", 2)));
        check(map.values(), () -> map.put("b", 9), 1, 9);
    }

    @Test
    void aConsumerMayWriteEachResultBackToItsItemsPlace() {
        Map<Integer, Integer> map = new TreeMap<>(Map.of(1, 1, 2, 2, 3, 3));
        try (Cluster client = cluster.connect()) {
            client.map(map.keySet(), key -> key * 10, map::put);
        }
        assertThat(map.values()).containsExactly(10, 20, 30);
    }

    @Test
    void aConsumerCanStopAnIteratorOfTheProgramsOwn() {
        AtomicBoolean stopped = new AtomicBoolean();
        Iterable<Integer> items = () ->
                Stream.iterate(1, i -> i < 5000 && !stopped.get(), i -> i + 1).iterator();
        check(items, () -> stopped.set(true), 1);
    }

    @Test
    void everyViewOfTheJdksIsReadAgain() {
        Map<DayOfWeek, Integer> days = new EnumMap<>(Map.of(DayOfWeek.MONDAY, 1, DayOfWeek.FRIDAY, 2));
        check(days.values(), () -> days.put(DayOfWeek.FRIDAY, 9), 1, 9);
        List<Integer> list = new ArrayList<>(List.of(1, 2, 3));
        check(list.reversed(), () -> list.set(0, 9), 3, 2, 9);
    }

    record Trade(int id, int notional) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Trade trade && trade.id == id;
        }

        @Override
        public int hashCode() {
            return id;
        }
    }

    @Test
    void anItemThatIsAmendedIsAChangeWhateverItsEqualsSays() {
        List<Trade> trades = new ArrayList<>(List.of(new Trade(0, 1), new Trade(1, 2)));
        try (Cluster client = cluster.connect()) {
            assertThat(catchThrowable(() ->
                            client.map(trades, trade -> trade.notional, (_, _) -> trades.set(1, new Trade(1, 9)))))
                    .hasMessageContaining("changed something during the map");
        }
    }

    @Test
    void soIsOneToASingletonThatTravelsByName() throws Exception {
        UserProgram program = Snippets.program("""
                static class Limits {
                    static final Limits INSTANCE = new Limits();
                    int left = 100;
                }

                @Knot static boolean isHouse(Limits limits) { return limits == Limits.INSTANCE; }

                static void attempt(Runnable map) {
                    try {
                        map.run();
                    } catch (KnotworkException e) {
                        System.out.println(e.getMessage().contains("changed something during the map"));
                    }
                }

                public static void main(String[] args) {
                    Limits limits = Limits.INSTANCE;
                    try (Cluster cluster = Cluster.connect()) {
                        attempt(() -> cluster.mapRange(0, 3, _ -> limits.left, (_, _) -> limits.left--));
                        attempt(() -> cluster.map(List.of(limits, limits), each -> each.left, (_, _) -> limits.left--));
                    }
                }
                """);

        assertThat(Snippets.client(cluster, program).await().output().lines()).containsExactly("true", "true");
    }

    @Test
    void anItemThatIsAddedToARangeOfASkipListIsMapped() {
        ConcurrentSkipListMap<Integer, Integer> map = new ConcurrentSkipListMap<>(Map.of(1, 1, 2, 2, 3, 3));
        List<Integer> seen = new ArrayList<>();
        try (Cluster client = cluster.connect()) {
            client.map(map.tailMap(1).values(), item -> item, (_, result) -> {
                seen.add(result);
                map.put(9, 9);
            });
        }
        assertThat(seen).containsExactly(1, 2, 3, 9);
    }

    @Test
    void anItemOfAViewThatIsReplacedByALikeOneIsTheOneHandedOver() {
        int[][] rows = {{1}, {2}};
        List<int[]> view = new AbstractList<>() {
            @Override
            public int[] get(int index) {
                return rows[index];
            }

            @Override
            public int size() {
                return rows.length;
            }
        };
        List<int[]> seen = new ArrayList<>();
        int[] like = {2};
        try (Cluster client = cluster.connect()) {
            client.map(view, row -> row, (row, result) -> {
                Collections.addAll(seen, row, result);
                rows[1] = like;
            });
        }
        assertThat(seen.get(2)).isSameAs(like);
        assertThat(seen.get(3)).isSameAs(like);
    }
}
