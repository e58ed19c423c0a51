package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.code.ahead.Forecast;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Which calls running ahead starts: all that it can, and none that plain Java would not make. */
class LookaheadTest {
    private static final String MODEL = """
            record Trade(String id, double size, java.time.LocalDate end) {
                @Knot double priced(int day) { return size * day; }
            }
            record Line(Trade trade, double value) {}
            record Money(double amount) { Money plus(Money other) { return new Money(amount + other.amount); } }
            static class Sum { double total; int count; void add(double v) { total += v; count++; } }
            enum Side { BUY, SELL }
            static int counter;
            @Knot static int f(int x) { return (x * 37 + 11) % 101; }
            @Knot static int g(int x, int y) { return (x * 5 + y * 3) % 17; }
            @Knot static double value(Trade t) { return t.size() * 2; }
            @Knot static Money money(Trade t) { return new Money(t.size()); }
            @Knot static double[] vector(int x) { return new double[] {x, -x}; }
            @Knot static double total(double[] xs) { return xs[0] + 2 * xs[1] + 3 * xs[2]; }
            @Knot static int length(Object o) { return o.toString().length(); }
            static double wrapped(Trade t) { double v = value(t); return v > 9 ? v : -v; }
            static long heavy(long x) { for (int i = 0; i < 2_000_000; i++) x = x * 31 + (x >>> 7); return x; }
            static Trade trade(int i) { return new Trade("T" + i, i, java.time.LocalDate.of(2030, 1, 1).plusDays(i)); }
            static List<Trade> book() { return IntStream.range(0, 20).mapToObj(Model::trade).collect(Collectors.toList()); }
            """;

    private static Foreseer run(String body) throws Throwable {
        return run(new Foreseer(), body);
    }

    private static Foreseer run(Foreseer foreseer, String body) throws Throwable {
        Sample sample = Sample.of(MODEL + "static Object test() throws Exception { " + body + " }");
        assertThat(String.valueOf(Sample.test(sample.load(foreseer).loader())))
                .as(body)
                .isEqualTo(String.valueOf(sample.plain()));
        assertThat(foreseer.made).as(body).containsAll(foreseer.started);
        return foreseer;
    }

