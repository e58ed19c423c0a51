package dev.knotwork.cli.stress;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.Cluster;
import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.OnInterrupt;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.local.ClusterShape;
import dev.knotwork.cli.local.Target;
import dev.knotwork.client.Session;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.Status;
import dev.knotwork.stress.Evaluation;
import dev.knotwork.stress.Model;
import dev.knotwork.stress.Request;
import dev.knotwork.stress.Valuation;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** The main job: the stress model, run through the public client and checked. */
@Command(
        name = "stress",
        header = "Runs the stress model, and checks it against a single-machine evaluation.",
        description = "Without a cluster it starts one on this machine, and removes it afterwards.")
@SuppressWarnings("NullAway.Init")
public final class StressCommand implements Callable<Integer> {
    /** The name of the run that comes before the timed one. */
    public static final String WARM_UP = "stress --warm-up";

    /** The CPU that a run of the default size takes on each slot. */
    private static final double DEFAULT_SECONDS = 12;

    /** The CPU that new nodes spend on compiling, which on a few cores is much of the run. */
    private static final double COLD_SECONDS = 6;

    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterOptions cluster;

    @Option(names = "--seed", paramLabel = "N", description = "Chooses the firm. Default: a new one.")
    private long seed = newSeed();

    @Option(names = "--portfolios", paramLabel = "N", description = "Default: 1000.")
    private int portfolios = 1000;

    @Option(names = "--scenarios", paramLabel = "N", description = "Default: sized to the cores.")
    private @Nullable Integer scenarios;

