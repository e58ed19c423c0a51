package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Rare cases in which the weaving of a method could show. */
class KnownEditBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("4.9")
    void aMethodThatIsFullOfMergesRuns() throws Exception {
        UserProgram program = program("""
                static void fill(Map<String, String> all, BinaryOperator<String> last) { %s }

                @Knot static int size() {
                    Map<String, String> all = new HashMap<>();
                    fill(all, (_, later) -> later);
                    return all.size();
                }

                public static void main(String[] args) { System.out.print(size()); }
                """.formatted("all.merge(\"a\", \"b\", last);".repeat(4000)));
        assertThat(program.plainOutput()).isEqualTo("1");

        Command.Result result = cluster.knotwork("run", program.jar()).await();

        shows(() -> assertThat(result.err()).doesNotContain("limit of 64 KB"));
        assertThat(result.output()).isEqualTo("1");
    }

    @Test
    void aNullFromAScopedCallHasPlainJavasMessage() throws Exception {
        UserProgram program = program("""
                static final ScopedValue<String> DESK = ScopedValue.newInstance();

                static String none() { return null; }

                @Knot static String message() {
                    try {
                        return "" + ScopedValue.where(DESK, "rates").call(Main::none).length();
                    } catch (NullPointerException e) {
                        return e.getMessage();
                    }
                }

                public static void main(String[] args) { System.out.print(message()); }
                """);
        String plain = program.plainOutput();

        String printed = cluster.run(program);

        assertThat(printed).isEqualTo(plain);
    }
}