    static Stream<String> independent() {
        return """
            return f(1) + f(2) * f(3);
            int s = 0; for (int i = 0; i < 10_000; i++) s += g(i, i % 9 / 8) - g(i, 0); return s;
            double s = 0; for (Trade t : book()) s += value(t); return s;
            double s = 0; for (Trade t : book().toArray(Trade[]::new)) s += t.priced(3); return s;
            long s = 0; for (int i = 0; i < 9; i++) for (int j = 0; j < i; j++) s += g(i, j); return s;
            int s = 0; for (int i = 0; i < 10_000; i++) s += f(i); return s;
            double s = 0; for (Trade t : new LinkedHashSet<>(book())) s = Math.max(s, wrapped(t)); return s;
            double m = 0; Trade w = null; for (Trade t : book()) { double v = value(t); if (v > m) { m = v; w = t; } } return w;
            var r = new ArrayList<Line>(); for (Trade t : book()) r.add(new Line(t, value(t))); return r;
            var r = new ArrayList<Trade>(); for (Trade t : book()) if (value(t) > 9) r.add(t); return r;
            var r = new TreeMap<String, Double>(); for (Trade t : book()) r.merge(t.id().substring(0, 2), value(t), Double::sum); return r;
            var r = new HashMap<Trade, Double>(); for (Trade t : book()) r.put(t, value(t)); return r;
            var r = new TreeMap<Integer, List<Double>>(); for (Trade t : book()) r.computeIfAbsent(t.id().length(), k -> new ArrayList<>()).add(value(t)); return r;
            var r = new int[4][5]; for (int i = 0; i < r.length; i++) for (int j = 0; j < r[i].length; j++) r[i][j] = g(i, j); return Arrays.deepToString(r);
            var r = new int[17]; for (int i = 0; i < 20; i++) r[g(i, 1)]++; return Arrays.toString(r);
            var s = new double[2]; for (int i = 0; i < 20; i++) { var v = vector(i); for (int k = 0; k < v.length; k++) s[k] += v[k]; } return s[1];
            var s = new double[200_000]; for (int i = 0; i < 4; i++) { var v = vector(i); for (int k = 0; k < s.length; k++) s[k] += v[k % 2]; } return s[1];
            double s = 0; int n = 0; for (int i = 0; i < 4; i++) { var v = vector(n); for (int k = 0; k < 20; k++) { s += v[k % 2]; n++; } } return s;
            Money s = new Money(0); for (Trade t : book()) s = s.plus(money(t)); return s;
            Sum s = new Sum(); for (Trade t : book()) s.add(value(t)); return s.total / s.count;
            var s = new DoubleSummaryStatistics(); for (Trade t : book()) s.accept(value(t)); return s;
            var s = new StringBuilder(); for (Trade t : book()) s.append(String.format("%s %.2f", t.id(), value(t))).append(t); return s;
            long s = 0; for (int i = 0; i < 9; i++) s += heavy(f(i)); return s;
            int s = 0; for (int i = 0; i < 9; i++) { int v = f(i); if (v < 0) throw new IllegalStateException("" + v); s += v; } return s;
            int s = 0; for (int i = 0; i < 9; i++) try { s += f(i); } catch (RuntimeException e) { s--; } finally { counter++; } return s;
            int s = 0; for (int i = 0; i < 9; i++) s += f(counter++); return s;
            var r = new Random(7); int s = 0; for (int i = 0; i < 9; i++) s += f(r.nextInt(999)) + f((int) (99 * r.nextGaussian())); return s;
            var r = new SplittableRandom(7); int s = 0; for (int i = 0; i < 9; i++) s += f(r.nextInt(999)); return s;
            double[] x = {1, 2, 3}; double s = 0; for (int i = 0; i < 3; i++) { x[i] += 0.5; s += total(x); x[i] -= 0.5; } return s;
            double[] x = {1, 2, 3}; double s = 0; for (int i = 0; i < 3; i++) { var y = x.clone(); y[i]++; s += total(y); } return s;
            double s = 0; for (int i = 0; i < 20; i++) s += value(trade(i)); return s;
            int s = 0; for (int i = 0; i < 9; i++) s += length(new HashMap<>(Map.of("k" + i, List.of(new java.math.BigDecimal(i).pow(3))))); return s;
            int s = 0; for (Side d : Side.values()) s += switch (d) { case BUY -> f(1) + f(2); case SELL -> f(3); }; return s;
            var q = new ArrayDeque<>(book()); double s = 0; while (!q.isEmpty()) s += value(q.poll()); return s;
            var m = new HashMap<String, Trade>(); book().forEach(t -> m.put(t.id(), t)); double s = 0; for (var e : m.entrySet()) s += value(e.getValue()); return s;
            var m = new ConcurrentHashMap<String, Trade>(); book().forEach(t -> m.put(t.id(), t)); double[] s = {0}; m.forEach((k, t) -> s[0] += value(t)); return s[0];
            return book().stream().mapToDouble(t -> value(t)).sum();
            return book().stream().filter(t -> t.size() > 3).map(Model::value).limit(9).toList();
            return book().stream().map(Model::money).reduce(new Money(0), Money::plus);
            return book().stream().map(Model::value).sorted().collect(Collectors.toList());
            return book().stream().filter(t -> value(t) > 9).count();
            return book().stream().mapToDouble(Model::value).max();
            return book().stream().collect(Collectors.toMap(Trade::id, Model::value));
            return book().stream().collect(Collectors.groupingBy(t -> t.id().length(), TreeMap::new, Collectors.summingDouble(Model::value)));
            return book().stream().map(t -> new Line(t, value(t))).max(Comparator.comparingDouble(Line::value));
            return IntStream.range(0, 5).boxed().flatMap(i -> book().stream().map(t -> t.priced(i))).toList();
            return IntStream.range(0, 5).mapToDouble(i -> book().stream().mapToDouble(t -> t.priced(i)).sum()).sum();
            return Arrays.toString(IntStream.rangeClosed(1, 9).map(Model::f).toArray());
            var r = new int[9]; Arrays.setAll(r, Model::f); return Arrays.toString(r);
            double s = 0; for (Trade t : book()) { var v = Knotwork.contain(() -> value(t)); if (!v.failed()) s += v.value(); } return s;
            var b = book(); var r = new ArrayList<Object>(); for (int i = 0; i < 9; i++) { int k = i; r.add(Knotwork.contain(() -> value(b.get(k)), java.time.Duration.ofSeconds(9))); } return r;
            long s = 0; for (int i = 0; i < 9; i++) { int k = i; double d = i; s += Knotwork.contain(() -> k * k + (int) d).value(); } return s;
            int a = f(1); var b = Knotwork.fork(() -> f(2)); int c = f(3); return a + b.join() + c + f(4);
            int s = 0; for (int i = 0; i < 4; i++) { int k = i; s += f(i) + Knotwork.map(List.of(1, 2), j -> g(k, j)).get(1); } return s;
            """.lines();
    }

