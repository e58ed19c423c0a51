package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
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
    void aLazyFieldThatAFunctionFilledIsFilledForItsCaller() throws Exception {
        showsADifference(program("""
                static final class Book {
                    final double[] sizes = {1};
                    private Double total;

                    double total() {
                        if (total == null) total = sizes[0];
                        return total;
                    }
                }

                @Knot static double value(Book book) { return book.total(); }

                public static void main(String[] args) {
                    Book book = new Book();
                    book.sizes[0] = 8 + value(book);
                    System.out.print(book.total());
                }
                """));
    }

    @Test
    @KnownBug("5.5")
    void aNumberMadeFromAHashCodeThatAConstructorWasGivenFitsTheCopy() throws Exception {
        showsADifference(program(
                UserProgram.ofSource("table.Entry", "package table; public record Entry(Object key, int hash) {}"),
                """
                static final class Trade {}

                @Knot static boolean fits(table.Entry entry) { return entry.hash() == entry.key().hashCode() >>> 1; }

                public static void main(String[] args) {
                    Trade trade = new Trade();
                    System.out.print(fits(new table.Entry(trade, trade.hashCode() >>> 1)));
                }
                """));
    }

    @Test
    @KnownBug("5.7")
    void anArrayInTwoRefsIsOneArray() throws Exception {
        showsADifference(program("""
                @Knot static boolean holds(Ref<List<double[]>> all, Ref<double[]> one) { return all.get().contains(one.get()); }

                public static void main(String[] args) {
                    double[] prices = {1};
                    System.out.print(holds(Ref.of(List.of(prices)), Ref.of(prices)));
                }
                """));
    }

    @Test
    @KnownBug(value = "5.8", sometimes = true)
    void aFirstAnswersParallelStreamOverASortedSetIsCutAsItsOriginalIs() throws Exception {
        showsADifference(program("""
                @Knot(acceptFirstAnswer = true) static String parts(Set<Integer> ids) {
                    return ids.parallelStream().map(String::valueOf).reduce((a, b) -> "(" + a + " " + b + ")").orElseThrow();
                }

                public static void main(String[] args) {
                    Set<Integer> ids = new TreeSet<>();
                    new Random(1).ints(100, 0, 1000).forEach(ids::add);
                    System.out.print(parts(ids));
                }
                """));
    }

    @Test
    @KnownBug("ref-twins-unseen")
    void aRowIsFoundInTheSecondOfTwoLikeRefs() throws Exception {
        showsADifference(program("""
                @Knot static int place(Ref<double[][]> base, Ref<double[][]> shocked, double[] row) {
                    return Arrays.asList(shocked.get()).indexOf(row);
                }

                public static void main(String[] args) {
                    double[][] shocked = {{1}, {2}};
                    System.out.print(place(Ref.of(new double[][] {{1}, {2}}), Ref.of(shocked), shocked[1]));
                }
                """));
    }

    @Test
    @KnownBug("ref-twins-unseen")
    void anObjectInTheRefsOfTwoLargeRecordsIsOne() throws Exception {
        showsADifference(program("""
                static final class Position { final int size; Position(int size) { this.size = size; } }

                record Book(List<String> notes, Ref<List<Position>> positions) {}

                @Knot static int distinct(Book a, Book b) {
                    Set<Position> all = new HashSet<>(a.positions.get());
                    all.addAll(b.positions.get());
                    return all.size();
                }

                static Book book(String name, Position... all) {
                    return new Book(upTo(12_000).stream().map(i -> name + " note " + i).toList(), Ref.of(List.of(all)));
                }

                public static void main(String[] args) {
                    Position both = new Position(1);
                    System.out.print(distinct(book("a", both, new Position(2)), book("b", both, new Position(3))));
                }
                """));
    }

    @Test
    @KnownBug("ref-twins-unseen")
    void anObjectInARefAndBesideItIsOneForAFirstAnswer() throws Exception {
        showsADifference(program("""
                static final class Lot {
                    int size;
                    void resize(int to) { size = to; }
                    @Override public boolean equals(Object other) { return other instanceof Lot lot && lot.size == size; }
                    @Override public int hashCode() { return size; }
                }

                @Knot(acceptFirstAnswer = true) static boolean isFirst(Ref<List<Lot>> all, Lot one) { return all.get().getFirst() == one; }

                public static void main(String[] args) {
                    Lot lot = new Lot();
                    System.out.print(isFirst(Ref.of(List.of(lot)), lot));
                }
                """));
    }

    @Test
    @KnownBug("returned-ref-not-equal")
    void theCallersOwnRefComesBackEqualToItself() throws Exception {
        showsADifference(program("""
                record Curve(double[] points) {}

                @Knot static Ref<Curve> last(List<Ref<Curve>> all) { return all.getLast(); }

                public static void main(String[] args) {
                    var curves = List.of(Ref.of(new Curve(new double[] {1})), Ref.of(new Curve(new double[] {2})));
                    System.out.print(curves.indexOf(last(curves)));
                }
                """));
    }

    private void showsADifference(UserProgram program) throws Exception {
        String plain = program.plainOutput(Files.createDirectory(dir.resolve("plain")));
        String printed = cluster.run(program, Files.createDirectory(dir.resolve("cluster")));
        shows(() -> assertThat(printed).isEqualTo(plain));
    }
}
