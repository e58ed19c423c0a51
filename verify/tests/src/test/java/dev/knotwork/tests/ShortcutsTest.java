package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/**
 * Runs the same programs with each shortcut off and on. A value's size decides whether it is remembered or shared, and a
 * call's length whether its caller looks ahead.
 */
class ShortcutsTest extends OnSharedCluster {
    private static final String SIZES = """
        public static void main(String[] args) {
            for (int size : new int[] {2, 100, 1500, 12_000}) System.out.println(check(size));
        }
        """;

    @Test
    void anObjectThatItsConstructorPassesIsNotRememberedAsItWasThen() throws Exception {
        isAsInPlainJava(SIZES + """
            record Position(String id, double notional) {}
            static List<Position> positions(int size) { return IntStream.range(0, size).mapToObj(i -> new Position("POS-" + i, 100)).toList(); }
            record Desk(List<Book> books) {}
            record Bumped(Book book, double[] shifts) {}
            @Knot static double base(Book book, int round) { return book.base + round; }
            @Knot static double base(Desk desk, int round) { return desk.books().getFirst().base + round; }
            @Knot static double base(Bumped bumped, int round) { return bumped.book().base + round; }
            static class Holder {
                final List<Position> positions;
                Holder(int size) { positions = positions(size); built(); }
                void built() {}
                public boolean equals(Object other) { return other instanceof Holder that && that.positions.equals(positions); }
                public int hashCode() { return 0; }
            }
            static final class Late extends Holder {
                final double base;
                Late(int size) { super(size); base = size; }
                void built() { for (int round = 0; round < 4; round++) base(round); }
                @Knot double base(int round) { return base + round; }
            }
            static final class Book {
                final List<Position> positions;
                final double base;
                Book(int size, List<Object> holders) {
                    positions = positions(size);
                    Desk desk = new Desk(List.of(this));
                    Bumped bumped = new Bumped(this, new double[size]);
                    holders.addAll(List.of(desk, bumped));
                    base = sum(Knotwork.map(upTo(6), round -> (int) (base(this, round) + base(desk, round) + base(bumped, round))));
                }
                public boolean equals(Object other) { return other instanceof Book that && that.positions.equals(positions); }
                public int hashCode() { return 0; }
            }
            record Priced(List<Position> positions, double base) {
                Priced(List<Position> positions, double base) {
                    this.positions = positions;
                    for (int round = 0; round < 4; round++) base += base(round);
                    this.base = base;
                }
                @Knot double base(int round) { return base + round; }
            }
            @Knot static String onWorker(int size) { return here(size); }
            static String here(int size) {
                List<Object> holders = new ArrayList<>();
                Book book = new Book(size, holders);
                return List.of(base(book, 0), base((Desk) holders.get(0), 0), base((Bumped) holders.get(1), 0),
                        new Late(size).base(0), new Priced(positions(size), 1).base(0)).toString();
            }
            static String check(int size) { return here(size) + onWorker(size); }
            """);
    }

    @Test
    void aResultIsNotSharedWithACallerThatTakesItOutOfAContained() throws Exception {
        isAsInPlainJava(SIZES + """
            record Pair(double[] base, double[] bumped) {}
            @Knot static double[] paths(int size) { return new Random(size).doubles(size).toArray(); }
            @Knot static Contained<double[]> tried(int size) { return Knotwork.contain(() -> paths(size)); }
            static double[] byPattern(int size) { return tried(size) instanceof Contained.Value<double[]>(double[] paths) ? paths : null; }
            @Knot static boolean areOne(int size, int book) { return byPattern(size) == byPattern(size); }
            @Knot static double least(int size, int book) { double[] paths = byPattern(size); Arrays.sort(paths); return paths[0]; }
            static String check(int size) { return "" + Knotwork.map(upTo(20), book -> areOne(size, book)) + Knotwork.map(upTo(20), book -> least(size, book)); }
            """);
    }

    @Test
    void lookingAheadFreezesNoRefThatIsStillToBeFilled() throws Exception {
        isAsInPlainJava("""
            record Report(Ref<double[]> results) {}
            @Knot static double value(int scenario, int millis) { work(millis); return scenario + 1; }
            @Knot static double worst(Report report) { return Arrays.stream(report.results().get()).max().orElseThrow(); }
            @Knot static double onWorker(int millis, boolean isKnown) { return here(millis + 1, isKnown); }
            static double here(int millis, boolean isKnown) {
                double[] results = new double[8];
                Report report = new Report(Ref.of(results));
                for (int i = 0; i < results.length; i++) {
                    double value = value(i, millis);
                    results[i] = isKnown ? i : value;
                }
                return worst(report);
            }
            public static void main(String[] args) {
                for (int millis : new int[] {0, 40}) {
                    System.out.println(List.of(here(millis, false), here(millis + 2, true), onWorker(millis, false), onWorker(millis + 2, true)));
                }
            }
            """);
    }

    private static void isAsInPlainJava(String members) throws Exception {
        UserProgram program = program(members);

        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }
}
