package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.guard.jdk.ClassLocation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Static state that only reflection or a parameter of any type could lead to counts if it is really read. */
class UnforeseenReadsTest extends OnSharedCluster {
    static final class Functions {
        @Knot
        static int hash(Object value) {
            return value.hashCode();
        }
    }

    record Scaled(int number) {
        static int scale = 1;

        @Override
        public int hashCode() {
            return scale * number;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Scaled that && number == that.number;
        }
    }

    @Test
    void aClientIsRefusedOnlyForWhatItsArgumentBrings() {
        try (Cluster client = cluster.connect()) {
            Object seven = 7;
            Object scaled = new Scaled(7);
            // This fills caches of Byte Buddy's.
            assertSoftly(softly -> softly.assertThat(client.answered()).isZero());
            Scaled.scale = 2;

            assertThat(client.<Integer, RuntimeException>call(() -> Functions.hash(seven)))
                    .isEqualTo(7);
            assertThatThrownBy(() -> client.map(List.of(scaled), Functions::hash))
                    .hasMessageContaining("Scaled.scale");
        }
    }

    @Test
    void aCounterInAnArgumentsConstructorIsNoConcernOfAFunctionThatCallsALibrary() throws Exception {
        UserProgram program = withLibrary("""
                public static class Trade {
                    private static int next = 10;
                    final int id = ++next;
                }

                @Knot static int value(Trade trade) {
                    return com.github.benmanes.caffeine.cache.Caffeine.newBuilder().<Integer, Integer>build().get(trade.id, id -> id);
                }

                public static void main(String[] args) { System.out.print(value(new Trade()) + " " + value(new Trade())); }
                """);

        assertThat(cluster.run(program)).isEqualTo("11 12");
    }

    /** The property gives the second run a copy of the program that has run nothing, so only the saved result can tell. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "return rate;",
                "return Late.RATE;",
                "return child();",
                "return IntStream.range(0, 64).parallel().map(i -> rate).max().getAsInt();"
            })
    void aSavedResultSaysWhatReflectionLedItsCallToRead(String getter) throws Exception {
        UserProgram program = program("""
                static int rate = 1;
                static class Late { static final int RATE = rate; }
                public static class Terms { public int get() { %s } }

                @Knot static int child() { return rate; }

                @Knot static Object read(String name) throws Exception { return Terms.class.getMethod(name).invoke(new Terms()); }

                @Knot static Object parent(String name) throws Exception { return read(name); }

                public static void main(String[] args) throws Exception {
                    if (args.length > 0) {
                        System.setProperty("desk", "other");
                        rate = 2;
                    }
                    System.out.print(args.length > 0 ? parent("get") : read("get"));
                }
                """.formatted(getter));
        assertThat(cluster.run(program)).isEqualTo("1");

        Command.Result changed =
                cluster.knotwork("run", program.jar(), "change").await();

        assertThat(changed.out()).isEmpty();
        assertThat(changed.err()).contains("reads the field Main.rate");
    }

    private static UserProgram withLibrary(String members) throws IOException {
        return program(new UserProgram(ClassLocation.of(Caffeine.class), ""), members);
    }
}
