package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EqualArgumentsTest extends OnSharedCluster {
    private static final String SOURCE = """
            import dev.knotwork.Knot;
            import java.util.*;
            import java.util.function.Supplier;
            import java.util.stream.*;

            public class Books {
                record Issuer(String name, List<String> tags) {}
                record Position(int id, Issuer issuer) {}

                @Knot static double ordinary(List<Position> book) { return Probe.random(); }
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

    static final String ON_THE_WAY = """
            record Issuer(String name) {}

            @Knot(acceptFirstAnswer = true) static int count(List<Issuer> all) { return all.size(); }
            @Knot static double draw(List<Issuer> all) { return count(all) * Probe.random(); }

            static List<Issuer> many(Supplier<Issuer> issuers) { return upTo(40_000).stream().map(_ -> issuers.get()).toList(); }

            public static void main(String[] args) {
                Issuer one = new Issuer("Norland");
                System.out.print(draw(many(() -> one)) == draw(many(() -> new Issuer("Norland"))));
            }
            """;

    @Test
    void largeArgumentsHaveOneAnswerWhicheverOfTheirEqualPartsAreOneObject() throws Exception {
        assertThat(cluster.run(UserProgram.ofSource("Books", SOURCE)).lines())
                .containsExactly("true", "true", "true", "true");
    }

    @Test
    void largeEqualRefsHaveOneAnswerWhicheverOfTheirPartsAreOneObject() throws Exception {
        String printed = cluster.run(program("""
                record Issuer(String name, List<String> tags) {}
                record Position(int id, Issuer issuer) {}

                @Knot static double draw(Ref<List<Position>> book) { return Probe.random(); }

                static Issuer issuer() { return new Issuer("Norland", List.of("sovereign")); }

                static Ref<List<Position>> book(Supplier<Issuer> issuers) {
                    return Ref.of(upTo(60_000).stream().map(id -> new Position(id, issuers.get())).toList());
                }

                public static void main(String[] args) {
                    Issuer one = issuer();
                    System.out.print(draw(book(() -> one)) == draw(book(Main::issuer)));
                }
                """));

        assertThat(printed).isEqualTo("true");
    }

    @Test
    void soHaveLargeEqualArgumentsOnTheWayToAFirstAnswer() throws Exception {
        String printed = cluster.run(program(ON_THE_WAY));

        assertThat(printed).isEqualTo("true");
    }
}
