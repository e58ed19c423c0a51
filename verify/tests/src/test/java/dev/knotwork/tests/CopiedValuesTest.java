package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A copy behaves as its original, or the program is refused where it would see the difference. */
class CopiedValuesTest extends OnSharedCluster {
    private static final String BOOK = """
            static final class Book {
                final double[] sizes = {1};
                String label = "";
                private Double total;
                private double[] doubled;

                double total() {
                    if (total == null) total = sizes[0];
                    return total;
                }

                double[] doubled() {
                    if (doubled == null) {
                        doubled = new double[1];
                        doubled[0] = 2 * sizes[0];
                    }
                    return doubled;
                }
            }

            @Knot static double value(Book book) { return book.total() + book.doubled()[0]; }
            """;

    @Test
    void reflectionIsRefusedOnlyTheFieldThatAnExceptionArrivedWithout() throws Exception {
        UserProgram program = program("""
                static final class BadInput extends RuntimeException {
                    final List<Integer> places = List.of(3);
                    final java.util.regex.Pattern expected = java.util.regex.Pattern.compile("[0-9]+");
                }

                @Knot static int parse(String text) { throw new BadInput(); }

                public static void main(String[] args) throws Exception {
                    try {
                        parse("x");
                    } catch (BadInput bad) {
                        System.out.print(BadInput.class.getDeclaredField("places").get(bad));
                        System.out.print(BadInput.class.getDeclaredField("expected").get(bad));
                    }
                }
                """);

        Command.Result result = cluster.knotwork("run", program.jar()).await();

        assertThat(result.out()).isEqualTo("[3]");
        assertThat(result.err()).contains("The field expected of a Main$BadInput was read");
    }

    @Test
    void anExceptionIsRefusedIfAHandleCouldReadAFieldThatItLacks() throws Exception {
        assertThat(cluster.run(program("""
                static final class BadInput extends RuntimeException {
                    final java.util.regex.Pattern expected = java.util.regex.Pattern.compile("[0-9]+");
                }

                @Knot static int parse(String text) { throw new BadInput(); }

                public static void main(String[] args) throws Throwable {
                    try {
                        parse("x");
                    } catch (BadInput bad) {
                        System.out.print(java.lang.invoke.MethodHandles.lookup().unreflectGetter(BadInput.class.getDeclaredField("expected")).invoke(bad));
                    } catch (KnotworkException e) {
                        System.out.print(e.getMessage());
                    }
                }
                """))).contains("Main$BadInput.expected could not come with it");
    }

    @Test
    void aLazyFieldIsRefusedOnlyOnceItWouldGetAnotherValueThanAFunctionGaveItsCopy() throws Exception {
        assertThat(cluster.run(program(BOOK + """
                static void show(Consumer<Book> change, Function<Book, Object> use) {
                    Book book = new Book();
                    value(book);
                    change.accept(book);
                    try {
                        System.out.println(use.apply(book));
                    } catch (KnotworkException e) {
                        System.out.println(e.getMessage().contains("was empty when its object was passed") ? "refused" : e);
                    }
                }

                public static void main(String[] args) {
                    for (Consumer<Book> change : List.<Consumer<Book>>of(book -> book.label = "new", book -> book.sizes[0] = 9)) {
                        show(change, Book::total);
                        show(change, book -> book.doubled()[0]);
                        show(change, Main::value);
                    }
                }
                """)).lines())
                .containsExactly("1.0", "2.0", "3.0", "refused", "refused", "refused");
    }

    @Test
    void anObjectThatAFunctionHasPassedOnIsStillWatchedOnceItIsReturned() throws Exception {
        assertThat(cluster.run(program(BOOK + """
                @Knot static Book make(boolean passes, double size) {
                    Book book = new Book();
                    if (passes) value(book);
                    book.sizes[0] = size;
                    return book;
                }

                @Knot static Book relay(boolean passes, double size) { return make(passes, size); }

                public static void main(String[] args) {
                    for (boolean passes : List.of(false, true)) {
                        for (double[] sizes : new double[][] {{1, 1}, {1, 9}, {9, 9}}) {
                            try {
                                Book book = relay(passes, sizes[0]);
                                book.sizes[0] = sizes[1];
                                System.out.println(book.total());
                            } catch (KnotworkException e) {
                                System.out.println(e.getMessage().contains("was empty when its object was passed") ? "refused" : e);
                            }
                        }
                    }
                }
                """)).lines())
                .containsExactly("1.0", "9.0", "9.0", "1.0", "refused", "refused");
    }

