package dev.knotwork.web;

import dev.knotwork.protocol.Status;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** @param problems a sentence for each thing that is wrong, the worst first. A healthy cluster may name lost workers, zones and certificates. */
public record Health(Level level, List<String> problems) {
    private static final int RECENT_SECONDS = 120;
    private static final int NAMED = 5;

    public enum Level {
        /** Every coordinator votes, so it is safe to stop one. Every shard has a leader, and calls can run. */
        HEALTHY,
        /** A majority leads every group, but something needs an operator or is still recovering. */
        DEGRADED,
        /** There is no answer, or some results can be neither read nor saved. */
        UNAVAILABLE
    }

    public static Health of(Status status) {
        if (status.held()) {
            return new Health(Level.UNAVAILABLE, List.of(Status.HELD));
        }
        List<String> problems = new ArrayList<>(lostMajorities(status));
        status.shards().stream()
                .filter(shard -> shard.leader().isEmpty())
                .forEach(shard -> problems.add("Shard " + shard.number() + " has no leader."));
        List<Status.Hub> stranded =
                status.hubs().stream().filter(Status.Hub::stranded).toList();
        boolean serves = problems.isEmpty()
                && (stranded.isEmpty() || stranded.size() < status.hubs().size());
        Level ifAny = serves ? Level.DEGRADED : Level.UNAVAILABLE;
        if (problems.isEmpty()) {
            stranded.forEach(hub -> problems.add(hub.name() + " cannot reach the leader of some group."));
        }
        problems.addAll(status.standstills());
        status.lostHubs().forEach(hub -> problems.add(hub + " is down, or reaches no coordinator."));
        for (Status.Coordinator node : status.coordinators()) {
            String who = (node.name().isEmpty() ? "The coordinator" : node.name()) + " at " + node.address();
            if (!node.up()) {
                problems.add(who + " is down.");
            } else if (node.catchingUp()) {
                problems.add(who + " is catching up, and does not vote yet.");
            }
            if (node.lacksDisk()) {
                problems.add(who + " is short of disk, so new calls are refused.");
            }
            node.troubles().forEach(trouble -> problems.add(who + " " + trouble));
        }
        status.sick().forEach(node -> problems.add(node.sentence()));
        status.workers().stream()
                .filter(worker -> worker.gcShare() > 0.5)
                .forEach(worker -> problems.add(worker.name() + " spends most of its time collecting garbage."));
        if (status.workers().isEmpty()) {
            problems.add("No worker is connected, so calls wait.");
        }
        Instant now = Instant.now();
        Optional<String> urgent = Certificates.ending(status, Certificates.Notice.URGENT, now);
        urgent.ifPresent(problems::add);
        // Workers come and go all night on a pool of spot machines, and their calls have moved by now.
        Level level = problems.isEmpty() ? Level.HEALTHY : ifAny;
        List<String> lost = status.lostWorkers().stream()
                .filter(worker -> worker.secondsAgo() < RECENT_SECONDS)
                .map(Status.LostWorker::name)
                .toList();
        if (!lost.isEmpty()) {
            problems.add("Lost in the last two minutes: " + some(lost, " workers") + ".");
        }
        if (urgent.isEmpty()) {
            Certificates.ending(status, Certificates.Notice.EARLY, now).ifPresent(problems::add);
        }
        Certificates.outOfStep(status).ifPresent(problems::add);
        // A rolling restart waits for a healthy cluster, and two zones can never be spread well enough.
        Zones.vital(status).forEach((zone, isVital) -> {
            if (isVital) {
                problems.add("Losing the zone " + zone + " would leave no majority of the coordinators.");
            }
        });
        return new Health(level, List.copyOf(problems));
    }

    /** @param kind follows the number of those that are left out */
    static String some(List<String> names, String kind) {
        return String.join(", ", names.subList(0, Math.min(NAMED, names.size())))
                + (names.size() > NAMED ? " and " + (names.size() - NAMED) + " more" + kind : "");
    }

    /** A leader goes on answering for a moment after it has lost its majority, so having leaders proves nothing. */
    private static List<String> lostMajorities(Status status) {
        int each = status.coordinators().size() / status.stripes();
        return Zones.stripes(status).stream()
                .map(stripe -> stripe.stream()
                        .filter(node -> !node.up())
                        .map(Status.Coordinator::label)
                        .toList())
                .filter(down -> 2 * down.size() >= each)
                .map(down -> "There is no majority. Down or out of reach: " + String.join(", ", down) + ".")
                .toList();
    }

    public static Health unanswered(String why) {
        return new Health(Level.UNAVAILABLE, List.of(why));
    }

    /** The level in one word, and then a line for each problem. */
    public String text() {
        StringBuilder text = new StringBuilder(level.name().toLowerCase(Locale.ROOT)).append('\n');
        problems.forEach(problem -> text.append(problem).append('\n'));
        return text.toString();
    }
}