    @ParameterizedTest
    @MethodSource("independent")
    void independentCallsAreAllStartedAtTheFirstWait(String body) throws Throwable {
        assertThat(run(body).unforeseen).hasSize(1);
    }

    @Test
    void resultsThatThereWasNoRoomForAreFetchedAgainSideBySide() throws Throwable {
        Foreseer foreseer = new Foreseer();
        foreseer.resultBytes = 1 << 20;

        run(foreseer, "int s = 0; for (int i = 0; i < 1000; i++) s += f(i); return s;");

        assertThat(foreseer.unforeseen).hasSize(2);
    }

    @Test
    void aSlowCallDoesNotHoldBackThoseBeyondTheFirstWindow() throws Throwable {
        Foreseer foreseer = new Foreseer();
        foreseer.isFirstCallSlow = true;

        run(foreseer, "int s = 0; for (int i = 0; i <= 20_000; i++) s += f(i); return s;");

        assertThat(foreseer.startedDuringFirst).isEqualTo(20_000);
    }

    @Test
    void aLargeCallIsEncodedByOnlyOnePass() throws Throwable {
        Foreseer foreseer = new Foreseer();
        foreseer.callBytes = 1 << 20;

        run(
                foreseer,
                "double s = 0; var b = book(); for (int i = 0; i < 50; i++) for (Trade t : b) s += t.priced(i); return s;");

        assertThat(foreseer.unforeseen).hasSize(1);
        assertThat(foreseer.found).isEqualTo(999);
    }

    @Test
    void callsThatNeedEarlierResultsAreStartedOnceThoseAreIn() throws Throwable {
        assertThat(
                        run("int s = 0; for (int i = 0; i < 9; i++) { int c = f(i); for (int j = 0; j < 9; j++) s += g(c, j); } return s;")
                                .unforeseen)
                .hasSize(2);
    }

    @Test
    void aLoopWithAnUnforeseeableCallDoesNotSearchItsWholeRestInEachTurn() throws Throwable {
        Foreseer foreseer = new Foreseer(new Forecast());
        Sample sample = Sample.of(MODEL
                + "static Object test() { int s = 0; for (int i = 0; i < 20_000; i++) {"
                + " s += f(i); if (i < 300) s += g(i, (int) (System.nanoTime() & 0)); } return s; }");
        Sample.test(sample.load(foreseer).loader());
        assertThat(foreseer.found).isLessThan(150 * 4000);
    }

    @Test
    void aRoundIsSearchedOnceAlthoughAllLaterRoundsNeedItsResults() throws Throwable {
        Foreseer foreseer = run("""
                int level = 0;
                for (int round = 0; round < 30; round++) {
                    int sum = 0;
                    for (int i = 0; i < 1000; i++) sum += g(level, 1000 * round + i);
                    level = sum;
                }
                return level;""");
        assertThat(foreseer.unforeseen).hasSize(30);
        assertThat(foreseer.found).isLessThan(30 * 1000);
    }

