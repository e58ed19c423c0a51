package dev.knotwork.cli.program;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.OnInterrupt;
import dev.knotwork.cli.local.ClusterShape;
import dev.knotwork.cli.local.Target;
import dev.knotwork.cli.past.Choice;
import dev.knotwork.cli.past.RunInspection;
import dev.knotwork.cli.past.RunInspection.Form;
import dev.knotwork.client.Session;
import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.driver.CallJson;
import dev.knotwork.driver.Children;
import dev.knotwork.driver.JarRun;
import dev.knotwork.driver.LocalCall;
import dev.knotwork.json.ValueJson;
import dev.knotwork.values.UserText;
import dev.knotwork.values.show.Preview;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "inspect",
        header = "Shows the calls that a run or one call makes, with their values.",
        description = "It runs the call's body on this machine, and the cluster answers the calls that this makes.",
        modelTransformer = RunCommand.OptionsFirst.class)
@SuppressWarnings("NullAway.Init")
public final class InspectCommand implements Callable<Integer> {
    private static final int MOST_CHARS = 200;

    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Option(names = "--run", paramLabel = "RUN", description = "Looks into a run, in place of JAR and CALL.")
    private @Nullable String pastRun;

    @Mixin
    private Choice choice;

    @Option(names = "--limit", paramLabel = "N", description = "Shows at most this many children. Default: 100.")
    private int limit = 100;

    @Option(names = "--full", description = "Prints whole arguments and results, as JSON.")
    private boolean full;

    @Option(names = "--json", description = "Prints all that it finds in a run as one JSON object.")
    private boolean asJson;

    @Mixin
    private NamedCall named;

    /** JSON is UTF-8, whatever the locale. */
    private final PrintWriter out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);

    private Children children;
    private ValueJson json;

    @Override
    public Integer call() throws IOException {
        if (limit < 0 || choice.path.stream().anyMatch(child -> child < 0)) {
            throw new ParameterException(spec.commandLine(), "--limit and --child take numbers from 0 up.");
        }
        if (pastRun != null && named.isGiven()) {
            throw new ParameterException(spec.commandLine(), "Give either --run, or a JAR and a CALL.");
        } else if (pastRun != null) {
            return RunInspection.show(
                    cluster, pastRun, choice, limit, asJson ? Form.JSON : full ? Form.FULL : Form.SHORT);
        } else if (asJson || choice.needsRun()) {
            throw new ParameterException(spec.commandLine(), "--with, --value, --part and --json need --run.");
        }
        named.require(spec);
        Bundle bundle = Bundle.ofJar(named.jar);
        try (Target target = Target.open(cluster, ClusterShape.of());
                Session session = target.session("inspect " + JarRun.nameOf(named.jar));
                var _ = OnInterrupt.cancelling(session.id(), session::cancel)) {
            JarRun run = new JarRun(bundle, session, false, publish -> children = new Children(session, publish));
            Thread.currentThread().setContextClassLoader(run.program().loader());
            json = new ValueJson(run.program());
            LocalCall call = named.in(run.program(), session);
            // The cluster goes first, so that whatever is not saved yet is computed in parallel.
            String outcome = outcomeOf(call);
            for (long number : choice.path) {
                List<LocalCall> made = children.of(call, Math.max(number, number + 1));
                if (number >= made.size()) {
                    throw new KnotworkException(call.inShort() + " makes " + made.size() + " calls, so it has no child "
                            + number + ". They are numbered from 0.");
                }
                call = made.get((int) number);
                outcome = outcomeOf(call);
            }
            print(describe(call) + outcome);
            List<LocalCall> made = children.of(call, limit + 1L);
            for (int number = 0; number < made.size(); number++) {
                LocalCall child = made.get(number);
                print(
                        number == limit
                                ? "  There are more. Raise --limit to see them."
                                : "  " + number + "  " + describe(child) + outcomeOf(child));
            }
            return session.endWith(0);
        }
    }

    private void print(String line) {
        out.println(UserText.printable(line));
    }

    private String describe(LocalCall call) {
        return full ? new CallJson(json, call).withArguments() : call.inShort();
    }

    private String outcomeOf(LocalCall call) {
        Object result;
        try {
            result = children.call(call.function(), call.arguments());
        } catch (Throwable thrown) {
            return " threw " + thrown;
        }
        return " = " + Preview.clip(new CallJson(json, call).result(result), full ? Integer.MAX_VALUE : MOST_CHARS);
    }
}
