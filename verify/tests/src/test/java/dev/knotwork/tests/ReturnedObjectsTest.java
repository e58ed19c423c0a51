package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** What a call returns behaves in its caller as it would in plain Java. */
class ReturnedObjectsTest extends OnSharedCluster {
    @Test
    void aReturnedHashMapGrowsInPlainJavasOrder() throws Exception {
        isAsPlain(program("""
                @Knot static Map<java.time.LocalDate, Integer> flows(int quarters) {
                    Map<java.time.LocalDate, Integer> flows = new HashMap<>();
                    for (int i = 0; i < quarters; i++) flows.merge(java.time.LocalDate.of(2027, 3, 15).plusMonths(3 * i), i, Integer::sum);
                    return flows;
                }

                public static void main(String[] args) {
                    var net = flows(40);
                    flows(60).forEach((date, amount) -> net.merge(date, amount, Integer::sum));
                    System.out.print(net.values());
                }
                """));
    }

    @Test
    void anObjectFromARefIsStillAKey() throws Exception {
        isAsPlain(program("""
                static final class Party { final String name = "a"; }

                @Knot static Party first(Ref<List<Party>> parties) { return parties.get().getFirst(); }

                public static void main(String[] args) {
                    Party party = new Party();
                    System.out.print(Map.of(party, 500).getOrDefault(first(Ref.of(List.of(party))), 0));
                }
                """));
    }

    @Test
    void soItIsForAFunctionThatWasGivenTheRefAndForAClientsMap() throws Exception {
        UserProgram program = program("""
                static final class Party { final String name = "a"; }
                record Trade(Party party, int amount) {}
                @Knot static Party party(Ref<List<Trade>> book, int i) { return book.get().get(i).party(); }
                @Knot static int parties(Ref<List<Trade>> book) { return new HashSet<>(Knotwork.map(upTo(6), i -> party(book, i))).size(); }
                @Knot static Party direct(List<Trade> book, int i) { return book.get(i).party(); }
                public static void main(String[] args) {
                    Party[] two = {new Party(), new Party()};
                    List<Trade> trades = upTo(30_000).stream().map(i -> new Trade(two[i % 2], i)).toList();
                    Ref<List<Trade>> book = Ref.of(trades);
                    try (Cluster cluster = Cluster.connect()) {
                        System.out.println(cluster.call(() -> parties(book)));
                        System.out.println(new HashSet<>(cluster.map(upTo(6), i -> party(book, i))).equals(Set.of(two)));
                        System.out.println(new HashSet<>(cluster.map(upTo(6), i -> direct(trades, i))).equals(Set.of(two)));
                    }
                }
                """);
        assertThat(Snippets.client(cluster, program).await().output().lines()).containsExactly("2", "true", "true");
    }

    private static void isAsPlain(UserProgram program) throws Exception {
        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }
}
