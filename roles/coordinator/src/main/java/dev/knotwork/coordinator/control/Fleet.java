package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.NodeMessage.Blocked;
import dev.knotwork.protocol.NodeMessage.Capacity;
import dev.knotwork.protocol.NodeMessage.Directory;
import dev.knotwork.protocol.NodeMessage.HubReport;
import dev.knotwork.protocol.NodeMessage.Move;
import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage.Scatter;
import dev.knotwork.protocol.relay.Owners;
import dev.knotwork.values.Jdk;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The hubs and workers that the control leader knows of. It keeps the workers spread over the hubs. */
final class Fleet {
    private static final Logger LOG = LoggerFactory.getLogger(Fleet.class);
    private static final long CHECK_NANOS = 100_000_000;

    /** How long moved workers get to arrive and be reported, before the counts are believed again. */
    private static final long MOVE_NANOS = 1_500_000_000;

    private static final long LOAD_NANOS = 900_000_000;
    private static final long FORGET_NANOS = 30_000_000_000L;

    /** Longer than a worker takes to move to another hub. */
    private static final long NO_WORKER_NANOS = 3_000_000_000L;

    private static final double BUSY_LOAD = 0.8;

    private static final long REPEAT_NANOS = 1_000_000_000;

    private final Set<Link> links = new LinkedHashSet<>();
    private final Set<Link> leaving = new HashSet<>();
    private final Map<Link, HubReport> hubs = new LinkedHashMap<>();
    private final Map<Long, Seen> workers = new HashMap<>();
    private final Killings killings = new Killings();
    private final LostWorkers lost;
    private final LedgerWriter writer;
    private final LostHubs lostHubs;
    private final BlockedHubs blocked = new BlockedHubs();
    Directory plain;
    private @Nullable Directory announced;
    private Set<String> jdks = Set.of();
    private boolean isBusy;
    private long nextCheck;
    private long lostScatters;
    private long nextMove;
    private long tellOfNoWorkerAt = Long.MAX_VALUE;

    /** A worker's latest report, and its load between two earlier ones. */
    private record Seen(Report report, long at, double load, long markedBusy, long markedAt) {
        Seen then(Report latest, long now) {
            if (now - markedAt < LOAD_NANOS) {
                return new Seen(latest, now, load, markedBusy, markedAt);
            }
            double share = (double) (latest.busyNanos() - markedBusy) / (now - markedAt) / Math.max(1, latest.slots());
            return new Seen(latest, now, Math.clamp(share, 0, 1), latest.busyNanos(), now);
        }
    }

    /** @param plain the directory of a cluster without separate hubs */
    Fleet(Directory plain, LostWorkers lost, LostHubs lostHubs, LedgerWriter writer) {
        this.lost = lost;
        this.lostHubs = lostHubs;
        this.writer = writer;
        this.plain = plain;
    }

    Collection<Link> links() {
        return links;
    }

    Collection<HubReport> hubs() {
        return hubs.values();
    }

    void opened(Link hub) {
        links.add(hub);
        if (announced != null) {
            hub.send(announced, 0);
        }
    }

    /** The link is closed if the hub said so before this term. */
    void leaving(Link hub) {
        lostHubs.heard(hub.hello().name());
        if (links.contains(hub)) {
            leaving.add(hub);
        }
    }

    void closed(Link hub, String reason) {
        links.remove(hub);
        blocked.closed(hub);
        HubReport last = hubs.remove(hub);
        boolean left = leaving.remove(hub);
        if (last != null && last.hub().separate()) {
            if (!left
                    && hubs.values().stream()
                            .noneMatch(other ->
                                    other.hub().name().equals(last.hub().name()))) {
                lostHubs.lost(last.hub().name());
            }
            LOG.warn(
                    "Lost hub {}, which had {} workers: {}",
                    last.hub().name(),
                    last.hub().workers(),
                    reason);
        }
    }

    void reported(Link hub, HubReport report) {
        hubs.put(hub, report);
        lostHubs.heard(report.hub().name());
    }

    void reported(Report report, long now) {
        Seen seen = workers.getOrDefault(report.incarnation(), new Seen(report, now, 0, report.busyNanos(), now));
        workers.put(report.incarnation(), seen.then(report, now));
        if (report.slots() == 0) {
            lost.draining(report.incarnation());
            killings.draining(report.incarnation());
        }
    }

    /** A hub says that it has outlasted the last leader. */
    void survived() {
        lost.survived();
        lostHubs.survived();
    }

    void reported(Link hub, Blocked news) {
        blocked.heard(hub, news);
    }

    void tellAll(Message message) {
        links.forEach(hub -> hub.send(message, 0));
    }

    void scatter(Scatter scatter, String jdk) {
        // Lost calls are scattered again and again, and must not always go to a hub whose workers have just been lost
        // too.
        Owners owners = new Owners(scatter.tasks().stream().anyMatch(Task::lost) ? ++lostScatters : 0);
        hubs.forEach((link, report) -> {
            if (link.quietNanos() < FailureTimes.LATE_NANOS) {
                owners.add(link, sum(report, jdk, Capacity::slots));
            }
        });
        owners.send(scatter);
    }

