package dev.knotwork.tests;

import java.io.IOException;
import java.util.regex.Pattern;

/**
 * A run that has succeeded.
 *
 * @param output what its {@code main} printed
 * @param log what its code printed on the workers
 */
record LoggedRun(String output, String log) {
    private static final Pattern ID = Pattern.compile("Run (\\w+)");

    static LoggedRun of(TestCluster cluster, UserProgram program, Object... arguments)
            throws IOException, InterruptedException {
        Command.Result result =
                cluster.knotwork("run", program.jar(), arguments).await();
        String output = result.output();
        String id = ID.matcher(result.err()).results().findFirst().orElseThrow().group(1);
        return new LoggedRun(output, cluster.knotwork("logs", id).await().output());
    }
}
