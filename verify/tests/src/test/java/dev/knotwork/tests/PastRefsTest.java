package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class PastRefsTest extends OnSharedCluster {
    @Test
    void diffOpensARefWithItsProgramAsTheContextLoader() throws Exception {
        UserProgram program = program("""
            record Quote(double rate) {
                static {
                    if (Thread.currentThread().getContextClassLoader().getResource("Main.class") == null) throw new IllegalStateException("no context");
                }
            }
            @Knot static double pv(Ref<Object> quote) { return quote.get().hashCode(); }
            public static void main(String[] args) { pv(Ref.of(new Quote(Double.parseDouble(args[0])))); }
            """);

        assertThat(cluster.knotwork("diff", "--runs", idOf(program, 1.25), idOf(program, 1.5))
                        .await()
                        .output())
                .contains("1.25 -> 1.5");
    }

    private static String idOf(UserProgram program, double rate) throws Exception {
        String err = cluster.knotwork("run", program.jar(), rate).await().err();
        return Pattern.compile("Run (\\w{16})")
                .matcher(err)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }
}