    record Place(Link hub, String worker) {}

    /** The workers that suit a caller with this JDK. */
    Stream<Place> places(String jdk) {
        return hubs.entrySet().stream()
                .flatMap(hub -> hub.getValue().capacities().stream()
                        .filter(some -> Jdk.suits(some.jdk(), jdk))
                        .flatMap(some -> some.workers().stream())
                        .map(worker -> new Place(hub.getKey(), worker)));
    }

    private int slotsOf(Link hub) {
        return slotsOf(hub, Jdk.UNKNOWN);
    }

    /** Those that suit a caller with this JDK. A worker that has not reported yet counts as one slot. */
    int slotsOf(Link hub, String jdk) {
        HubReport report = hubs.get(hub);
        return report == null
                ? 0
                : sum(report, jdk, some -> Math.max(some.slots(), some.workers().size()));
    }

    int slots() {
        return hubs.values().stream()
                .mapToInt(report -> sum(report, Jdk.UNKNOWN, Capacity::slots))
                .sum();
    }

    /** Whether nearly all slots have lately been in calls. */
    boolean isBusy() {
        return isBusy;
    }

    int workerCount() {
        return hubs.values().stream()
                .mapToInt(report ->
                        sum(report, Jdk.UNKNOWN, some -> some.workers().size()))
                .sum();
    }

    int slots(String jdk) {
        return links.stream().mapToInt(hub -> slotsOf(hub, jdk)).sum();
    }

    private static int sum(HubReport report, String jdk, ToIntFunction<Capacity> amount) {
        int sum = 0;
        for (Capacity some : report.capacities()) {
            sum += Jdk.suits(some.jdk(), jdk) ? amount.applyAsInt(some) : 0;
        }
        return sum;
    }

    /** The JDKs that workers had when it last looked. */
    Set<String> jdks() {
        return jdks;
    }

    /** Whether a worker with this JDK may only be restarting. */
    boolean expects(String jdk) {
        return lost.jdks.has(jdk);
    }

    /** Why an operator's order cannot be carried out, or no text. */
    String whyNot(NodeMessage.Vacate order) {
        List<Status.Hub> all = hubs.values().stream().map(HubReport::hub).toList();
        Predicate<Status.Hub> named = hub -> Status.Hub.processOf(hub.name()).equals(order.node());
        if (all.stream().anyMatch(named)) {
            boolean isLast = all.stream().filter(named.negate()).allMatch(Status.Hub::separate);
            return isLast && !order.undo()
                    ? order.node() + " is the only coordinator that is up, so none can take its work."
                    : "";
        }
        if (!order.undo() && lostHubs.has(order.node())) {
            return "";
        }
        if (!listed((seen, _) -> seen.report().worker()).contains(order.node())) {
            return "No node named " + order.node() + " is at work. `knotwork status` lists those that are.";
        }
        return order.undo()
                ? order.node() + " is a worker, and those stop when they are drained. This one is at work."
                : "";
    }

    void vacate(NodeMessage.Vacate order) {
        lostHubs.dismiss(order.node());
        tellAll(order);
    }

    List<Status.LostWorker> lostWorkers(long now) {
        return lost.list(now);
    }

    List<String> lostHubs() {
        return lostHubs.list();
    }

    List<Status.Worker> workers(LongFunction<String> shownId, Map<String, Integer> mains) {
        return listed((seen, hub) -> status(seen.report(), hub, seen.load(), shownId, mains)).stream()
                .sorted(Comparator.comparing(Status.Worker::name))
                .toList();
    }

    List<Report> reports() {
        return listed((seen, _) -> seen.report());
    }

    boolean hasWorker(String name) {
        return reports().stream().anyMatch(report -> report.worker().equals(name));
    }

    /** Describes each worker that a hub lists, given the hub's name. */
    private <T> List<T> listed(BiFunction<Seen, String, T> describe) {
        Map<Long, T> listed = new LinkedHashMap<>();
        for (HubReport hub : hubs.values()) {
            for (long incarnation : hub.incarnations()) {
                Seen seen = workers.get(incarnation);
                if (seen != null) {
                    listed.put(incarnation, describe.apply(seen, hub.hub().name()));
                }
            }
        }
        return List.copyOf(listed.values());
    }

