package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.local.Jvm;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A first answer does not keep what its process, its database or its disk gave only by a circumstance of the worker. */
class DoorProcessesTest extends OnSharedCluster {
    @Test
    void aProcessDoesNotGetTheWorkersValueOfTheCallersVariable() throws Exception {
        Files.writeString(dir.resolve("fixing.sh"), "echo \"in $MARKET\"\n");
        UserProgram program = Snippets.program("""
                @Knot(acceptFirstAnswer = true) static String fixing(String script, String market) throws IOException {
                    ProcessBuilder process = new ProcessBuilder("sh", script);
                    if (market != null) process.environment().put("MARKET", market);
                    return process.start().inputReader().readLine();
                }
                public static void main(String[] args) throws IOException {
                    System.out.println(fixing(args[0], System.getenv("MARKET")));
                    System.out.println(fixing(args[0], null));
                }
                """);

        Command.Result result = Command.start(
                        cluster.environment(),
                        "env",
                        "MARKET=stressed",
                        Jvm.commandNamed("run"),
                        program.jar(),
                        dir.resolve("fixing.sh"))
                .await();

        assertThat(result.out()).isEqualTo("in stressed\n");
        assertThat(result.err()).contains("may read the environment variable MARKET");
    }

    @Test
    void norDoesOneThatReadsItByItself() throws Exception {
        UserProgram program = Snippets.program("""
        static String run(ProcessBuilder process) throws IOException { return "" + process.start().inputReader().lines().filter(line -> line.contains("stressed")).count(); }

        @Knot(acceptFirstAnswer = true) static String stressed(String how) throws IOException {
            ProcessBuilder env = new ProcessBuilder("env");
            switch (how) {
                case "plain" -> { return run(new ProcessBuilder("sh", "-c", "echo stressed | cat")); }
                case "given" -> env.environment().put("MARKET", "stressed");
                case "removed" -> env.environment().remove("MARKET");
                case "cleared" -> env.environment().clear();
                case "exec" -> { return Runtime.getRuntime().exec(new String[] {"env"}, new String[] {"A=1"}).inputReader().readLine(); }
                case "names" -> { return "" + new TreeSet<>(System.getenv().keySet()).contains("MARKET"); }
                        case "wrapped" -> { return "" + Collections.unmodifiableMap(System.getenv()).get("MARKET"); }
                case "other" -> env.environment().put("DESK", "rates");
                case "builder" -> { return env.environment().get("MARKET"); }
                case "values" -> { return "" + new HashMap<>(System.getenv()).get("MARKET"); }
                default -> {}
            }
            return run(env);
        }

        @Knot static String ordinary() { return "" + new ProcessBuilder().environment().get("HOME"); }

        public static void main(String[] args) throws IOException {
            for (String how : args) {
                try {
                    System.out.print((how.equals("ordinary") ? ordinary() : stressed(how)) + " ");
                } catch (KnotworkException e) {
                    System.out.print(e.getMessage().matches("(?s).*environment variable(s| MARKET).*") ? "refused " : e);
                }
            }
        }
        """);
        List<Object> command =
                new ArrayList<>(List.of("env", "MARKET=stressed", Jvm.commandNamed("run"), program.jar()));
        command.addAll(List.of(
                "plain given removed cleared exec names inherited other builder values wrapped ordinary".split(" ")));

        assertThat(Command.start(cluster.environment(), command.toArray())
                        .await()
                        .output())
                .isEqualToIgnoringWhitespace("1 1 0 0 A=1 true" + " refused".repeat(6));
        assertThat(cluster.run(program, "inherited")).startsWith("0");
    }

    @Test
    void itsOwnCodeDoesNotGetTheWorkersHomeForTheCallers() throws Exception {
        UserProgram program = Snippets.program("""
                @Knot(acceptFirstAnswer = true) static String home() { return System.getProperty("user.home"); }
                public static void main(String[] args) {
                    System.setProperty("user.home", args[0]);
                    System.out.print(home());
                }
                """);

        assertThat(cluster.knotwork("run", program.jar(), dir).await().err())
                .contains("reads the system property user.home");
    }

    @Test
    void aFolderThatAWorkerLacksIsNoAnswer() throws Exception {
        UserProgram program = Snippets.program("""
                @Knot(acceptFirstAnswer = true) static int books(String folder) {
                    File[] files = new File(folder).listFiles();
                    return files == null ? 0 : files.length;
                }
                public static void main(String[] args) { System.out.print(books(args[0])); }
                """);

        assertThat(cluster.knotwork("run", program.jar(), dir.resolve("mount"))
                        .await()
                        .err())
                .contains("the missing file");
        Files.createDirectories(dir.resolve("mount/rates"));
        assertThat(cluster.run(program, dir.resolve("mount"))).isEqualTo("1");
    }

    @Test
    void aBodyRunsAgainAfterASignalOrADatabasesTimeout() throws Exception {
        UserProgram program = Snippets.program("""
                @Knot(acceptFirstAnswer = true) static int export(String dir) throws Exception {
                    return new ProcessBuilder("sh", "-c", isFirst(dir + "/export") ? "exit 129" : "exit 3").start().waitFor();
                }
                @Knot(acceptFirstAnswer = true) static String query(String dir, String state) {
                    try {
                        if (isFirst(dir + "/" + state)) throw new java.sql.SQLException("failed", state);
                        return "row";
                    } catch (java.sql.SQLException e) {
                        return "fallback";
                    }
                }
                public static void main(String[] args) throws Exception {
                    for (String name : List.of("export", "57014", "42P01")) Files.createDirectory(Path.of(args[0], name));
                    System.out.print(export(args[0]) + " " + query(args[0], "57014") + " " + query(args[0], "42P01"));
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("3 row fallback");
    }

    @Test
    void aBodyRunsAgainIfItsProcessIsKilledUnlessItDidThatItself() throws Exception {
        UserProgram program = Snippets.program("""
                @Knot(acceptFirstAnswer = true) static String export(String dir, String signal) throws Exception {
                    String script = "echo half; " + (isFirst(dir + "/" + signal) ? "kill -" + signal + " $$" : "echo whole");
                    Process process = new ProcessBuilder("sh", "-c", script).start();
                    try {
                        String last = process.inputReader().lines().toList().getLast();
                        if (signal.equals("TERM")) process.waitFor();
                        return last;
                    } finally {
                        process.destroyForcibly();
                    }
                }
                @Knot(acceptFirstAnswer = true) static int head(boolean byHandle) throws Exception {
                    Process process = new ProcessBuilder("sleep", "1000").start();
                    if (byHandle) process.toHandle().destroy(); else process.destroyForcibly();
                    return process.waitFor();
                }
                public static void main(String[] args) throws Exception {
                    for (String signal : List.of("KILL", "TERM")) {
                        Files.createDirectory(Path.of(args[0], signal));
                        System.out.print(export(args[0], signal) + " ");
                    }
                    System.out.print(head(false) + " " + head(true));
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("whole whole 137 143");
    }

    @Test
    @KnownBug("exit-status-taken-for-signal")
    void aProcessMayExitWithTheStatusOfASignal() throws Exception {
        UserProgram program = Snippets.program("""
                @Knot(acceptFirstAnswer = true) static int usage() throws Exception {
                    return new ProcessBuilder("sh", "-c", "exit 129").start().waitFor();
                }
                public static void main(String[] args) throws Exception { System.out.print(usage()); }
                """);

        String printed = cluster.knotwork("run", program.jar()).await().out();

        ExpectedFailure.shows(() -> assertThat(printed).isEqualTo("129"));
    }
}
