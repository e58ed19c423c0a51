package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.marks;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.cli.local.Jvm;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.SubmittedRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code submit}, {@code fetch} and {@code delete}, with real processes that are killed and frozen. */
class SubmitTest {
    private static TestCluster cluster;
    private static UserProgram program;

    @TempDir
    Path dir;

    @TempDir
    Path signs;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--coordinators=1", "--workers=2", "--slots=2");
        program = Snippets.program(Snippets.signals(), """
                @Knot static String shout(String signs, String text) { mark(signs, "called"); return text + "!"; }

                public static void main(String[] args) throws IOException {
                    String seen = new TreeSet<>(List.of(new File(".").list())).toString();
                    String answer = shout(args[0], Files.readString(Path.of(args[1])));
                    save(Files.createDirectories(Path.of("out/deep")).toString(), "answer", answer);
                    Files.createSymbolicLink(Path.of("link"), Path.of(args[0]));
                    save(args[0], "folder", Path.of("").toAbsolutePath());
                    long attempt = new File(args[0], "started").length() + 1;
                    mark(args[0], "started");
                    while (!signals.Signals.isGiven(args[0] + "/gate" + attempt)) work(20);
                    System.out.println(attempt + " " + seen);
                    System.err.println(TimeZone.getDefault().getID() + " " + Locale.getDefault());
                    System.exit(7);
                }
                """);
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aRunAndWhatItLeavesOutlastRestartsAndForgetting() throws Exception {
        String run = submitProgram();
        awaitMarks(signs, "started", 1);
        cluster.killAll();
        Files.createFile(signs.resolve("gate2"));
        cluster.restart();
        awaitRun(run, submitted -> submitted.run().state() == Status.State.FAILED);
        cluster.knotwork("forget", "--older-than=0s").await().output();

        Command.Result fetched = fetch(run);

        assertThat(fetched.status()).isEqualTo(7);
        assertThat(fetched.out()).isEqualTo("2 [in.txt]\n");
        assertThat(fetched.err()).isEqualTo("Asia/Tokyo de_CH\nknotwork: link is a link, so it was not kept.\n");
        assertThat(dir.resolve("got").toFile().list()).containsExactly("out");
        assertThat(dir.resolve("got/out/deep/answer")).hasContent("hello!");
        assertThat(marks(signs, "called")).isOne();
        cluster.knotwork("delete", run).await().output();
        assertThat(fetch(run).err()).contains("has been deleted");
    }

    @Test
    void anAttemptWhoseWorkerThawsIsEndedAndLeavesNothing() throws Exception {
        String run = submitProgram();
        awaitMarks(signs, "started", 1);
        Path firstFolder = Path.of(Files.readString(signs.resolve("folder")));
        String worker = awaitRun(run, _ -> true).worker();
        cluster.pause(worker);
        Files.createFile(signs.resolve("gate1"));
        awaitMarks(signs, "started", 2);

        cluster.resume(worker);
        await().atMost(Command.LIMIT).until(() -> !Files.exists(firstFolder));
        Files.createFile(signs.resolve("gate2"));

        assertThat(fetch(run).out()).isEqualTo("2 [in.txt]\n");
    }

    @Test
    void theStressRunSurvivesTheLossOfTheWorkerThatRunsItsMain() throws Exception {
        String run = submit(
                "stress", "--portfolios=20", "--scenarios=4", "--cost=2000", "--sleep", "--json", "--csv=all.csv");
        cluster.kill(awaitRun(run, submitted -> submitted.run().accepted() > 0).worker());
        cluster.restart();

        assertThat(fetch(run).json().get("correct").asBoolean()).isTrue();
        assertThat(Files.readAllLines(dir.resolve("got/all.csv"))).hasSize(81);
    }

    @Test
    void allThatMainAndItsChildrenLeaveIsKeptOrNamed() throws Exception {
        UserProgram job = Snippets.program(Snippets.signals(), """
                public static void main(String[] args) throws IOException {
                    System.out.println(Integer.getInteger("shock"));
                    Files.writeString(Path.of("/dev/stdout"), "table ");
                    Files.writeString(Path.of("../beside"), "x");
                    new ProcessBuilder("sh", "-c", "while kill -0 $0 2>/dev/null; do sleep 0.1; done; sleep 1; echo late | tee report",
                            "" + ProcessHandle.current().pid()).inheritIO().start();
                }
                """);

        Command.Result fetched = fetch(submit("--property=shock=25", job.jar()));

        assertThat(fetched.out()).isEqualTo("25\ntable late\n");
        assertThat(dir.resolve("got/report")).hasContent("late");
        assertThat(fetched.err()).contains("../beside was written outside");
        assertThat(fetched.status()).isOne();
    }

