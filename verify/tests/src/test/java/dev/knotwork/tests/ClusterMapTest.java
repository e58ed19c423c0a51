package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.client;
import static dev.knotwork.tests.Snippets.marks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code Cluster.map} gives what its calls would give one by one, or an error. */
class ClusterMapTest extends OnSharedCluster {
    @Test
    void exceptionsAndViewsLeadBackToALargeCapturedValue() throws Exception {
        assertThat(printed("""
                class Position { String name = "a position"; }
                class Breach extends RuntimeException { Position position; }
                List<Position> book = new ArrayList<>();
                upTo(1000).forEach(i -> book.add(new Position()));
                try {
                    cluster.map(upTo(3), i -> {
                        Breach breach = new Breach();
                        breach.position = book.get(i);
                        if (i == 2) throw breach;
                        return i;
                    });
                } catch (Breach breach) {
                    System.out.println(book.indexOf(breach.position));
                }
                Integer[] all = upTo(1000).toArray(Integer[]::new);
                List<Integer> list = new ArrayList<>(upTo(1000));
                List<List<Integer>> whole = cluster.map(upTo(3), i -> Arrays.asList(all));
                List<List<Integer>> parts = cluster.map(upTo(3), i -> list.subList(0, 2));
                all[0] = 9;
                list.set(0, 8);
                System.out.println(whole.getLast().getFirst() + " " + parts.getLast().getFirst());
                """)).containsExactly("2", "9 8");
    }

    @Test
    void itemsThatTheConsumerAddsAreMappedAndOneThatItReplacesIsAnError() throws Exception {
        assertThat(printed("""
                Queue<Integer> todo = new ArrayDeque<>(List.of(1));
                Iterable<Integer> draining = () -> new Iterator<>() {
                    public boolean hasNext() { return !todo.isEmpty(); }
                    public Integer next() { return todo.remove(); }
                };
                List<Integer> seen = new ArrayList<>();
                cluster.map(draining, i -> { work(100); return 2 * i; }, (i, twice) -> {
                    seen.add(twice);
                    if (twice < 20) todo.add(twice);
                });
                System.out.println(seen);
                List<Integer> items = new ArrayList<>(List.of(1, 2, 3));
                cluster.map(items, i -> 2 * i, (i, twice) -> items.set(i - 1, twice));
                System.out.println(items);
                try {
                    cluster.map(items, i -> { work(500); return i; }, (i, same) -> { items.set(2, 50); seen.add(same); });
                    System.out.println(seen.getLast() == 50);
                } catch (KnotworkException changed) {
                    System.out.println(changed.getMessage().contains("changed something"));
                }
                """)).containsExactly("[2, 4, 8, 16, 32]", "[2, 4, 6]", "true");
    }

    @Test
    void likeCapturesStayApartAndANewRefHoldsTheCallersOwn() throws Exception {
        assertThat(printed("""
                double[] base = new double[100], shocked = base.clone();
                Ref<double[]> stored = Ref.of(base.clone());
                System.out.println(cluster.mapRange(0, 3, _ -> base == shocked || base == stored.get()));
                System.out.println(cluster.mapRange(0, 3, _ -> Ref.of(List.of(base))).getLast().get().getFirst() == base);
                """)).containsExactly("[false, false, false]", "true");
    }

    @Test
    void aChangeToACapturedRefIsAnErrorAndEntriesThatAreMadeAnewAreNot() throws Exception {
        assertThat(printed("""
                Map<TimeUnit, int[]> units = new EnumMap<>(Map.of(TimeUnit.HOURS, new int[1], TimeUnit.DAYS, new int[2]));
                for (var map : List.of(units, Collections.unmodifiableMap(new TreeMap<>(units)))) {
                    cluster.map(map.entrySet(), unit -> unit.getValue().length, (_, length) -> System.out.print(length));
                }
                Ref<int[]> limit = Ref.of(new int[1]);
                try {
                    cluster.mapRange(0, 3, i -> i + limit.get()[0], (_, _) -> limit.get()[0]++);
                } catch (KnotworkException changed) {
                    System.out.print(changed.getMessage().contains("the content of a Ref was changed"));
                }
                """)).containsExactly("1212true");
    }

    @Test
    void aCallThatIsMadeAgainDoesNotWaitBehindLaterItems() throws Exception {
        assertThat(printed("""
                double[] book = new double[100];
                try {
                    cluster.mapRange(0, 1000, i -> { work(i < 2 ? 0 : Long.MAX_VALUE); return book; }, (i, same) -> {
                        System.out.println(same == book);
                        if (i == 1) throw new IllegalStateException();
                    });
                } catch (IllegalStateException stopped) {
                    System.out.println("stopped");
                }
                """)).containsExactly("true", "true", "stopped");
    }

    @Test
    void aFirstAnswerThatAwaitsConfirmationDoesNotWaitBehindLaterItems() throws Exception {
        Path fixing = Files.writeString(dir.resolve("fixing"), "7");
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static String fixing(int day) throws Exception { return Files.readString(Path.of("%s")); }
                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        cluster.mapRange(0, 1000, i -> { work(i < 4 ? 100 : Long.MAX_VALUE); return fixing(i); }, (i, rate) -> {
                            System.out.print(rate);
                            if (i == 3) throw new IllegalStateException();
                        });
                    } catch (IllegalStateException stopped) {
                        System.out.print(" stopped");
                    }
                }
                """.formatted(fixing));
        assertThat(client(cluster, program).await().output()).isEqualTo("7777 stopped");
    }

    /** Items that end would be counted, and those that do not would keep the next call from a slot. */
    @ParameterizedTest
    @ValueSource(strings = {"work(200)", "Probe.await(dir, \"never\")"})
    void aMapThatHasFailedLeavesNoCallsToRun(String wait) throws Exception {
        printed("""
                String dir = "%s";
                try {
                    cluster.map(upTo(400), i -> {
                        if (i == 0) throw new IllegalStateException();
                        mark(dir, "begun");
                        %s;
                        return i;
                    });
                } catch (IllegalStateException expected) {
                    cluster.call(() -> 1);
                }
                """.formatted(dir, wait));
        assertThat(marks(dir, "begun")).isLessThan(300);
    }

    private static List<String> printed(String body) throws Exception {
        UserProgram program = program(
                "public static void main(String[] args) { try (Cluster cluster = Cluster.connect()) {" + body + "}}");
        return client(cluster, program).await().output().lines().toList();
    }
}
