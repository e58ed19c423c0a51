package dev.knotwork.cli.submit;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.runs.RunOptions;
import dev.knotwork.cli.runs.RunsCommand;
import dev.knotwork.cli.text.ProgressBar;
import dev.knotwork.client.Session;
import dev.knotwork.host.parcel.Destination;
import dev.knotwork.host.parcel.Parcel;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.SubmittedRun;
import dev.knotwork.protocol.SubmittedRun.Exit;
import dev.knotwork.protocol.SubmittedRun.Fetched;
import dev.knotwork.values.UserText;
import java.io.FileDescriptor;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "fetch",
        header = "Brings back a submitted run's output, files and exit status.",
        description =
                "It waits for the run to end, writes its files here, prints its output, and exits with its status."
                        + " The cluster keeps all that until `knotwork delete`.")
@SuppressWarnings("NullAway.Init")
public final class FetchCommand implements Callable<Integer> {
    private static final Duration INTERVAL = Duration.ofMillis(250);

    @Mixin
    private RunOptions target;

    @Option(names = "--dir", paramLabel = "D", description = "Where the files go. Default: this folder.")
    private Path dir = Path.of(".");

    @Option(names = "--overwrite", description = "Replaces files that are there and differ.")
    private boolean overwrite;

    @Option(names = "--no-wait", description = "Fails if the run has not ended, instead of waiting.")
    private boolean noWait;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (Session session = target.connect()) {
            Exit exit = awaitExit(session);
            Parcel.Outputs outputs =
                    Parcel.read(session.chunks(), exit.outputs().key(), Parcel.Outputs.class);
            new Destination(dir, overwrite).write(outputs.files(), outputs.removed(), session.chunks());
            outputs.out().copyTo(System.out, session.chunks());
            outputs.err().copyTo(System.err, session.chunks());
            outputs.omitted().forEach(line -> Session.STANDARD_ERROR.accept(UserText.printable(line)));
            finish(System.out, FileDescriptor.out, "/dev/stdout", "output");
            finish(System.err, FileDescriptor.err, "/dev/stderr", "error");
            return exit.status() == 0 && !exit.whole() ? 1 : exit.status();
        }
    }

    /** A user may delete the run next, so what was printed must have arrived, and be on disk if it went to a file. */
    private static void finish(PrintStream stream, FileDescriptor descriptor, String path, String name)
            throws IOException {
        if (stream.checkError()) {
            throw new KnotworkException(
                    "Cannot write to standard " + name + ". Its disk is full, or its reader has gone.");
        }
        if (Files.isRegularFile(Path.of(path))) {
            descriptor.sync();
        }
    }

    private Exit awaitExit(Session session) throws InterruptedException {
        Fetched reply = Replies.ask(session, Fetched.class, SubmittedRun.FETCH, target.id());
        try (ProgressBar bar = new ProgressBar()) {
            while (isOpen(reply) && !noWait) {
                Status.Run run = reply.submitted().run();
                if (ProgressBar.isTerminal()) { // Otherwise standard error is to hold just what main wrote.
                    bar.show(run.finished(), RunsCommand.sizeOf(run), run.callsPerSecond());
                }
                Thread.sleep(INTERVAL);
                reply = Replies.read(session.queryThroughOutage(SubmittedRun.FETCH, target.id()), Fetched.class);
            }
        }
        Exit exit = reply.exit();
        if (exit == null) {
            SubmittedRun submitted = reply.submitted();
            throw new KnotworkException(("Run " + submitted.run().id() + " is " + RunsCommand.stateOf(submitted.run())
                            + (isOpen(reply) ? ", so there is nothing to fetch yet. " : ", and left nothing. ")
                            + UserText.printable(submitted.note()))
                    .strip());
        }
        return exit;
    }

    private static boolean isOpen(Fetched reply) {
        return reply.submitted().run().state().isOpen();
    }
}
