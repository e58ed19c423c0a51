package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EqualArgumentsTest {
    private static final String SOURCE = """
            import dev.knotwork.Knot;
            import java.util.*;
            import java.util.function.Supplier;
            import java.util.stream.*;

            public class Books {
                record Issuer(String name, List<String> tags) {}
                record Position(int id, Issuer issuer) {}

                @Knot static double ordinary(List<Position> book) { return Math.random(); }
                @Knot(acceptFirstAnswer = true) static double first(List<Position> book) { return Math.random(); }

                static Issuer issuer() { return new Issuer("Norland", List.of("sovereign")); }

                static List<Position> book(Supplier<Issuer> issuers) {
                    return IntStream.range(0, 30_000).mapToObj(id -> new Position(id, issuers.get())).toList();
                }

                public static void main(String[] args) {
                    Issuer one = issuer();
                    List<Position> shared = book(() -> one), parsed = book(Books::issuer);
                    System.out.println(ordinary(shared) == ordinary(parsed));
                    System.out.println(ordinary(new ArrayList<>(shared)) == ordinary(new ArrayList<>(parsed)));
                    System.out.println(first(parsed) == first(shared));
                    System.out.println(first(new ArrayList<>(shared)) == first(new ArrayList<>(parsed)));
                }
            }
            """;

    @Test
    void largeArgumentsHaveOneAnswerWhicheverOfTheirEqualPartsAreOneObject() throws Exception {
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2")) {
            assertThat(cluster.run(UserProgram.ofSource("Books", SOURCE)).lines())
                    .containsExactly("true", "true", "true", "true");
        }
    }
}
