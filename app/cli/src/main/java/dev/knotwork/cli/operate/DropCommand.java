package dev.knotwork.cli.operate;

import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.client.SaltLease;
import dev.knotwork.values.UserText;
import dev.knotwork.values.content.Recomputable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "drop",
        header = "Drops the saved results of one function, and of every function that can call it.",
        description = "They run again when they are next called, in every version of every program. Other results"
                + " stay, and so do the first answers of a function that only might call it, until you decide. An open `main` that has used the old ones fails, and `forget` frees the old ones' disk. It needs a"
                + " node's credentials.")
@SuppressWarnings("NullAway.Init")
public final class DropCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Option(
            names = "--keep",
            description = "Drops nothing, and serves this function's first answers again after the drop of one that it"
                    + " might call.")
    private boolean keep;

    @Option(
            names = "--allow-new",
            description =
                    "Drops nothing, and lets this function's calls run although they may have first answers that can"
                            + " no longer be found.")
    private boolean allowNew;

    @Parameters(
            paramLabel = "FUNCTION",
            description = "Such as com.acme.Model.value, or Model.value for any package. It covers every overload.")
    private String function;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String name = function.replaceFirst("\\(.*\\)$", "");
        if (keep && allowNew) {
            throw new ParameterException(spec.commandLine(), "Give --keep and --allow-new in separate commands.");
        }
        String decision = keep ? Recomputable.KEEP : allowNew ? Recomputable.ALLOW_NEW : "";
        String words = (keep ? "--keep " : allowNew ? "--allow-new " : "") + function;
        ForgetCommand.leaders(cluster).drop(decision + name, new SecureRandom().nextLong(), words);
        Thread.sleep(SaltLease.LAPSES_WITHIN);
        spec.commandLine().getOut().println(report("every function named " + UserText.printable(name)));
        return 0;
    }

    private String report(String functions) {
        if (keep) {
            return "Kept the first answers that " + functions + " still has.";
        }
        return allowNew
                ? "Allowed new first answers for " + functions + ". Those that can be found are still served."
                : "Dropped the results of " + functions
                        + ", and of their callers. A first answer that only might call one is refused until you drop or keep it.";
    }
}
