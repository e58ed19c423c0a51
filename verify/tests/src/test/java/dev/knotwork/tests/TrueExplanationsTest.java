package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code inspect}, {@code replay} and a run's profile must not show what did not happen. */
class TrueExplanationsTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws Exception {
        cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void replayRefusesParametersThatHaveChangedPlacesButNotNewNames() throws Exception {
        String source = """
                public class Loan {
                    @dev.knotwork.Knot static double interest(double notional, double rate) {
                        if (rate < 0) throw new IllegalArgumentException("negative");
                        return notional * rate;
                    }
                    public static void main(String[] args) { interest(5000, -0.03); }
                }
                """;
        String file = cluster.knotwork(
                        "run", UserProgram.withVariableNames("Loan", source).jar())
                .await()
                .err()
                .replaceFirst("(?s).*\\s(/\\S+\\.call).*", "$1");

        assertThat(replay(source.replace("double notional, double rate", "double rate, double notional"), file))
                .contains("The parameter notional of Loan.interest(double, double) has moved");
        assertThat(replay(source.replace("notional", "amount"), file)).contains("IllegalArgumentException: negative");
    }

    private static String replay(String source, String file) throws Exception {
        return cluster.knotwork(
                        "replay", UserProgram.withVariableNames("Loan", source).jar(), file)
                .await()
                .err();
    }

    @Test
    void inspectListsACallThatIsMadeWhileAnotherThreadInitializesAClass() throws Exception {
        UserProgram program = UserProgram.ofSource("Racing", """
                import dev.knotwork.*;
                import java.util.concurrent.*;

                public class Racing {
                    static class Gates { static final Semaphore BEGUN = new Semaphore(0), CALLED = new Semaphore(0); }

                    static class Slow {
                        static int value;
                        static {
                            Gates.BEGUN.release();
                            Gates.CALLED.acquireUninterruptibly();
                            value = item(2);
                        }
                    }

                    @Knot static int item(int number) { return 3 * number; }

                    @Knot static int body() throws Exception {
                        Thread other = new Thread(() -> System.out.println(Slow.value));
                        other.start();
                        Gates.BEGUN.acquire();
                        int value = item(1);
                        Gates.CALLED.release();
                        other.join();
                        return value;
                    }
                }
                """);

        assertThat(cluster.knotwork("inspect", program.jar(), "Racing.body")
                        .await()
                        .out())
                .contains("Racing.item(int) with 1")
                .doesNotContain("Racing.item(int) with 2");
    }

    @Test
    void aFirstAnswerThatMayBeALaterRunsIsNotShown(@TempDir Path dir) throws Exception {
        UserProgram program = UserProgram.ofSource("Rates", """
                import dev.knotwork.*;
                import java.nio.file.*;

                public class Rates {
                    @Knot(acceptFirstAnswer = true)
                    static int rate(String file) throws Exception { return Integer.parseInt(Files.readString(Path.of(file))); }

                    @Knot static int book(String file) throws Exception { return Math.min(50, rate(file)); }

                    public static void main(String[] args) throws Exception { book(args[0]); }
                }
                """);
        Path file = Files.writeString(dir.resolve("rate"), "100");
        String run = PastRunsTest.idOf(cluster.knotwork("run", program.jar(), file));
        assertThat(cluster.knotwork("inspect", "--run", run, "--child", 0)
                        .await()
                        .output())
                .contains("= 100");

        cluster.knotwork("forget", "--first-answers", "--older-than=1h", "--wait=5m")
                .await()
                .output();

        assertThat(cluster.knotwork("inspect", "--run", run, "--child", 0)
                        .await()
                        .output())
                .containsSubsequence("= 50", "0,0  Rates.rate", "`forget` may have freed")
                .doesNotContain("= 100");
    }

    @Test
    @KnownBug("profile-blames-caller")
    void theTimeOfACallInComputeIfAbsentIsItsOwn() throws Exception {
        UserProgram program = UserProgram.ofSource("Curves", """
                import dev.knotwork.*;
                import java.util.*;

                public class Curves {
                    @Knot static double calibrate(String currency) {
                        try { Thread.sleep(2000); } catch (InterruptedException e) { throw new IllegalStateException(e); }
                        return 0.03;
                    }

                    @Knot static double pv() { return new HashMap<String, Double>().computeIfAbsent("EUR", Curves::calibrate); }

                    public static void main(String[] args) { pv(); }
                }
                """);
        Command.Result result = cluster.knotwork("run", program.jar()).await();
        result.output();

        shows(() -> assertThat(result.err()).contains("Slowest: Curves.calibrate"));
    }
}
