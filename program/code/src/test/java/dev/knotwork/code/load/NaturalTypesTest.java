package dev.knotwork.code.load;

import static dev.knotwork.code.load.Sample.encoded;
import static dev.knotwork.code.load.Sample.f;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.code.explain.Explanation;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.values.call.Signature;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Objects pass between two loads of one program, which share no classes and no static state, like two JVMs. */
class NaturalTypesTest {
    private static final Sample LIBRARY = Sample.compile("""
            package org.other;
            public class Model {
                public static final class Index {
                    private static final Map<String, Index> ALL = new ConcurrentHashMap<>();
                    final Supplier<String> name;
                    Index(String name) { this.name = () -> name; }
                    public static Index of(String name) { return ALL.computeIfAbsent(name, Index::new); }
                }
                public interface Priced {}
                public static final class Indices { public static final Index OVERNIGHT = Index.of("ON"); }

                public static final class Spline implements java.io.Serializable {
                    private final double[] knots = {1, 2};
                    private final transient DoubleUnaryOperator bound = x -> x * knots[1];
                    public double at(double x) { return bound.applyAsDouble(x); }
                    private Object readResolve() { return new Spline(); }
                }

                public static final class Curve implements java.io.Serializable {
                    private double rate = 2;
                    private Line line;
                    private transient Map<Double, Double> memo = new HashMap<>();
                    public void shift() { rate++; line = null; memo.clear(); }
                    public double at(double x) {
                        if (line == null) { line = new Line(rate); }
                        return memo.computeIfAbsent(x, key -> key * line.slope);
                    }
                    private void readObject(java.io.ObjectInputStream in) throws Exception {
                        in.defaultReadObject();
                        memo = new HashMap<>();
                    }
                }
                static final class Line { final double slope; Line(double slope) { this.slope = slope; } }

                public static final class Link {}
                public static final class Network<E> {
                    private final Map<String, E> links = new LinkedHashMap<>();
                    private final Map<String, E> cache = new HashMap<>();
                    public Network<E> add(String name, E link) { links.put(name, link); return this; }
                    public E get(String name) { return links.get(name); }
                    public E find(String name, Supplier<E> make) { return cache.computeIfAbsent(name, _ -> make.get()); }
                }

                public static final class Tally {
                    public static final class Count { public int n; }
                    private Count count;
                    private int[] bins;
                    private Line first;
                    public Count count() { if (count == null) { count = new Count(); } return count; }
                    public int bin(int i) { if (bins == null) { bins = new int[2]; } return ++bins[i]; }
                    public double first(double x) { if (first == null) { first = new Line(x); } return first.slope; }
                }
            }""");

    private static final String OWN = """
            static final class Side { final String name; Side(String name) { this.name = name; } }
            static final class Sides {
                static final Side BUY = new Side("%s");
                static final Map<String, Side> NAMED = Map.of("a", new Side("x"), "b", new Side("y"));
            }
            static final class Nets {
                static final org.other.Model.Network<Side> SIDES =
                        new org.other.Model.Network<Side>().add("a", new Side("p")).add("b", new Side("p"));
                static final org.other.Model.Network<org.other.Model.Link> LINKS =
                        new org.other.Model.Network<org.other.Model.Link>().add("a", new org.other.Model.Link());
            }
            static final class Feed {
                static final Side LOADED = new Side("loaded");
                static { System.setProperty("natural.feed", "loaded"); }
            }
            static final class Memo {
                @Cache final Map<Integer, Integer> known = new ConcurrentHashMap<>();
                @Cache double last = Double.NaN;
                boolean fill() { boolean fresh = known.isEmpty() && last != last; known.put(1, 1); last = 1; return fresh; }
            }
            static <T> T also(T value, Consumer<T> use) { use.accept(value); return value; }
            """;