    /**
     * Announces the hubs, and moves workers. Returns when to call it again.
     *
     * @param working there are calls under way, so a move costs something and needs a better reason
     * @param isSetAside such a hub is no place for workers
     */
    long tick(long now, boolean working, Predicate<Status.Hub> isSetAside) {
        if (now < nextCheck) {
            return nextCheck;
        }
        nextCheck = now + CHECK_NANOS;
        jdks = hubs.values().stream()
                .flatMap(report -> report.capacities().stream())
                .map(Capacity::jdk)
                .collect(Collectors.toCollection(TreeSet::new));
        lost.update(
                listed((seen, hub) -> new LostWorkers.Worker(
                        seen.report().worker(), hub, seen.report().incarnation())),
                jdks,
                now);
        lost.record(now).ifPresent(change -> writer.writeLazily(change, now));
        lostHubs.record(stayingHubs(), now).ifPresent(change -> writer.writeLazily(change, now));
        double used = listed((seen, _) -> seen.load() * seen.report().slots()).stream()
                .mapToDouble(slots -> slots)
                .sum();
        isBusy = used > BUSY_LOAD * slots();
        tellIfNoWorker(now);
        blocked.tick(links, hub -> slotsOf(hub) > 0);
        workers.values().removeIf(seen -> now - seen.at() > FORGET_NANOS);
        List<Address> separate = hubs.values().stream()
                .filter(report -> report.hub().separate() && !report.hub().stranded() && !isSetAside.test(report.hub()))
                .map(report -> report.hub().address())
                .sorted()
                .distinct()
                .map(Address::parse)
                .toList();
        int maxCrashes = CrashCount.limitFor(hubs.values().stream()
                .mapToInt(report -> report.hub().workers())
                .sum());
        List<Address> inside = new ArrayList<>(plain.hubs());
        hubs.values().stream()
                .map(HubReport::hub)
                .filter(isSetAside)
                .forEach(hub -> inside.remove(Address.parse(hub.address())));
        Directory directory = new Directory(
                plain.stripes(), separate.isEmpty() ? inside : separate, maxCrashes, killings.update(reports(), now));
        if (!directory.equals(announced)) {
            announced = directory;
            tellAll(directory);
        }
        if (now >= nextMove && balance(directory, working)) {
            nextMove = now + MOVE_NANOS;
        }
        return nextCheck;
    }

    /** The names of the separate hubs that have not said goodbye. */
    private List<String> stayingHubs() {
        return hubs.entrySet().stream()
                .filter(hub -> hub.getValue().hub().separate() && !leaving.contains(hub.getKey()))
                .map(hub -> hub.getValue().hub().name())
                .toList();
    }

    private void tellIfNoWorker(long now) {
        if (links.stream().anyMatch(hub -> slotsOf(hub) > 0)) {
            tellOfNoWorkerAt = Long.MAX_VALUE;
        } else if (now >= tellOfNoWorkerAt) {
            tellOfNoWorkerAt = now + REPEAT_NANOS;
            tellAll(new NodeMessage.NoWorker());
        } else {
            tellOfNoWorkerAt = Math.min(tellOfNoWorkerAt, now + NO_WORKER_NANOS);
        }
    }

    /** Returns whether it moved anyone. */
    private boolean balance(Directory directory, boolean working) {
        Map<Link, Integer> counts = new LinkedHashMap<>();
        List<Link> misplaced = new ArrayList<>();
        hubs.forEach((link, report) -> {
            // The hub on a machine of a stripe that is still being filled is in no directory yet.
            boolean listed =
                    directory.hubs().contains(Address.parse(report.hub().address()));
            if (listed && !report.hub().stranded()) {
                counts.put(link, report.hub().workers());
            } else {
                misplaced.addAll(Collections.nCopies(report.hub().workers(), link));
            }
        });
        if (counts.isEmpty()) {
            return false;
        }
        misplaced.forEach(from -> moveToEmptiest(from, counts));
        int mean = counts.values().stream().mapToInt(Integer::intValue).sum() / counts.size();
        int tolerance = working ? 2 + mean / 8 : 1 + mean / 32;
        boolean moved = !misplaced.isEmpty();
        while (Collections.max(counts.values()) - Collections.min(counts.values()) > tolerance) {
            Link fullest = Collections.max(counts.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            counts.merge(fullest, -1, Integer::sum);
            moveToEmptiest(fullest, counts);
            moved = true;
        }
        return moved;
    }

    private void moveToEmptiest(Link from, Map<Link, Integer> counts) {
        Link to =
                Collections.min(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
        counts.merge(to, 1, Integer::sum);
        from.send(
                new Move(
                        Address.parse(Objects.requireNonNull(hubs.get(to)).hub().address())),
                0);
    }

    private static Status.Worker status(
            Report report, String hub, double load, LongFunction<String> shownId, Map<String, Integer> mains) {
        NodeMessage.LongestCall longest = report.vitals().longest();
        return new Status.Worker(
                report.worker(),
                hub,
                report.slots(),
                load,
                report.busyNanos(),
                report.executions(),
                report.liveCalls(),
                report.vitals().heapBytes(),
                report.vitals().gcPercent() / 100.0,
                longest.function().isEmpty()
                        ? null
                        : new Status.LongestCall(
                                longest.function(),
                                longest.arguments(),
                                shownId.apply(longest.run()),
                                longest.nanos() / 1e9),
                mains.getOrDefault(report.worker(), 0));
    }
}
