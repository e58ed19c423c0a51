package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A busy worker sends a body's forks together. There are enough parents here to keep it busy. */
class ManyForksTest extends OnSharedCluster {
    @Test
    void eachJoinGetsItsOwnResultOrException() throws Exception {
        UserProgram program = program("""
                static long value(int book, int i) {
                    if (i % 41 == 40 && book % 7 == 0) throw new IllegalStateException("" + i);
                    return 31L * book + i;
                }
                @Knot static long leaf(String run, int book, int i) { return value(book, i); }
                @Knot static long shared(String run, int i) { return 5L * i; }

                /** It joins the last fork first, leaves every tenth, and now and then makes a plain call between two. */
                @Knot static long book(String run, int book) {
                    List<Fork<Long>> forks = new ArrayList<>();
                    long total = 0;
                    for (int i : upTo(book % 100)) {
                        forks.add(i % 9 == 8 ? Knotwork.fork(() -> shared(run, i)) : Knotwork.fork(() -> leaf(run, book, i)));
                        if (i == 50) total += shared(run, -book);
                    }
                    for (int i = forks.size() - 1; i >= 0; i--) {
                        try { total = 3 * total + (i % 10 == 9 ? 0 : forks.get(i).join()); }
                        catch (IllegalStateException e) { total -= Long.parseLong(e.getMessage()); }
                    }
                    return total;
                }

                static long plainBook(int book) {
                    long total = book % 100 > 50 ? -5L * book : 0;
                    for (int i = book % 100 - 1; i >= 0; i--) {
                        try { total = 3 * total + (i % 10 == 9 ? 0 : i % 9 == 8 ? 5L * i : value(book, i)); }
                        catch (IllegalStateException e) { total -= i; }
                    }
                    return total;
                }

                public static void main(String[] args) {
                    String run = args[0];
                    List<Long> books = Knotwork.map(upTo(3000), book -> book(run, book));
                    System.out.print(upTo(3000).stream().filter(book -> books.get(book) != plainBook(book)).toList());
                }
                """);

        assertThat(cluster.knotwork("run", program.jar(), dir).await().output()).isEqualTo("[]");
    }

    @Test
    void forksRunWhileTheirParentKeepsItsSlot() throws Exception {
        UserProgram program = program(Snippets.signals(), """
                @Knot static int leaf(String dir, int book, int i) {
                    if (book % 500 == 499 && i == 9) signals.Signals.give(dir + "/" + book);
                    return i;
                }
                @Knot static int book(String dir, int book) {
                    List<Fork<Integer>> forks = new ArrayList<>();
                    for (int i : upTo(10)) forks.add(Knotwork.fork(() -> leaf(dir, book, i)));
                    while (book % 500 == 499 && !signals.Signals.isGiven(dir + "/" + book)) Thread.onSpinWait();
                    return sum(forks.stream().map(Fork::join).toList());
                }
                public static void main(String[] args) {
                    String dir = args[0];
                    System.out.print(sum(Knotwork.map(upTo(1500), book -> book(dir, book))));
                }
                """);

        assertThat(cluster.knotwork("run", program.jar(), dir).await().output()).isEqualTo("" + 45 * 1500);
    }
}
