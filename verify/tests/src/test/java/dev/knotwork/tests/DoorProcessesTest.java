package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.local.Jvm;
import java.nio.file.Files;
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
}
