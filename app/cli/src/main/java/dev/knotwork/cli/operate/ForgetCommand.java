package dev.knotwork.cli.operate;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.common.TimeSpan;
import dev.knotwork.cli.node.NodeCommand;
import dev.knotwork.cli.text.Units;
import dev.knotwork.client.SaltLease;
import dev.knotwork.client.Session;
import dev.knotwork.coordinator.control.ForgetJobs;
import dev.knotwork.coordinator.control.Hold;
import dev.knotwork.coordinator.forget.Leaders;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.store.forget.Forgetting;
import dev.knotwork.store.forget.Forgetting.FirstAnswers;
import dev.knotwork.store.forget.ShardOrder.Step;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
                        + " that no newer result names and no process holds go too. Runs may start and go on meanwhile. The cluster"
                        + " finishes it even if this command is interrupted. It needs a node's credentials.")
@SuppressWarnings("NullAway.Init")
public final class ForgetCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(200);

    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Option(
            names = "--older-than",
            paramLabel = "AGE",
            required = true,
            converter = TimeSpan.class,
            description = "Forgets results saved longer ago than this, such as 7d, 12h, 30m or 0s.")
    private Duration age;

    @Option(
            names = "--wait",
            paramLabel = "TIME",
            converter = TimeSpan.class,
            description =
                    "How much longer than 20 seconds to wait for a client that is out of reach, such as 4h. Default: 0s.")
    private Duration wait = Duration.ZERO;

    @Option(
            names = "--first-answers",
            description =
                    "Also frees the results of acceptFirstAnswer functions, which cannot be computed again, and all that"
                            + " releases before 0.2.0 saved. A forget that keeps one dates it anew, so only an age of 0s frees all.")
    private boolean firstAnswers;

    @Override
    public Integer call() throws InterruptedException {
        Status status;
        try (Session session = Replies.connect(cluster)) {
            status = Replies.ask(session, Status.class, "status");
        }
        PrintWriter out = spec.commandLine().getOut();
        Leaders leaders = leaders(cluster);
        try {
            leaders.recordForgetting("--older-than "
                    + spec.findOption("--older-than").originalStringValues().getLast()
                    + (firstAnswers ? " --first-answers" : ""));
            Hold.Owed order = new Hold.Owed(
                    cut(leaders.now(), status.runs()),
                    firstAnswers ? FirstAnswers.FREE : FirstAnswers.KEEP,
                    firstAnswers && age.isZero());
            if (status.held()) {
                leaders.owe(order);
                out.println("Results saved before " + Instant.ofEpochMilli(order.before())
                        + " will be forgotten after `knotwork accept-loss`, before the cluster serves.");
                return 0;
            }
            leaders.orderForgetting(order, wait);
        } catch (IOException e) {
            throw new KnotworkException(
                    e.getMessage() + ". Nothing is harmed. Check `knotwork status`, and run this again.", e);
        }
        try {
            follow(leaders, out);
        } catch (IOException e) {
            throw new KnotworkException(
                    e.getMessage() + ". Nothing is harmed, and the cluster keeps trying until another forget is given."
                            + " Check `knotwork health`.",
                    e);
        }
        return 0;
    }

    /** Prints how the cluster gets on, until it has finished. */
    private static void follow(Leaders leaders, PrintWriter out) throws IOException, InterruptedException {
        Map<String, Step> byLeader = new HashMap<>();
        String leader = "";
        for (int linesHad = 0; ; Thread.sleep(POLL)) {
            ForgetJobs.Report report = leaders.reportOnForgetting(leader, linesHad);
            linesHad = (report.leader().equals(leader) ? linesHad : 0)
                    + report.lines().size();
            leader = report.leader();
            report.lines().forEach(out::println);
            out.flush();
            byLeader.put(leader, report.total());
            ForgetJobs.Ending ending = report.ending();
            if (ending != null) {
                Forgetting.Outcome outcome = ending.outcome();
                if (outcome == null) {
                    throw new IOException(ending.reason());
                }
                byLeader.put(ending.leader(), outcome.total());
                Thread.sleep(SaltLease.LAPSES_WITHIN);
                summarize(outcome, byLeader.values(), ending.reason(), out);
                return;
            }
        }
    }

    /** @param byLeader what each control leader last told. A lost one may have done more. */
    static void summarize(Forgetting.Outcome outcome, Collection<Step> byLeader, String obstacle, PrintWriter out) {
        Step total = byLeader.stream().reduce(Step.NONE, Step::plus);
        if (byLeader.size() > 1) {
            out.println("The control leader changed meanwhile, so it may have freed more than is counted here.");
        }
        out.println("Forgot " + Units.count(total.results()) + " results (" + Units.bytes(total.resultBytes())
                + ") saved before " + Instant.ofEpochMilli(outcome.before()) + ".");
        out.println("Freed " + Units.bytes(total.freedContentBytes()) + " of code, Refs and large values. Kept "
                + Units.bytes(total.keptContentBytes())
                + (outcome.swept()
                        ? ", which newer results or runs name."
                        : ", all of it, because " + obstacle + ". To try for longer, give --wait."));
        if (total.keptFirstAnswers() > 0) {
            out.println(
                    "Kept " + Units.count(total.keptFirstAnswers())
                            + " records, for first answers, what they came of, and results from before 0.2.0. To free them, give --first-answers.");
        }
    }

    /**
     * A cut through an open run would free its early first answers, and so have its later ones refused. A run of over twice
     * the age is not spared, since it may never end.
     */
    private long cut(long now, List<Status.Run> open) {
        long asked = now - age.toMillis();
        return open.stream()
                .mapToLong(Status.Run::startedMillis)
                .filter(start -> firstAnswers && asked - start < age.toMillis())
                .reduce(asked, Math::min);
    }

    static Leaders leaders(ClusterOptions cluster) {
        Credentials credentials = NodeCommand.nodeCredentials();
        try (Session session = Replies.connect(cluster)) {
            Status status = Replies.ask(session, Status.class, "status");
            List<Address> coordinators = status.coordinators().stream()
                    .map(coordinator -> Address.parse(coordinator.address()))
                    .toList();
            return new Leaders(
                    new Stripes(coordinators, status.stripes(), status.shards().size() / status.stripes()),
                    credentials);
        }
    }
}
