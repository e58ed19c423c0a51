package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.WrongAnswers.showsOtherThan;
import static dev.knotwork.tests.WrongAnswers.showsUnder;

import org.junit.jupiter.api.Test;

/** Open bugs in which a value or static state differs between a caller and its function. */
class KnownCopyBugsTest extends OnSharedCluster {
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

    @Test
    @KnownBug("like-refs-share-content")
    void twoReturnedRefsWithLikeContentStayTwo() throws Exception {
        UserProgram program = program("""
                @Knot static Ref<int[]> zeros(int desk) { return Ref.of(new int[3]); }
                public static void main(String[] args) {
                    try (Cluster cluster = Cluster.connect()) {
                        int[] first = cluster.call(() -> zeros(1)).get(), second = cluster.call(() -> zeros(2)).get();
                        first[0] = 5;
                        System.out.print(second[0]);
                    }
                }
                """);
        showsOtherThan("0", Snippets.client(cluster, program));
    }

    @Test
    @KnownBug("view-read-twice")
    void aViewIsAskedOnceForEachItem() throws Exception {
        UserProgram program = program("""
                public static void main(String[] args) {
                    int[] reads = {0};
                    List<Integer> view = new AbstractList<>() {
                        public Integer get(int index) { reads[0]++; return index; }
                        public int size() { return 3; }
                    };
                    try (Cluster cluster = Cluster.connect()) { cluster.map(view, i -> i, (_, _) -> {}); }
                    System.out.print(reads[0]);
                }
                """);
        showsOtherThan("3", Snippets.client(cluster, program));
    }
}
