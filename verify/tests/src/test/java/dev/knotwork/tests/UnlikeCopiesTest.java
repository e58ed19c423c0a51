package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.client;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** No program sees that a copy has another hash code, that it has filled a lazy field, or that it was made twice. */
class UnlikeCopiesTest extends OnSharedCluster {
    private static final String SHOW = """
            static void show(String refusal, Supplier<Object> step) {
                try {
                    System.out.println(step.get());
                } catch (KnotworkException e) {
                    System.out.println(e.getMessage().contains(refusal) ? "refused" : e);
                }
            }
            """;

    private static final String BOOK = SHOW + """
            static final class Book {
                final double[] sizes = {1};
                private Double total;

                Double total() {
                    if (total == null) total = sizes[0];
                    return total;
                }
            }

            @Knot static double value(Book book) { return book.total(); }
            """;

    @Test
    void aFunctionIsRefusedAnIdentityHashCodeThatItsOwnCodeTakes() throws Exception {
        assertThat(cluster.run(program(SHOW + """
                static final class Trade {}

                record Leg(Trade trade) {}

                record Deal(Leg leg) {}

                @Knot static boolean fits(int way, Trade trade, List<Integer> hashes) { return hashes.contains(hash(way, trade)); }

                static int hash(int way, Trade trade) {
                    return switch (way) {
                        case 0 -> trade.hashCode() >>> 1;
                        case 1 -> System.identityHashCode(trade);
                        case 2 -> Objects.hash("a", List.of(trade));
                        case 3 -> new Deal(new Leg(trade)).hashCode();
                        case 4 -> Stream.of(trade).mapToInt(Trade::hashCode).sum();
                        default -> Stream.of(trade).mapToInt(Objects::hashCode).sum();
                    };
                }

                @Knot static List<Object> made() {
                    double[] row = {1};
                    return List.of(row, row.hashCode());
                }

                public static void main(String[] args) {
                    Trade trade = new Trade();
                    for (int way : upTo(6)) show("identity hash code", () -> fits(way, trade, List.of(hash(way, trade))));
                    show("identity hash code", Main::made);
                }
                """)).lines()).hasSize(7).containsOnly("refused");
    }

    @Test
    void aFunctionMayHashValuesAndKeepAnyObjectInATable() throws Exception {
        UserProgram program = program("""
                static final class Trade {}

                record Named(String name, List<Integer> days) {}

                static final class Key {
                    final Trade trade;
                    final int hash;
                    Key(Trade trade) { this.trade = trade; hash = trade.hashCode(); }
                    int mix() { return trade.hashCode(); }
                    @Override public int hashCode() { return hash + mix(); }
                    @Override public boolean equals(Object other) { return other instanceof Key key && key.trade == trade; }
                }

                @Knot static String use(Trade trade, Named named) {
                    return new HashSet<>(List.of(trade, new Key(trade), new Key(trade))).size() + " " + Objects.hash(named, 3)
                            + " " + Arrays.deepHashCode(new int[][] {{1}}) + " " + Stream.of(named).mapToInt(Named::hashCode).sum();
                }

                public static void main(String[] args) { System.out.print(use(new Trade(), new Named("a", List.of(1)))); }
                """);
        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }

    @Test
    void aConstantsLazyFieldIsRefusedOnceMainHasChangedItsSource() throws Exception {
        assertThat(cluster.run(program(BOOK + """
                static final Book PASSED = new Book(), AGAIN = new Book(), READ = new Book(), KEPT = new Book(), UNUSED = new Book();

                @Knot static double read() { return READ.total() + KEPT.total(); }

                public static void main(String[] args) {
                    System.out.println(value(PASSED) + value(AGAIN) + read());
                    PASSED.sizes[0] = AGAIN.sizes[0] = READ.sizes[0] = UNUSED.sizes[0] = 9;
                    for (Book book : List.of(PASSED, READ, KEPT, UNUSED)) show("Call its getter before", book::total);
                    show("Call its getter before", () -> value(AGAIN));
                }
                """)).lines())
                .containsExactly("4.0", "refused", "refused", "1.0", "9.0", "refused");
    }

