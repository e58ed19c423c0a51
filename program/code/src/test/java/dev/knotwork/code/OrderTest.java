package dev.knotwork.code;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.Fork;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Scratch;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which programs are made to keep plain Java's order, and which keep all their parallelism. */
class OrderTest {
    /** Notes, in order, each call and each wait for a turn, and whether a branch was handed over as deferring. */
    private static final class Watcher extends Recorder {
        final StringBuilder seen = new StringBuilder();

        @Override
        Object run(String how, Routine function, Object[] arguments) throws Throwable {
            seen.append(how).append(' ');
            return super.run(how, function, arguments);
        }

        @Override
        public void waiting(Runnable wait) {
            seen.append("turn ");
            wait.run();
        }

        @Override
        public List<Object> map(Collection<?> items, Function<Object, ?> function, boolean deferring) {
            seen.append("map ");
            return super.map(items, function, deferring);
        }

        @Override
        public Fork<?> fork(Supplier<?> branch, boolean deferring) {
            seen.append("fork ");
            return super.fork(branch, deferring);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            map tail      | Knotwork.map(ONE, i -> f(cells[i] + list.size()));
            map call      | Knotwork.map(ONE, i -> { var mine = new ArrayList<>(list); mine.add(f(i)); return mine; });
            map call      | Knotwork.map(ONE, i -> { int sum = 0; for (int n : list) sum += n; return f(sum) + 1; });
            map call      | Knotwork.map(ONE, i -> { count.incrementAndGet(); return f(i) + 1; });
            map call      | Knotwork.map(ONE, i -> new Random(i).nextInt() + f(i));
            map call      | Knotwork.map(ONE, i -> f(MEMO.computeIfAbsent(i, key -> key)) + 1);
            map call turn | Knotwork.map(ONE, i -> MEMO.merge(0, f(i), Integer::sum));
            map call turn | Knotwork.map(ONE, i -> f(i) + count.incrementAndGet());
            map call turn | Knotwork.map(ONE, i -> cells[i] = f(i));
            map call turn | Knotwork.map(ONE, i -> list.add(f(i)));
            map call turn | Knotwork.map(ONE, i -> last = f(i));
            map call turn | Knotwork.map(ONE, i -> NOTE.test(f(i)));
            map call      | Knotwork.map(ONE, i -> KNOWN.test(f(i)));
            call fork     | Knotwork.fork(() -> NOTE.test(f(1))).join();
            map call turn | Knotwork.map(List.of(cells), row -> row[0] = f(1));
            map call turn | var text = new java.text.DecimalFormat(); Knotwork.map(ONE, i -> text.format(f(i)));
            map call turn | var other = ONE.iterator(); Knotwork.map(ONE, i -> f(i) + other.next());
            map call turn | Consumer<Integer> sink = list::add; Knotwork.map(ONE, i -> { sink.accept(f(i)); return i; });
            map call turn | Function<Integer, Boolean> kept = i -> list.add(f(i)); Knotwork.map(ONE, kept);
            map call turn | Knotwork.map(ONE, i -> { int n = f(i); synchronized (list) { return list.add(n); } });
            map call turn | Knotwork.map(ONE, i -> { System.out.print("".repeat(f(i))); return i; });
            map call turn | Knotwork.map(ONE, i -> { say(f(i)); return i; });
            map tail      | Knotwork.map(ONE, i -> { System.out.print(""); return f(i); });
            map call turn | var all = IntStream.builder(); Knotwork.map(ONE, i -> all.add(f(i)));
            map call turn | var sum = new IntSummaryStatistics(); Knotwork.map(ONE, i -> { IntStream.of(f(i)).forEach(sum); return i; });
            map call turn | var in = java.nio.IntBuffer.wrap(cells); Knotwork.map(ONE, i -> f(i) + in.get());
            map call      | var in = java.nio.IntBuffer.wrap(cells); Knotwork.map(ONE, i -> f(i) + in.get(i));
            map call turn | var queue = new LinkedBlockingQueue<>(ONE); Knotwork.map(ONE, i -> { try { return f(i) + queue.take(); } catch (InterruptedException e) { return 0; } });
            map call turn | DoubleSupplier noise = new Random(1)::nextGaussian; Knotwork.map(ONE, i -> f(i) + noise.getAsDouble());
            map call turn | DoubleSupplier noise = new Random(1)::nextGaussian; Knotwork.map(ONE, i -> f(i) + DoubleStream.generate(noise).limit(2).sum());
            map call turn | IntSupplier next = () -> cells[0]++; IntUnaryOperator plus = n -> n + next.getAsInt(); Knotwork.map(ONE, i -> plus.applyAsInt(f(i)));
            map call turn | UnaryOperator<Integer> sum = n -> cells[0] += n; var twice = sum.andThen(sum); Knotwork.map(ONE, i -> twice.apply(f(i)));
            map call turn | interface Noise { int draw(); } Noise noise = new Random(1)::nextInt; Knotwork.map(ONE, i -> f(i) + noise.draw());
            map call turn | IntUnaryOperator sum = new IntUnaryOperator() { int all; public int applyAsInt(int n) { return all += n; } }; Knotwork.map(ONE, i -> sum.applyAsInt(f(i)));
            map call      | IntUnaryOperator payoff = n -> n + cells[0]; IntStream.of(0).map(n -> cells[0]++).sum(); Knotwork.map(ONE, i -> f(payoff.applyAsInt(i)) + 1);
            map call turn | BiPredicate<List<Integer>, Integer> add = List::add; Knotwork.map(ONE, i -> add.test(list, f(i)));
            map call turn | Knotwork.map(ONE, i -> { int n = f(i); for (int[] row : List.of(cells, cells)) row[0] = n; return n; });
            map call turn | Knotwork.map(ONE, i -> { int n = f(i); int[][] all = {new int[1], cells}; return all[1][0] = n; });
            map call turn | Knotwork.map(ONE, i -> { int n = f(i); return new HashMap<Integer, int[]>().getOrDefault(i, cells)[0] = n; });
            map call turn | var rows = Map.of(0, cells); Knotwork.map(ONE, i -> { int n = f(i); rows.entrySet().stream().map(Map.Entry::getValue).forEach(row -> row[0] = n); return n; });
            map call turn | int[][] rows = {cells}; Knotwork.map(ONE, i -> { int n = f(i); return rows.clone()[0][0] = n; });
            map turn call | int[][] rows = {cells, cells}; Knotwork.map(ONE, i -> { int[][] bumped = rows.clone(); bumped[1] = rows[1].clone(); bumped[i][0]++; return f(bumped[0][0]) + 1; });
            map call      | int[][] rows = {cells}; Knotwork.map(ONE, i -> { int[][] bumped = Arrays.stream(rows).map(int[]::clone).toArray(int[][]::new); bumped[i][0]++; return f(bumped[0][0]) + 1; });
            map turn call | var recent = new LinkedHashMap<Integer, Integer>(4, 1, true); Knotwork.map(ONE, i -> f(i) + recent.getOrDefault(i, 0));
            call fork     | var recent = Collections.synchronizedMap(new LinkedHashMap<Integer, Integer>(4, 1, true)); Knotwork.fork(() -> f(1) + recent.getOrDefault(1, 0)).join();
            map call      | new LinkedHashMap<>(4, 1, true); var table = new LinkedHashMap<Integer, Integer>(); Knotwork.map(ONE, i -> f(i) + table.getOrDefault(i, 0));
            map call turn | class Counting extends HashMap<Integer, Integer> { int n; public Integer get(Object key) { return n++; } } Map<Integer, Integer> table = new Counting(); Knotwork.map(ONE, i -> f(i) + table.get(i));
            map call turn | class Id { int n; public String toString() { return "" + n++; } } var id = new Id(); Knotwork.map(ONE, i -> f(i) + ":" + id);
            map call turn | Iterable<Integer> draws = () -> List.of(cells[0]++).iterator(); Knotwork.map(ONE, i -> f(i) + draws.iterator().next());
            map call turn | Knotwork.map(ONE, i -> { int n = f(i); var mine = new ArrayList<int[]>(); mine.add(cells); return mine.get(0)[0] = n; });
            map call turn | class Stop extends RuntimeException { int[] held; Stop(int[] held) { this.held = held; } } Knotwork.map(ONE, i -> { int n = f(i); try { throw new Stop(cells); } catch (Stop e) { return e.held[0] = n; } });
            map call turn | class Stop extends RuntimeException { int[] held; Stop(int[] held) { this.held = held; } } Knotwork.map(ONE, i -> { int n = f(i); try { return Optional.empty().orElseThrow(() -> new RuntimeException(new Stop(cells))); } catch (RuntimeException e) { return ((Stop) e.getCause()).held[0] = n; } });
            map call turn | class Stop extends RuntimeException { int n; } var stop = new Stop(); Knotwork.map(ONE, i -> { int n = f(i); try { throw stop; } catch (Stop e) { return e.n = n; } });
            map call      | class Stop extends RuntimeException { int[] held; Stop(int[] held) { this.held = held; } } Knotwork.map(ONE, i -> { int n = f(i); try { throw new Stop(cells.clone()); } catch (Stop e) { return e.held[0] = n; } });
            map call turn | Function<Integer, int[]> pick = i -> cells; Knotwork.map(ONE, i -> { int n = f(i); return pick.apply(i)[0] = n; });
            map turn call | Knotwork.map(ONE, i -> { java.lang.reflect.Array.setInt(cells, 0, f(i)); return i; });
            map turn call | var view = Collections.unmodifiableList(list); Knotwork.map(ONE, i -> list.add(view.size() + f(i)));
            map call turn | int[] out = new int[1]; Knotwork.map(ONE, i -> out[i] = f(cells[i]));
            map turn call | int[] out = List.of(cells).get(0); Knotwork.map(ONE, i -> out[i] = f(cells[i]));
            map turn call turn call | Knotwork.map(List.of(cells, cells), row -> row[0] = f(row[0]));
            map call turn | class C { int n; } Knotwork.map(List.of(new C()), c -> c.n = f(c.n));
            map turn call | class C { int n; } var all = List.of(new C()); Knotwork.map(all, c -> c.n = f(all.get(0).n));
            map turn call | class C { int n; } record Trade(C c) {} Knotwork.map(List.of(new Trade(new C())), t -> t.c.n = f(t.c.n));
            call fork     | var all = new ArrayList<int[]>(); all.add(cells); var fork = Knotwork.fork(() -> f(cells[0]) + 1); all.get(0)[0]++; fork.join();
            call fork     | Knotwork.fork(() -> { var mine = new ArrayDeque<int[]>(); mine.push(cells); return mine.pop()[0] = f(1); }).join();
            map call      | Knotwork.map(ONE, i -> { var mine = new ArrayList<>(list); mine.sort(null); for (var each = mine.iterator(); each.hasNext(); each.remove()) each.next(); return f(mine.size()) + 1; });
            map turn call | int[][] rows = {cells}; Knotwork.map(Arrays.asList(rows), row -> row[0] = f(rows[0][0]));
            map turn call | record Trade(List<Integer> log) {} Knotwork.map(List.of(new Trade(list)), t -> t.log.add(f(t.log.size())));
            map call turn | var order = new TreeSet<Integer>((a, b) -> cells[0]++); Knotwork.map(ONE, i -> order.contains(f(i)));
            map call      | var order = new TreeSet<Integer>((a, b) -> b - a); Knotwork.map(ONE, i -> order.contains(f(i)));
            map turn call | var out = new java.io.PrintStream(new java.io.ByteArrayOutputStream()); Knotwork.map(ONE, i -> { out.print(i); return f(i) + 1; });
            call fork     | class Job { static void run(long n, int[] in, int[] out) { var fork = Knotwork.fork(() -> f(in[0]) + 1); out[0]++; fork.join(); } } Job.run(1, cells, cells);
            fork call     | class Job { static void run(long n, int[] in, int[] out) { var fork = Knotwork.fork(() -> f(in[0]) + 1); out[0]++; fork.join(); } } Job.run(1, cells, new int[1]);
            map turn call turn call | class C { int n; C left = this; } C a = new C(), b = new C(); b.left = a; Knotwork.map(List.of(a, b), c -> c.n = f(c.left.n));
            map turn call | class C { int[] in = {0}, out = in; } var c = new C(); Knotwork.map(ONE, i -> c.out[0] = f(c.in[0]));
            map call turn | class C { int[] in = {0}, out = {0}; } var c = new C(); Knotwork.map(ONE, i -> c.out[0] = f(c.in[0]));
            map turn      | Function<Integer, Boolean> kept = list::add; Knotwork.map(ONE, kept);
            call fork     | Supplier<Boolean> kept = () -> list.add(f(1)); Knotwork.fork(kept).join();
            map turn call | Knotwork.map(ONE, i -> cells[0] += f(i));
            map turn call | Knotwork.map(ONE, i -> { int n = last; return last = n + f(i); });
            map turn call | var random = new Random(1); Knotwork.map(ONE, i -> f(random.nextInt()));
            map turn      | Knotwork.map(ONE, list::add);
            call          | LOCAL.get()[0] = 1; Knotwork.map(ONE, i -> f(LOCAL.get()[0]));
            fork call     | Knotwork.fork(() -> f(cells[0]) + 1).join();
            fork call     | for (int i : ONE) { int[] mine = {0}; mine[0] = i; Knotwork.fork(() -> f(mine[0]) + 1); }
            call fork     | var fork = Knotwork.fork(() -> f(cells[0]) + 1); cells[0] = 1; fork.join();
            fork call     | ONE.stream().map(i -> Knotwork.fork(() -> f(cells[i]) + 1)).toList().forEach(Fork::join);
            call fork     | var all = ONE.stream().map(i -> Knotwork.fork(() -> f(cells[i]) + 1)).toList(); cells[0] = 1; all.forEach(Fork::join);
            call fork     | Knotwork.fork(() -> list.add(f(1))).join();
            call fork     | DoubleSupplier noise = new Random(1)::nextGaussian; Knotwork.fork(() -> f(1) + noise.getAsDouble()).join();
            fork call     | IntUnaryOperator payoff = n -> n + cells[0]; Knotwork.fork(() -> payoff.applyAsInt(f(1))).join();
            fork tail     | Knotwork.fork(() -> f(cells[0]++)).join();
            """)
    void aLambdaWaitsOnlyWhereItMust(String expected, String statement) throws Throwable {
        Watcher watcher = new Watcher();
        Sample.test(Sample.of("""
                        static final List<Integer> ONE = List.of(0);
                        static final ThreadLocal<int[]> LOCAL = ThreadLocal.withInitial(() -> new int[1]);
                        static final Map<Integer, Integer> MEMO = new ConcurrentHashMap<>();
                        static final IntPredicate NOTE = new ArrayList<Integer>()::add, KNOWN = ONE::contains;
                        static int last;
                        static void say(int times) { System.out.print("".repeat(times)); }
                        @Knot static int f(int n) { return n; }
                        static void test() {
                            int[] cells = new int[1]; List<Integer> list = new ArrayList<>(); var count = new AtomicInteger();
                        """ + statement + "}").load(watcher).loader());
        assertThat(watcher.seen.toString().strip()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            BRIEF | static final double[] X = new double[2]; | X[0] = 1; return X[0];
            BRIEF | static double x; static void keep(double v) { x = 2 * v; } | keep(1); return x;
            BRIEF | static final java.text.Format X = new java.text.DecimalFormat(); | return X.format(1);
            BRIEF | static final Map<Integer, Integer> X = new HashMap<>(); | return X.computeIfAbsent(1, k -> k);
            NONE  | static final Map<Integer, Integer> X = new ConcurrentHashMap<>(); | return X.computeIfAbsent(1, k -> k);
            KEPT  | static final int[] X = new int[2]; | X[0] = g(); X[1] = g(); return X[0] + X[1];
            KEPT  | static final int[] X = new int[2]; static int h() { return g(); } | X[0] = 1; return h() + X[0];
            KEPT  | static final StringBuilder X = new StringBuilder(); | X.setLength(0); return X.append(g()).toString();
            BRIEF | static final int[] X = new int[2]; | if (X[0] == 0) X[0] = g() + g(); return X[0];
            BRIEF | static final java.text.Format X = new java.text.DecimalFormat(); | return X.format(g()) + X.format(g());
            KEPT  | static final int[] X = {0}; static int h(IntSupplier s) { X[0] = 1; return s.getAsInt() + X[0]; } | return h(() -> g());
            KEPT  | static int x; static int h(int n) { x = n; return k(); } static int k() { return g() + x; } | return h(1);
            BRIEF | static int x; static int h(int n) { x = n; return k(); } static int k() { return x + g(); } | return h(1);
            KEPT  | static final Pricer X = new Waiting(); | return X.price(1);
            KEPT  | static final Map<Integer, Waiting> X = Map.of(1, new Waiting()); | return X.get(1).price(1);
            KEPT  | static final int[] X = {0}; static int h(int[] cells) { return g() + cells[0]; } | X[0] = 1; return h(X);
            BRIEF | static final Memo X = new Memo(); | return X.at(1) + X.at(2);
            BRIEF | static final List<Quick> X = List.of(new Quick()); | return X.stream().mapToInt(p -> p.price(1)).sum();
            NONE  | static final List<Quick> X = List.of(new Quick()); | return X.stream().mapToInt(p -> p.n).sum();
            BRIEF | static final Map<Integer, Quick> X = Map.of(1, new Quick()); | return Optional.ofNullable(X.get(1)).get().price(1);
            BRIEF | static final Map<Integer, Quick> X = new ConcurrentHashMap<>(Map.of(1, new Quick())); | return X.get(1).price(1);
            BRIEF | static final Map<Integer, int[]> X = new ConcurrentHashMap<>(); | X.putIfAbsent(1, new int[1]); return ++X.get(1)[0];
            NONE  | static final Map<Integer, int[]> X = new ConcurrentHashMap<>(); | X.put(1, new int[1]); return X.get(1)[0];
            BRIEF | static final Map<String, java.text.Format> X = new ConcurrentHashMap<>(); | return X.computeIfAbsent("", java.text.DecimalFormat::new).format(g());
            NONE  | static final Map<Integer, LongAdder> X = new ConcurrentHashMap<>(); | X.get(1).add(1); return X.size();
            BRIEF | static Random x; static void seed(int n) { x = new Random(n); } | seed(1); return x.nextInt();
            NONE  | static int[] x; static int at(int n) { if (x == null) x = new int[2]; return x[n]; } | return at(1);
            NONE  | static final double[] X = {1}; | return X[0];
            NONE  | static double[] x; | if (x == null) x = new double[2]; return x[0];
            NONE  | static long sink; static void burn(long n) { sink ^= n * 3; } | burn(1); return 1;
            NONE  | static double x; static double x() { if (x == 0) x = 2; return x; } | return x();
            NONE  | static final Random X = new Random(); | return X.nextInt();
            BRIEF | static final Random X = new Random(); | X.setSeed(1); return X.nextInt();
            NONE  | static final java.io.PrintWriter X = new java.io.PrintWriter(System.out); | X.println(); return 1;
            NONE  | static int calls; | calls++; return 1;
            NONE  | static final double[] X = new double[2]; | synchronized (X) { X[0] = 1; return X[0]; }
            NONE  | static final ThreadLocal<int[]> X = ThreadLocal.withInitial(() -> new int[1]); | return ++X.get()[0];
            NONE  | static final java.util.regex.Pattern X = java.util.regex.Pattern.compile("a"); | return X.matcher("a").find();
            """)
    void bodiesThatShareScratchStateAreKnown(Scratch scratch, String members, String body) throws Exception {
        Sample sample = Sample.of("""
                interface Pricer { int price(int n); }
                static class Quick { int n; int price(int m) { n = m; return 2 * n; } }
                static class Waiting implements Pricer { int n; public int price(int m) { n = m; return g() + n; } }
                static class Memo {
                    final Map<Integer, Integer> known = new HashMap<>();
                    int at(int n) { if (!known.containsKey(n)) known.put(n, g()); return known.get(n); }
                }
                %s @Knot static int g() { return 1; } @Knot static Object f() { %s }""".formatted(members, body));
        assertThat(sample.routine("f").scratch()).isEqualTo(scratch);
    }

    /** Its solver has more kinds than the analysis follows by default. */
    private static final Sample LIBRARY = Sample.compile("""
            package org.other; public class Model {
                public interface Goal { int at(int x); }
                public interface Solver { int solve(Goal goal, int from); }
                public abstract static class Base implements Solver {
                    private int from;
                    public int solve(Goal goal, int from) { this.from = from; return goal.at(0) + this.from; }
                }
                public static Base best() { return new Kind1(); }
                public static class Row {
                    private final int[] cells = {0};
                    public int scaled(int x) { cells[0] = x; return 2 * cells[0]; }
                }
                public static class Table {
                    private int[] all; private Object index; private volatile int last;
                    public int at(int x) {
                        if (index == null) index = x;
                        last = x;
                        return all()[0] + last;
                    }
                    private int[] all() { if (all == null) all = new int[1]; return all; }
                }
            """
            + IntStream.range(0, 20)
                    .mapToObj("public static class Kind%d extends Base {}"::formatted)
                    .collect(joining())
            + "}");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            BRIEF | org.other.Model.Kind1 X = new org.other.Model.Kind1()   | X.solve(x -> x, 1)
            BRIEF | org.other.Model.Solver X = new org.other.Model.Kind1()  | X.solve(x -> x, 1)
            BRIEF | org.other.Model.Base X = org.other.Model.best()         | X.solve(x -> x, 1)
            BRIEF | List<org.other.Model.Kind1> X = List.of(new org.other.Model.Kind1()) | X.get(0).solve(x -> x, 1)
            BRIEF | org.other.Model.Kind1 X = new org.other.Model.Kind1()   | X.solve(x -> x, Knotwork.map(List.of(1), i -> g()).get(0))
            KEPT  | org.other.Model.Kind1 X = new org.other.Model.Kind1()   | X.solve(x -> g(), 1)
            KEPT  | org.other.Model.Kind1 X = new org.other.Model.Kind1()   | X.solve(new org.other.Model.Goal() { public int at(int x) { return g(); } }, 1)
            BRIEF | org.other.Model.Row X = new org.other.Model.Row()       | X.scaled(1)
            NONE  | org.other.Model.Table X = new org.other.Model.Table()   | X.at(1)
            NONE  | List<Integer> X = List.of(1) | new org.other.Model.Kind1().solve(x -> g(), X.get(0))
            """)
    void aLibrarysObjectIsScratchStateIfItKeepsItsInput(Scratch scratch, String field, String result) throws Exception {
        Sample sample = LIBRARY.linkedTo("static final " + field
                + "; @Knot static int g() { return 1; } @Knot static int f() { return " + result + "; }");
        assertThat(sample.routine("f").scratch()).isEqualTo(scratch);
    }

    @ParameterizedTest
    @ValueSource(strings = {"STATIC", "captured"})
    void itemsTakeTurnsAtALibrarysSolver(String solver) throws Throwable {
        Watcher watcher = new Watcher();
        Sample.test(LIBRARY.linkedTo("""
                static final org.other.Model.Kind1 STATIC = new org.other.Model.Kind1();
                @Knot static int f(int n) { return n; }
                static void test() {
                    org.other.Model.Solver captured = new org.other.Model.Kind2();
                    Knotwork.map(List.of(0), i -> %s.solve(x -> x, f(i)));
                }""".formatted(solver)).load(watcher).loader());
        assertThat(watcher.seen).hasToString("map call turn ");
    }
}
