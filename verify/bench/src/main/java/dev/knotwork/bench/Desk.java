package dev.knotwork.bench;

import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.List;
import java.util.stream.LongStream;

/** One user's run, which values books of positions, checks the answers, and knows how many calls that took. */
final class Desk implements AutoCloseable {
    private final Cluster cluster = Cluster.connect(Replies.addresses());

    /** @param micros the work of each position */
    record Book(List<Long> positions, int micros) {
        /** No other seed and number give any of its positions. */
        static Book of(long seed, long number, int size, int micros) {
            long own = Work.hash(seed, number);
            return new Book(
                    LongStream.range(0, size).mapToObj(i -> Work.hash(own, i)).toList(), micros);
        }

        long expected() {
            return Graphs.combine(
                    0,
                    positions.stream()
                            .map(position -> Work.hash(position, micros))
                            .toList());
        }
    }

    @Knot
    static long value(Book book) {
        int micros = book.micros();
        return Graphs.combine(0, Knotwork.map(book.positions(), position -> value(position, micros)));
    }

    @Knot
    static long value(long position, int micros) {
        return Work.hash(position, micros) + Work.spend(position, micros);
    }

    static List<Book> books(long seed, int count, int size, int micros) {
        return LongStream.range(0, count)
                .mapToObj(number -> Book.of(seed, number, size, micros))
                .toList();
    }

    /** How many distinct calls it takes to value new books. */
    static long calls(List<Book> books) {
        return books.stream().mapToLong(book -> 1 + book.positions().size()).sum();
    }

    /** Values the books, and returns the seconds that took. */
    double time(List<Book> books) {
        long start = System.nanoTime();
        List<Long> values = cluster.map(books, book -> value(book));
        double seconds = (System.nanoTime() - start) / 1e9;
        if (!values.equals(books.stream().map(Book::expected).toList())) {
            throw new IllegalStateException("Run " + cluster.runId() + " gave a wrong answer");
        }
        return seconds;
    }

    /** Fails unless the run has started exactly this many bodies so far. */
    void requireExecutions(long expected) {
        long executions = LongStream.of(Replies.column("workers", "executions", "run", cluster.runId()))
                .sum();
        if (executions != expected) {
            throw new IllegalStateException(
                    "Run " + cluster.runId() + " executed " + executions + " calls, and not " + expected);
        }
    }

    @Override
    public void close() {
        cluster.close();
    }
}