    @Test
    void aListMayGrowBehindALazyWrapper() throws Exception {
        printsAsPlainJava(program("""
                static final class Book {
                    final List<Integer> sizes = new ArrayList<>();
                    private List<Integer> view;

                    List<Integer> view() {
                        if (view == null) view = Collections.unmodifiableList(sizes);
                        return view;
                    }
                }

                @Knot static int count(Book book) { return book.view().size(); }

                public static void main(String[] args) {
                    Book book = new Book();
                    for (int i = 0; i < 3; i++) book.sizes.add(count(book));
                    System.out.print(book.view());
                }
                """));
    }

    @Test
    void aSeedThatIsHashedFromNamesMayLieBesideAnObjectWithNoHashCode() throws Exception {
        UserProgram library = UserProgram.ofSource(
                "jobs.Job", "package jobs; public record Job(Object model, Object trade, long seed) {}");
        assertThat(cluster.run(program(library, """
                static final class Model {}

                record Trade(String id, Thread.State state) {}

                @Knot static long seedOf(jobs.Job job) { return job.seed(); }

                static List<jobs.Job> jobs(Model model, Trade trade, String desk) {
                    String id = trade.id();
                    long seed = Objects.hash(id, desk, 3);
                    return List.of(new jobs.Job(model, trade, seed), new jobs.Job(model, trade, trade.hashCode()));
                }

                public static void main(String[] args) {
                    for (var job : jobs(new Model(), new Trade("a", Thread.State.NEW), "rates")) System.out.println(seedOf(job) == job.seed());
                }
                """)).lines()).containsExactly("true", "true");
    }

    @Test
    void aSetOfTwoKeepsItsOrderAndHashesNoObjectOfTheProgram() throws Exception {
        printsAsPlainJava(program("""
                static final class Lot {
                    int size;
                    private int hash;
                    Lot(int size) { this.size = size; }
                    @Override public String toString() { return "" + size; }
                    @Override public int hashCode() {
                        if (hash == 0) hash = size;
                        return hash;
                    }
                }

                record Held(Lot lot) {}

                @Knot static String text(Set<Lot> both) { return both.toString(); }

                @Knot static List<Object> withText(int first, int second) {
                    Set<Lot> both = Set.of(new Lot(first), new Lot(second));
                    return List.of(both, both.toString());
                }

                public static void main(String[] args) {
                    Lot lot = new Lot(1);
                    Set.of(new Held(lot), new Held(new Lot(2)));
                    lot.size = 5;
                    System.out.println(lot.hashCode());
                    for (int first : List.of(1, 2)) {
                        Set<Lot> both = Set.of(new Lot(first), new Lot(3 - first));
                        List<Object> made = withText(first, 3 - first);
                        System.out.println(text(both).equals(both.toString()) + " " + made.get(0).toString().equals(made.get(1)));
                    }
                }
                """));
    }

    @Test
    void aResultMayHoldALazyFieldsArrayOnlyIfTheCallerHasFilledIt() throws Exception {
        assertThat(cluster.run(program(BOOK + """
                @Knot static List<double[]> parts(Book book) { return List.of(book.doubled()); }

                public static void main(String[] args) {
                    Book filled = new Book();
                    System.out.println(filled.doubled() == parts(filled).getFirst());
                    try {
                        parts(new Book());
                    } catch (KnotworkException e) {
                        System.out.print(e.getMessage());
                    }
                }
                """)))
                .startsWith("true")
                .contains("made for the lazy field Main$Book.doubled");
    }

