package dev.knotwork.cli.program;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.explain.Explanation;
import dev.knotwork.values.UserText;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "explain",
        header = "Shows which edits make each function of a jar run again, and why.",
        description = "It also names the static fields that each one reads, which main must leave alone,"
                + " and the types that it cannot be passed or return. It then lists the lines at which a call would be"
                + " refused, each with its remedy. It needs no cluster.")
@SuppressWarnings("NullAway.Init")
public final class ExplainCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "JAR", description = "The program.")
    private Path jar;

    @Override
    public Integer call() {
        Bundle bundle = Bundle.ofJar(jar);
        List<Explanation> all = Explanation.of(bundle);
        if (all.isEmpty()) {
            throw new KnotworkException(jar + " has no @Knot function.");
        }
        PrintWriter out = spec.commandLine().getOut();
        for (Explanation each : all) {
            out.println(UserText.printable(each.function()) + "  "
                    + Objects.requireNonNullElse(each.identity(), "refused"));
            out.println("    " + UserText.printable(each.text()));
            each.unsupported().forEach(problem -> out.println("    " + UserText.printable(problem)));
            if (!each.statics().isEmpty()) {
                out.println("    Nothing may change " + UserText.printable(String.join(", ", each.statics())) + ".");
            }
        }
        List<String> refusals = Explanation.refusalsOf(bundle);
        if (!refusals.isEmpty()) {
            out.println();
            out.println("A call that comes to "
                    + (refusals.size() == 1 ? "this" : "one of these " + refusals.size() + " places") + " is refused:");
            refusals.forEach(refusal -> out.printf("%n%s%n", UserText.printable(refusal)));
        }
        return refusals.isEmpty() && all.stream().allMatch(each -> each.identity() != null) ? 0 : 1;
    }
}
