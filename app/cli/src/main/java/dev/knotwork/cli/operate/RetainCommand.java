package dev.knotwork.cli.operate;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.TimeSpan;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

@Command(
        name = "retain",
        header = "Sets how long the cluster keeps results.",
        description = "From now on the cluster itself forgets what is older, as `forget` would. The rule outlasts"
                + " restarts, and `status` shows it. It needs a node's credentials.")
@SuppressWarnings("NullAway.Init")
public final class RetainCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Parameters(
            paramLabel = "AGE",
            converter = Age.class,
            description =
                    "Such as 7d, 12h or 30m. With `forever`, which is how a cluster starts, nothing is forgotten.")
    private Duration age;

    /** Reads {@code forever} as zero, which is how the cluster says that it has no rule. */
    static final class Age implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            if (text.equals("forever")) {
                return Duration.ZERO;
            }
            if (!text.matches("[1-9]\\d{0,8}[smhd]")) {
                throw new TypeConversionException("give a number above 0 and s, m, h or d, such as 7d, or `forever`");
            }
            return new TimeSpan().convert(text);
        }
    }

    @Override
    public void run() {
        try {
            ForgetCommand.leaders(cluster)
                    .retain(
                            age,
                            spec.positionalParameters()
                                    .getFirst()
                                    .originalStringValues()
                                    .getFirst());
        } catch (IOException e) {
            throw new KnotworkException(e.getMessage() + ". Check `knotwork status`, and run this again.", e);
        }
        spec.commandLine().getOut().println(describe(age.toSeconds()));
    }

    /** The rule as a sentence, in the largest unit that fits it exactly. */
    static String describe(long seconds) {
        if (seconds == 0) {
            return "Results are kept forever.";
        }
        String age = seconds % 86_400 == 0
                ? seconds / 86_400 + "d"
                : seconds % 3_600 == 0 ? seconds / 3_600 + "h" : seconds % 60 == 0 ? seconds / 60 + "m" : seconds + "s";
        return "Results are kept for " + age + ".";
    }
}
