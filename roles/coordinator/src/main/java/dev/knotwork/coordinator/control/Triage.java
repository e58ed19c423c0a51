package dev.knotwork.coordinator.control;

import dev.knotwork.coordinator.control.Symptoms.Finding;
import dev.knotwork.coordinator.control.Symptoms.Patient;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.Capacity;
import dev.knotwork.protocol.NodeMessage.HubReport;
import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.NodeMessage.SetAside;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Status.Role;
import dev.knotwork.protocol.Status.Sick;
import dev.knotwork.protocol.Status.Symptom;
import dev.knotwork.protocol.Stripes;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which workers, hubs and coordinators are set aside, and when they come back. No answer depends on it, and no
 * group's membership changes.
 *
 * <p>It sets aside at most a fifth of a role, or one if that is more, and never the last that can serve.
 */
final class Triage {
    private static final Logger LOG = LoggerFactory.getLogger(Triage.class);
    private static final int MOST_ONE_IN = 5;

    /** A node that has not reported for this long is no peer to compare with or to fall back on. */
    private static final long FRESH_NANOS = 2_500_000_000L;

    /** Longer than a worker takes to start again, as one with hung calls does. */
    private static final long FORGET_NANOS = 10_000_000_000L;

    private record Id(Role role, String name) {}

    private record Heard(Patient node, long at) {}

    private record HubNews(HubReport report, long at) {}

    private static final class Case {
        Finding finding;

        /** When it last showed the symptom. */
        long seenAt;

        boolean setAside;

        Case(Finding finding, long now) {
            this.finding = finding;
            this.seenAt = now;
        }
    }

    private final Map<Id, Heard> heard = new LinkedHashMap<>();
    private final Map<String, HubNews> hubs = new LinkedHashMap<>();
    private final Map<Id, Case> cases = new LinkedHashMap<>();
    private final Map<Id, Integer> stripeOf = new HashMap<>();
    private final Map<String, String> jdks = new HashMap<>();
    private final SlowLeaders slowLeaders = new SlowLeaders();
    Stripes stripes;
    private final Symptoms.Timings timings;
    private final Consumer<SetAside> announce;
    private final long since;
    private SetAside announced = new SetAside(List.of());
    private boolean hasJudged;
    private long nextReview;

    /** @param announce tells every hub */
    Triage(Stripes stripes, Symptoms.Timings timings, Consumer<SetAside> announce, long now) {
        this.stripes = stripes;
        this.timings = timings;
        this.announce = announce;
        this.since = now;
    }

    void opened(Link hub) {
        if (!announced.nodes().isEmpty()) {
            hub.send(announced, 0);
        }
    }

    /** Takes over what a hub had from the last leader, or corrects a hub that has been away. */
    void inherit(Link hub, SetAside earlier, long now) {
        if (hasJudged) {
            hub.send(announced, 0);
            return;
        }
        for (Sick node : earlier.nodes()) {
            Case inherited = new Case(new Finding(node.symptom(), node.reason()), now);
            inherited.setAside = true;
            cases.putIfAbsent(new Id(node.role(), node.name()), inherited);
        }
        // So that the hubs are told even if nothing is left of it.
        announced = earlier;
    }

    void reported(Report report, long now) {
        Id id = new Id(Role.WORKER, report.worker());
        if (report.slots() == 0) {
            heard.remove(id);
            cases.remove(id);
            return;
        }
        String jdk = jdks.getOrDefault(report.worker(), "");
        var vitals = report.vitals();
        heard.put(id, new Heard(new Patient(id.role, id.name, jdk, vitals.pulse(), vitals.hung(), false), now));
    }

    void reported(HubReport report, long now) {
        for (Capacity some : report.capacities()) {
            Stream.concat(some.workers().stream(), some.setAside().stream())
                    .forEach(worker -> jdks.put(worker, some.jdk()));
        }
        hubs.put(report.hub().name(), new HubNews(report, now));
        Id id = idOf(report.hub());
        if (id.role == Role.COORDINATOR && !stripeOf.containsKey(id)) {
            stripes.machines().stream()
                    .filter(machine -> machine.toString().equals(report.hub().address()))
                    .forEach(machine -> stripeOf.put(id, stripes.stripeOf(machine)));
        }
        heard.put(id, new Heard(new Patient(id.role, id.name, "", report.pulse(), List.of(), report.drained()), now));
    }

    boolean isSetAside(Status.Hub hub) {
        return !cases.isEmpty() && isSetAside(idOf(hub));
    }

