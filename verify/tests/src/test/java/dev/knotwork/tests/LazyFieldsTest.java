package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one call leaves in a lazy field of a value must not reach another call that was given the same value. */
class LazyFieldsTest extends OnSharedCluster {
    @ParameterizedTest
    @ValueSource(strings = {"check(args[0], i)", "check(held, i)", "checkFirst(many, i)"})
    void aGetterThatStoresAndThenThrowsDoesSoForEachCall(String call) throws Exception {
        String printed = cluster.run(program("""
                static final class Limit {
                    final String name;
                    private int value;

                    Limit(String name) { this.name = name; }

                    int value() {
                        if (value == 0) {
                            value = name.length();
                            Objects.checkIndex(value, 1);
                        }
                        return value;
                    }

                    public boolean equals(Object o) { return o instanceof Limit other && other.name.equals(name); }
                    public int hashCode() { return name.hashCode(); }
                }

                static boolean passes(Limit limit) {
                    try { return limit.value() > 0; } catch (IndexOutOfBoundsException e) { return false; }
                }

                @Knot static Limit named(String name) { return new Limit(name); }

                @Knot static boolean check(String name, int i) { return passes(named(name)); }
                @Knot static boolean check(Ref<Limit> limit, int i) { return passes(limit.get()); }
                @Knot static boolean checkFirst(List<Limit> limits, int i) { return passes(limits.getFirst()); }

                public static void main(String[] args) {
                    Ref<Limit> held = Ref.of(new Limit(args[0]));
                    List<Limit> many = upTo(9000).stream().map(i -> new Limit(args[0] + i)).toList();
                    System.out.print(upTo(20).stream().filter(i -> %s).toList());
                }
                """.formatted(call)), dir);

        assertThat(printed).isEqualTo("[]");
    }

    @Test
    void aFallbackThatAStoppedCallLeftInARefsContentIsNotSaved() throws Exception {
        UserProgram program = program("""
                static final class Book {
                    final String dir;
                    private double total;

                    Book(String dir) { this.dir = dir; }

                    double total() {
                        if (total == 0) total = priceOrNaN(dir);
                        return total;
                    }

                    public boolean equals(Object o) { return o instanceof Book other && other.dir.equals(dir); }
                    public int hashCode() { return 1; }
                }

                static double priceOrNaN(String dir) {
                    try { return price(dir); } catch (RuntimeException e) { return Double.NaN; }
                }

                @Knot static double price(String dir) {
                    DoubleSupplier slow = () -> {
                        mark(dir, "begun");
                        work(5000);
                        return 700;
                    };
                    return slow.getAsDouble();
                }

                @Knot static double value(Ref<Book> book, String dir) {
                    try { return book.get().total(); } finally { mark(dir, "ended"); }
                }

                public static void main(String[] args) { System.out.print(value(Ref.of(new Book(args[0])), args[0])); }
                """);
        Command first = cluster.knotwork("run", program.jar(), dir);
        awaitMarks(dir, "begun", 1);
        first.process().toHandle().destroy();
        first.await();
        awaitMarks(dir, "ended", 1);

        assertThat(cluster.run(program, dir)).isEqualTo("700.0");
    }
}
