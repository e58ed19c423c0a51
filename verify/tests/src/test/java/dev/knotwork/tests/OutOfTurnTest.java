package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** Work that is ahead of its turn takes no new first answer from the outside. */
class OutOfTurnTest extends OnSharedCluster {
    /** The second item's attempt is over, one way or the other, before the first throws. */
    private static final String READS = """
            @Knot(acceptFirstAnswer = true) static long size(String dir, String name) {
                try { return new File(dir, name).length(); } finally { mark(dir, name + "-tried"); }
            }
            @Knot static long checked(String dir, String name, int i) {
                if (i > 0) return size(dir, name);
                while (!Probe.exists(dir, name + "-tried")) work(10);
                throw new IllegalArgumentException();
            }
            """;

    private static final String DAYS = """
            @Knot(acceptFirstAnswer = true) static long size(String dir, int i) { return new File(dir, "day" + i).length(); }
            static void begin(String dir) {
                mark(dir, "begun");
                while (!Probe.exists(dir, "gone")) work(10);
            }
            @Knot static int day(String dir, int i) { begin(dir); mark(dir, "ended" + size(dir, i)); return i; }
            """;

    private static UserProgram reports() throws IOException {
        return UserProgram.ofSource("reports.Reports", """
                package reports;
                import java.io.*;

                public class Reports {
                    public static int write(String file) {
                        try { new FileOutputStream(file).close(); } catch (IOException e) { throw new UncheckedIOException(e); }
                        return 1;
                    }
                }""");
    }

    @Test
    void noFirstAnswerIsTakenPastAnItemThatThrows() throws Exception {
        UserProgram program = program(READS + """
                static long night(String dir, String name) {
                    try {
                        return Knotwork.map(upTo(2), i -> checked(dir, name, i)).size();
                    } catch (IllegalArgumentException e) {
                        mark(dir, name);
                        return size(dir, name);
                    }
                }
                @Knot static long ordinary(String dir) { return night(dir, "b"); }
                @Knot(acceptFirstAnswer = true) static long first(String dir) { return night(dir, "c"); }
                public static void main(String[] args) {
                    System.out.print(List.of(night(args[0], "a"), ordinary(args[0]), first(args[0])));
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("[1, 1, 1]");
    }

    @Test
    void norIsOneInAMapOfPythons() throws Exception {
        String printed = Snippets.python(cluster, program(READS), """
                dir = "%s"
                try:
                    model.map("Main.checked", [dir] * 2, ["a"] * 2, [0, 1])
                except knotwork.CallError:
                    with open(dir + "/a", "w") as file:
                        file.write("x")
                print(model.map("Main.size", [dir] * 4, list("bcda")))
                """.formatted(dir));

        assertThat(printed).isEqualTo("[0, 0, 0, 1]");
    }

    @Test
    void itemsThatShareANewFirstAnswerAreParallelOnceItIsSaved() throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static long size(String dir, String name) { return new File(dir, name).length(); }
                @Knot static int meet(String dir, String name, int i) {
                    mark(dir, name + (size(dir, name) + i));
                    while (i == 2 && !Probe.exists(dir, name + 3)) work(10);
                    return i;
                }
                static int night(String dir, String name) { return sum(Knotwork.map(upTo(4), i -> meet(dir, name, i))); }
                @Knot static int nested(String dir) { return night(dir, "b"); }
                public static void main(String[] args) { System.out.print(night(args[0], "a") + " " + nested(args[0])); }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("6 6");
    }

    @Test
    void anAcceptedCallTakesItsFirstAnswerOnceItsClientHasGone() throws Exception {
        UserProgram program = program(DAYS + """
                public static void main(String[] args) { Knotwork.map(upTo(2), i -> day(args[0], i)); }
                """);
        Command run = cluster.knotwork("run", "--detach", program.jar(), dir);
        Snippets.awaitMarks(dir, "begun", 2);
        run.process().toHandle().destroy();
        run.await();

        Files.createFile(dir.resolve("gone"));

        Snippets.awaitMarks(dir, "ended0", 2);
    }

    @Test
    void aStoppedCallIsNotRepeatedWhileItsClientMayComeBack() throws Exception {
        UserProgram program = program(DAYS + """
                public static void main(String[] args) { Knotwork.map(upTo(2), i -> day(args[0], i)); }
                """);

        killClient(program);

        Snippets.awaitMarks(dir, "ended0", 2);
        assertThat(Snippets.marks(dir, "begun")).isLessThan(10);
    }

    @Test
    void noFirstAnswerIsTakenPastAnItemThatThrowsOnceItsClientHasGone() throws Exception {
        UserProgram program = program(DAYS + """
                @Knot static int checked(String dir, int i) {
                    if (i > 0) return day(dir, i);
                    begin(dir);
                    throw new IllegalArgumentException();
                }
                public static void main(String[] args) { Knotwork.map(upTo(2), i -> checked(args[0], i)); }
                """);

        killClient(program);

        cluster.awaitStatus(
                status -> status.runs().stream().noneMatch(run -> run.state().isOpen()));
        assertThat(dir.resolve("ended0")).doesNotExist();
    }

    @Test
    void aMapOfFirstAnswersGoesOnInOrderWithoutItsClient() throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static int export(String dir, int i) {
                    new File(dir, "day" + i).length();
                    save(dir, "last", i);
                    mark(dir, "begun");
                    while (i == 2 && !Probe.exists(dir, "gone")) work(10);
                    if (i == 5) throw new IllegalStateException();
                    return i;
                }
                public static void main(String[] args) {
                    String dir = "%s";
                    try (Cluster cluster = Cluster.connect()) { cluster.map(upTo(8), i -> export(dir, i)); }
                }
                """.formatted(dir));

        try (Command client = Snippets.client(cluster, program)) {
            Snippets.awaitMarks(dir, "begun", 3);
            client.process().toHandle().destroyForcibly();
            cluster.awaitStatus(
                    status -> status.runs().stream().noneMatch(each -> each.state() == Status.State.RUNNING));
        }
        Files.createFile(dir.resolve("gone"));

        cluster.awaitStatus(
                status -> status.runs().stream().noneMatch(run -> run.state().isOpen()));
        assertThat(dir.resolve("last")).hasContent("5");
    }

