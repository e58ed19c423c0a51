package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.bundle.Salts;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.explain.Explanation;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Step;
import dev.knotwork.code.identity.Identities;
import dev.knotwork.values.Key;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IdentityTest {
    private static final String MODEL = """
            class Model {
                record Position(String currency, double notional) {}
                record Curve(List<Double> points) {}
                enum Basis { ACTUAL }
                @Knot static double value(Position p) { return p.notional() * 2; }
                @Knot static Curve curve(String currency, Basis basis, List<Position> held, java.time.LocalDate day) {
                    int years = held.size();
                    assert years >= 0;
                    return new Curve(Knotwork.map(List.of(1, 2), n -> Math.exp(n * years + currency.length())));
                }
                public static void main(String[] args) { System.out.println("one"); }
            }""";

    private static Key identity(Sample sample, String function) throws Exception {
        return sample.routine(function).identity();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            p.notional() * 2       | p.notional() * 3
            p.notional() * 2       | Stream.of(p).mapToDouble(q -> q.notional()).sum()
            enum Basis             | static Curve earlier() { Runnable r = () -> {}; return null; } enum Basis
            enum Basis             | record Report(int pages) {} enum Basis
            years                  | term
            int years              | /* a comment */ int years
            "one"                  | "two"
            """)
    void anEditElsewhereKeepsTheIdentity(String before, String after) throws Exception {
        Sample edited = Sample.compile("\n\n" + MODEL.replace(before, after)).with("notes.txt", "new");
        assertThat(identity(edited, "curve")).isEqualTo(identity(Sample.compile(MODEL), "curve"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"@Cache", "(acceptFirstAnswer = true)"})
    void withdrawingAPromiseChangesTheIdentity(String promise) throws Exception {
        String model = """
                @Cache static final Map<Integer, Integer> SEEN = new ConcurrentHashMap<>();
                @Knot(acceptFirstAnswer = true) static int read() { return 1; }
                @Knot static int f() { return SEEN.size() + read(); }""";
        assertThat(identity(Sample.of(model.replace(promise, "")), "f")).isNotEqualTo(identity(Sample.of(model), "f"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"record Sonia() implements Index { public int days() { return 2; } }", "record Other() {}"})
    void aCallerRunsAgainExactlyWhenItsFirstAnswerIsReplaced(String added) throws Exception {
        String model = """
                interface Index { int days(); }
                record Sofr() implements Index { public int days() { return 1; } }
                @Knot(acceptFirstAnswer = true) static int fixing(Index index) { return index.days(); }
                @Knot static int coupon() { return 100 * fixing(new Sofr()); }
                @Knot static int total() { return coupon() + 1; }""";
        Sample before = Sample.of(model);
        Sample after = Sample.of(model + added);
        for (String function : new String[] {"fixing", "coupon", "total"}) {
            assertThat(identity(after, function).equals(identity(before, function)))
                    .as(function)
                    .isEqualTo(!added.contains("Index"));
        }
    }

    @Test
    void aFirstAnswerIsLookedForUnderEachListOfCachesThatTheProgramMayHaveHad() throws Exception {
        String list = "META-INF/knotwork/caches";
        Sample library =
                Sample.compile("package org.other; public class Model {}").with(list, "org.other.Model.a\n");
        Sample bare = library.linkedTo(
                "@Knot(acceptFirstAnswer = true) static Object f() { return Model.class.getResource(\"x\"); }");
        Sample older = bare.with(list, "# Ours\norg.Curve.b\n");
        Routine routine =
                bare.with(list, "# Ours\norg.Curve.b\n\n# New\norg.Curve.c\n").routine("f");
        Routine inserted = bare.with(list, "org.Curve.a\n# Ours\norg.Curve.b\n").routine("f");

        for (Routine edited : List.of(routine, inserted)) {
            assertThat(edited.released())
                    .map(Routine::identity)
                    .containsSubsequence(releasedIdentity(older), releasedIdentity(bare));
            assertThat(edited.at(Step.LASTING).identity()).isEqualTo(lastingIdentity(bare));
        }
    }

    @Test
    void aShortListOfCachesMayHaveHadAnyOrder() throws Exception {
        String list = "META-INF/knotwork/caches";
        Sample bare = Sample.of("@Knot(acceptFirstAnswer = true) static long f() { return System.nanoTime(); }");
        Routine sorted = bare.with(list, "A.a\nA.b\nA.c\nA.d\n").routine("f");

        assertThat(sorted.released())
                .map(Routine::identity)
                .containsSubsequence(
                        releasedIdentity(bare.with(list, "A.d\nA.a\nA.c\n")),
                        releasedIdentity(bare.with(list, "A.d\nA.a\n")),
                        releasedIdentity(bare));
    }

    private static Key releasedIdentity(Sample sample) throws Exception {
        return sample.routine("f").released().getFirst().identity();
    }

    private static Key lastingIdentity(Sample sample) throws Exception {
        return sample.routine("f").at(Step.LASTING).identity();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "String | false",
                "java.util.Map<String, double[]> | false",
                "Plain | false",
                "java.util.regex.Pattern | true",
                "java.util.List<Rule> | true",
                "Coded | true",
                "java.io.Serializable | true",
                "java.util.List<?> | true",
                "Object | true"
            })
    void aListedCodecCountsForAFirstAnswerIfItsValuesCanHoldThatType(String result, boolean counts) throws Exception {
        Sample sample = Sample.of("""
                record Plain(String name) {}
                record Rule(java.util.regex.Pattern pattern) {}
                @dev.knotwork.UseCodec(AsRule.class) static final class Coded {}
                static final class AsRule implements dev.knotwork.Codec<Coded, Rule> {
                    public Rule encode(Coded coded) { return null; }
                    public Coded decode(Rule rule) { return new Coded(); }
                }
                public static final class Patterns implements dev.knotwork.Codec<java.util.regex.Pattern, String> {
                    public String encode(java.util.regex.Pattern pattern) { return pattern.pattern(); }
                    public java.util.regex.Pattern decode(String text) { return java.util.regex.Pattern.compile(text); }
                }
                @Knot(acceptFirstAnswer = true) static %s f() { return null; }""".formatted(result));
        Sample listed = sample.with("META-INF/services/dev.knotwork.Codec", "Model$Patterns");

        assertThat(lastingIdentity(listed).equals(lastingIdentity(sample))).isNotEqualTo(counts);
    }

    @ParameterizedTest
    @CsvSource({
        "==Model.tabled, true",
        "==Model.shown, true",
        "==Model.chosen, false",
        "==Model.added, false",
        "==Model.compared, false",
        "==Model.dispatched, false",
        "=Model.tabled, false"
    })
    void aFirstAnswerIsNotDroppedWithWhatItsClassOnlyNames(String dropped, boolean stands) throws Exception {
        assertThat(outlasts(dropped, """
                static final java.util.function.IntSupplier TABLED = Model::tabled;
                static final java.util.function.IntSupplier CHOSEN = () -> chosen();
                static final java.util.List<java.util.function.IntSupplier> ADDED = new java.util.ArrayList<>();
                static { ADDED.add(Model::added); }
                interface Rate { int rate(); }
                record Flat() implements Rate {
                    public int rate() { return dispatched(); }
                    public String toString() { return "" + shown(); }
                }
                record Order() implements java.util.Comparator<String> {
                    public int compare(String a, String b) { return compared(); }
                }
                @Knot static int tabled() { return 1; }
                @Knot static int chosen() { return 1; }
                @Knot static int added() { return 1; }
                @Knot static int shown() { return 1; }
                @Knot static int compared() { return 1; }
                @Knot static int dispatched() { return 1; }
                @Knot(acceptFirstAnswer = true) static int f() {
                    Rate rate = new Flat();
                    return CHOSEN.getAsInt() + ADDED.getFirst().getAsInt() + rate.rate()
                            + new java.util.TreeSet<>(new Order()).size();
                }""")).isEqualTo(stands);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            f() { return Knotwork.map(List.of(1), i -> quote(i)); }                                            |
            f() { return java.util.stream.Stream.of(1).map(Model::quote).toList(); }                           |
            f(Rule rule) { return java.util.stream.Stream.of(1).map(rule).toList(); }                          |
            f(List<Rule> rules) { return java.util.stream.Stream.of(1).map(rules.get(0)).toList(); }           | static final Rule ONE = new Rule();
            f(Held held) { return java.util.stream.Stream.of(1).map(held.rule()).toList(); }                   | record Held(Rule rule) {}
            f() { return "" + new Shown(); }                                                                   | record Shown() { public String toString() { return "" + quote(1); } }
            f() { return List.of(new Shown()).toString(); }                                                    | record Shown() { public String toString() { return "" + quote(1); } }
            f() { return Set.of(new Hashed(), 1, 2); }                                                         | record Hashed() { public int hashCode() { return quote(1); } }
            f() { return Kind.valueOf("A").rate.applyAsInt(1); }                                               | enum Kind { A(Model::quote); final IntUnaryOperator rate; Kind(IntUnaryOperator r) { rate = r; } }
            f() { return ALL.get(0).applyAsInt(1); }                                                           | static final List<IntUnaryOperator> ALL; static { List<IntUnaryOperator> all = new ArrayList<>(); ALL = all; all.add(Model::quote); }
            """)
    void aFirstAnswerIsDroppedHoweverItCallsTheFunction(String function, String more) throws Exception {
        assertThat(outlasts("==Model.quote", """
                @Knot static int quote(int i) { return i; }
                record Rule() implements Function<Integer, Integer> { public Integer apply(Integer i) { return quote(i); } }
                @Knot(acceptFirstAnswer = true) static Object %s
                %s""".formatted(function, Objects.toString(more, ""))))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            goes    | f() { return Knotwork.map(List.of(1), i -> quote(i)); }                  |
            goes    | f() { return java.util.stream.Stream.of(1).map(Model::quote).toList(); } |
            goes    | f(Trade t) { return t.value(); }         | record Trade() { int value() { return quote(1); } }
            stays   | f() { return NAMES.get(0); }             | static final List<String> NAMES = List.of("a"); static final IntUnaryOperator RATE = Model::quote;
            stays   | f(Trade t) { return t.name(); }          | record Trade(String name) { int value() { return quote(1); } }
            refused | f(Trade t) { return t.name(); }          | record Trade(String name) implements Comparable<Trade> { public int compareTo(Trade t) { return quote(1); } }
            refused | f(Bond b) { return "%s".formatted("a"); } | record Bond() { public String toString() { return "" + quote(1); } }
            refused | f(Kind k) { return k.name(); }           | enum Kind { A(Model::quote); Kind(IntUnaryOperator r) {} }
            refused | f() { return new Row().name; }           | static class Row { String name; IntUnaryOperator rate = Model::quote; }
            refused | f(Base b) { return b.rate(); }           | static class Base { int rate() { return quote(1); } } static class Flat extends Base { int rate() { return 1; } }
            refused | f() { return ALL.get(0).applyAsInt(1); } | static final List<IntUnaryOperator> ALL = new ArrayList<>(); static { add(Model::quote); } static void add(IntUnaryOperator r) { ALL.add(r); }
            refused | f() { return T.ALL.get(0).applyAsInt(1); } | static class T { static final List<IntUnaryOperator> ALL = new ArrayList<>(); } static { T.ALL.add(Model::quote); }
            refused | f() { return A.applyAsInt(1); }          | static final IntUnaryOperator A, B; static { A = B = Model::quote; }
            refused | f(IntUnaryOperator r) { return r.applyAsInt(1); } | static final IntUnaryOperator RATE = Model::quote;
            refused | f() { System.out.print(new Bond()); return 1; } | record Bond() { public String toString() { return "" + quote(1); } }
            refused | f() { return new Line(new Bond()).toString(); } | record Line(Bond bond) {} record Bond() { public String toString() { return "" + quote(1); } }
            refused | f() { Object o = new Bond(); return o.toString(); } | record Bond() { public String toString() { return "" + quote(1); } }
            """)
    void aFirstAnswerThatOnlyMightCallADroppedFunctionIsRefused(String fate, String function, String more)
            throws Exception {
        assertThat(fateAfter("==Model.quote 01", function + Objects.toString(more, "")))
                .isEqualTo(fate);
    }

    @ParameterizedTest
    @CsvSource({
        "==Model.quote 01;keep=Model.f 02, stays",
        "keep=Model.f 02;==Model.quote 01, refused",
        "==Model.quote 01;keep=Model.quote 02, refused",
        "==Model.quote 01;==Model.f 02, goes",
        "==Model.f 02;==Model.quote 01, refused",
        "==Model.f 02;keep=Model.f 03, goes"
    })
    void aDecisionSettlesOnlyTheDropsBeforeIt(String orders, String fate) throws Exception {
        assertThat(fateAfter(orders.replace(';', '\n'), """
                f() { return RATE.applyAsInt(Model.class.getMethods().length); }
                static final IntUnaryOperator RATE = Model::quote;""")).isEqualTo(fate);
    }

    private static String fateAfter(String salts, String function) throws Exception {
        Sample sample = Sample.of("@Knot static int quote(int i) { return i; }"
                + " @Knot(acceptFirstAnswer = true) static Object " + function);
        Routine before = salted(sample.bundle(), "");
        Routine after = salted(sample.bundle(), salts);
        try {
            after.checkDrops();
            return after.released()
                            .getFirst()
                            .identity()
                            .equals(before.released().getFirst().identity())
                    ? "stays"
                    : "goes";
        } catch (KnotworkException refusal) {
            assertThat(refusal).hasMessageContainingAll("Model.quote", "drop --keep Model.f", "drop Model.f");
            assertThat(after.identity()).isNotEqualTo(before.identity());
            return "refused";
        }
    }

    @Test
    void theOrderOfDropsIsInNoKey() throws Exception {
        Bundle bundle = Sample.of(
                        "@Knot static int g() { return 1; } @Knot(acceptFirstAnswer = true) static int f() { return g(); }")
                .bundle();
        assertThat(salted(bundle, "Model.g 01\nModel.f 02").identity())
                .isEqualTo(salted(bundle, "Model.f 02\nModel.g 01").identity());
    }

    private static Routine salted(Bundle bundle, String salts) throws Exception {
        Program program = Program.load(bundle.with(Salts.parse(salts)), new MemoryChunks(), new Recorder());
        return program.identities().functions().stream()
                .filter(function -> function.name().equals("f"))
                .map(function -> program.routine(function.toString()))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aProviderThatTheJdkLoadsCounts() throws Exception {
        Sample sample = Sample.of("@Knot static Object f() { return java.time.chrono.Chronology.of(\"Fiscal\"); }");
        assertThat(identity(sample.with("META-INF/services/java.time.chrono.Chronology", "org.vendor.Fiscal"), "f"))
                .isNotEqualTo(identity(sample, "f"));
    }

    @ParameterizedTest
    @CsvSource({"=Model.unrelated, true", "=Model.f, false", "=Model.called, false", "Model.unrelated, false"})
    void aFirstAnswerIsDroppedOnlyWithWhatItCalls(String dropped, boolean stands) throws Exception {
        assertThat(outlasts(dropped, """
                @Knot static int unrelated() { return 1; }
                @Knot static int called() { return 2; }
                @Knot(acceptFirstAnswer = true) static int f() { return Model.class.getMethods().length + called(); }""")).isEqualTo(stands);
    }

    private static boolean outlasts(String dropped, String model) throws Exception {
        Bundle bundle = Sample.of(model).bundle();
        Key before = Sample.f(Program.load(bundle, new MemoryChunks(), new Recorder()))
                .identity();
        Bundle salted = bundle.with(Salts.parse(dropped + " 01"));
        Key after = Sample.f(Program.load(salted, new MemoryChunks(), new Recorder()))
                .identity();
        return after.equals(before);
    }

    @Test
    void theConstantPoolsLayoutDoesNotCount() throws Exception {
        StringBuilder crowd = new StringBuilder("static String[] many() { return new String[] {");
        for (int i = 0; i < 300; i++) {
            crowd.append('"').append(i).append("\",");
        }
        String function = "@Knot static String f() { return \"text\"; }";
        assertThat(identity(Sample.of(crowd + "}; }" + function), "f")).isEqualTo(identity(Sample.of(function), "f"));
    }

    @Test
    void reflectionCoversAllCodeButNoComments() throws Exception {
        String model =
                "@Knot static Object f() { int %s = 1; return Model.class.getMethods().length; } int g() { return %d; }";
        Key first = identity(Sample.of(model.formatted("a", 1)), "f");
        assertThat(identity(Sample.of("\n\n" + model.formatted("b", 1)), "f")).isEqualTo(first);
        assertThat(identity(Sample.of(model.formatted("a", 2)), "f")).isNotEqualTo(first);
    }

    @Test
    void aLoggerThatIsOnlyWrittenToDoesNotCount() throws Exception {
        Sample library = Sample.compile("""
                package org.slf4j;
                public interface Logger { void info(String text); boolean isOn(); }
                public class LoggerFactory { public static Logger getLogger(Class<?> c) { return (Logger) (Object) c.getMethods(); } }
                """);
        String model = """
                static final org.slf4j.Logger LOG = org.slf4j.LoggerFactory.getLogger(Model.class);
                @Knot static void writes() { LOG.info("a"); }
                @Knot static boolean asks() { return LOG.isOn(); }
                int other() { return %d; }""";
        Sample first = library.linkedTo(model.formatted(1));
        Sample second = library.linkedTo(model.formatted(2)).with("logging.xml", "<level>debug</level>");
        assertThat(identity(first, "writes")).isEqualTo(identity(second, "writes"));
        assertThat(identity(first, "asks")).isNotEqualTo(identity(second, "asks"));
    }

    @Test
    void aLibrarysReflectiveComparatorCountsButCastsNoDoubt() throws Exception {
        String library = """
                package org.other; public class Model {
                    public enum Fast implements Comparator<Object> {
                        ORDER;
                        public int compare(Object a, Object b) { return Model.class.getMethods().length * %d; }
                    }
                }""";
        String model = "@Knot static int f(Map<String, String> map) { return map.size(); } int other() { return %d; }";
        Sample one = Sample.compile(library.formatted(2));
        Key first = identity(one.linkedTo(model.formatted(1)), "f");
        assertThat(identity(one.linkedTo(model.formatted(2)), "f")).isEqualTo(first);
        assertThat(identity(Sample.compile(library.formatted(3)).linkedTo(model.formatted(1)), "f"))
                .isNotEqualTo(first);
    }

    @Test
    void anExplanationNamesThePathToADoubt() {
        Sample sample = Sample.of("""
                static int rate;
                static int count() { return Model.class.getMethods().length; }
                @Knot static int plain() { return 1; }
                @Knot static int wide() { return count(); }
                @Knot static int reads() { return rate; }
                static void main() { rate = 2; }""");
        assertThat(Explanation.of(sample.bundle()))
                .satisfiesExactly(
                        plain -> assertThat(plain.text()).startsWith("Only the code"),
                        wide -> assertThat(wide.text()).endsWith("Model.wide() -> Model.count() -> Class.getMethods()"),
                        reads -> assertThat(reads.statics()).containsExactly("Model.rate"));
    }

    @Test
    void aFunctionIsAnalysedOnce() {
        Identities identities = Sample.of("@Knot static int f() { return 1; }")
                .load(new Recorder())
                .identities();
        Symbol function = Symbol.parse("Model.f()I");
        assertThat(identities.of(function)).isSameAs(identities.of(function));
    }

    @Test
    void anExplanationSkipsTheWayThroughALibrary() throws Exception {
        Sample library = Sample.compile("""
                package org.other; public class Model {
                    public static int count() { return inner(); }
                    static int inner() { return innermost(); }
                    static int innermost() { return Model.class.getMethods().length; }
                }""");
        Sample sample = library.linkedTo("@Knot static int f() { return org.other.Model.count(); }");
        assertThat(Explanation.of(sample.bundle()).getFirst().text())
                .endsWith("a library can get at, because of Model.f() -> Model.count()");
    }

    @Test
    void aCodecCountsHoweverItIsRegistered() throws Exception {
        String model = """
                static class Money { long cents; }
                public static class Cents implements Codec<Money, Long> {
                    public Long encode(Money money) { return money.cents; }
                    public Money decode(Long cents) { Money money = new Money(); money.cents = cents * %d; return money; }
                }
                @Knot static long f(Money money) { return money.cents; }""";
        String services = "META-INF/services/dev.knotwork.Codec";
        assertThat(identity(Sample.of(model.formatted(1)).with(services, "Model$Cents # money"), "f"))
                .isNotEqualTo(identity(Sample.of(model.formatted(2)).with(services, "Model$Cents # money"), "f"));
        assertThat(identity(Sample.of("@UseCodec(Cents.class) " + model.formatted(1)), "f"))
                .isNotEqualTo(identity(Sample.of("@UseCodec(Cents.class) " + model.formatted(2)), "f"));
    }
}
