package dev.knotwork.cli.operate;

import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.text.Table;
import dev.knotwork.client.SaltLease;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "drop",
        header = "Drops the saved results of one function, and of every function that can call it.",
        description = "They run again when they are next called, in every version of every program. Other results"
                + " stay. A `run` that has begun keeps the old ones, and `forget` frees their disk. It needs a"
                + " node's credentials.")
@SuppressWarnings("NullAway.Init")
public final class DropCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Parameters(
            paramLabel = "FUNCTION",
            description = "Such as com.acme.Model.value, or Model.value for any package. It covers every overload.")
    private String function;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String name = function.replaceFirst("\\(.*\\)$", "");
        ForgetCommand.leaders(cluster, Duration.ZERO, _ -> {}).drop(name, new SecureRandom().nextLong());
        Thread.sleep(SaltLease.LAPSES_WITHIN);
        spec.commandLine()
                .getOut()
                .println("Dropped the results of every function named " + Table.printable(name)
                        + ", and of their callers.");
        return 0;
    }
}
