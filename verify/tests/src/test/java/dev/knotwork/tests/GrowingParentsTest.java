package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Parents that all come to hold much memory after some other wait than a plain call's do not fill the heap. */
@Tag("heavy")
class GrowingParentsTest {
    @Test
    void parentsThatGrowUnderLocksOfTheirOwnAreHeldBack() throws Exception {
        growOnASmallHeap("""
                @Knot static int value(int i) {
                    synchronized (new Object()) { return grow(i, paths()); }
                }
                """);
    }

    @Test
    void parentsThatGrowJustAfterAFutureAreHeldBack() throws Exception {
        growOnASmallHeap("""
                @Knot static int value(int i) {
                    var paths = new CompletableFuture<Integer>();
                    Thread.startVirtualThread(() -> { work(3000); paths.complete(500_000); });
                    return grow(i, paths.join());
                }
                """);
    }

    @Test
    void parentsWhoseDataAnotherThreadHasMadeAreHeldBack() throws Exception {
        UserProgram program = program("""
                @Knot static int curve() { work(15_000); return 1; }
                static List<long[]> paths() { return IntStream.range(0, 64).mapToObj(_ -> new long[8192]).toList(); }
                @Knot static int value(int i) {
                    List<long[]> paths = CompletableFuture.supplyAsync(Main::paths).join();
                    return i + (int) paths.get(curve())[i];
                }
                @Knot static int book() { return sum(Knotwork.map(upTo(300), i -> value(i))); }
                public static void main(String[] args) { System.out.print(book()); }
                """);
        try (TestCluster cluster =
                TestCluster.start("--coordinators=1", "--workers=1", "--slots=2", "--worker-heap=512m")) {
            assertFits(program, cluster);
        }
    }

    @Test
    @KnownBug(value = "14.7", sometimes = true)
    void parentsThatAllGiveWorkToThreadsAtOnceAreHeldBack() throws Exception {
        UserProgram program = parents("""
                @Knot static int value(int i) {
                    long[] paths = CompletableFuture.supplyAsync(() -> new long[500_000]).join();
                    return i + (int) paths[curve(paths())];
                }
                """);
        try (TestCluster cluster = smallHeap()) {
            shows(() -> assertFits(program, cluster));
        }
    }

    @Test
    @KnownBug(value = "14.7", sometimes = true)
    void parentsWhoseDataAnotherThreadMakesWhileTheyWaitAreHeldBack() throws Exception {
        UserProgram program = parents("""
                @Knot static int value(int i) {
                    var paths = new CompletableFuture<long[]>();
                    Thread.startVirtualThread(() -> { work(2000); paths.complete(new long[500_000]); });
                    int point = curve(paths());
                    return i + (int) paths.join()[point];
                }
                """);
        try (TestCluster cluster = smallHeap()) {
            shows(() -> assertFits(program, cluster));
        }
    }

    @Test
    @KnownBug(value = "ref-decoded-for-each-item", sometimes = true)
    void aMapWhoseItemsAllReturnOneRefsContentFitsTheHeap() throws Exception {
        UserProgram program = program("""
                static final class Trade {
                    final int id;
                    private int hash;
                    Trade(int id) { this.id = id; }
                    @Override public boolean equals(Object o) { return o instanceof Trade t && t.id == id; }
                    @Override public int hashCode() { if (hash == 0) { hash = 17; hash = 31 * hash + id; } return hash; }
                }

                @Knot static int same(int id) { return id; }

                @Knot static int total(Ref<List<Trade>> book) {
                    var picks = Knotwork.map(upTo(300), i -> Map.entry(same(i), book.get()));
                    return picks.stream().mapToInt(pick -> pick.getValue().get(pick.getKey()).id).sum();
                }

                public static void main(String[] args) {
                    System.out.print(total(Ref.of(List.copyOf(upTo(100_000).stream().map(Trade::new).toList()))));
                }
                """);
        try (TestCluster cluster = smallHeap()) {
            shows(() -> assertFits(program, cluster));
        }
    }

    /** Each of 300 parents comes to hold 4 MB while it waits for one slow call. */
    private static void growOnASmallHeap(String parent) throws Exception {
        UserProgram program = parents(parent);
        try (TestCluster cluster = smallHeap()) {
            assertFits(program, cluster);
        }
    }

    private static UserProgram parents(String parent) throws Exception {
        return program(parent + """
                @Knot static int paths() { work(3000); return 500_000; }

                @Knot static int curve(int paths) { work(3000); return 2; }

                static int grow(int i, int count) {
                    long[] paths = new long[count];
                    Arrays.fill(paths, i);
                    return (int) paths[curve(paths.length)];
                }

                public static void main(String[] args) { System.out.print(sum(Knotwork.map(upTo(300), i -> value(i)))); }
                """);
    }

    private static TestCluster smallHeap() throws Exception {
        return TestCluster.start("--coordinators=1", "--workers=1", "--slots=32", "--worker-heap=256m");
    }

    private static void assertFits(UserProgram program, TestCluster cluster) throws Exception {
        try (Command run = cluster.knotwork("run", program.jar())) {
            cluster.assertEndsOnOneJvm(run, "worker-1");
            assertThat(run.await().output()).isEqualTo("44850");
        }
    }
}
