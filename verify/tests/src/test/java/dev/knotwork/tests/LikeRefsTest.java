package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Each result that a client or {@code main} reads has its own {@code Ref}s, however alike their contents are. */
class LikeRefsTest extends OnSharedCluster {
    private static void check(String members) throws Exception {
        UserProgram program = program(members);
        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }

    @Test
    void twoReturnedRefsWithLikeContentStayTwo() throws Exception {
        UserProgram program = program("""
                @Knot static Ref<int[]> zeros(int desk) { return Ref.of(new int[3]); }
                public static void main(String[] args) {
                    try (Cluster cluster = Cluster.connect()) {
                        int[] first = cluster.call(() -> zeros(1)).get(), second = cluster.call(() -> zeros(2)).get();
                        List<Ref<int[]>> mapped = cluster.map(upTo(3), desk -> zeros(desk));
                        first[0] = 5;
                        mapped.get(0).get()[1] = 6;
                        System.out.print(second[0] + " " + Arrays.toString(mapped.get(1).get()));
                    } catch (KnotworkException atClose) {
                        System.out.print(" " + atClose.getMessage());
                    }
                }
                """);
        assertThat(Snippets.clientAlone(cluster, program).await().output())
                .startsWith("0 [0, 0, 0] The content of a Ref was changed");
    }

    @Test
    void soDoThoseOfOneCallInOtherRefsTiedOrInExceptions() throws Exception {
        check("""
                static class Breach extends RuntimeException {
                    final Ref<int[]> one = Ref.of(new int[3]), same = one;
                }

                @Knot static Ref<int[]> zeros() { return Ref.of(new int[3]); }
                @Knot static Ref<List<Ref<int[]>>> nested() { return Ref.of(List.of(zeros())); }
                @Knot static List<Ref<int[]>> pair() { return List.of(Ref.of(new int[3]), Ref.of(new int[3])); }
                @Knot static int fail() { throw new Breach(); }

                static Breach breach() {
                    try { fail(); return null; } catch (Breach e) { return e; }
                }

                public static void main(String[] args) {
                    List<int[]> rows = new ArrayList<>();
                    for (int i = 0; i < 2; i++) {
                        Breach breach = breach();
                        Collections.addAll(rows, zeros().get(), nested().get().getFirst().get(), breach.one.get(), breach.same.get());
                        pair().forEach(each -> rows.add(each.get()));
                    }
                    rows.forEach(row -> System.out.print(rows.indexOf(row) + " "));
                }
                """);
    }

    @Test
    void eachStaysTiedToItsObjectsAndIsFrozen() throws Exception {
        UserProgram program = program("""
                static class Party { int limit; }

                @Knot static Ref<List<Party>> book(int desk) { return Ref.of(List.of(new Party(), new Party())); }
                @Knot static int find(Ref<List<Party>> other, Ref<List<Party>> book, Party party) { return book.get().indexOf(party); }
                @Knot static Ref<List<Party>> same(Ref<List<Party>> book) { return book; }
                @Knot static Ref<List<Ref<List<Party>>>> books() { return Ref.of(List.of(book(3))); }
                @Knot static Party last(Ref<List<Party>> other, Ref<List<Ref<List<Party>>>> books) { return books.get().getFirst().get().getLast(); }
                @Knot static Ref<List<Party>> empty() { return Ref.of(List.of()); }

                public static void main(String[] args) {
                    Ref<List<Party>> first = book(1), second = book(2);
                    System.out.println(find(first, second, second.get().getLast()));
                    System.out.println(first.get().size() + find(first, second, second.get().getFirst()));
                    System.out.println(new IdentityHashMap<>(Map.of(second.get(), 1)).containsKey(same(second).get()));
                    var books = books();
                    Party last = last(empty(), books);
                    System.gc();
                    System.out.println(books.get().getFirst().get().indexOf(last));
                    try {
                        second.get().getFirst().limit++;
                    } catch (KnotworkException e) {
                        System.out.println(e.getMessage().contains("is frozen"));
                    }
                    System.out.println(find(first, first, first.get().getLast()));
                }
                """);
        assertThat(cluster.run(program).lines()).containsExactly("1", "2", "true", "1", "true", "1");
    }

    @Test
    void aStaticRefStaysOne() throws Exception {
        check("""
                record Grids(List<Ref<int[]>> all) {}
                static final Grids GRIDS = new Grids(List.of(Ref.of(new int[3])));
                @Knot static Ref<int[]> grid(int desk) { return GRIDS.all().getFirst(); }
                public static void main(String[] args) { System.out.print(grid(1).get() == grid(2).get()); }
                """);
    }

    @Test
    void immutableContentIsStillHeldOnce() throws Exception {
        assertThat(cluster.run(program("""
                @Knot static Ref<List<String>> names(int desk) { return Ref.of(List.of("a", "b", "c")); }
                public static void main(String[] args) {
                    System.out.print(new IdentityHashMap<>(Map.of(names(1).get(), 1)).containsKey(names(2).get()));
                }
                """))).isEqualTo("true");
    }
}
