package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.client;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Open bugs in which a program prints something else than in plain Java. */
class KnownProgramBugsTest extends OnSharedCluster {
    @Test
    @KnownBug(value = "3.6", sometimes = true)
    void anEndlessRecursionAfterAnItemThatThrowsIsNeverReached() throws Exception {
        UserProgram program = program("""
                @Knot static int walk(int n) {
                    if (n < 0) {
                        work(20_000);
                        throw new IllegalArgumentException();
                    }
                    return n == 0 ? sum(Knotwork.map(List.of(-1, 1), next -> walk(next))) : walk(n + 1);
                }

                public static void main(String[] args) {
                    try {
                        walk(0);
                    } catch (RuntimeException e) {
                        System.out.print(e.getClass());
                    }
                }
                """);
        showsADifference(program);
    }

    @Test
    @KnownBug("5.3")
    void aLazyFieldThatAFunctionFilledIsFilledForAClient() throws Exception {
        UserProgram program = program("""
                static final class Book {
                    final double[] sizes = {1};
                    private Double total;

                    double total() {
                        if (total == null) total = sizes[0];
                        return total;
                    }
                }

                public static void main(String[] args) {
                    Book book = new Book();
                    try (Cluster cluster = Cluster.connect()) {
                        book.sizes[0] = 8 + cluster.call(() -> book.total());
                    }
                    System.out.print(book.total());
                }
                """);
        String printed = client(cluster, program).await().output();
        shows(() -> assertThat(printed).isEqualTo("1.0"));
    }

    @Test
    @KnownBug("ref-fetched-again")
    void oneOfManySmallObjectsIsStillInItsRefAfterAFullHeap() throws Exception {
        UserProgram program = program("""
                @Knot static Ref<double[][]> rows() { return Ref.of(new double[1000][1]); }

                public static void main(String[] args) {
                    Ref<double[][]> rows = rows();
                    double[] first = rows.get()[0];
                    try {
                        System.out.print(new long[1 << 30].hashCode());
                    } catch (OutOfMemoryError softReferencesAreCleared) {
                        System.out.print(first == rows.get()[0]);
                    }
                }
                """);
        Map<String, String> smallHeap = new HashMap<>(cluster.environment());
        smallHeap.put("JAVA_TOOL_OPTIONS", "-Xmx400m");
        String printed =
                Command.knotwork(smallHeap, "run", program.jar()).await().output();
        assertThat(printed).isIn("true", "false");
        shows(() -> assertThat(printed).isEqualTo("true"));
    }

    @Test
    @KnownBug("5.5")
    void anIdentityHashCodeThatIsPassedBesideItsObjectFitsTheCopy() throws Exception {
        showsADifference(program("""
                static final class Trade {}

                @Knot static boolean fits(Trade trade, int hash) { return hash == trade.hashCode() >>> 1; }

                public static void main(String[] args) {
                    Trade trade = new Trade();
                    System.out.print(fits(trade, trade.hashCode() >>> 1));
                }
                """));
    }

    @Test
    @KnownBug("5.8")
    void aSetOfObjectsThatHashByIdentityIsGoneThroughAsItsOriginalIs() throws Exception {
        showsADifference(program("""
                static final class Trade { final int id; Trade(int id) { this.id = id; } }

                static List<Integer> ids(Set<Trade> all) { return all.stream().map(trade -> trade.id).toList(); }

                @Knot static List<Integer> idsThere(Set<Trade> all) { return ids(all); }

                public static void main(String[] args) {
                    Set<Trade> all = Set.copyOf(upTo(30).stream().map(Trade::new).toList());
                    System.out.print(idsThere(all).equals(ids(all)));
                }
                """));
    }

    private void showsADifference(UserProgram program) throws Exception {
        String plain = program.plainOutput(Files.createDirectory(dir.resolve("plain")));
        String printed = cluster.run(program, Files.createDirectory(dir.resolve("cluster")));
        shows(() -> assertThat(printed).isEqualTo(plain));
    }
}
