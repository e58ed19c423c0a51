package dev.knotwork.cli.submit;

import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.runs.RunOptions;
import dev.knotwork.client.Session;
import dev.knotwork.protocol.SubmittedRun;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "delete",
        header = "Deletes a submitted run's output, files and exit status.",
        description = "Its saved results stay. The disk is freed by the next forgetting that covers the run's age.")
@SuppressWarnings("NullAway.Init")
public final class DeleteCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Mixin
    private RunOptions target;

    @Override
    public void run() {
        try (Session session = target.connect()) {
            SubmittedRun deleted = Replies.ask(session, SubmittedRun.class, SubmittedRun.DELETE, target.id());
            spec.commandLine()
                    .getOut()
                    .println("Deleted what run " + deleted.run().id() + " left.");
        }
    }
}