    @Test
    void noCallThatCanReadAFileIsStartedEarly() throws Throwable {
        Foreseer foreseer = new Foreseer();
        Sample sample = Sample.of(MODEL
                + "@Knot(acceptFirstAnswer = true) static int read() { return 1; } @Knot static int via() { return read(); }"
                + "static Object test() { return f(1) + read() + via() + f(2); }");
        Sample.test(sample.load(foreseer).loader());
        assertThat(foreseer.made).hasSize(4);
        assertThat(foreseer.started).containsExactly("Model.f(int)[2]");
    }

    static Stream<String> dependent() {
        return """
            int x = 1; for (int i = 0; i < 9; i++) x = f(x); return x;
            for (int i = 0; i < 99; i++) if (f(i) > 90) return i; return -1;
            return IntStream.range(0, 99).map(Model::f).anyMatch(v -> v > 90);
            return IntStream.range(0, 99).filter(i -> f(i) > 50).limit(3).sum();
            return IntStream.range(0, 99).map(Model::f).takeWhile(v -> v < 90).sum();
            return IntStream.range(0, 20).filter(i -> f(i) > 50).map(i -> g(i, 0)).sum();
            var q = new ArrayDeque<>(List.of(1, 2, 3)); int n = 0; while (n++ < 9) q.push(f(q.pop())); return q;
            var l = new ArrayList<>(List.of(1, 2, 3)); var v = l.subList(0, 2); v.set(1, f(0)); return f(l.get(1));
            var l = new ArrayList<>(List.of(1, 2, 3)); var v = Collections.unmodifiableList(l); l.set(1, f(0)); return f(v.get(1));
            var l = new ArrayList<>(List.of(5, 6, 7)); Collections.rotate(l, f(0)); return f(l.get(0));
            Integer[] a = {1, 2}; Arrays.asList(a).set(0, f(0)); return f(a[0]);
            int[] a = {1}, b = {2}; (f(0) > 5 ? a : b)[0] = 7; return f(a[0]) + f(b[0]);
            int[][] a = {{1}, {2}}; a[f(0) % 2][0] = 7; return f(a[0][0]) + f(a[1][0]);
            Sum s = new Sum(); var m = new HashMap<Integer, Sum>(); m.put(f(0), s); m.get(11).add(1); return f(s.count + 5);
            int[] n = {1}; List.of(f(0), 2).forEach(v -> n[0]++); return f(n[0]);
            var r = new Random(3); if (f(0) > 5) r.nextInt(); return f(r.nextInt(99));
            var r = new Random(3); r.nextInt(f(0)); return f(r.nextInt(99));
            var n = new AtomicInteger(1); if (f(0) > 5) n.getAndIncrement(); return f(n.get());
            var i = List.of(1, 2, 3).iterator(); if (f(0) > 5) i.next(); return f(i.next());
            var m = new TreeMap<>(Map.of(1, 2)); m.entrySet().iterator().next().setValue(f(0)); return f(m.get(1));
            var m = new HashMap<>(Map.of(1, 2)); if (f(0) > 5) m.keySet().clear(); return f(m.size() + 5);
            var l = new ArrayList<>(List.of(1, 2)); var c = new ArrayList<Integer>(); c.add(f(0)); l.removeIf(v -> c.get(0) > 5); return f(l.size() + 5);
            if (f(0) > 5) counter = 9; return f(counter + 1);
            f(0); f((int) (System.nanoTime() % 1000) + 1); f((int) (Math.random() * 1e6)); f(new Random().nextInt()); return 0;
            """.lines();
    }

    @ParameterizedTest
    @MethodSource("dependent")
    void noCallIsStartedOnAGuess(String body) throws Throwable {
        assertThat(run(body).unforeseen).hasSizeGreaterThan(1);
    }

