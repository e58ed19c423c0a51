package dev.knotwork.bench;

import dev.knotwork.bench.Desk.Book;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Benchmarks of reruns and of sharing. Each gives fields of JSON, or throws at a wrong answer or count of calls. */
final class WorkingDay {
    private static final Executor THREADS = Thread.ofPlatform().daemon()::start;
    private static final int ANALYSTS = 60;
    private static final long MEAN_PAUSE_NANOS = 1_000_000_000;
    private static final int POSITIONS = 100;
    private static final int SMALL_POSITIONS = 10;
    private static final int MICROS = 1000;

    /** So many make 30 seconds of work for all the cores. */
    private final int nightlyBooks;

    private WorkingDay(int cores) {
        nightlyBooks = 300 * cores;
    }

    static Map<String, Supplier<String>> benchmarks(int cores) {
        WorkingDay day = new WorkingDay(cores);
        return Map.of("rerun", day::rerun, "analysts", day::analysts, "two-runs", day::twoRuns);
    }

    /** Changes one position in a hundred at random, which touches about two books in three. */
    private String rerun() {
        List<Book> books = nightly();
        double cold = alone(books, Desk.calls(books));
        Random random = new Random(seed());
        List<Book> edited = new ArrayList<>();
        long affected = 0;
        for (Book book : books) {
            List<Long> positions = book.positions().stream()
                    .map(position -> random.nextInt(100) == 0 ? random.nextLong() : position)
                    .toList();
            long changed = positions.stream()
                    .filter(position -> !book.positions().contains(position))
                    .count();
            affected += changed + Math.min(changed, 1);
            edited.add(new Book(positions, MICROS));
        }
        double warm = alone(edited, affected);
        return format(
                "\"calls\":%d,\"cold_seconds\":%.2f,\"rerun_calls\":%d,\"rerun_seconds\":%.2f,\"share_of_cold\":%.3f",
                Desk.calls(books), cold, affected, warm, warm / cold);
    }

    /** Times a nightly run alone, and then one beside clients that each make a small call about once a second. */
    private String analysts() {
        List<Book> first = nightly();
        double undisturbed = alone(first, Desk.calls(first));
        List<Desk> desks = Stream.generate(Desk::new).limit(ANALYSTS).toList();
        try {
            desks.forEach(WorkingDay::smallCall);
            List<Book> second = nightly();
            CompletableFuture<Double> night = inBackground(second);
            List<CompletableFuture<List<Double>>> days = desks.stream()
                    .map(desk -> CompletableFuture.supplyAsync(() -> callUntil(night, desk), THREADS))
                    .toList();
            List<Double> waits =
                    days.stream().flatMap(day -> day.join().stream()).sorted().toList();
            for (int i = 0; i < ANALYSTS; i++) {
                desks.get(i).requireExecutions((1L + days.get(i).join().size()) * (1 + SMALL_POSITIONS));
            }
            double added = (double) waits.size() * SMALL_POSITIONS / nightlyBooks / POSITIONS;
            return format(
                    "\"small_calls\":%d,\"median_millis\":%.0f,\"p99_millis\":%.0f,\"worst_millis\":%.0f,"
                            + "\"alone_seconds\":%.2f,\"shared_seconds\":%.2f,\"added_work\":%.3f,\"further_loss\":%.3f",
                    waits.size(),
                    1e3 * waits.get(waits.size() / 2),
                    1e3 * waits.get(waits.size() * 99 / 100),
                    1e3 * waits.getLast(),
                    undisturbed,
                    night.join(),
                    added,
                    night.join() / undisturbed - 1 - added);
        } finally {
            desks.forEach(Desk::close);
        }
    }

    /** Equal work, as many short top-level calls and as one call over longer ones. With equal shares they end together. */
    private String twoRuns() {
        CompletableFuture<Double> many = inBackground(Desk.books(seed(), nightlyBooks / 2, POSITIONS, MICROS));
        CompletableFuture<Double> one = inBackground(Desk.books(seed(), 1, nightlyBooks * POSITIONS / 10, 5 * MICROS));
        double first = Math.min(many.join(), one.join());
        double last = Math.max(many.join(), one.join());
        return format(
                "\"many_calls_seconds\":%.2f,\"one_call_seconds\":%.2f,\"larger_share\":%.3f",
                many.join(), one.join(), last / first / 2);
    }

    private static List<Double> callUntil(CompletableFuture<?> end, Desk desk) {
        List<Double> waits = new ArrayList<>();
        while (true) {
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(2 * MEAN_PAUSE_NANOS));
            if (end.isDone()) {
                return waits;
            }
            waits.add(smallCall(desk));
        }
    }

    private static double smallCall(Desk desk) {
        return desk.time(Desk.books(seed(), 1, SMALL_POSITIONS, MICROS));
    }

    private List<Book> nightly() {
        return Desk.books(seed(), nightlyBooks, POSITIONS, MICROS);
    }

    private static CompletableFuture<Double> inBackground(List<Book> books) {
        return CompletableFuture.supplyAsync(() -> alone(books, Desk.calls(books)), THREADS);
    }

    /** Times books in a run of their own. */
    private static double alone(List<Book> books, long executions) {
        try (Desk desk = new Desk()) {
            double seconds = desk.time(books);
            desk.requireExecutions(executions);
            return seconds;
        }
    }

    private static long seed() {
        return ThreadLocalRandom.current().nextLong();
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static String format(String fields, Object... values) {
        return String.format(Locale.ROOT, fields, values);
    }
}
