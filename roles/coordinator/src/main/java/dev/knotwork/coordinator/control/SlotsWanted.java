package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.NodeMessage;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** How many slots the cluster could use now: what the workers say of the calls that they have, and the calls not yet dealt. */
final class SlotsWanted {
    private SlotsWanted() {}

    static long of(List<Run> open, List<NodeMessage.Report> reports) {
        Map<Long, List<NodeMessage.Want>> wants = reports.stream()
                .flatMap(report -> report.wants().stream())
                .collect(Collectors.groupingBy(NodeMessage.Want::run));
        return (long) open.stream()
                .filter(run -> !run.jobs.isEmpty())
                .mapToDouble(run -> of(run, wants.getOrDefault(run.id, List.of())))
                .sum();
    }

    private static double of(Run run, List<NodeMessage.Want> wants) {
        double perCall =
                wants.stream().mapToLong(NodeMessage.Want::perCall).average().orElse(1);
        return Math.max(
                1, wants.stream().mapToDouble(NodeMessage.Want::slots).sum() + perCall * (double) run.undealt());
    }
}
