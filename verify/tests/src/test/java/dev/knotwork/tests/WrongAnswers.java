package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.WrongAnswers.showsOtherThan;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Checks for a {@link KnownBug} in which a program ends well with a wrong answer. */
final class WrongAnswers {

    private WrongAnswers() {}

    /** Compares {@code knotwork run} with plain Java. Each gets a new folder as its argument. */
    static void showsUnder(TestCluster cluster, Path dir, UserProgram program) throws Exception {
        String plain = program.plainOutput(Files.createDirectory(dir.resolve("plain")));
        showsOtherThan(plain, cluster.knotwork("run", program.jar(), Files.createDirectory(dir.resolve("cluster"))));
    }

    static void showsOtherThan(String right, Command command) throws Exception {
        String printed = command.await().output();
        shows(() -> assertThat(printed).isEqualTo(right));
    }

    /** Starts {@code knotwork} with flags for its JVM. */
    static Command withFlags(TestCluster cluster, String flags, Object... arguments) throws Exception {
        Map<String, String> variables = new HashMap<>(cluster.environment());
        variables.put("JDK_JAVA_OPTIONS", flags);
        return Command.knotwork(variables, arguments);
    }
}
