package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.code.reads.Readers;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each case uses {@code table()}, whose result it may share with other callers only if it could not tell. */
class ReadersTest {
    private static final Set<String> PARTS =
            Set.of("[D", "[[D", "java/util/TreeMap", "java/util/ArrayList", "Model$Table", "Model$Curve");

    private static final String MODEL = """
            record Table(double[][] rows, TreeMap<Integer, double[]> byDay, List<Curve> curves, String name) {
                double at(int row) { return rows[row][0]; }
            }
            interface Priced { double price(); default double twice() { return 2 * price(); } }
            static class Curve implements Priced {
                double[] rates = {1};
                int uses;
                public double price() { return rates[0]; }
                double counted() { return uses++; }
                synchronized double locked() { return rates[0]; }
            }
            static class Other { double take(double[] row) { return row[0]; } }
            record Box(double[] row) {}
            static Runnable onCall;
            static Object kept;
            static Table table() {
                onCall.run();
                return new Table(new double[2][2], new TreeMap<>(Map.of(1, new double[1])), new ArrayList<>(List.of(new Curve())), "t");
            }
            static double sum(double[] row, int from) { return from == row.length ? 0 : row[from] + sum(row, from + 1); }
            static double[] pick(double[][] rows, int row) { return row == 0 ? rows[0] : pick(rows, row - 1); }
            static void add(double[] sum, double[] part) { sum[0] += part[0]; }
            static void ping(double[] row, int n) { if (n > 0) pong(row, n); }
            static void pong(double[] row, int n) { ping(row, n - 1); row[0]++; }
            static double[] firstRow() { return table().rows()[0]; }
            @Knot static double function(double[] row) { return row[0]; }
            """;

    private static final List<String> READS = List.of(
            "double x = table().rows()[1][1] + table().at(0) + table().rows().length;",
            "for (double[] row : table().rows()) sum(row, 0);",
            "add(new double[1], pick(table().rows(), 1));",
            "double x = firstRow()[0];",
            "table().rows()[0].clone()[0]++;",
            "Arrays.sort(Arrays.copyOf(table().rows()[0], 2));",
            "System.arraycopy(table().rows()[0], 0, new double[2], 0, 2);",
            "Arrays.stream(table().rows()[0]).sum();",
            "Table t = table(); java.util.stream.IntStream.range(0, 2).mapToDouble(i -> t.rows()[i][0]).sum();",
            "java.util.stream.IntStream.range(0, 2).mapToDouble(table()::at).sum();",
            "for (var day : table().byDay().entrySet()) kept = day.getKey() + day.getValue()[0];",
            "double x = table().byDay().floorEntry(5).getValue()[0] + table().byDay().get(1)[0];",
            "for (Priced curve : table().curves()) curve.twice();",
            "kept = table().name();",
            "kept = table().byDay().keySet().stream().filter(day -> day > 0).mapToInt(day -> day).sum();",
            "Object o = table(); kept = switch (o) { case Table t -> t.at(0); default -> 0; };");