    List<Sick> list() {
        return cases.entrySet().stream()
                .map(entry -> describe(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** Returns when to call it again. */
    long tick(long now) {
        if (now >= nextReview) {
            nextReview = now + FailureTimes.CHECK_NANOS;
            hasJudged = true;
            review(now);
        }
        return nextReview;
    }

    private void review(long now) {
        if (heard.values().removeIf(last -> now - last.at > FORGET_NANOS)) {
            jdks.keySet().removeIf(name -> !heard.containsKey(new Id(Role.WORKER, name)));
        }
        List<Patient> present = heard.values().stream()
                .filter(last -> now - last.at < FRESH_NANOS)
                .map(Heard::node)
                .toList();
        Symptoms symptoms = new Symptoms(present, timings);
        Map<Id, Finding> slowAnswers = slowAnswers(now);
        present.forEach(node -> examine(node, symptoms, slowAnswers, now));
        // A new leader has yet to hear of many nodes.
        boolean informed = now - since > FRESH_NANOS;
        cases.keySet().removeIf(id -> informed && !heard.containsKey(id));
        cases.forEach((id, each) -> {
            if (informed || !each.setAside) {
                decide(id, each, present);
            }
        });
        List<Sick> aside = list().stream()
                .filter(Sick::setAside)
                .sorted(Comparator.comparing(Sick::role).thenComparing(Sick::name))
                .toList();
        if (!idsOf(aside).equals(idsOf(announced.nodes()))) {
            announced = new SetAside(aside);
            announce.accept(announced);
        }
    }

    private Map<Id, Finding> slowAnswers(long now) {
        hubs.values().removeIf(news -> now - news.at >= FRESH_NANOS);
        List<HubReport> all = hubs.values().stream().map(HubNews::report).toList();
        Map<Id, Finding> found = new HashMap<>();
        BiConsumer<Id, String> add = (id, reason) -> found.put(id, new Finding(Symptom.NETWORK, reason));
        for (HubReport hub : SlowLinks.areAbout(all) ? all : List.<HubReport>of()) {
            SlowLinks.ofWorkers(hub, (name, reason) -> add.accept(new Id(Role.WORKER, name), reason));
            SlowLinks.ofServer(hub, all).ifPresent(reason -> add.accept(idOf(hub.hub()), reason));
        }
        slowLeaders.find(all, now, (hub, reason) -> found.put(idOf(hub.hub()), new Finding(Symptom.BEHIND, reason)));
        List<String> named = all.stream()
                .filter(report -> !report.hub().separate())
                .flatMap(report -> report.trips().starved().stream())
                .map(Address::toString)
                .toList();
        for (HubReport report : all) {
            if (2 * Collections.frequency(named, report.hub().address()) > stripes.coordinators()) {
                found.put(idOf(report.hub()), new Finding(Symptom.STARVED, "answers late, and gets almost no CPU"));
            }
        }
        return found;
    }

    private void examine(Patient node, Symptoms symptoms, Map<Id, Finding> slowAnswers, long now) {
        Id id = new Id(node.role(), node.name());
        Case known = cases.get(id);
        Finding finding = symptoms.of(node, known != null).orElse(slowAnswers.get(id));
        if (finding != null && known == null) {
            cases.put(id, new Case(finding, now));
            LOG.warn("{} {}.", id.name, finding.reason());
        } else if (finding != null && known != null) {
            known.finding = finding;
            known.seenAt = now;
        } else if (known != null && now - known.seenAt >= restNanos(known.finding.symptom())) {
            cases.remove(id);
            LOG.info("{} is well again", id.name);
        }
    }

    /** How long a symptom must be gone. Some show only while the node has work, so it is tried less often. */
    private static long restNanos(Symptom symptom) {
        return switch (symptom) {
            case DRAINED, BARRED -> 0;
            case STOPPED, SLOW -> 3_000_000_000L;
            case STARVED, NETWORK, BEHIND -> 30_000_000_000L;
            case HUNG -> 60_000_000_000L;
        };
    }

    private void decide(Id id, Case sick, List<Patient> present) {
        Heard own = heard.get(id);
        if (own == null) {
            return;
        }
        List<Patient> peers = present.stream()
                .filter(node -> node.role() == id.role && !node.name().equals(id.name))
                .toList();
        long aside = peers.stream()
                .map(node -> cases.get(new Id(node.role(), node.name())))
                .filter(other -> other != null && other.setAside && other.finding.symptom() != Symptom.DRAINED)
                .count();
        // Every coordinator has a hub inside, so no separate hub is the last.
        boolean hasStandIn = id.role == Role.HUB
                || peers.stream()
                        .anyMatch(node ->
                                node.kind().equals(own.node.kind()) && !isSetAside(new Id(node.role(), node.name())));
        boolean allowed = hasStandIn
                && (sick.finding.symptom() == Symptom.DRAINED
                        || (aside < Math.max(1, (peers.size() + 1) / MOST_ONE_IN) && stripeCanSpare(id)));
        if (allowed != sick.setAside) {
            sick.setAside = allowed;
            LOG.info(
                    allowed ? "Setting {} aside" : "Putting {} back to work, since the cluster cannot spare it",
                    id.name);
        }
    }

    /** Each stripe keeps a majority at work, since commits would otherwise wait for a sick machine all the same. */
    private boolean stripeCanSpare(Id id) {
        Integer own = stripeOf.get(id);
        return own == null
                || cases.keySet().stream()
                                .filter(other ->
                                        !other.equals(id) && own.equals(stripeOf.get(other)) && isSetAside(other))
                                .count()
                        < Math.max(1, (stripes.coordinators() - 1) / 2);
    }

    private boolean isSetAside(Id id) {
        Case sick = cases.get(id);
        return sick != null && sick.setAside;
    }

    private static Id idOf(Status.Hub hub) {
        return new Id(hub.separate() ? Role.HUB : Role.COORDINATOR, Status.Hub.processOf(hub.name()));
    }

    private static List<Id> idsOf(List<Sick> nodes) {
        return nodes.stream().map(node -> new Id(node.role(), node.name())).toList();
    }

    private static Sick describe(Id id, Case sick) {
        return new Sick(id.role, id.name, sick.finding.symptom(), sick.finding.reason(), sick.setAside);
    }
}