    @Test
    void aCancelEndsADescendantThatHasLeftItsSessionAndItsParent() throws Exception {
        UserProgram job = Snippets.program(Snippets.signals(), """
                public static void main(String[] args) throws Exception {
                    Process shell = new ProcessBuilder("sh", "-c", "setsid sleep 600 >/dev/null & echo $!").start();
                    save(args[0], "pid", shell.inputReader().readLine());
                    shell.waitFor();
                    mark(args[0], "started");
                    Thread.sleep(600_000);
                }
                """);
        String run = submit(job.jar(), signs);
        awaitMarks(signs, "started", 1);
        ProcessHandle tool = ProcessHandle.of(Long.parseLong(Files.readString(signs.resolve("pid"))))
                .orElseThrow();

        cluster.knotwork("cancel", run).await().output();

        await().atMost(Command.LIMIT).until(() -> !tool.isAlive());
    }

    @Test
    void theFoldersAboveAnInputKeepTheirModes() throws Exception {
        Files.createFile(Files.createDirectories(dir.resolve("a/b")).resolve("in"));
        Files.setPosixFilePermissions(dir.resolve("a"), PosixFilePermissions.fromString("rwx------"));
        UserProgram asker = Snippets.program("""
                public static void main(String[] args) throws IOException {
                    System.out.print(java.nio.file.attribute.PosixFilePermissions.toString(Files.getPosixFilePermissions(Path.of("a"))));
                }
                """);

        assertThat(fetch(submit(asker.jar(), "a/b/in")).output()).isEqualTo("rwx------");
    }

    @Test
    void aPrivateFolderAboveAnOutputStaysPrivate() throws Exception {
        Files.setPosixFilePermissions(
                Files.createDirectory(dir.resolve("own")), PosixFilePermissions.fromString("rwx------"));
        UserProgram writer = Snippets.program("""
                public static void main(String[] args) throws IOException { Files.writeString(Path.of(args[0]), "x"); }
                """);
        fetch(submit(writer.jar(), "own/out")).output();

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dir.resolve("got/own"))))
                .isEqualTo("rwx------");
    }

    @Test
    void aWriteIntoAFolderOfTheClassPathFailsTheRun() throws Exception {
        UserProgram writer = Snippets.program("""
                public static void main(String[] args) throws Exception {
                    Path ledger = Path.of(Main.class.getResource("/ledger.csv").toURI());
                    System.out.print(Files.readString(ledger) + List.of(ledger.getParent().toFile().list()));
                    if (args.length > 0) Files.writeString(ledger, "more");
                }
                """).withClassPath("data/ notes.txt");
        Files.writeString(writer.jar().resolveSibling("notes.txt"), "no jar");
        Files.writeString(
                Files.createDirectory(writer.jar().resolveSibling("data")).resolve("ledger.csv"), "row");

        assertThat(fetch(submit(writer.jar())).output()).isEqualTo("row[ledger.csv]");
        Command.Result written = fetch(submit(writer.jar(), "write"));
        assertThat(written.status()).isNotZero();
        assertThat(written.err()).contains("ledger.csv was written outside");
    }

    private String submitProgram() throws Exception {
        Path input = Files.writeString(dir.resolve("in.txt"), "hello");
        String run = submit(program.jar(), signs, "in.txt");
        Files.delete(input);
        return run;
    }

    private String submit(Object... arguments) throws Exception {
        List<String> command = new ArrayList<>(Jvm.commandNamed("submit"));
        command.addAll(1, List.of("-Duser.language=de", "-Duser.country=CH"));
        return Command.start(cluster.environment(), "env", "-C", dir, "TZ=Asia/Tokyo", command, arguments)
                .await()
                .output()
                .strip();
    }

    private Command.Result fetch(String run) throws Exception {
        return cluster.knotwork("fetch", "--dir", dir.resolve("got"), run).await();
    }

    private static SubmittedRun awaitRun(String run, Predicate<SubmittedRun> condition) {
        return await().atMost(Command.LIMIT)
                .until(
                        () -> cluster.query(SubmittedRun.Fetched.class, SubmittedRun.FETCH, run)
                                .submitted(),
                        condition);
    }
}
