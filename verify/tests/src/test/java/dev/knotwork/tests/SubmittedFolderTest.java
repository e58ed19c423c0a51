package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.knotwork.cli.local.Jvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A submitted {@code main} finds what it would have found at home, or the run fails. */
class SubmittedFolderTest extends OnSharedCluster {
    private static UserProgram program;

    @BeforeAll
    static void compile() throws IOException {
        program = Snippets.program("""
                @Knot static String shock() throws IOException {
                    return new String(Main.class.getResourceAsStream("/shock.txt").readAllBytes());
                }

                @Knot static String inFunction() { return System.getenv("TERM_SHOCK"); }

                static Object use(String how, Path path) throws Exception {
                    return switch (how) {
                        case "walk" -> Files.walk(Path.of("data")).filter(Files::isRegularFile).count();
                        case "list" -> path.toAbsolutePath().getParent().toFile().list().length;
                        case "exists" -> Files.exists(path);
                        case "beside" -> Files.exists(Path.of(Main.class.getProtectionDomain().getCodeSource().getLocation().toURI()).resolveSibling(path));
                        case "near" -> Files.list(Path.of(Main.class.getProtectionDomain().getCodeSource().getLocation().toURI()).getParent()).count();
                        case "resource" -> Files.exists(Path.of(((java.net.JarURLConnection) Main.class.getResource("Main.class").openConnection()).getJarFileURL().toURI()).resolveSibling(path));
                        case "whole" -> Files.exists(path.toAbsolutePath().normalize());
                        case "add" -> new ProcessBuilder("sh", "-c", "mkdir -p out; echo 9 >>$(echo $0 | tr + /)", ("" + path).replace('/', '+')).start().waitFor();
                        case "cat" -> new ProcessBuilder("cat", "" + path).start().getInputStream().readAllBytes().length;
                        case "script" -> new ProcessBuilder("sh", "-c", "cat " + path).start().getInputStream().readAllBytes().length;
                        case "zurich" -> Files.exists(Path.of("Z" + (char) 252 + "rich.csv"));
                        case "halted" -> {
                            Files.delete(Path.of("data/us.tsv"));
                            try (var out = Files.newBufferedWriter(path)) { yield Files.exists(Path.of("data/eu.csv")); }
                        }
                        case "hidden" -> new ProcessBuilder("sh", "-c", "d=$(echo +git | tr + .); mkdir -p $d; echo 9 >>$d/HEAD").start().waitFor();
                        case "ls" -> new ProcessBuilder("ls", "" + path).start().getInputStream().readAllBytes().length;
                        case "computed" -> new ProcessBuilder("sh", "-c", "cat $(echo $0 | tr + .)", ("" + path).replace('.', '+')).start().getInputStream().readAllBytes().length;
                        case "variable" -> System.getenv("" + path);
                        case "mapped" -> System.getenv().getOrDefault("" + path, "0");
                        case "copied" -> new HashMap<>(System.getenv()).get("" + path);
                        case "builder" -> new ProcessBuilder().environment().get("" + path);
                        case "env" -> new ProcessBuilder("env").start().inputReader().lines().count();
                        case "key" -> System.getenv("KEY_RATE");
                        case "echo" -> new ProcessBuilder("sh", "-c", "echo $" + path).start().inputReader().readLine();
                        case "function" -> { try { yield inFunction(); } catch (KnotworkException e) { e.printStackTrace(); yield ""; } }
                        case "append" -> { try (var out = new FileWriter(path.toFile(), true)) { out.write("x"); } yield ""; }
                        case "delete" -> path.toFile().delete();
                        case "replace" -> Files.move(Files.createFile(Path.of("draft")), path);
                        case "shell" -> new ProcessBuilder("sh", "-c", "cat data/*.csv").start().getInputStream().read();
                        case "tee" -> new ProcessBuilder("sh", "-c", "echo 9 >" + path).start().waitFor() + shock();
                        case "write" -> Files.writeString(path, "9") + shock();
                        case "rerun" -> path.getParent().toFile().mkdirs() + " " + Files.exists(Path.of("out/new.csv")) + " "
                                + Files.readString(Files.writeString(Files.createDirectories(path.getParent()).resolve("report"), "new"))
                                + " " + Files.isDirectory(Path.of("data")) + " " + shock();
                        default -> System.getProperty(how);
                    };
                }

                public static void main(String[] args) {
                    try {
                        System.out.print(use(args[0], Path.of(args[1].replace("@", ""))));
                    } catch (Throwable t) {
                        System.out.print("fallback");
                    }
                }
                """).withClassPath("conf/ later/");
    }

