package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.WrongAnswers.showsOtherThan;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Open bugs in which a first answer is made again, or is said to be. */
class KnownFirstAnswerBugsTest extends OnSharedCluster {
    private static final String DESK = """
                interface Index { String dir(); }

                record Sofr(String dir) implements Index {}

                static String quote(String dir) throws IOException { return Files.readString(Path.of(dir, "quote")); }

                @Knot static String model() { return "model"; }

                @Knot static String label(String dir) { return String.format("trade %d", 1); }

                @Knot(acceptFirstAnswer = true) static String price(String dir) throws IOException { return quote(dir); }

                @Knot(acceptFirstAnswer = true) static String fixing(Index index) throws IOException { return quote(index.dir()); }

                @Knot(acceptFirstAnswer = true) static String booked(String dir) throws IOException { return fixing(new Sofr(dir)); }

                @Knot(acceptFirstAnswer = true) static String closing(String dir, boolean listed) throws IOException {
                    return listed ? quote(dir) : model();
                }

                public static void main(String[] args) throws IOException {
                    String dir = args[0];
                    System.out.print(switch (args[1]) {
                        case "labelled" -> { label(dir); yield price(dir); }
                        case "price" -> price(dir);
                        case "fixing" -> fixing(new Sofr(dir));
                        case "agree" -> "" + fixing(new Sofr(dir)).equals(booked(dir));
                        default -> closing(dir, true);
                    });
                }
                """;
    private static final String UNUSED_RECORD = "record Sonia(String dir) implements Index {}";

    @Test
    @KnownBug("11.5")
    void aFirstAnswerOutlastsAnUnusedRecord() throws Exception {
        assertThat(answerBeforeTheQuoteMoves(program(DESK), "fixing")).isEqualTo("100");

        showsOtherThan(
                "100", cluster.knotwork("run", program(DESK + UNUSED_RECORD).jar(), dir, "fixing"));
    }

    @Test
    @KnownBug("11.5")
    void aFirstAnswerThatReadsNoLocaleIsTheSameInEach() throws Exception {
        UserProgram desk = program(DESK);
        assertThat(answerBeforeTheQuoteMoves(desk, "labelled")).isEqualTo("100");

        showsOtherThan(
                "100",
                WrongAnswers.withFlags(
                        cluster, "-Duser.language=en -Duser.country=BZ", "run", desk.jar(), dir, "price"));
    }

    @Test
    @KnownBug("11.6")
    void aFirstAnswerAgreesWithTheOneItReturnsAfterAnEdit() throws Exception {
        assertThat(answerBeforeTheQuoteMoves(program(DESK), "agree")).isEqualTo("true");

        showsOtherThan(
                "true", cluster.knotwork("run", program(DESK + UNUSED_RECORD).jar(), dir, "agree"));
    }

    @Test
    @KnownBug("11.6")
    void aFirstAnswerOutlastsTheDropOfAFunctionThatItNeverCalled() throws Exception {
        UserProgram desk = program(DESK);
        assertThat(answerBeforeTheQuoteMoves(desk, "closing")).isEqualTo("100");

        cluster.knotwork("drop", "Main.model").await().output();

        showsOtherThan("100", cluster.knotwork("run", desk.jar(), dir, "closing"));
    }

    @Test
    @KnownBug("15.2")
    void diffDoesNotSayThatAKeptFirstAnswerRunsAgain() throws Exception {
        UserProgram desk = program(DESK);
        UserProgram listed =
                LastingAnswersTest.withResource(program(DESK), "META-INF/knotwork/caches", "org.Curve.loaded\n");
        answerBeforeTheQuoteMoves(desk, "price");
        assertThat(cluster.run(listed, dir, "price")).isEqualTo("100");

        String said = cluster.knotwork("diff", desk.jar(), listed.jar()).await().out();

        shows(() -> assertThat(said).doesNotContainPattern("Main.price.*runs again"));
    }

    private String answerBeforeTheQuoteMoves(UserProgram desk, String question) throws Exception {
        Path quote = Files.writeString(dir.resolve("quote"), "100");
        String answer = cluster.run(desk, dir, question);
        Files.writeString(quote, "200");
        return answer;
    }
}
