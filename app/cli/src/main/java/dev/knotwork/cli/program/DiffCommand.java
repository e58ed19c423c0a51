package dev.knotwork.cli.program;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.text.Table;
import dev.knotwork.code.Bundle;
import dev.knotwork.code.Rerun;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "diff",
        header = "Says which functions will run again with a new jar, and which edits cause that.",
        description = "It needs no cluster. A function that keeps its results still runs for new arguments.")
@SuppressWarnings("NullAway.Init")
public final class DiffCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(index = "0", paramLabel = "OLD_JAR", description = "The program as it was.")
    private Path before;

    @Parameters(index = "1", paramLabel = "NEW_JAR", description = "The program after the edits.")
    private Path after;

    @Override
    public Integer call() {
        List<Rerun> functions = Rerun.between(Bundle.ofJar(before), Bundle.ofJar(after));
        if (functions.isEmpty()) {
            throw new KnotworkException(after + " has no @Knot function.");
        }
        PrintWriter out = spec.commandLine().getOut();
        for (Rerun each : functions) {
            out.println(Table.printable(each.function())
                    + (each.causes().isEmpty()
                            ? "  keeps its results"
                            : each.ifLookedFor()
                                    ? "  runs again if the program looks for what has changed"
                                    : each.isRefused()
                                            ? "  is refused where it has a first answer, until that is dropped"
                                            : "  runs again"));
            each.causes().forEach(cause -> out.println("    " + Table.printable(cause)));
        }
        return 0;
    }
}