    private static Sample sample(String buy, String made, String type, String body) throws IOException {
        return LIBRARY.linkedTo(OWN.formatted(buy)
                        + "static Object test() { return %s; } @Knot static Object f(Object o) { var x = (%s) o; return %s; }"
                                .formatted(made, type, body)
                                .replace("Lib.", "org.other.Model."))
                .with("META-INF/knotwork/caches", "org.other.Model$Curve.line\norg.other.Model$Curve.memo");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Lib.Index.of("ON")                         | Lib.Index  | x == Lib.Indices.OVERNIGHT
            new Lib.Spline()                           | Lib.Spline | x.at(3) == 6
            also(new Lib.Curve(), c -> c.shift())      | Lib.Curve  | x.at(3) == 9
            also(new Lib.Tally(), t -> t.count().n++)  | Lib.Tally  | x.count().n == 1
            also(new Lib.Tally(), t -> t.first(5))     | Lib.Tally  | x.first(6) == 5
            Sides.BUY                                  | Side       | x == Sides.BUY
            new Side("buy")                            | Side       | x != Sides.BUY
            Sides.NAMED.get("b")                       | Side       | x == Sides.NAMED.get("b")
            Nets.SIDES.get("b")                        | Side       | x == Nets.SIDES.get("b") && x != Nets.SIDES.get("a")
            Nets.LINKS.get("a")                        | Lib.Link   | x == Nets.LINKS.get("a")
            Nets.SIDES.find("c", () -> new Side("c"))  | Side       | x.name.equals("c") && x != Nets.SIDES.get("a")
            also(new Memo(), Memo::fill)               | Memo       | x.fill()
            """)
    void aCopyBehavesAsItsOriginal(String made, String type, String check) throws Throwable {
        Sample sample = sample("buy", made, type, check);
        Routine function = f(sample.load(new Recorder()));
        var received = function.signature().receive(encoded(sample));
        assertThat(function.runBody(received.values())).isEqualTo(true);
        received.checkUnchanged();
        assertThat(System.getProperty("natural.feed")).isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | Lib.Index.of("ON") | Lib.Indices.OVERNIGHT
            true  | new Lib.Curve()    | also(new Lib.Curve(), c -> c.at(1))
            false | new Lib.Curve()    | also(new Lib.Curve(), c -> c.shift())
            false | new Lib.Tally()    | also(new Lib.Tally(), t -> t.bin(1))
            """)
    void aKeyDependsOnStateAlone(boolean same, String one, String other) throws Throwable {
        assertThat(Arrays.equals(
                        encoded(sample("buy", one, "Object", "x")), encoded(sample("buy", other, "Object", "x"))))
                .isEqualTo(same);
    }

    @Test
    void aConstantsContentIsInTheKey() throws Throwable {
        byte[] before = encoded(sample("buy", "Sides.BUY", "Side", "x == Sides.BUY"));
        Sample edited = sample("long", "Sides.BUY", "Side", "x == Sides.BUY");
        assertThat(encoded(edited)).isNotEqualTo(before);
        Signature elsewhere = f(edited.load(new Recorder())).signature();
        assertThatThrownBy(() -> elsewhere.receive(before)).hasMessageContaining("has another value on this JVM");
    }

    /** No code of the function makes these objects, or names their class. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            static int f(Fee fee) { return fee.due(); }                      | class Flat implements Fee { public int due() { return %d; } }
            static int f(Held held) { return held.fee.due(); }               | class Flat implements Fee { public int due() { return %d; } }
            static int f(Object any) { return any.hashCode(); }              | class Flat { public int hashCode() { return %d; } }
            static int f(TreeSet<Long> set) { return set.headSet(1L).size(); } | class Flat implements Comparator<Long> { public int compare(Long a, Long b) { return %d; } }
            static int f(Flat flat) { return flat.n; }                       | class Flat implements java.io.Serializable { int n; Object readResolve() { n = %d; return this; } }
            int f() { return due(); } int due() { return 0; }                | class Flat extends Model { int due() { return %d; } }
            """)
    void theCodeThatAnArgumentBringsIsInTheIdentity(String function, String brought) throws Exception {
        String model =
                "interface Fee { int due(); } static class Held { Fee fee; } @Knot " + function + " static " + brought;
        assertThat(Sample.of(model.formatted(1)).routine("f").identity())
                .isNotEqualTo(Sample.of(model.formatted(2)).routine("f").identity());
    }

    @Test
    void explainListsEveryUnsupportedTypeAtOnce() throws IOException {
        Sample sample = LIBRARY.linkedTo("""
                interface Product {}
                static final class Option implements Product { DoubleUnaryOperator payoff; List<Random> draws; int[] days; }
                record Book(Map<String, Product> products, java.nio.file.Path file) {}
                @Knot static Stream<String> f(Book book, java.time.ZoneId zone, Number n, org.other.Model.Priced any) { return null; }""");
        assertThat(Explanation.of(sample.bundle()).getFirst().unsupported())
                .satisfiesExactlyInAnyOrder(
                        line -> assertThat(line).contains("Option.payoff", "DoubleUnaryOperator"),
                        line -> assertThat(line).contains("Option.draws", "Pass a seed"),
                        line -> assertThat(line).contains("Book.file", "java.nio.file.Path"),
                        line -> assertThat(line).contains("its result", "Stream"));
    }
}
