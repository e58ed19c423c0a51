package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.local.Jvm;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call whose own code and inputs are the same gets its first answer or an error, and never a second one. */
class OneFirstAnswerTest extends OnSharedCluster {
    private static final String DESK = """
            interface Index { String dir(); }
            record Sofr(String dir) implements Index {}
            static final class Fees { static final int[] FLAT = {0}; }

            @Knot(acceptFirstAnswer = true) static int fixing(Index index) throws IOException {
                return Integer.parseInt(Files.readString(Path.of(index.dir(), "quote"))) + Fees.FLAT[0];
            }

            @Knot(acceptFirstAnswer = true) static int booked(String dir) throws IOException { return fixing(new Sofr(dir)); }

            public static void main(String[] args) throws IOException {
                System.out.print(fixing(new Sofr(args[0])) + " " + booked(args[0]));
            }
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            record Sofr | record Sonia(String dir) implements Index {} record Sofr | drop Main.fixing` | is refused
            {0};        | {0}, OTHER = {1};                                        | drop Main.fixing` | is refused
            record Sofr | record Sonia(String dir) {} record Sofr                  | 100 100           | keeps
            {0}         | {1}                                                      | 201 201           | runs again
            + Fees      | + 2 + Fees                                               | 202 202           | runs again
            """)
    void onlyAnEditOfItsOwnCodeReplacesOneAndDiffSaysSo(String old, String edit, String outcome, String foretold)
            throws Exception {
        UserProgram desk = program(DESK);
        UserProgram edited = program(DESK.replace(old, edit));
        quote(100);
        assertThat(cluster.run(desk, dir)).isEqualTo("100 100");
        quote(200);

        assertThat(said(cluster.knotwork("run", edited.jar(), dir))).contains(outcome);
        assertThat(cluster.run(desk, dir)).isEqualTo("100 100");
        assertThat(said(cluster.knotwork("diff", desk.jar(), edited.jar())))
                .contains("Main.fixing(Index)  " + foretold);
    }

    @Test
    void anEditToAResourceDoesNotReplaceOne() throws Exception {
        String source = """
                @Knot(acceptFirstAnswer = true) static String listed() { return Main.class.getResource("absent.txt") + " " + Math.random(); }
                public static void main(String[] args) { System.out.print(listed()); }
                """;
        UserProgram edited = LastingAnswersTest.withResource(program(source), "data/other.txt", "2");
        UserProgram before = LastingAnswersTest.withResource(program(source), "data/other.txt", "1");
        String first = cluster.run(before);

        assertThat(said(cluster.knotwork("run", edited.jar()))).contains("from another build", "drop Main.listed`");
        assertThat(cluster.run(before)).isEqualTo(first);
        cluster.knotwork("drop", "Main.listed").await().output();
        assertThat(cluster.run(edited)).isNotEqualTo(first);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            javax.xml.xpath.XPathFactory.newInstance().newXPath().evaluate(Files.readString(file), (Object) null) | 300
            new String(file.toUri().toURL().openConnection().getInputStream().readAllBytes())                    | 300
            (String) Files.class.getMethod("readString", Path.class).invoke(null, file)                          | drop Main.fetched`
            """)
    void anEditElsewhereCountsOnlyForOneThatUsesReflection(String read, String outcome) throws Exception {
        String source = """
                @Knot(acceptFirstAnswer = true) static int fetched(String dir) throws Exception {
                    Path file = Path.of(dir, "quote");
                    return Integer.parseInt(%s);
                }
                @Knot static int value(int quote) { return quote * 2; }
                public static void main(String[] args) throws Exception { System.out.print(value(fetched(args[0]))); }
                """.formatted(read);
        quote(100);
        assertThat(cluster.run(program(source), dir)).isEqualTo("200");
        quote(200);

        assertThat(said(cluster.knotwork(
                        "run", program(source.replace("* 2", "* 3")).jar(), dir)))
                .contains(outcome);
    }

    @Test
    void aLocaleThatOnlyAnUnrelatedInitializerReadsSetsNoCallerApart() throws Exception {
        UserProgram desk = program("""
                static final class Kept { static final String COUNTRY = Locale.getDefault().getCountry(); }
                @Knot static String country() { return Kept.COUNTRY; }
                @Knot(acceptFirstAnswer = true) static String plain(String dir) throws IOException { return Files.readString(Path.of(dir, "quote")); }
                @Knot static String both(String dir) throws IOException { return country() + plain(dir); }
                public static void main(String[] args) throws IOException {
                    Locale.setDefault(Locale.of("en", args[1]));
                    System.out.print(both(args[0]));
                }
                """);
        quote(100);
        assertThat(cluster.run(desk, dir, "GB")).isEqualTo("GB100");
        quote(200);

        assertThat(cluster.run(desk, dir, "US")).isEqualTo("US100");
    }

    @Test
    void ofTwoBuildsThatMakeOneAtOnceTheLaterIsRefused() throws Exception {
        String slow = DESK.replace("return Integer", """
                if (Probe.delete(index.dir(), "slow")) {
                    mark(index.dir(), "begun");
                    while (!Files.exists(Path.of(index.dir(), "gate"))) work(50);
                }
                return Integer""");
        UserProgram other = program(slow + "record Sonia(String dir) implements Index {}");
        Files.createFile(dir.resolve("slow"));
        Command later = cluster.knotwork("run", other.jar(), dir);
        Snippets.awaitMarks(dir, "begun", 1);
        quote(100);
        assertThat(cluster.run(program(slow), dir)).isEqualTo("100 100");
        quote(200);
        Files.createFile(dir.resolve("gate"));

        assertThat(said(later)).contains("from another build");
        assertThat(said(cluster.knotwork("run", other.jar(), dir))).contains("Main.fixing", "from another build");
    }

    @Test
    void callsThatDifferedInANewlyListedCacheEachKeepTheirOwn() throws Exception {
        String source = """
                static final class Index { int uses; }
                @Knot(acceptFirstAnswer = true) static double fixing(Index index) { return Math.random(); }
                public static void main(String[] args) {
                    Index index = new Index();
                    while (index.uses++ < 2) System.out.println(fixing(index));
                }
                """;
        UserProgram listed =
                LastingAnswersTest.withResource(program(source), "META-INF/knotwork/caches", "Main$Index.uses\n");
        String first = cluster.run(program(source));

        assertThat(cluster.run(listed)).isEqualTo(first);
    }

    @Test
    void anOperatorCanLetEachBuildHaveItsOwn() throws Exception {
        String source = DESK.replace("fixing", "perBuild");
        quote(100);
        cluster.run(program(source), dir);
        quote(200);
        cluster.knotwork("drop", "--allow-new", "Main.perBuild").await().output();

        assertThat(cluster.run(program(source + "record Sonia(String dir) implements Index {}"), dir))
                .startsWith("200");
        assertThat(cluster.run(program(source), dir)).isEqualTo("100 100");
    }

    @Test
    void diffKnowsThatOneOutlastsAListOfCaches() throws Exception {
        UserProgram listed =
                LastingAnswersTest.withResource(program(DESK), "META-INF/knotwork/caches", "org.Curve.loaded\n");

        assertThat(said(cluster.knotwork("diff", program(DESK).jar(), listed.jar())))
                .contains("Main.fixing(Index)  keeps");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "none"                                       | [100 none, 100 none] 100 none
            country()                                    | [200 US, 200 US] 200 US
            first()                                      | [200 US, 200 US] 200 US
            Knotwork.map(upTo(2), _ -> country()).get(1) | [200 US, 200 US] 200 US
            ordinary("")                                 | drop --allow-new Main.price
            Kept.COUNTRY                                 | drop --allow-new Main.price
            cached()                                     | drop --allow-new Main.price
            """)
    void aCallerInAnotherLocaleGetsItsOwnOnlyIfTheCallReadsThat(String read, String outcome) throws Exception {
        UserProgram desk = localized("price", read);
        quote(100);
        cluster.run(desk, dir, "GB");
        quote(200);

        assertThat(said(cluster.knotwork("run", desk.jar(), dir, "US"))).contains(outcome);
        assertThat(cluster.run(desk, dir, "GB")).doesNotContain("200");
    }

    @Test
    void anOperatorCanLetEachLocaleHaveItsOwn() throws Exception {
        UserProgram desk = localized("allowed", "Kept.COUNTRY");
        quote(100);
        cluster.run(desk, dir, "GB");
        quote(200);
        cluster.knotwork("drop", "--allow-new", "Main.allowed").await().output();

        assertThat(cluster.run(desk, dir, "US")).endsWith("200 US");
        assertThat(cluster.run(desk, dir, "GB")).endsWith("100 GB");
    }

    @Test
    void oneIsNotBoundToItsCallersFolderOrCores() throws Exception {
        UserProgram desk = program("""
                @Knot(acceptFirstAnswer = true) static String price(String dir) throws IOException {
                    Path folder = Path.of(System.getProperty("user.dir")).resolve(dir);
                    return Runtime.getRuntime().availableProcessors() > 0 ? Files.readString(folder.resolve("quote")) : "";
                }
                public static void main(String[] args) throws IOException { System.out.print(price(args[0])); }
                """);
        quote(100);
        cluster.run(desk, dir);
        quote(200);

        String flags = "-XX:ActiveProcessorCount=3 -Duser.dir=" + dir;
        assertThat(WrongAnswers.withFlags(cluster, flags, "run", desk.jar().toAbsolutePath(), dir)
                        .await()
                        .output())
                .isEqualTo("100");
    }

    @Test
    void aVariableThatOnlyTheWorkerHasIsNotKept() throws Exception {
        UserProgram desk = program("""
                static final class Desk {
                    private String home;
                    String home() { if (home == null) home = String.valueOf(System.getenv("HOME")); return home; }
                }
                static final Desk DESK = new Desk();
                @Cache static final Map<String, String> KNOWN = new java.util.concurrent.ConcurrentHashMap<>();

                @Knot(acceptFirstAnswer = true) static String lazy() { return DESK.home(); }
                @Knot(acceptFirstAnswer = true) static String cached() { return KNOWN.computeIfAbsent("HOME", name -> System.getenv(name)); }
                @Knot(acceptFirstAnswer = true) static String plain() { return System.getenv("HOME"); }

                public static void main(String[] args) {
                    for (Supplier<String> call : List.<Supplier<String>>of(Main::lazy, Main::cached, Main::plain)) {
                        try { System.out.println(call.get()); } catch (KnotworkException e) { System.out.println("refused"); }
                    }
                }
                """);

        try (Command run =
                Command.start(cluster.environment(), "env", "-u", "HOME", Jvm.commandNamed("run"), desk.jar())) {
            assertThat(run.await().output().lines()).containsExactly("refused", "refused", System.getenv("HOME"));
        }
    }

    private static UserProgram localized(String name, String read) throws Exception {
        return program("""
                static String country() { return Locale.getDefault().getCountry(); }
                static final class Kept { static final String COUNTRY = country(); }
                @Cache static String known;
                static String cached() { return known == null ? known = country() : known; }

                @Knot static String ordinary(String dir) { return %3$s; }
                @Knot(acceptFirstAnswer = true) static String first() { return country(); }

                @Knot(acceptFirstAnswer = true) static String %1$s(String dir, int number) {
                    try { return Files.readString(Path.of(dir, "quote")) + " " + %2$s; }
                    catch (IOException e) { throw new UncheckedIOException(e); }
                }

                public static void main(String[] args) {
                    String dir = args[0];
                    Locale.setDefault(Locale.of("en", args[1]));
                    ordinary(dir);
                    System.out.print(Knotwork.map(upTo(2), i -> %1$s(dir, i)) + " " + %1$s(dir, 2));
                }
                """.formatted(name, read, read.equals("cached()") ? read : "country()"));
    }

    private void quote(int price) throws Exception {
        Files.writeString(dir.resolve("quote"), "" + price);
    }

    private static String said(Command command) throws Exception {
        Command.Result result = command.await();
        return result.status() == 0 ? result.out() : result.err();
    }
}
