package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A {@code .call} file is the call that failed, whatever has been edited since and whatever {@code main} had set. */
class ReplayTest extends OnSharedCluster {
    private static final String TRADES = """
            record Trade(double notional, double rate) {}
            record Unrelated(int one) {}
            static class Book { Terms terms = new Terms(); }
            static class Terms { int days = 30; }

            @Knot static double value(Trade trade, Ref<Book> book) {
                if (trade.notional() > 1000) throw new IllegalArgumentException("too large");
                return trade.notional() * trade.rate();
            }
            @Knot static Ref<Book> book(Unrelated any) { return Ref.of(new Book()); }

            public static void main(String[] args) { value(new Trade(5000, 0.5), book(new Unrelated(1))); }
            """;

    private Path saved(Command run) throws Exception {
        String failure = run.await().err();
        assertThat(failure).contains("knotwork replay");
        return Files.move(Path.of(failure.replaceFirst("(?s).*\\s(/\\S+\\.call).*", "$1")), dir.resolve("failed.call"));
    }

    private Command replay(String members, Path file) throws IOException {
        return cluster.knotwork("replay", program(members).jar(), file);
    }

    @Test
    void argumentsAreNeverReadByAnotherLayout() throws Exception {
        Path file = saved(cluster.knotwork("run", program(TRADES).jar()));
        Command moved = replay(TRADES.replace("double notional, double rate", "double rate, double notional"), file);
        Command inRef = replay(TRADES.replace("int days", "int years"), file);
        Command mended = replay(TRADES.replace("> 1000", "> 9000").replace("int one", "long two"), file);

        assertThat(moved.await().err()).contains("Main$Trade", "has changed");
        assertThat(inRef.await().err()).contains("Main$Terms", "has changed");
        assertThat(mended.await().output()).contains("returned 2500.0");

        Files.writeString(file, Files.readString(file).replaceFirst(",\"context\":.*", "}"));
        assertThat(replay(TRADES, file).await().err()).contains("An older Knotwork", "too large");
        Files.writeString(file, "{}");
        assertThat(replay(TRADES, file).await().err()).contains("is not a call that Knotwork saved");
    }

    @Test
    void aCallHasTheDefaultsThatMainHadSetWhenItWasMade() throws Exception {
        String members = """
                @Knot static int shown(double amount) {
                    throw new IllegalStateException(String.format("%.2f in ", amount) + java.time.ZoneId.systemDefault());
                }

                public static void main(String[] args) {
                    Locale.setDefault(Locale.GERMANY);
                    TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
                    try {
                        shown(1.5);
                    } finally {
                        Locale.setDefault(Locale.US);
                    }
                }
                """;
        Path file = saved(cluster.knotwork("run", program(members).jar()));

        assertThat(replay(members, file).await().err()).contains("1,50 in Asia/Tokyo");
    }

    @Test
    void aCallThatReturnsUnderAnotherSettingIsNoSuccess() throws Exception {
        String members = """
                @Knot static int mode() {
                    if (System.getenv("DESK_MODE") != null) throw new IllegalStateException("strict");
                    return 1;
                }

                public static void main(String[] args) { mode(); }
                """;
        Map<String, String> strict = new HashMap<>(cluster.environment());
        strict.put("DESK_MODE", "strict");
        Path file;
        try (Command run = Command.knotwork(strict, "run", program(members).jar())) {
            file = saved(run);
        }

        Command.Result replay = replay(members, file).await();
        assertThat(replay.status()).isOne();
        assertThat(replay.err()).contains("environment variable DESK_MODE");
    }
}
