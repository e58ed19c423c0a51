package dev.knotwork.cli;

import dev.knotwork.client.Session;
import dev.knotwork.protocol.Status;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "cancel",
        header = "Drops a run's unfinished calls.",
        description = "Its saved results stay, and other runs that share its calls go on.")
@SuppressWarnings("NullAway.Init")
final class CancelCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Parameters(paramLabel = "ID", description = "The run, as `knotwork runs` lists it.")
    private String id;

    @Override
    public void run() {
        try (Session session = Replies.connect(cluster)) {
            Status.Run run = Replies.ask(session, Status.Run.class, "cancel", id);
            spec.commandLine().getOut().println("Run " + run.id() + " is " + RunsCommand.stateOf(run) + ".");
        }
    }
}