    private static final List<String> KEEPS = List.of(
            "table().rows()[0][0]++;",
            "table().rows()[0] = null;",
            "add(table().rows()[0], new double[1]);",
            "pick(table().rows(), 1)[0]++;",
            "ping(table().rows()[0], 1);",
            "firstRow()[0]++;",
            "double[] row = kept == null ? new double[1] : table().rows()[0]; table(); row[0]++;",
            "double[] row = table().rows()[0]; try { row = new double[1 / row.length - 1]; } catch (RuntimeException e) { row[0]++; }",
            "table().rows().clone()[0][0]++;",
            "Arrays.copyOf(table().rows(), 1)[0][0]++;",
            "System.arraycopy(table().rows(), 0, new double[2][], 0, 2);",
            "System.arraycopy(new double[2], 0, table().rows()[0], 0, 2);",
            "Arrays.fill(table().rows()[0], 1);",
            "kept = table().rows();",
            "kept = new Box(table().rows()[0]);",
            "Object[] all = {table()};",
            "List.of(table());",
            "kept = table().rows() == table().rows();",
            "kept = table().equals(table());",
            "kept = table().rows()[0].hashCode();",
            "kept = \"\" + table().rows();",
            "synchronized (table().rows()) { kept = 1; }",
            "table().curves().getFirst().counted();",
            "table().curves().getFirst().locked();",
            "table().curves().getFirst().uses = 1;",
            "table().curves().clear();",
            "kept = (AutoCloseable) (Object) table().curves().stream();",
            "table().byDay().forEach((day, row) -> row[0]++);",
            "table().curves().stream().filter(curve -> true).toList();",
            "table().curves().stream().map(curve -> curve).count();",
            "table().curves().contains(new Curve());",
            "table().curves().forEach(Curve::counted);",
            "var all = table().curves().iterator(); all.next(); all.remove();",
            "table().byDay().entrySet().iterator().next().setValue(null);",
            "table().byDay().headMap(5).clear();",
            "table().byDay().getOrDefault(1, null)[0]++;",
            "Objects.requireNonNull(table()).rows()[0][0]++;",
            "Table t = table(); Runnable later = () -> t.rows()[0][0]++;",
            "Table t = table(); Supplier<double[]> row = () -> t.rows()[0];",
            "Table t = table(); Knotwork.contain(() -> t.at(0));",
            "Supplier<double[][]> rows = table()::rows;",
            "Supplier<Table> get = Model::table; get.get().at(0);",
            "Model.class.getDeclaredMethod(\"table\").invoke(null);",
            "new Other().take(table().rows()[0]);",
            "function(table().rows()[0]);");

    @Test
    void anArgumentMayAlsoGoToOrdinaryFunctionsThatOnlyReadIt() throws Throwable {
        Sample sample = Sample.of(MODEL + """
                @Knot static double[] row(Table table) { return table.rows()[0]; }
                @Knot static double bumps(double[] row) { row[0]++; return row[0]--; }
                @Knot(acceptFirstAnswer = true) static double door(double[] row) { return row[0]; }
                @Knot static double passes(Table other, Table table) {
                    other.rows()[0][0]++;
                    return Knotwork.map(List.of(1), i -> function(row(table))).getFirst();
                }
                @Knot static double changesWhatComesBack(Table other, Table table) { return row(table)[0]++; }
                @Knot static double passesToWriter(Table other, Table table) { return bumps(table.rows()[0]); }
                @Knot static double passesToDoor(Table other, Table table) { return door(table.rows()[0]); }
                """);
        Readers readers = Readers.of(sample.bundle().classes());
        sample.inPlainJava(loader -> {
            assertThat(readers.onlyReads(Sample.method(loader, "row"), 0, PARTS))
                    .isTrue();
            assertThat(readers.onlyReads(Sample.method(loader, "passes"), 1, PARTS))
                    .isTrue();
            assertThat(readers.onlyReads(Sample.method(loader, "passes"), 0, PARTS))
                    .isFalse();
            for (String name : List.of("changesWhatComesBack", "passesToWriter", "passesToDoor")) {
                assertThat(readers.onlyReads(Sample.method(loader, name), 1, PARTS))
                        .as(name)
                        .isFalse();
            }
            return readers;
        });
    }

    @Test
    void aCallerSharesAResultOnlyIfAllItsUsesAreKnownToBeReads() throws Throwable {
        List<String> cases = Stream.concat(READS.stream(), KEEPS.stream()).toList();
        Sample sample = Sample.of(MODEL
                + IntStream.range(0, cases.size())
                        .mapToObj(i -> "static void case" + i + "() throws Exception { " + cases.get(i) + " }")
                        .collect(Collectors.joining("\n")));
        Readers readers = Readers.of(sample.bundle().classes());
        sample.inPlainJava(loader -> {
            Method table = Sample.method(loader, "table");
            List<Boolean> verdicts = new ArrayList<>();
            var onCall = table.getDeclaringClass().getDeclaredField("onCall");
            onCall.setAccessible(true);
            onCall.set(null, (Runnable) () -> verdicts.add(readers.callerOnlyReads(table, PARTS)));
            for (int i = 0; i < cases.size(); i++) {
                Method use = Sample.method(loader, "case" + i);
                use.setAccessible(true);
                verdicts.clear();
                use.invoke(null);
                assertThat(verdicts).as(cases.get(i)).containsOnly(i < READS.size());
            }
            return verdicts;
        });
    }
}
