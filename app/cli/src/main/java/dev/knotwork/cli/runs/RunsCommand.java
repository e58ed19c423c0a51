package dev.knotwork.cli.runs;

import com.fasterxml.jackson.databind.JsonNode;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.Pages;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.text.Table;
import dev.knotwork.cli.text.Units;
import dev.knotwork.client.Session;
import dev.knotwork.protocol.RunRecord;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.SubmittedRun;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "runs", header = "Lists the open runs, and the latest that have ended.")
@SuppressWarnings("NullAway.Init")
public final class RunsCommand implements Runnable {
    private static final DateTimeFormatter STARTED =
            DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss").withZone(ZoneId.systemDefault());

    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Option(names = "--json", description = "Prints them as JSON.")
    private boolean json;

    @Option(names = "--submitted", description = "Lists all the submitted runs that have not been deleted.")
    private boolean submitted;

    @Option(names = "--all", description = "Lists all the runs whose results have not been forgotten.")
    private boolean all;

    @Override
    public void run() {
        PrintWriter out = spec.commandLine().getOut();
        try (Session session = Replies.connect(cluster)) {
            if (all && !submitted && json) {
                out.println(Replies.json(withHistory(session)));
            } else if (all && !submitted) {
                print(withHistory(session), out);
            } else if (json) {
                out.println(Replies.json(Replies.ask(session, JsonNode.class, submitted ? SubmittedRun.LIST : "runs")));
            } else if (submitted) {
                printSubmitted(Replies.ask(session, SubmittedRun[].class, SubmittedRun.LIST), out);
            } else {
                print(List.of(Replies.ask(session, Status.Run[].class, "runs")), out);
            }
        }
        out.flush();
    }

    /** The oldest first. The history has a submitted run once for each attempt, each with an id that follows the last. */
    private List<Status.Run> withHistory(Session session) {
        Map<String, Status.Run> byId = new HashMap<>();
        Pages.all(cluster, Status.Run[].class, RunRecord.HISTORY, "", Status.Run::id)
                .forEach(run -> byId.put(run.id(), run));
        for (SubmittedRun each : Replies.ask(session, SubmittedRun[].class, SubmittedRun.LIST)) {
            long id = HexFormat.fromHexDigitsToLong(each.run().id());
            LongStream.rangeClosed(1, each.attempts())
                    .forEach(attempt -> byId.remove(HexFormat.of().toHexDigits(id + attempt)));
            byId.put(each.run().id(), each.run());
        }
        Arrays.stream(Replies.ask(session, Status.Run[].class, "runs")).forEach(run -> byId.put(run.id(), run));
        return byId.values().stream()
                .sorted(Comparator.comparingLong(Status.Run::startedMillis))
                .toList();
    }

    public static void print(List<Status.Run> runs, PrintWriter out) {
        Table table = new Table("RUN", "STATE", "USER", "STARTED", ">FINISHED", ">OF", ">EXECUTIONS", ">TIME", "NAME");
        for (Status.Run run : runs) {
            table.add(
                    run.id(),
                    stateOf(run),
                    run.user(),
                    run.startedMillis() == 0 ? "" : STARTED.format(Instant.ofEpochMilli(run.startedMillis())),
                    Units.count(run.finished()),
                    Units.count(sizeOf(run)),
                    Units.count(run.executions()),
                    Units.time(run.seconds()),
                    run.name());
        }
        table.print(out);
        runs.forEach(run -> printContained(run, out));
        if (runs.stream().anyMatch(run -> run.state() == Status.State.ABANDONED)) {
            out.println("The end of an abandoned run is unknown. Its time stops where its client was last heard.");
        }
    }

    private static void printSubmitted(SubmittedRun[] runs, PrintWriter out) {
        Table table = new Table("RUN", "STATE", "USER", "SUBMITTED", ">ATTEMPTS", "WORKER", ">STATUS", ">SIZE", "NAME");
        for (SubmittedRun each : runs) {
            table.add(
                    each.run().id(),
                    stateOf(each.run()),
                    each.run().user(),
                    STARTED.format(Instant.ofEpochMilli(each.run().startedMillis())),
                    Units.count(each.attempts()),
                    each.worker(),
                    Objects.toString(each.exitStatus(), ""),
                    Units.bytes(each.bytes()),
                    each.run().name());
        }
        table.print(out);
    }

    static void printContained(Status.Run run, PrintWriter out) {
        if (run.contained() > 0) {
            out.println("The answers of " + run.id() + " rest on contained failures: " + Units.count(run.contained())
                    + " or more. Its program's standard error lists them.");
        }
    }

    public static String stateOf(Status.Run run) {
        return run.state().name().toLowerCase(Locale.ROOT);
    }

    /** A run is measured against all the calls that it meant to make, even once its client has gone. */
    public static long sizeOf(Status.Run run) {
        return Math.max(run.accepted(), run.expected());
    }
}
