package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.marks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Open bugs in which a function sees another machine than its caller's. */
class KnownInputBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("4.7")
    void aResultFollowsWhatCreatingAFileReturns() throws Exception {
        String printed = cluster.run(program("""
                @Knot static boolean claim(String dir) throws IOException { return new File(dir, "job").createNewFile(); }

                public static void main(String[] args) throws IOException {
                    System.out.print(claim(args[0]) + " " + claim(args[0]));
                }
                """), dir);

        shows(() -> assertThat(printed).isEqualTo("true false"));
    }

    @Test
    @KnownBug(value = "early-call-writes-file", sometimes = true)
    void aLibraryWritesNoFileBeforeItsTurn() throws Exception {
        String printed = cluster.run(program(Snippets.signals(), """
                @Knot static int validate(String dir) { work(5000); throw new IllegalArgumentException(); }

                @Knot static int publish(String dir) { signals.Signals.give(dir + "/report"); return 1; }

                public static void main(String[] args) {
                    try {
                        System.out.print(validate(args[0]) + publish(args[0]));
                    } catch (IllegalArgumentException e) {
                        System.out.print(new File(args[0], "report").exists());
                    }
                }
                """), dir);

        shows(() -> assertThat(printed).isEqualTo("false"));
    }

    @Test
    @KnownBug("file-questions-refused")
    void aCallMayAskAboutAnyNumberOfFiles() throws Exception {
        String printed = cluster.run(program("""
                @Knot static long found(String dir) {
                    return new Random(1).longs(12_000).filter(id -> new File(dir, "" + id).exists()).count();
                }

                public static void main(String[] args) {
                    try { System.out.print(found(args[0])); } catch (KnotworkException e) { System.out.print("refused"); }
                }
                """), dir);

        shows(() -> assertThat(printed).isEqualTo("0"));
    }

    @Test
    @KnownBug("detached-first-answer")
    void aDetachedCallGoesOnPastAFirstAnswerWhoseCalleeAsksAboutAFile() throws Exception {
        UserProgram program = program("""
                @Knot static boolean hasOverride() { return new File("override.csv").exists(); }

                @Knot(acceptFirstAnswer = true) static boolean history(String dir) {
                    mark(dir, "begun");
                    while (!new File(dir, "gone").exists()) work(20);
                    return hasOverride();
                }

                @Knot static boolean night(String dir) { boolean has = history(dir); mark(dir, "ended"); return has; }

                public static void main(String[] args) { night(args[0]); }
                """);
        Command run = cluster.knotwork("run", "--detach", program.jar(), dir);
        awaitMarks(dir, "begun", 1);
        run.process().toHandle().destroy();
        run.await();
        Files.createFile(dir.resolve("gone"));

        shows(() -> await().atMost(Duration.ofSeconds(10)).until(() -> marks(dir, "ended") > 0));
    }

    @Test
    @KnownBug(value = "item-reads-file-early", sometimes = true)
    void anItemFindsTheFileThatAnEarlierItemsCallWrote() throws Exception {
        UserProgram program = program("""
                @Knot static String export(String dir, int day) { work(1000); mark(dir, "day" + day); return ""; }

                public static void main(String[] args) {
                    String dir = args[0];
                    System.out.print(Knotwork.map(upTo(3), day -> new File(dir, "day" + (day - 1)).exists() + export(dir, day)));
                }
                """);

        String printed = cluster.run(program, dir);

        shows(() -> assertThat(printed).isEqualTo("[false, true, true]"));
    }

    @Test
    @KnownBug(value = "fork-open-file", sometimes = true)
    void aStreamThatWasOpenBeforeAForkHasWhatTheForkWrote() throws Exception {
        UserProgram program = program("""
                @Knot static int fill(String file) {
                    work(1000);
                    try { Files.write(Path.of(file), new byte[] {7}); } catch (IOException e) { throw new UncheckedIOException(e); }
                    return 0;
                }

                public static void main(String[] args) throws IOException {
                    try (var in = new FileInputStream(args[0])) {
                        Fork<Integer> fork = Knotwork.fork(() -> fill(args[0]));
                        System.out.print(in.read() + fork.join());
                    }
                }
                """);

        String printed = cluster.run(program, Files.createFile(dir.resolve("report")));

        shows(() -> assertThat(printed).isEqualTo("7"));
    }
}
