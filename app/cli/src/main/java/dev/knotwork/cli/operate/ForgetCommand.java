package dev.knotwork.cli.operate;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.common.Span;
import dev.knotwork.cli.node.NodeCommand;
import dev.knotwork.cli.text.Units;
import dev.knotwork.client.Session;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Status;
import dev.knotwork.store.forget.Forgetting;
import dev.knotwork.store.forget.ShardOrder.Step;
import java.io.IOException;
import java.io.PrintWriter;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "forget",
        header = "Frees the disk that old results take.",
        description =
                "A call whose result is forgotten runs again when it is next made. Old code, Refs and large values"
                        + " that no newer result names go too, if no run is open. Runs may start and go on meanwhile, and it"
                        + " is safe to interrupt and to repeat. It needs a node's credentials.")
@SuppressWarnings("NullAway.Init")
public final class ForgetCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Option(
            names = "--older-than",
            paramLabel = "AGE",
            required = true,
            converter = Span.class,
            description = "Forgets results saved longer ago than this, such as 7d, 12h, 30m or 0s.")
    private Duration age;

    @Option(
            names = "--wait",
            paramLabel = "TIME",
            converter = Span.class,
            description = "How long to wait for a moment with no run open, such as 4h. Default: 0s.")
    private Duration wait = Duration.ZERO;

    @Override
    public Integer call() {
        Credentials credentials = NodeCommand.nodeCredentials();
        Status status;
        try (Session session = Replies.connect(cluster)) {
            status = Replies.ask(session, Status.class, "status");
        }
        PrintWriter out = spec.commandLine().getOut();
        Forgetting.Outcome outcome;
        try {
            outcome = Forgetting.run(new Leaders(status, credentials, wait, out), age, new SecureRandom());
        } catch (IOException e) {
            throw new KnotworkException(
                    e.getMessage() + ". Nothing is harmed. Check `knotwork status`, and run this again.", e);
        }
        Step total = outcome.total();
        out.println("Forgot " + Units.count(total.results()) + " results (" + Units.bytes(total.resultBytes())
                + ") saved before " + Instant.ofEpochMilli(outcome.before()) + ".");
        out.println("Freed " + Units.bytes(total.freedContentBytes()) + " of code, Refs and large values. Kept "
                + Units.bytes(total.keptContentBytes())
                + (outcome.swept()
                        ? ", which newer results or runs name."
                        : ", which an open run may name. To free that too, give --wait a time in which all runs end."));
        return 0;
    }
}
