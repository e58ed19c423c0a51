package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Open bugs in passing an object that a static field or a {@code Ref} holds. */
class KnownConstantBugsTest extends OnSharedCluster {
    @Test
    @KnownBug(value = "ref-decoded-for-each-item", sometimes = true)
    void aMapsItemsShareTheirFunctionsCopyOfARef() throws Exception {
        String printed = cluster.run(program("""
                static final class Trade {
                    final int id;
                    private int hash;
                    Trade(int id) { this.id = id; }
                    @Override public boolean equals(Object o) { return o instanceof Trade t && t.id == id; }
                    @Override public int hashCode() { if (hash == 0) { hash = 17; hash = 31 * hash + id; } return hash; }
                }

                static boolean isSame(Object one, Object other) { return new IdentityHashMap<>(Map.of(0, one)).containsValue(other); }

                @Knot static int zero(int id) { return 0; }

                @Knot static int copies(Ref<List<Trade>> book) {
                    List<Trade> once = book.get();
                    return sum(Knotwork.map(upTo(20), i -> (isSame(book.get(), once) ? 0 : 1) + zero(i)));
                }

                public static void main(String[] args) {
                    System.out.print(copies(Ref.of(List.copyOf(upTo(200_000).stream().map(Trade::new).toList()))));
                }
                """));

        shows(() -> assertThat(printed).isEqualTo("0"));
    }
}
