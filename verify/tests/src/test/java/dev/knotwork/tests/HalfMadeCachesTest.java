package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.marks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What Knotwork throws through the code that fills a {@code @Cache}, for reasons of its own, changes no answer. */
class HalfMadeCachesTest extends OnSharedCluster {
    @ParameterizedTest
    @CsvSource({"function, table", "function, task", "function, last-call", "main, table", "main, task"})
    void aLambdaMayLogWhileItFillsACache(String where, String kind) throws Exception {
        UserProgram program = program("""
                static final String CASE = "%s %s"; // Each has a program of its own.
                @Cache static final Map<Integer, double[]> TABLES = new HashMap<>();
                @Cache static final Map<Integer, Future<Double>> TASKS = new ConcurrentHashMap<>();

                static void log(int k) { java.util.logging.Logger.getLogger("curves").info("filling " + k); }

                static double table(int k) {
                    synchronized (TABLES) {
                        double[] table = TABLES.get(k);
                        if (table == null) {
                            TABLES.put(k, table = new double[1]);
                            if (k > 1) log(k);
                            table[0] = k + 2;
                        }
                        return table[0];
                    }
                }

                static double task(int k) {
                    FutureTask<Double> mine = new FutureTask<>(() -> { log(k); return k + 2.0; });
                    if (TASKS.putIfAbsent(k, mine) == null) mine.run();
                    try {
                        return TASKS.get(k).get();
                    } catch (ExecutionException | InterruptedException e) {
                        return Double.NaN;
                    }
                }

                @Knot static double half(double x) { return x / 2; }

                static List<Double> values(String kind) {
                    return kind.equals("last-call")
                            ? Knotwork.map(List.of(1, 2, 3, 4), i -> half(i * table(i)))
                            : Knotwork.map(List.of(1, 2, 3, 4), i -> half(i) * (kind.equals("table") ? table(i) : task(i)));
                }

                @Knot static List<Double> inFunction(String kind) { return values(kind); }

                public static void main(String[] args) {
                    System.out.print(args[0].equals("main") ? values(args[1]) : inFunction(args[1]));
                }
                """.formatted(where, kind));

        assertThat(cluster.run(program, where, kind)).isEqualTo("[1.5, 4.0, 7.5, 12.0]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"inFunction", "values"})
    void aLambdaThatCatchesItsStopFillsNoLazyField(String method) throws Exception {
        UserProgram program = program("""
                static final class Model {
                    private double level;

                    double level() {
                        if (level == 0) level = calibrate();
                        return level;
                    }
                }

                static final Model MODEL = new Model();

                static double calibrate() {
                    try {
                        return IntStream.range(0, 100).parallel().sum();
                    } catch (Throwable failed) {
                        return -1;
                    }
                }

                @Knot static double rate(int i) { return i; }

                static List<Double> values() { return Knotwork.map(List.of(1, 2), i -> rate(i) * MODEL.level()); }

                @Knot static List<Double> inFunction() { return values(); }

                public static void main(String[] args) { System.out.print(%s()); }
                """.formatted(method));

        assertThat(cluster.run(program)).isEqualTo("[4950.0, 9900.0]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"inFunction", "values"})
    void aLambdaThatWouldCatchItsStopFillsNoClassValue(String method) throws Exception {
        UserProgram program = program("""
                static final ClassValue<Double> WEIGHT = new ClassValue<>() {
                    @Override protected Double computeValue(Class<?> type) {
                        try {
                            java.util.logging.Logger.getLogger("weights").info("weighing " + type);
                            return 1.5;
                        } catch (Throwable failed) {
                            return 0.0;
                        }
                    }
                };

                @Knot static double twice(int i) { return 2 * i; }

                static List<Double> values() { return Knotwork.map(List.of(1, 2), i -> twice(i) * WEIGHT.get(String.class)); }

                @Knot static List<Double> inFunction() { return values(); }

                public static void main(String[] args) { System.out.print(%s()); }
                """.formatted(method));

        assertThat(cluster.run(program)).isEqualTo("[3.0, 6.0]");
    }

    @Test
    void aBodyThatStartsOverDoesNotFindItsOwnFallback() throws Exception {
        UserProgram program = program("""
                @Cache static final Map<Integer, Double> SPREADS = new ConcurrentHashMap<>();

                @Knot static double rate(int years) { work(500); return years * 0.5; }

                @Knot static double spread(int years) {
                    Fork<Double> rate = Knotwork.fork(() -> rate(years));
                    return SPREADS.computeIfAbsent(years, _ -> {
                        try {
                            return 2 * rate.join();
                        } catch (RuntimeException noRate) {
                            return Double.NaN;
                        }
                    });
                }

                public static void main(String[] args) { System.out.print(spread(7)); }
                """);

        assertThat(cluster.run(program)).isEqualTo("7.0");
    }

    @Test
    void aBodyThatUsesACacheMayStartOverForEachOfItsForks() throws Exception {
        UserProgram program =
                program("""
                @Cache static final Map<Integer, Integer> FACTORS = new ConcurrentHashMap<>();

                @Knot static int rate(int years) { return years; }

                @Knot static int total() {
                    int factor = FACTORS.computeIfAbsent(2, key -> key);
                    List<Integer> rates = new ArrayList<>();
                    %s
                    return factor * sum(rates);
                }

                public static void main(String[] args) { System.out.print(total()); }
                """.formatted("Knotwork.fork(() -> rates.add(rate(rates.size()))).join();\n".repeat(14)));

        assertThat(cluster.run(program)).isEqualTo("182");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTimeoutOnAnotherThreadLeavesNoFallback(boolean usesTheCacheFirst) throws Exception {
        UserProgram program = program("""
                @Cache static final Map<Long, Double> FITS = new ConcurrentHashMap<>();

                /** It times out unless it begins after the time. */
                static double fit(long time) {
                    long left = (time - Probe.nanoTime()) / 1_000_000;
                    return CompletableFuture.supplyAsync(() -> { work(left > 0 ? left + 5000 : 0); return 1.5; })
                            .completeOnTimeout(-1.0, left > 0 ? left + 100 : 300_000, TimeUnit.MILLISECONDS)
                            .join();
                }

                @Knot static double price(long time, boolean cacheFirst) {
                    if (cacheFirst) return FITS.computeIfAbsent(time, _ -> fit(time));
                    double fit = fit(time);
                    return FITS.computeIfAbsent(time, _ -> fit);
                }

                public static void main(String[] args) {
                    System.out.print(price(System.nanoTime() + 8_000_000_000L, %s));
                }
                """.formatted(usesTheCacheFirst));

        assertThat(cluster.run(program)).isEqualTo("1.5");
    }

    @Test
    void aThreadThatIsAlwaysRefusedIsNamedAsTheCause() throws Exception {
        UserProgram program = program("""
                @Cache static final Map<Integer, Double> RATES = new ConcurrentHashMap<>();

                @Knot static double rate(int years) { return years * 0.5; }

                @Knot static double cached(int years) {
                    return RATES.computeIfAbsent(years, _ -> CompletableFuture.supplyAsync(() -> rate(years)).join());
                }

                public static void main(String[] args) { System.out.print(cached(7)); }
                """);

        assertThat(cluster.knotwork("run", program.jar()).await().err()).contains("Write Knotwork.map");
    }

    @ParameterizedTest
    @CsvSource({"factor, 1", "factor(book), 2"})
    void aFunctionThatUsesACacheMayCatchWhatItsMapThrows(String factorInLambda, int mostStarts) throws Exception {
        UserProgram program = program("""
                @Cache static final Map<Integer, Double> FACTORS = new ConcurrentHashMap<>();

                static double factor(int book) { return FACTORS.computeIfAbsent(book, b -> b * 0.25); }

                @Knot static double price(int trade, String dir) {
                    work(trade == 0 ? 500 : 5000);
                    if (trade == 0) throw new IllegalArgumentException("no curve");
                    return trade;
                }

                @Knot static double proxy(String dir) { work(1000); return 42; }

                @Knot static double value(int book, String dir) {
                    mark(dir, "begun");
                    double factor = factor(book);
                    try {
                        return Knotwork.map(upTo(4), trade -> %s * price(trade, dir)).getFirst();
                    } catch (IllegalArgumentException noCurve) {
                        return factor * proxy(dir);
                    }
                }

                public static void main(String[] args) { System.out.print(value(4, args[0])); }
                """.formatted(factorInLambda));

        assertThat(cluster.run(program, dir)).isEqualTo("42.0");
        assertThat(marks(dir, "begun")).isLessThanOrEqualTo(mostStarts);
    }
}
