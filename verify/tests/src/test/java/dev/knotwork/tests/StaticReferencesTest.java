package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A method reference in a static field is the same in {@code main} and on a worker if its target is. */
class StaticReferencesTest extends OnSharedCluster {
    @Test
    void aFunctionMayReadReferencesToAnotherClass() throws Exception {
        UserProgram program = program("""
                static final class Quotes { static int quote(int i) { return i + 1; } }

                static final IntUnaryOperator RATE = Quotes::quote;
                static final Map<String, Supplier<Object>> MAKERS = Map.of("quotes", Quotes::new);

                @Knot static String rate() { return RATE.applyAsInt(1) + " " + (MAKERS.get("quotes").get() != null); }

                public static void main(String[] args) { System.out.print(rate()); }
                """);

        assertThat(cluster.run(program)).isEqualTo("2 true");
    }
}
