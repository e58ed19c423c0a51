package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.WrongAnswers.showsOtherThan;
import static dev.knotwork.tests.WrongAnswers.showsUnder;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Open bugs in which a value or static state differs between a caller and its function. */
class KnownCopyBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("12.5")
    void aReturnedHashMapGrowsInPlainJavasOrder() throws Exception {
        showsUnder(cluster, dir, program("""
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
    @KnownBug("12.5")
    void aReturnedRecordIsTheOneThatWasPassed() throws Exception {
        showsUnder(cluster, dir, program("""
                record Leg(int amount) {}

                @Knot static Leg last(List<Leg> legs) { return legs.getLast(); }

                public static void main(String[] args) {
                    List<Leg> legs = List.of(new Leg(1), new Leg(10));
                    System.out.print(last(legs) == legs.getLast());
                }
                """));
    }

    @Test
    @KnownBug("12.5")
    void anObjectFromARefIsStillAKey() throws Exception {
        showsUnder(cluster, dir, program("""
                static final class Party { final String name = "a"; }

                @Knot static Party first(Ref<List<Party>> parties) { return parties.get().getFirst(); }

                public static void main(String[] args) {
                    Party party = new Party();
                    System.out.print(Map.of(party, 500).getOrDefault(first(Ref.of(List.of(party))), 0));
                }
                """));
    }

    @Test
    @KnownBug("12.9")
    void aKeyOfNoneArrivesAsNull() throws Exception {
        UserProgram program = program("""
                @Knot static int unassigned(Map<String, Integer> byDesk) { return byDesk.getOrDefault(null, 0); }
                """);

        String printed =
                Snippets.python(cluster, program, "print(model.call('Main.unassigned', {None: 5, 'rates': 2}))");

        shows(() -> assertThat(printed).isEqualTo("5"));
    }

    @Test
    @KnownBug("12.10")
    void aFunctionSeesTheOrderThatItsClientGaveAStaticMap() throws Exception {
        UserProgram program = program("""
                static class Buckets {
                    static final Map<String, Integer> TABLE = new HashMap<>();
                    static { TABLE.put("Aa", 1); TABLE.put("BB", 2); }
                }

                @Knot static String order() { return Buckets.TABLE.keySet().toString(); }

                public static void main(String[] args) {
                    Buckets.TABLE.put("Aa", Buckets.TABLE.remove("Aa"));
                    try (var cluster = dev.knotwork.Cluster.connect()) { System.out.print("" + cluster.call(() -> order())); }
                }
                """);

        showsOtherThan("[BB, Aa]", Snippets.client(cluster, program));
    }
}