    @Option(names = "--cost", paramLabel = "N", description = "A call takes about 1.5 x N microseconds. Default: 100.")
    private int cost = 100;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "First runs other seeds for this long, untimed.")
    private int warmUp;

    @Option(names = "--sleep", description = "Calls sleep in place of their work, to try many workers on few cores.")
    private boolean sleep;

    @Option(names = "--items", description = "Maps a list of requests, in place of a range of indexes.")
    private boolean sendsItems;

    @Option(names = "--csv", paramLabel = "FILE", description = "Writes every valuation to this file.")
    private @Nullable Path csv;

    @Option(names = "--json", description = "Ends with one line of JSON.")
    private boolean json;

    @Option(names = "--no-wait", description = "Fails if the cluster is busy, instead of waiting.")
    private boolean noWait;

    @Mixin
    private ClusterShape shape;

    /** Checks the options of a run that may start again, and returns them with its seed, so that it finds its calls saved. */
    public static List<String> repeatable(List<String> options) {
        StressCommand command = new StressCommand();
        ParseResult given = new CommandLine(command).setExpandAtFiles(false).parseArgs(options.toArray(String[]::new));
        command.checkRanges();
        if (given.hasMatchedOption("--cluster") || Target.isGiven(command.shape)) {
            throw new KnotworkException(
                    "A submitted run uses the cluster that it is submitted to. Put --cluster before the"
                            + " word stress, and leave out the options that size a cluster.");
        }
        return given.hasMatchedOption("--seed")
                ? options
                : Stream.concat(Stream.of("--seed", Long.toString(command.seed)), options.stream())
                        .toList();
    }

    private void checkRanges() {
        ClusterShape.requireRange("--portfolios", portfolios, 1, 1_000_000);
        ClusterShape.requireRange("--scenarios", scenarios, 1, Integer.MAX_VALUE / portfolios);
        ClusterShape.requireRange("--cost", cost, 0, 10_000_000);
        ClusterShape.requireRange("--warm-up", warmUp, 0, 3600);
    }

    @Override
    public Integer call() throws IOException {
        checkRanges();
        Model model = new Model(seed, portfolios, cost, sleep);
        double nanosPerRound = sleep ? Model.SLEEP_NANOS_PER_ROUND : nanosPerRound();
        StressRun run;
        RunSummary summary;
        List<Status.Worker> workers;
        int cores;
        try (Writer rows = csv == null ? null : Files.newBufferedWriter(csv);
                Target target = Target.open(cluster, shape);
                Session questions = target.session("")) {
            workers = Replies.ask(questions, Status.class, "status").workers();
            int slots = Math.max(1, slotsOf(workers));
            cores = target.isOnThisMachine() && !sleep ? Runtime.getRuntime().availableProcessors() : slots;
            if (workers.isEmpty()) {
                Session.STANDARD_ERROR.accept("The cluster has no workers, so the run will wait for one.");
            }
            warmUp(target);
            run = new StressRun(model, scenarios == null ? defaultScenarios(Math.min(cores, slots)) : scenarios, rows);
            Session.STANDARD_ERROR.accept(String.format(
                    Locale.ROOT,
                    "Seed %d: %,d portfolios under %,d scenarios at cost %d, on %d workers.",
                    seed,
                    portfolios,
                    run.scenarios(),
                    cost,
                    workers.size()));
            try (Cluster client = connect(target, "stress --seed " + seed);
                    var _ = OnInterrupt.cancelling(client.runId(), client::cancel)) {
                run.execute(client, sendsItems);
                summary = Replies.summary(questions, client.runId());
            }
        }
        StressReport report =
                report(run, Evaluation.of(model, run.scenarios()), summary, workers, cores, nanosPerRound);
        PrintWriter out = spec.commandLine().getOut();
        report.print(
                summary.workers(),
                summary.workers().size() - totalsOf(workers, summary).count(),
                out);
        if (json) {
            out.println(new ObjectMapper().writeValueAsString(report));
        }
        out.flush();
        return report.correct() ? 0 : 1;
    }

    private Cluster connect(Target target, String name) {
        return target.client(name).waitWhenBusy(!noWait).connect();
    }

    /** Small runs of cheap calls, which give every node's compiler its work before the clock starts. */
    private void warmUp(Target target) {
        if (warmUp == 0) {
            return;
        }
        Session.STANDARD_ERROR.accept("Warming up for " + warmUp + " s.");
        long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(warmUp);
        try (Cluster client = connect(target, WARM_UP);
                var _ = OnInterrupt.cancelling(client.runId(), client::cancel)) {
            while (System.nanoTime() - end < 0) {
                Model model = new Model(newSeed(), 500, 1);
                if (sendsItems) {
                    client.map(Request.all(model, 8), Request::value);
                } else {
                    client.mapRange(0, 8 * model.portfolios(), Request.byIndex(model));
                }
            }
        }
    }

    /** A valuation is about 52 calls, and on a cold cluster each costs the system some tens of microseconds. */
    private int defaultScenarios(int slots) {
        double scenarioSeconds = portfolios * 52 * (1.5 * cost + 30) / 1e6;
        double seconds = DEFAULT_SECONDS * slots - COLD_SECONDS;
        return Math.clamp(Math.round(seconds / scenarioSeconds), 1, Integer.MAX_VALUE / portfolios);
    }

    private StressReport report(
            StressRun run,
            Evaluation.Totals expected,
            RunSummary summary,
            List<Status.Worker> workers,
            int cores,
            double nanosPerRound) {
        return new StressReport(
                HexFormat.of().toHexDigits(run.digest()),
                run.digest() == expected.digest(),
                run.seconds(),
                expected.distinctCalls(),
                summary.executions(),
                expected.distinctCalls() / run.seconds(),
                expected.rounds() * nanosPerRound / 1e9 / (cores * run.seconds()),
                expected.rounds(),
                nanosPerRound,
                cores,
                workers.size(),
                slotsOf(workers),
                busyNanos(workers, summary) / 1e9 / (Math.max(1, slotsOf(workers)) * run.seconds()),
                leastBusyShare(workers, summary),
                run.longestStall().toNanos() / 1e9,
                expected.requests(),
                (long) portfolios * run.scenarios(),
                seed,
                portfolios,
                run.scenarios(),
                cost,
                HexFormat.of().toHexDigits(expected.digest()),
                summary.run().id());
    }

    private static int slotsOf(List<Status.Worker> workers) {
        return workers.stream().mapToInt(Status.Worker::slots).sum();
    }

    /** A worker that came later is left out, as its slots are. */
    private static long busyNanos(List<Status.Worker> workers, RunSummary summary) {
        return totalsOf(workers, summary).mapToLong(RunSummary.Totals::cpuNanos).sum();
    }

    private static Stream<RunSummary.Totals> totalsOf(List<Status.Worker> workers, RunSummary summary) {
        Set<String> names = workers.stream().map(Status.Worker::name).collect(Collectors.toSet());
        return summary.workers().stream().filter(worker -> names.contains(worker.name()));
    }

    /** Counts the workers that were there at the start, so that one which took no part shows as 0. */
    private static double leastBusyShare(List<Status.Worker> workers, RunSummary summary) {
        Map<String, Long> busy = summary.workers().stream()
                .collect(Collectors.toMap(RunSummary.Totals::name, RunSummary.Totals::cpuNanos, Long::sum));
        var perSlot = workers.stream()
                .mapToDouble(worker -> (double) busy.getOrDefault(worker.name(), 0L) / worker.slots())
                .summaryStatistics();
        return perSlot.getSum() == 0 ? 0 : perSlot.getMin() / perSlot.getAverage();
    }

    private static long newSeed() {
        return ThreadLocalRandom.current().nextLong(1L << 48);
    }

    /** The best of a few timings on one core, taken before there is a cluster to compete with. */
    private static double nanosPerRound() {
        long rounds = 10_000_000;
        long best = Long.MAX_VALUE;
        long state = 1;
        for (int timing = 0; timing < 15; timing++) {
            long start = System.nanoTime();
            state = Valuation.burn(state, rounds);
            best = Math.min(best, System.nanoTime() - start);
        }
        // Using the state keeps the compiler from dropping the loop.
        if (state == 0) {
            throw new KnotworkException("A xorshift generator cannot reach 0.");
        }
        return (double) best / rounds;
    }
}
