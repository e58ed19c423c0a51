package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.Snippets.release;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs in which calls, or users, get an answer that is not theirs, or one call has two. */
class KnownSharingBugsTest extends OnSharedCluster {
    @Test
    @KnownBug(value = "2.3", sometimes = true)
    void damageThatLeavesACachedJarsSizeAndTimeChangesNoAnswer() throws Exception {
        UserProgram program = program("""
                @Knot static String place() { return Main.class.getResource("rate").getPath(); }

                @Knot static String rate(String salt) throws IOException {
                    var connection = Main.class.getResource("rate").openConnection();
                    connection.setUseCaches(false);
                    try (InputStream in = connection.getInputStream()) {
                        return new String(in.readAllBytes());
                    }
                }

                public static void main(String[] args) throws IOException {
                    System.out.println(rate("before"));
                    Files.writeString(Path.of(args[0], "place"), place().replaceAll("^file:|!.*", ""));
                    mark(args[0], "read");
                    System.out.println(rate("after" + System.in.read()));
                }
                """);
        String rate = UUID.randomUUID().toString();
        Files.writeString(dir.resolve("rate"), rate);
        ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(System.out, System.err, "-u0f", program.jar().toString(), "-C", dir.toString(), "rate");
        Command run = cluster.knotwork("run", program.jar(), dir);
        awaitMarks(dir, "read", 1);

        Path copy = Path.of(Files.readString(dir.resolve("place")));
        FileTime time = Files.getLastModifiedTime(copy);
        Files.writeString(copy, Files.readString(copy, ISO_8859_1).replace(rate, "x".repeat(36)), ISO_8859_1);
        Files.setLastModifiedTime(copy, time);
        release(run);
        String printed = run.await().output();

        shows(() -> assertThat(printed.lines()).containsExactly(rate, rate));
    }

    @Test
    @KnownBug(value = "2.4", sometimes = true)
    void aLibrarysTryGetsALockThatOnlyAnotherCallHolds() throws Exception {
        UserProgram library = UserProgram.ofSource("feed.Feed", """
                package feed;

                public class Feed {
                    private static final java.util.concurrent.locks.Lock LOCK = new java.util.concurrent.locks.ReentrantLock();

                    public static int price() throws InterruptedException {
                        if (!LOCK.tryLock()) return -1;
                        try {
                            Thread.sleep(1000);
                            return 100;
                        } finally {
                            LOCK.unlock();
                        }
                    }
                }
                """);

        String printed = cluster.run(program(library, """
                @Knot static int price(int id) {
                    try { return feed.Feed.price(); } catch (InterruptedException e) { throw new IllegalStateException(e); }
                }

                public static void main(String[] args) { System.out.print(Knotwork.map(upTo(3), id -> price(id))); }
                """));

        shows(() -> assertThat(printed).isEqualTo("[100, 100, 100]"));
    }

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

    @ParameterizedTest
    @ValueSource(strings = {"forget", "drop"})
    @KnownBug(value = "C6", sometimes = true)
    void anOpenRunAndANewOneAgreeAfterAResultIsDiscarded(String command) throws Exception {
        UserProgram program = program("""
                @Knot static double draw(String salt) { return Math.random(); }

                public static void main(String[] args) throws IOException {
                    draw(args[0]);
                    mark(args[0], "drawn");
                    System.in.read();
                    System.out.print(draw(args[0]));
                }
                """);
        Command open = cluster.knotwork("run", program.jar(), dir);
        awaitMarks(dir, "drawn", 1);
        Thread.sleep(2000); // Ages are whole seconds.

        cluster.knotwork(command, command.equals("drop") ? "Main.draw" : "--older-than=0s")
                .await()
                .output();
        Command later = cluster.knotwork("run", program.jar(), dir);
        release(later);
        String newAnswer = later.await().output();
        release(open);
        String openAnswer = open.await().output();

        shows(() -> assertThat(openAnswer).isEqualTo(newAnswer));
    }

    @Test
    @KnownBug(value = "forget-old-loses-newer-stamped", sometimes = true)
    void forgettingOneZonesOldResultKeepsAnothersNewOne() throws Exception {
        UserProgram program = program("""
                @Knot static String simulate() { return Math.random() + " in " + TimeZone.getDefault().getID(); }

                public static void main(String[] args) {
                    TimeZone.setDefault(TimeZone.getTimeZone(args[0]));
                    System.out.print(simulate());
                }
                """);
        cluster.run(program, "Europe/London");
        Thread.sleep(8000);
        long between = System.nanoTime();
        Thread.sleep(8000);
        String first = cluster.run(program, "Asia/Tokyo");

        long age = Duration.ofNanos(System.nanoTime() - between).toSeconds();
        cluster.knotwork("forget", "--older-than", age + "s").await().output();
        String second = cluster.run(program, "Asia/Tokyo");

        shows(() -> assertThat(second).isEqualTo(first));
    }

    @Test
    @KnownBug(value = "two-locales-false-cycle", sometimes = true)
    void callsOfTwoLocalesMakeNoCycle() throws Exception {
        UserProgram program = program("""
                @Knot static int curve(String country) {
                    String home = Locale.getDefault().getCountry();
                    work(3000);
                    return country.equals(home) ? 4 : curve(home) + 1;
                }

                public static void main(String[] args) throws IOException {
                    Locale.setDefault(Locale.of("en", args[1]));
                    mark(args[0], "ready");
                    System.in.read();
                    System.out.print(curve(args[2]));
                }
                """);
        Command london = cluster.knotwork("run", program.jar(), dir, "GB", "US");
        Command newYork = cluster.knotwork("run", program.jar(), dir, "US", "GB");
        awaitMarks(dir, "ready", 2);

        release(london);
        release(newYork);
        List<Command.Result> results = List.of(london.await(), newYork.await());

        shows(() -> assertThat(results).extracting(Command.Result::err).noneMatch(err -> err.contains("cycle")));
        assertThat(results).extracting(Command.Result::output).containsOnly("5");
    }

    @Test
    @KnownBug(value = "other-users-failure", sometimes = true)
    void aRefusalOfOneUsersPropertyDoesNotReachAnother() throws Exception {
        UserProgram program = program("""
                @Knot static String desk(String dir) {
                    mark(dir, "begun");
                    work(4000);
                    return System.getProperty("desk", "none");
                }

                public static void main(String[] args) throws IOException {
                    if (args.length > 1) System.setProperty("desk", args[1]);
                    mark(args[0], "ready");
                    System.in.read();
                    System.out.print(desk(args[0]));
                }
                """);
        Command refused = cluster.knotwork("run", program.jar(), dir, "rates");
        Command sound = cluster.knotwork("run", program.jar(), dir);
        awaitMarks(dir, "ready", 2);

        release(refused);
        awaitMarks(dir, "begun", 1);
        release(sound);
        Command.Result result = sound.await();

        assertThat(refused.await().err()).contains("KnotworkException", "property");
        shows(() -> assertThat(result.output()).isEqualTo("none"));
    }
}
