package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A class whose initializer has failed stays broken for a while in the run that broke it. */
class BrokenClassTest extends OnSharedCluster {
    @Test
    void everyCallThatMeetsItIsToldTheCause() throws Exception {
        UserProgram program = program("""
                @Knot static int leaf() { return 1; }

                static class Constants { static final int VALUE = leaf(); }

                @Knot static int hopeful(int i) {
                    try { return Constants.VALUE; } catch (Throwable anything) { return -1; }
                }

                public static void main(String[] args) {
                    for (int i : upTo(3)) {
                        try { System.out.println(hopeful(i)); } catch (Throwable e) { System.out.println(e); }
                    }
                }
                """);

        assertThat(cluster.run(program).lines()).hasSize(3).allMatch(line -> line.contains("from a class initializer"));
    }
}
