package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.RunSummary;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** How many slots the cluster could use now: what the workers say of the calls that they have, and the calls not yet dealt. */
final class SlotsWanted {
    /** From so many requests for each execution, what the workers say is too high to go by. They count requests. */
    private static final double MANY_DUPLICATES = 1.25;

    private record Part(NodeMessage.Want want, int liveCalls) {}

    private SlotsWanted() {}

    static long of(List<Run> open, List<NodeMessage.Report> reports) {
        Map<Long, List<Part>> parts = reports.stream()
                .flatMap(report -> report.wants().stream().map(want -> new Part(want, report.liveCalls())))
                .collect(Collectors.groupingBy(part -> part.want().run()));
        return (long) open.stream()
                .filter(run -> !run.jobs.isEmpty())
                .mapToDouble(run -> Math.max(1, of(run, parts.getOrDefault(run.id, List.of()))))
                .sum();
    }

    private static double of(Run run, List<Part> parts) {
        double perCall = parts.stream()
                .mapToLong(part -> part.want().perCall())
                .average()
                .orElse(1);
        double requests =
                parts.stream().mapToDouble(part -> part.want().slots()).sum() + perCall * (double) run.undealt();
        // The calls that are left may be far larger than those that have finished, so what is in hand always counts.
        double inHand = parts.stream()
                .mapToDouble(part -> Math.min(part.want().slots(), part.liveCalls()))
                .sum();
        return Math.min(requests, Math.max(inHand, executionsLeft(run)));
    }

    /** For a run with many duplicates, as many for each unfinished top-level call as it has had for each finished one. */
    private static double executionsLeft(Run run) {
        long finished = run.finished();
        long executions = run.tally.executions();
        long requests = run.tally.functions().stream()
                .mapToLong(RunSummary.Totals::requests)
                .sum();
        return finished == 0 || (double) requests <= MANY_DUPLICATES * (double) executions
                ? Double.POSITIVE_INFINITY
                : (double) executions / (double) finished * (double) (run.undealt() + run.dealt());
    }
}
