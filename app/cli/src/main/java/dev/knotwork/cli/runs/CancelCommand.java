package dev.knotwork.cli.runs;

import dev.knotwork.cli.common.Replies;
import dev.knotwork.client.Session;
import dev.knotwork.protocol.Status;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "cancel",
        header = "Drops a run's unfinished calls.",
        description = "Its saved results stay, and other runs that share its calls go on.")
@SuppressWarnings("NullAway.Init")
public final class CancelCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Mixin
    private RunOptions target;

    @Override
    public void run() {
        try (Session session = target.connect()) {
            Status.Run run = Replies.ask(session, Status.Run.class, "cancel", target.id);
            spec.commandLine().getOut().println("Run " + run.id() + " is " + RunsCommand.stateOf(run) + ".");
        }
    }
}
