package dev.knotwork.cli.program;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.past.Choice;
import dev.knotwork.cli.past.RunComparison;
import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.identity.Rerun;
import dev.knotwork.values.UserText;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "diff",
        header = "Says why a number moved between two runs, or which functions will run again with a new jar.",
        description =
                "Comparing jars needs no cluster. A function that keeps its results still runs for new arguments.")
@SuppressWarnings("NullAway.Init")
public final class DiffCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Option(
            names = "--runs",
            arity = "2",
            paramLabel = "RUN",
            description = "Compares an earlier run with a later one, in place of two jars.")
    private List<String> runs = new ArrayList<>();

    @Mixin
    private Choice choice;

    @Parameters(index = "0", arity = "0..1", paramLabel = "OLD_JAR", description = "The program as it was.")
    private Path before;

    @Parameters(index = "1", arity = "0..1", paramLabel = "NEW_JAR", description = "The program after the edits.")
    private Path after;

    @Override
    public Integer call() {
        if (choice.path.stream().anyMatch(child -> child < 0)) {
            throw new ParameterException(spec.commandLine(), "--child takes numbers from 0 up.");
        } else if (runs.size() == 2 && before == null) {
            return RunComparison.show(cluster, runs.getFirst(), runs.getLast(), choice);
        } else if (!runs.isEmpty() || after == null || choice.needsRun() || !choice.path.isEmpty()) {
            throw new ParameterException(spec.commandLine(), "Give either two jars alone, or --runs with two runs.");
        }
        List<Rerun> functions = Rerun.between(Bundle.ofJar(before), Bundle.ofJar(after));
        if (functions.isEmpty()) {
            throw new KnotworkException(after + " has no @Knot function.");
        }
        PrintWriter out = spec.commandLine().getOut();
        for (Rerun each : functions) {
            out.println(UserText.printable(each.function())
                    + (each.causes().isEmpty()
                            ? "  keeps its results"
                            : each.ifLookedFor()
                                    ? "  runs again if the program looks for what has changed"
                                    : each.isRefused()
                                            ? "  is refused where it has a first answer, until that is dropped"
                                            : "  runs again"));
            each.causes().forEach(cause -> out.println("    " + UserText.printable(cause)));
        }
        return 0;
    }
}
