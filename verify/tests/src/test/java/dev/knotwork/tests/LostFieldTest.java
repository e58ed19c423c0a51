package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LostFieldTest extends OnSharedCluster {
    @Test
    void reflectionIsRefusedOnlyTheFieldThatAnExceptionArrivedWithout() throws Exception {
        UserProgram program = program("""
                static final class BadInput extends RuntimeException {
                    final List<Integer> places = List.of(3);
                    final java.util.regex.Pattern expected = java.util.regex.Pattern.compile("[0-9]+");
                }

                @Knot static int parse(String text) { throw new BadInput(); }

                public static void main(String[] args) throws Exception {
                    try {
                        parse("x");
                    } catch (BadInput bad) {
                        System.out.print(BadInput.class.getDeclaredField("places").get(bad));
                        System.out.print(BadInput.class.getDeclaredField("expected").get(bad));
                    }
                }
                """);

        Command.Result result = cluster.knotwork("run", program.jar()).await();

        assertThat(result.out()).isEqualTo("[3]");
        assertThat(result.err()).contains("The field expected of a Main$BadInput was read");
    }
}
