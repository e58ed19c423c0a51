package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.Status;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Notices that hubs and workers have calls, while none is on a slot, begins or ends. */
final class Standstill {
    /** As long as the cluster may take over a loss. */
    static final long NANOS = 10_000_000_000L;

    private static final long LOOK_NANOS = 1_000_000_000;

    private final RunBook runs;
    private final Fleet fleet;
    private long steps;
    private long movedAt;
    private long nextLook;

    Standstill(RunBook runs, Fleet fleet, long now) {
        this.runs = runs;
        this.fleet = fleet;
        movedAt = now;
    }

    void tick(long now) {
        if (now >= nextLook) {
            nextLook = now + LOOK_NANOS;
            look(now);
        }
    }

    private void look(long now) {
        List<Report> workers = fleet.reports();
        long before = steps;
        steps = runs.meter.totals().answered()
                + workers.stream()
                        .mapToLong(worker -> worker.executions() + worker.busyNanos())
                        .sum();
        boolean isInCall = workers.stream()
                .anyMatch(worker -> !worker.vitals().longest().function().isEmpty());
        if (steps != before || isInCall || dealt() == 0) {
            movedAt = now;
        }
    }

    private long dealt() {
        return runs.all()
                .mapToLong(run -> run.dealer == null ? 0 : run.dealer.dealt())
                .sum();
    }

    /** Says so, and where most is waiting. */
    Optional<String> sentence(List<Status.Shard> shards, long now) {
        look(now);
        if (now - movedAt < NANOS) {
            return Optional.empty();
        }
        String shard = shards.stream()
                .filter(each -> each.claims() > 0)
                .max(Comparator.comparingInt(Status.Shard::claims))
                .map(most -> " Shard " + most.number() + " on " + most.leader() + " has most keys pending: "
                        + most.claims() + ".")
                .orElse("");
        String worker = fleet.reports().stream()
                .filter(each -> each.liveCalls() > 0)
                .max(Comparator.comparingInt(Report::liveCalls))
                .map(most -> " " + most.worker() + " has most live calls: " + most.liveCalls() + ".")
                .orElse("");
        return Optional.of(dealt() + " accepted calls have stood still for " + (now - movedAt) / LOOK_NANOS
                + " s, with every slot idle." + shard + worker);
    }
}
