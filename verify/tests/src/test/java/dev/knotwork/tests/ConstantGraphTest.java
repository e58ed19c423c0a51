package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The search for constants ends, however much each key of a table leads to. */
class ConstantGraphTest extends OnSharedCluster {
    @Test
    void theKeysOfAConstantMapMayAllLeadToEachOther() throws Exception {
        UserProgram program = program("""
                static final class Party {
                    final int id;
                    final Set<Party> others = new HashSet<>();
                    Party(int id) { this.id = id; }
                }
                static class Book {
                    static final Map<Party, int[]> LIMITS = new HashMap<>();
                    static {
                        for (int id = 0; id < 20; id++) LIMITS.put(new Party(id), new int[] {id});
                        for (Party party : LIMITS.keySet()) party.others.addAll(LIMITS.keySet());
                    }
                }
                @Knot static int total(int[] extra) { return Book.LIMITS.size() + extra[0]; }
                @Knot static int outer() { return total(new int[] {Book.LIMITS.size()}); }
                public static void main(String[] args) { System.out.print(outer()); }
                """);

        assertThat(cluster.run(program)).isEqualTo("40");
    }
}