    /** Random programs that mix results into conditions, arguments, arrays, fields and collections. */
    @Test
    void callsStartedAreASubsetOfPlainJavas() throws Throwable {
        int started = 0;
        for (int seed = 0; seed < 12; seed++) {
            Programs programs = new Programs(new Random(seed));
            StringBuilder body = new StringBuilder("var all = new ArrayList<Object>();");
            for (int part = 0; part < 12; part++) {
                body.append("all.add(((Supplier<Object>) () -> { int a = ")
                        .append(1000 * part)
                        .append(", b = 2, c = 3; int[] x = {1, 2, 3}, y = {4, 5, 6}; Sum s = new Sum();")
                        .append("var l = new ArrayList<>(List.of(7, 8, 9)); var m = new HashMap<Integer, Integer>();")
                        .append(programs.block(3, false))
                        .append("return List.of(a, b, c, x[0], y[1], s.count, l, m); }).get());");
            }
            started += run(body + "return all;").started.size();
        }
        assertThat(started).isGreaterThan(300);
    }

    private static final class Programs {
        private final Random random;
        private int loops;

        Programs(Random random) {
            this.random = random;
        }

        private String any(String... options) {
            return options[random.nextInt(options.length)];
        }

        String block(int depth, boolean inLoop) {
            return String.join(
                    " ",
                    IntStream.range(0, 2 + random.nextInt(3))
                            .mapToObj(_ -> statement(depth, inLoop))
                            .toList());
        }

        private String statement(int depth, boolean inLoop) {
            return switch (random.nextInt(depth == 0 ? 9 : 14)) {
                case 0, 1 -> any("a", "b", "c", "counter", "s.count") + any(" = ", " += ", " ^= ") + value(2) + ";";
                case 2 -> any("x", "y") + "[" + index() + "] = " + value(2) + ";";
                case 3 -> any("l.add(", "l.set(1, ", "s.add(", "m.put(1, ", "Arrays.fill(x, ") + value(2) + ");";
                case 4 -> "m.merge(" + index() + ", " + value(1) + ", Integer::sum);";
                case 5 -> any("x = y;", "y = x.clone();", "Collections.reverse(l);", "Arrays.sort(x);", "m.clear();");
                case 6 -> "if (" + condition() + ") " + (inLoop ? any("break;", "continue;") : "a++;");
                case 7, 8 -> "g(" + value(1) + ", " + random.nextInt(99_999) + ");";
                case 9, 10 ->
                    "if (" + condition() + ") { " + block(depth - 1, inLoop) + " } else { " + statement(0, inLoop)
                            + " }";
                case 11 ->
                    "switch (" + index() + ") { case 0: " + statement(0, false) + " case 1: " + statement(0, false)
                            + " }";
                default -> {
                    String i = "i" + loops++;
                    yield "for (int %s = 0; %s < %s; %s++) { b += %s; %s }"
                            .formatted(i, i, any("3", "4", index()), i, i, block(depth - 1, true));
                }
            };
        }

        private String index() {
            return "Math.floorMod(" + value(1) + ", 3)";
        }

        private String condition() {
            return "(" + value(1) + " & 1) == 0" + any("", "", " && b > 3", " || f(c) > 50");
        }

        private String value(int depth) {
            return switch (depth == 0 ? 0 : random.nextInt(6)) {
                case 0, 1 ->
                    any(
                            "a",
                            "b",
                            "c",
                            "5",
                            "x[1]",
                            "y[0]",
                            "l.get(1)",
                            "l.size()",
                            "s.count",
                            "counter",
                            "m.getOrDefault(1, 0)");
                case 2, 3 -> "f(" + value(depth - 1) + ")";
                case 4 -> "(" + value(depth - 1) + any(" + ", " * ", " >> ", " - ") + value(depth - 1) + ")";
                default -> "(int) (" + value(depth - 1) + any(" * 1.5", " / 3f", " * 7L % 5") + ")";
            };
        }
    }
}
