package dev.knotwork.cli.runs;

import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.text.FunctionTable;
import dev.knotwork.cli.text.ProgressBar;
import dev.knotwork.client.Session;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.Status;
import dev.knotwork.values.UserText;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "attach",
        header = "Follows a run until it ends, and prints its table of functions.",
        description = "Ctrl-C leaves the run as it is. The exit status is 0 only if the run has finished.")
@SuppressWarnings("NullAway.Init")
public final class AttachCommand implements Callable<Integer> {
    private static final Duration INTERVAL = Duration.ofMillis(500);

    @Spec
    private CommandSpec spec;

    @Mixin
    private RunOptions target;

    @Override
    public Integer call() throws InterruptedException {
        try (Session session = target.connect()) {
            RunSummary summary = Replies.summary(session, target.id);
            while (summary.run().state().isOpen()) {
                follow(session, summary.run());
                summary = Replies.summary(session, target.id);
            }
            PrintWriter out = spec.commandLine().getOut();
            out.println("Run " + summary.run().id() + " is " + RunsCommand.stateOf(summary.run()) + ".");
            RunsCommand.printContained(summary.run(), out);
            summary.failure()
                    .lines()
                    .map(line -> UserText.printable(line.replace("\t", "    ")))
                    .forEach(out::println);
            FunctionTable.print(summary, out);
            out.flush();
            return summary.run().state() == Status.State.FINISHED ? 0 : 1;
        }
    }

    /** Watches the list of runs, because asking about one run makes the leader poll every worker. */
    private static void follow(Session session, Status.Run first) throws InterruptedException {
        try (ProgressBar bar = new ProgressBar()) {
            Status.Run run = first;
            while (run.state().isOpen()) {
                Thread.sleep(INTERVAL);
                run = Arrays.stream(Replies.ask(session, Status.Run[].class, "runs"))
                        .filter(listed -> listed.id().equals(first.id()))
                        .findAny()
                        .orElseGet(() -> Replies.summary(session, first.id()).run());
                bar.show(run.finished(), RunsCommand.sizeOf(run), run.callsPerSecond());
            }
        }
    }
}