    @Test
    void aLibrarysFieldThatSeveralMethodsUseIsWatchedUntilOneEmptiesIt() throws Exception {
        UserProgram library = UserProgram.ofSource("sums.Sums", """
                package sums;

                public final class Sums {
                    public final double[] sizes = {1};
                    private double[] sums;

                    private void fill() {
                        sums = new double[1];
                        sums[0] = sizes[0];
                    }

                    public double at(int i) {
                        if (sums == null) fill();
                        return sums[i];
                    }

                    public void set(double size) {
                        sizes[0] = size;
                        sums = null;
                    }
                }
                """);
        assertThat(cluster.run(program(library, SHOW + """
                @Knot static double first(sums.Sums all) { return all.at(0); }

                public static void main(String[] args) {
                    for (Consumer<sums.Sums> change : List.<Consumer<sums.Sums>>of(all -> {}, all -> all.set(5),
                            all -> all.sizes[0] = 9, all -> { all.set(1); first(all); all.sizes[0] = 9; })) {
                        for (Function<sums.Sums, Object> use : List.<Function<sums.Sums, Object>>of(all -> all.at(0), Main::first)) {
                            var all = new sums.Sums();
                            first(all);
                            change.accept(all);
                            show("was empty when its object was passed", () -> use.apply(all));
                        }
                    }
                }
                """)).lines())
                .containsExactly("1.0", "1.0", "5.0", "5.0", "refused", "refused", "refused", "refused");
    }

    @Test
    void aClientThatUsesALazyGetterItselfMustDoSoFirst() throws Exception {
        UserProgram program = program(BOOK + """
                static final class Curve {
                    final double[] points = {2};
                    private Double first;

                    double first() {
                        if (first == null) first = points[0];
                        return first;
                    }
                }

                static final class Tables { static final Book READ = new Book(); }

                public static void main(String[] args) {
                    Book book = new Book();
                    Curve curve = new Curve();
                    try (Cluster cluster = Cluster.connect()) {
                        show("Call that getter before", () -> cluster.call(() -> value(book)));
                        show("Call that getter before", () -> cluster.map(upTo(3), i -> book.total()));
                        show("Call that getter before", () -> cluster.call(() -> Tables.READ.total()));
                        System.out.println(book.total());
                        book.sizes[0] = 9;
                        System.out.println(cluster.call(() -> value(book)) + " " + cluster.call(() -> curve.first()));
                    }
                }
                """);
        assertThat(client(cluster, program).await().output().lines())
                .containsExactly("refused", "refused", "refused", "1.0", "1.0 2.0");
    }

    @Test
    void soMustOneForWhichTheJdkCallsItUnlessNothingCanChangeTheObject() throws Exception {
        String row = """
                static final class %s {
                    private final double[] cells;
                    private int hash;
                    %<s(double[] given) { cells = %s; }
                    double[] cells() { return %s; }
                    @Override public int hashCode() {
                        if (hash == 0) hash = Arrays.hashCode(cells);
                        return hash;
                    }
                }
                """;
        UserProgram program = program(SHOW
                + row.formatted("Aliased", "given", "cells.clone()")
                + row.formatted("Leaked", "given.clone()", "cells")
                + row.formatted("Sealed", "given.clone()", "cells.clone()")
                + """
                public static void main(String[] args) {
                    double[] cells = {1};
                    try (Cluster cluster = Cluster.connect()) {
                        for (Object row : List.of(new Aliased(cells), new Leaked(cells), new Sealed(cells))) {
                            show("Call that getter before", () -> cluster.call(() -> new HashSet<>(List.of(row)).size()));
                        }
                    }
                }
                """);
        assertThat(client(cluster, program).await().output().lines()).containsExactly("refused", "refused", "1");
    }

    @Test
    void nothingCanChangeAViewOfANewCollectionOfConstantsButEveryBranchMustCopy() throws Exception {
        String row = """
                static final class %s {
                    private final %s cells;
                    private int hash;
                    %1$s(%2$s given, boolean shares) { cells = %s; }
                    @Override public int hashCode() {
                        if (hash == 0) hash = %s;
                        return hash;
                    }
                }
                """;
        String view = "Collections.unmodifiableList(%snew ArrayList<>(given))";
        UserProgram program = program(SHOW
                + row.formatted("Viewed", "List<?>", view.formatted(""), "cells.hashCode()")
                + row.formatted("Either", "List<?>", view.formatted("shares ? given : "), "cells.hashCode()")
                + row.formatted("Nullable", "int[]", "given == null ? null : given.clone()", "Arrays.hashCode(cells)")
                + row.formatted("Shared", "int[]", "shares ? given : given.clone()", "Arrays.hashCode(cells)")
                + """
                public static void main(String[] args) {
                    List<String> names = new ArrayList<>(List.of("a"));
                    try (Cluster cluster = Cluster.connect()) {
                        for (Object row : List.of(new Viewed(names, false), new Viewed(List.of(names), false),
                                new Either(names, true), new Nullable(new int[1], false), new Shared(new int[1], true))) {
                            show("Call that getter before", () -> cluster.call(() -> new HashSet<>(List.of(row)).size()));
                        }
                    }
                }
                """);
        assertThat(client(cluster, program).await().output().lines())
                .containsExactly("1", "refused", "refused", "1", "refused");
    }

    @Test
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
        assertThat(Command.knotwork(smallHeap, "run", program.jar()).await().output())
                .isEqualTo("true");
    }
}