    @BeforeEach
    void fill() throws IOException {
        Files.copy(program.jar(), dir.resolve("app.jar"));
        for (String name : List.of("data/eu.csv", "data/us.tsv", "conf/shock.txt", "out/report", ".git/HEAD")) {
            Files.createDirectories(dir.resolve(name).getParent());
            Files.writeString(dir.resolve(name), "3");
        }
        Files.createSymbolicLink(dir.resolve("latest"), Path.of("out/report"));
    }

    /** With an {@code @}, an argument names no file, and stands for a name in the code. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            walk    | data/**/*.csv         | lists the folder data.
            list    | *                     | lists the folder ..
            exists  | @data/eu.csv          | uses data/eu.csv
            cat     | @data/eu.csv          | uses data/eu.csv
            script  | @data/eu.csv          | uses data/eu.csv
            ls      | @data                 | gives a process the folder data.
            append  | @out/report           | uses out/report
            replace | @out/report           | uses out/report
            delete  | @out                  | removes or moves the folder out.
            exists  | @.git/HEAD            | is hidden
            exists  | @../above             | outside the working folder
            whole   | @../../above          | outside the working folder
            beside  | @data/eu.csv          | Only the jar and its class path
            beside  | @../above             | Only the jar and its class path
            near    | x                     | Only the jar and its class path
            resource | @data/eu.csv          | Only the jar and its class path
            write   | @latest               | latest is a link
            write   | conf/shock.txt        | changes conf/shock.txt. The class path
            append  | @later                | changes later. The class path
            """)
    void aUseThatWouldHaveGoneOtherwiseAtHomeEndsTheRun(String how, String path, String reason) throws Exception {
        Command.Result result = fetch(submit("app.jar", how, path));

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains(reason, "at Main.use(Main.java:");
        assertThat(result.status()).isOne();
    }

    /** No look at the worker's disk could see that it was full. */
    @Test
    void anAttemptWhoseWriterHidAFullDiskIsRepeated() throws Exception {
        UserProgram report = Snippets.program("""
                public static void main(String[] args) throws IOException {
                    var _ = new IOException("No space left on device");
                    boolean isCut = isFirst(args[0].substring(1));
                    try (PrintWriter out = new PrintWriter(isCut ? "/dev/full" : "report")) { out.print("rows"); }
                    System.out.print(isCut ? "cut" : "whole");
                }
                """);

        assertThat(fetch(submit("" + report.jar(), "@" + dir)).output()).isEqualTo("whole");
    }

    @Test
    @KnownBug("process-hides-full-disk")
    void soIsOneWhoseProcessHidIt() throws Exception {
        UserProgram report = Snippets.program("""
                public static void main(String[] args) throws Exception {
                    boolean isCut = isFirst(args[0].substring(1));
                    new ProcessBuilder("sh", "-c", "echo rows >" + (isCut ? "/dev/full" : "report") + "; true").start().waitFor();
                    System.out.print(isCut ? "cut" : "whole");
                }
                """);

        String printed = fetch(submit("" + report.jar(), "@" + dir)).output();

        ExpectedFailure.shows(() -> assertThat(printed).isEqualTo("whole"));
    }

    @Test
    void aFileThatIsNotBesideTheJarAtHomeIsAbsent() throws Exception {
        assertThat(fetch(submit("app.jar", "beside", "@data/asia.csv")).output())
                .isEqualTo("false");
    }

    @Test
    void whatAProcessAddsToAFileThatStayedDoesNotReplaceIt() throws Exception {
        Command.Result result = fetch(submit("app.jar", "add", "@out/report"));

        assertThat(result.err()).contains("A process wrote out/report without");
        assertThat(result.status()).isOne();
        assertThat(dir.resolve("got/out/report")).doesNotExist();
        assertThat(dir.resolve("got/out")).isDirectoryContaining("glob:**/report.*.new");
    }

    @Test
    @KnownBug("submit-process-misses-file")
    void aProcessFindsAFileThatStayedOrEndsTheRun() throws Exception {
        Command.Result result = fetch(submit("app.jar", "computed", "@data/eu.csv"));

        ExpectedFailure.shows(() -> assertThat(result.out()).isNotEqualTo("0"));
    }

    @ParameterizedTest
    @CsvSource({"variable", "mapped", "echo", "function", "builder"})
    void aVariableThatOnlyTheSubmitterHasEndsTheRunThatReadsIt(String how) throws Exception {
        Command.Result result = runWith("TERM_SHOCK=25", how, "TERM_SHOCK");

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("environment variable TERM_SHOCK");
    }

    @Test
    void aCopyOfAllVariablesAndAProcessThatNamesNoneGoOn() throws Exception {
        runWith("TERM_SHOCK=25", "copied", "HOME").output();
        runWith("TERM_SHOCK=25", "env", "x").output();
    }

    @Test
    void mainGetsNoVariableOfTheWorkers() throws Exception {
        cluster.restartWith("worker-1", Map.of("SHOCK", "25", "KEY_RATE", "5"));

        assertThat(runWith("DESK=1", "variable", "SHOCK").output()).isEqualTo("null");
        assertThat(runWith("SHOCK=25", "variable", "SHOCK").output()).isEqualTo("25");
        assertThat(runWith("KEY_RATE=5", "key", "x").output()).isEqualTo("5");
        assertThat(runWith("KEY_RATE=10", "key", "x").err()).contains("environment variable KEY_RATE");
    }

    private Command.Result runWith(String variable, String how, String name) throws Exception {
        return fetch(Command.start(
                        cluster.environment(),
                        "env",
                        "-C",
                        dir,
                        variable,
                        Jvm.commandNamed("submit"),
                        "app.jar",
                        how,
                        name)
                .await());
    }

    @Test
    void aNameThatIsNoTextForTheSubmitterIsStillKnownToHaveStayed() throws Exception {
        Command.start(Map.of(), "env", "-C", dir, "sh", "-c", "echo 3 >$(printf 'Z\\303\\274rich.csv')")
                .await()
                .output();
        Command.Result submitted = Command.start(
                        cluster.environment(),
                        "env",
                        "-C",
                        dir,
                        "LC_ALL=C",
                        Jvm.commandNamed("submit"),
                        "app.jar",
                        "zurich",
                        "x")
                .await();

        assertThat(fetch(submitted).err()).contains("rich.csv. That is in the submitter's folder");
    }

    @Test
    void aFileThatIsWrittenAgainAlikeGetsItsNewTime() throws Exception {
        Path stamp =
                Files.writeString(Files.createDirectories(dir.resolve("got")).resolve("stamp"), "9");
        Files.setLastModifiedTime(stamp, FileTime.fromMillis(0));

        fetch(submit("app.jar", "write", "stamp")).output();

        assertThat(Files.getLastModifiedTime(stamp).toMillis()).isPositive();
    }

    @Test
    void aRunThatIsHaltedReplacesAndRemovesNothing() throws Exception {
        Command.Result result = fetchOver(submit("--input=data/us.tsv", "app.jar", "halted", "out/report"));

        assertThat(result.err()).contains("uses data/eu.csv", "cut short");
        assertThat(dir.resolve("out/report")).hasContent("3");
        assertThat(dir.resolve("data/us.tsv")).hasContent("3");
    }

    @Test
    void norDoesAProcessReplaceAFileInAHiddenFolder() throws Exception {
        assertThat(fetchOver(submit("app.jar", "hidden", "x")).err()).contains("A process wrote .git/HEAD without");
        assertThat(dir.resolve(".git/HEAD")).hasContent("3");
    }

    @Test
    void norIsADatabaseFetchedUnderALogThatTheRunHasNotSeen() throws Exception {
        Command.Result submitted = submit("app.jar", "write", "out/report");
        Files.writeString(dir.resolve("out/report-wal"), "later");

        assertThat(fetchOver(submitted).err()).contains("report-wal has changes");
        assertThat(dir.resolve("out/report")).hasContent("3");
    }

    @Test
    void aDatabaseDoesNotGoWithoutItsLog() throws Exception {
        Files.writeString(dir.resolve("trades.db"), "old");
        Files.writeString(dir.resolve("trades.db-wal"), "new");

        assertThat(submit("app.jar", "exists", "trades.db").err()).contains("--input trades.db-wal");
    }

    @Test
    void aFolderThatIsNamedCanBeListed() throws Exception {
        assertThat(fetch(submit("--input=data", "app.jar", "walk", "data/**/*.csv"))
                        .output())
                .isEqualTo("2");
    }

    @Test
    void theOutputOfAnEarlierRunIsNoObstacle() throws Exception {
        assertThat(fetch(submit("app.jar", "rerun", "@out/report")).output()).isEqualTo("false false new true 3");
        assertThat(dir.resolve("got/out/report")).hasContent("new");
    }

    @Test
    void aProcessThatListsSuchAFolderFailsTheRun() throws Exception {
        Files.setAttribute(dir, "lastAccessTime", FileTime.fromMillis(0));
        assertThat(dir).isNotEmptyDirectory();
        assumeTrue(
                !Files.getAttribute(dir, "lastAccessTime").equals(FileTime.fromMillis(0)),
                "the disk keeps no such times");

        Command.Result result = fetch(submit("app.jar", "shell", "data/**/*.csv"));

        assertThat(result.err()).contains("A process listed the folder data,");
        assertThat(result.status()).isOne();
    }

    @Test
    void aProcessThatChangesTheClassPathFailsTheRun() throws Exception {
        Command.Result result = fetch(submit("app.jar", "tee", "conf/shock.txt"));

        assertThat(result.err()).contains("A process changed conf/shock.txt");
        assertThat(result.status()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"risk_de.properties,rw-------,false", ".env,rw-r--r--,false", "db.cfg,rw-r--r--,true"})
    void aClassPathWithAFileThatStaysBehindIsRefused(String name, String mode, boolean isLink) throws Exception {
        Path file = dir.resolve(isLink ? "out" : "conf").resolve(name);
        Files.setPosixFilePermissions(Files.writeString(file, "2"), PosixFilePermissions.fromString(mode));
        if (isLink) {
            Files.setPosixFilePermissions(file.getParent(), PosixFilePermissions.fromString("rwx------"));
            Files.createSymbolicLink(dir.resolve("conf").resolve(name), file);
        }

        Command.Result result = submit("app.jar", "exists", "x");

        assertThat(result.err()).contains(name + " there would not be uploaded");
        assertThat(result.out()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"dbPass,swordfish", "url,jdbc:postgresql://ann:swordfish@db/risk"})
    void aPropertyGoesOnlyIfItIsNamed(String name, String value) throws Exception {
        List<String> flags = List.of("-D" + name + "=" + value);
        Command.Result refused = submit(flags, "app.jar", name, "x");

        assertThat(refused.out()).isEmpty();
        assertThat(refused.err()).contains("--property " + name).doesNotContain("swordfish");
        assertThat(fetch(submit(flags, "--property", name, "app.jar", name, "x"))
                        .output())
                .isEqualTo(value);
    }

    private Command.Result submit(String... arguments) throws Exception {
        return submit(List.of(), arguments);
    }

    private Command.Result submit(List<String> flags, String... arguments) throws Exception {
        List<String> command = new ArrayList<>(Jvm.commandNamed("submit"));
        command.addAll(1, flags);
        return Command.start(cluster.environment(), "env", "-C", dir, command, List.of(arguments))
                .await();
    }

    private Command.Result fetchOver(Command.Result submitted) throws Exception {
        return cluster.knotwork(
                        "fetch", "--overwrite", "--dir", dir, submitted.output().strip())
                .await();
    }

    private Command.Result fetch(Command.Result submitted) throws Exception {
        return cluster.knotwork(
                        "fetch", "--dir", dir.resolve("got"), submitted.output().strip())
                .await();
    }
}
