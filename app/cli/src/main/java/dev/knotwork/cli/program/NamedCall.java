package dev.knotwork.cli.program;

import dev.knotwork.KnotworkException;
import dev.knotwork.client.ContainedFailures;
import dev.knotwork.client.Session;
import dev.knotwork.code.load.Environments;
import dev.knotwork.code.load.Program;
import dev.knotwork.driver.LocalCall;
import dev.knotwork.json.Invocation;
import dev.knotwork.json.ValueJson;
import dev.knotwork.values.Key;
import dev.knotwork.values.UserText;
import dev.knotwork.values.call.ContainedCall;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** How {@code inspect} and {@code replay} are told which call to look at. */
@SuppressWarnings("NullAway.Init")
final class NamedCall {
    @Parameters(index = "0", arity = "0..1", paramLabel = "JAR", description = "The program.")
    Path jar;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "CALL",
            description =
                    "The .call file or .contained name that a run gave, or a function such as com.acme.Model.value.")
    private String call;

    @Parameters(index = "2..*", paramLabel = "JSON", description = "A function's arguments, or @FILE for any of them.")
    private List<String> json = new ArrayList<>();

    /** The settings of a saved call that this process could not be given. */
    List<String> differences = List.of();

    boolean isGiven() {
        return jar != null;
    }

    void require(CommandSpec command) {
        if (call == null) {
            throw new ParameterException(command.commandLine(), "Give a JAR and a CALL.");
        }
    }

    LocalCall in(Program program, Session session) throws IOException {
        if (call.matches("\\p{XDigit}{32}\\" + ContainedFailures.SUFFIX) && json.isEmpty()) {
            ContainedCall contained = ContainedCall.read(Key.parse(call), session.chunks());
            return new LocalCall(program.routine(contained.routine()), contained.arguments());
        }
        if (!call.endsWith(SavedCall.SUFFIX)
                || (call.indexOf('/') < 0 && !Path.of(call).toFile().exists())) {
            Invocation typed = Invocation.parse(new ValueJson(program), call, Invocation.withFiles(json));
            return LocalCall.of(typed.routineIn(program), typed.arguments());
        }
        if (!json.isEmpty()) {
            throw new KnotworkException(call + " holds its own arguments, so nothing may follow it.");
        }
        SavedCall saved = SavedCall.restore(Path.of(call), session.chunks());
        LocalCall restored = saved.in(program);
        SavedCall.Context context = saved.context();
        differences = context == null ? List.of() : context.settings().differencesFrom(Environments.now(program));
        if (!differences.isEmpty()) {
            Session.STANDARD_ERROR.accept(UserText.printable(
                    "These are not as in the run that failed: " + String.join(", ", differences) + "."));
        }
        return restored;
    }
}
