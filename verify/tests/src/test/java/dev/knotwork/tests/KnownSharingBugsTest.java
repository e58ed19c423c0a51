package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Open bugs in which calls, or users, get an answer that is not theirs, or one call has two. */
class KnownSharingBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("2.5")
    void largeEqualRefsHaveOneAnswerWhicheverOfTheirPartsAreOneObject() throws Exception {
        String printed = cluster.run(program("""
                record Issuer(String name, List<String> tags) {}
                record Position(int id, Issuer issuer) {}

                @Knot static double draw(Ref<List<Position>> book) { return Math.random(); }

                static Issuer issuer() { return new Issuer("Norland", List.of("sovereign")); }

                static Ref<List<Position>> book(Supplier<Issuer> issuers) {
                    return Ref.of(upTo(60_000).stream().map(id -> new Position(id, issuers.get())).toList());
                }

                public static void main(String[] args) {
                    Issuer one = issuer();
                    System.out.print(draw(book(() -> one)) == draw(book(Main::issuer)));
                }
                """));

        shows(() -> assertThat(printed).isEqualTo("true"));
    }

    @Test
    @KnownBug("2.5")
    void soHaveLargeEqualArgumentsOnTheWayToAFirstAnswer() throws Exception {
        String printed = cluster.run(program("""
                record Issuer(String name) {}

                @Knot(acceptFirstAnswer = true) static int count(List<Issuer> all) { return all.size(); }
                @Knot static double draw(List<Issuer> all) { return count(all) * Math.random(); }

                static List<Issuer> many(Supplier<Issuer> issuers) { return upTo(40_000).stream().map(_ -> issuers.get()).toList(); }

                public static void main(String[] args) {
                    Issuer one = new Issuer("Norland");
                    System.out.print(draw(many(() -> one)) == draw(many(() -> new Issuer("Norland"))));
                }
                """));

        shows(() -> assertThat(printed).isEqualTo("true"));
    }
}
