package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The copy of a {@code Set.of} or a {@code Map.of} is gone through as its original is, although its keys do not decide how. */
class SetOrderTest extends OnSharedCluster {
    @Test
    void keysMayHashByIdentityOrAlike() throws Exception {
        String printed = cluster.run(program("""
                static class Trade {
                    final int id;
                    Trade(int id) { this.id = id; }
                    @Override public String toString() { return "" + id; }
                }
                static final class Alike extends Trade {
                    Alike(int id) { super(id); }
                    @Override public int hashCode() { return id % 2; }
                }
                record Held(Trade trade) {}
                record Book(Set<Object> keys, Map<Object, Integer> sizes) {
                    Book { keys = Set.copyOf(keys); sizes = Map.copyOf(sizes); }
                }

                static Book book(int kind, int size) {
                    Map<Object, Integer> sizes = new LinkedHashMap<>();
                    for (int id : upTo(size).reversed()) {
                        sizes.put(kind == 0 ? new Trade(id) : kind == 1 ? new Alike(id) : new Held(new Trade(id)), id);
                    }
                    return new Book(Set.of(sizes.keySet().toArray()), sizes);
                }

                static String text(Book book) { return book + " " + book.keys.stream().map(book.sizes::get).toList(); }

                @Knot static String textThere(Book book) { return text(book); }
                @Knot static String inRef(Ref<Book> book) { return textThere(book.get()); }
                @Knot static Map.Entry<Book, String> made(int kind, int size) {
                    Book book = book(kind, size);
                    return Map.entry(book, text(book));
                }

                public static void main(String[] args) {
                    for (int kind : upTo(3)) {
                        for (int size : List.of(2, 3, 30)) {
                            Book book = book(kind, size);
                            var made = made(kind, size);
                            System.out.println(textThere(book).equals(text(book)) + " " + inRef(Ref.of(book)).equals(text(book))
                                    + " " + text(made.getKey()).equals(made.getValue()));
                        }
                    }
                }
                """));

        assertThat(printed.lines()).hasSize(9).containsOnly("true true true");
    }

    @Test
    void currenciesHaveOneOrderInEveryRun() throws Exception {
        UserProgram program = program("""
                @Knot static String draw(Set<Currency> all) { return all + " " + Probe.random(); }

                public static void main(String[] args) {
                    for (String arg : args) new Object().hashCode();
                    Set<Currency> all = Set.of(Stream.of("USD", "EUR", "GBP", "JPY", "CHF", "SEK", "NOK", "CAD")
                            .map(Currency::getInstance).toArray(Currency[]::new));
                    System.out.print(draw(all).startsWith(all.toString()) + " " + draw(all));
                }
                """);

        assertThat(cluster.run(program)).startsWith("true").isEqualTo(cluster.run(program, "other identity hashes"));
    }
}
