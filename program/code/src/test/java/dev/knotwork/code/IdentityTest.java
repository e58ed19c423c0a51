package dev.knotwork.code;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.values.Key;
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

    @Test
    void aProviderThatTheJdkLoadsCounts() throws Exception {
        Sample sample = Sample.of("@Knot static Object f() { return java.time.chrono.Chronology.of(\"Fiscal\"); }");
        assertThat(identity(sample.with("META-INF/services/java.time.chrono.Chronology", "org.vendor.Fiscal"), "f"))
                .isNotEqualTo(identity(sample, "f"));
    }

    @ParameterizedTest
    @CsvSource({"=Model.unrelated, true", "=Model.f, false", "=Model.called, false", "Model.unrelated, false"})
    void aFirstAnswerIsDroppedOnlyWithWhatItCalls(String dropped, boolean stands) throws Exception {
        Bundle bundle = Sample.of("""
                @Knot static int unrelated() { return 1; }
                @Knot static int called() { return 2; }
                @Knot(acceptFirstAnswer = true) static int f() { return Model.class.getMethods().length + called(); }""").bundle();
        Key before = Sample.f(Program.load(bundle, new MemoryChunks(), new Recorder()))
                .identity();
        Bundle salted = bundle.with(Salts.parse(dropped + " 01"));
        Key after = Sample.f(Program.load(salted, new MemoryChunks(), new Recorder()))
                .identity();
        assertThat(after.equals(before)).isEqualTo(stands);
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