    @Test
    void anObjectIsRefusedIfOtherCodeGaveItANumberMadeFromAnIdentityHashCode() throws Exception {
        UserProgram library = UserProgram.ofSource("table.Entry", """
                package table;

                public record Entry(Object key, int hash) {
                    public static final class Slot {
                        public Object key;
                        private int hash;

                        public void place(int at) { hash = at; }
                    }
                }
                """);
        assertThat(cluster.run(program(library, """
                static final class Trade {}

                @Knot static String take(Object entry) { return "passed"; }

                static table.Entry entry(Object key) { return new table.Entry(key, key.hashCode() >>> 1); }

                static table.Entry.Slot slot(Object key) {
                    var slot = new table.Entry.Slot();
                    slot.key = key;
                    slot.place(Math.floorMod(key.hashCode(), 1000));
                    return slot;
                }

                public static void main(String[] args) {
                    for (Object each : List.of(entry("a"), slot("a"), entry(new Trade()), slot(new Trade()))) {
                        try {
                            System.out.println(take(each));
                        } catch (KnotworkException e) {
                            System.out.println(e.getMessage().contains("keeps the hash codes") ? "refused" : e);
                        }
                    }
                }
                """)).lines())
                .containsExactly("passed", "passed", "refused", "refused");
    }

    @Test
    void refsKeepTheirObjectsAndComeBackAsTheCallersOwn() throws Exception {
        printsAsPlainJava(program("""
                record Curve(double[] points) {}

                static final class Lot {
                    int size;
                    @Override public boolean equals(Object other) { return other instanceof Lot lot && lot.size == size; }
                    @Override public int hashCode() { return size; }
                }

                record Paths(Ref<List<double[]>> all, double[] worst) {}

                @Knot static boolean holds(Ref<List<double[]>> all, Ref<double[]> one) { return all.get().contains(one.get()); }

                @Knot static int place(Ref<double[][]> base, Ref<double[][]> shocked, double[] row) {
                    return 10 * Arrays.asList(base.get()).indexOf(row) + Arrays.asList(shocked.get()).indexOf(row);
                }

                @Knot static Paths simulate() {
                    double[] worst = {2};
                    return new Paths(Ref.of(List.of(new double[] {1}, worst)), worst);
                }

                @Knot static int placeOfWorst(Paths paths) { return paths.all.get().indexOf(paths.worst); }

                @Knot static int unopened() { return placeOfWorst(simulate()); }

                @Knot static Ref<Curve> last(List<Ref<Curve>> all) { return all.getLast(); }

                @Knot(acceptFirstAnswer = true) static Ref<Curve> pick(List<Ref<Curve>> all) { return last(all); }

                @Knot(acceptFirstAnswer = true) static boolean isFirst(Ref<List<?>> all, Object one) { return all.get().getFirst() == one; }

                static List<Integer> found() {
                    var curves = List.of(Ref.of(new Curve(new double[] {1})), Ref.of(new Curve(new double[] {2})));
                    return List.of(curves.indexOf(last(curves)), curves.indexOf(pick(curves)));
                }

                @Knot static String foundOnWorker() { return found() + " " + found(); }

                public static void main(String[] args) {
                    double[][] shocked = {{1}, {2}};
                    System.out.println(holds(Ref.of(List.of(shocked)), Ref.of(shocked[0])));
                    System.out.println(place(Ref.of(new double[][] {{1}, {2}}), Ref.of(shocked), shocked[1]));
                    for (Object one : List.of(new Lot(), new ArrayList<>())) System.out.println(isFirst(Ref.of(List.of(one)), one));
                    Paths paths = simulate();
                    System.out.println(paths.all.get().indexOf(paths.worst) + " " + unopened());
                    System.out.println(found() + " " + found() + " " + foundOnWorker());
                }
                """));
    }

    @Test
    void aSetOrAMapOfFixedKeysIsGoneThroughAsItsOriginalIs() throws Exception {
        printsAsPlainJava(program("""
                record Cell(int row, int column) {}

                @Knot static String text(Object all) { return all.toString(); }

                public static void main(String[] args) {
                    for (int seed = 0; seed < 40; seed++) {
                        IntFunction<Object> key = seed % 2 == 0 ? i -> "id" + i : i -> new Cell(i % 3, 31 * (i / 3));
                        Object[] keys = new Random(seed).ints(0, 30).distinct().limit(2 + seed / 4).mapToObj(key).toArray();
                        Object both = List.of(Set.of(keys), Map.ofEntries(Stream.of(keys).map(k -> Map.entry(k, 1)).toArray(Map.Entry[]::new)));
                        System.out.println(text(both).equals(both.toString()));
                    }
                }
                """));
    }

    private static void printsAsPlainJava(UserProgram program) throws Exception {
        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }
}