    private void killClient(UserProgram program) throws Exception {
        Command run = cluster.knotwork("run", program.jar(), dir);
        Snippets.awaitMarks(dir, "begun", 2);
        run.process().toHandle().destroyForcibly();
        cluster.awaitStatus(status -> status.runs().stream().noneMatch(each -> each.state() == Status.State.RUNNING));
        Files.createFile(dir.resolve("gone"));
    }

    @Test
    void stoppedCallsThatUseACacheDoNotEachCostACopyOfTheProgram() throws Exception {
        UserProgram program = program("""
                static final String DIR = "%s";
                @Cache static final Map<String, Integer> TABLES = new ConcurrentHashMap<>();
                @Knot(acceptFirstAnswer = true) static long size(int i) { return new File(DIR, "day" + i).length(); }
                @Knot static int day(int i) {
                    return TABLES.computeIfAbsent("", _ -> { mark(DIR, "loaded"); return 1; }) + (int) size(i);
                }
                public static void main(String[] args) {
                    try (Cluster cluster = Cluster.connect()) { System.out.print(sum(cluster.map(upTo(200), i -> day(i)))); }
                }
                """.formatted(dir));

        assertThat(Snippets.client(cluster, program).await().output()).isEqualTo("200");
        assertThat(Snippets.marks(dir, "loaded")).isLessThan(200);
    }

    @Test
    void aLibraryWritesNoFileOnAThreadOrInAnInitializer() throws Exception {
        UserProgram program = program(reports(), """
                static final String DIR = "%s";
                static class Report { static final int PAGES = reports.Reports.write(DIR + "/1"); }
                @Knot static int step(int i) {
                    if (i == 1) return Report.PAGES;
                    return CompletableFuture.supplyAsync(() -> reports.Reports.write(DIR + "/2"), task -> new Thread(task).start()).join();
                }
                public static void main(String[] args) {
                    for (int i = 1; i <= 2; i++) {
                        try { step(i); } catch (KnotworkException e) { System.out.println(e.getMessage()); }
                    }
                }
                """.formatted(dir));

        assertThat(cluster.run(program))
                .contains("/1 in a class initializer", "/2 on another thread", "If reports.Reports only keeps a log");
        assertThat(dir.toFile().list()).doesNotContain("1", "2");
    }

    @Test
    void mainIsRefusedAForkInWhichOnlyALibraryWritesAFile() throws Exception {
        UserProgram program = program(reports(), """
                @Knot static int publish(String file) { return reports.Reports.write(file); }
                public static void main(String[] args) { Knotwork.fork(() -> publish(args[0])).join(); }
                """);

        Command run = cluster.knotwork("run", program.jar(), dir.resolve("report"));

        assertThat(run.await().toString()).contains("Return the data, and write it in main");
        assertThat(dir.resolve("report")).doesNotExist();
    }
}
