package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Level;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.DiskRoom;
import dev.knotwork.protocol.NodeMessage.Epoch;
import dev.knotwork.protocol.NodeMessage.Heat;
import dev.knotwork.protocol.NodeMessage.Poll;
import dev.knotwork.protocol.NodeMessage.ShardReport;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.protocol.relay.CoordinatorDialer;
import dev.knotwork.store.forget.Forgetting.Epochs;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The control leader's view of the coordinators, through a lane to each member of each shard. */
final class Coordinators implements Endpoint {
    private static final long POLL_NANOS = 1_000_000_000;

    /** A report that is this old says nothing of a shard's present. */
    private static final long STALE_NANOS = 5 * POLL_NANOS;

    private final List<CoordinatorDialer> dialers;
    private final Set<Link> links = new LinkedHashSet<>();
    private final Map<Link, ShardReport> reports = new LinkedHashMap<>();
    private final Map<Link, Long> reportedAt = new HashMap<>();
    private final Map<Address, String> names = new HashMap<>();
    private final DiskForecast disks = new DiskForecast();
    private final Loop loop;
    private Consumer<Change.Name> onNewName = _ -> {};
    private Supplier<Epochs> epochs = () -> new Epochs(0, 0);
    private @Nullable Hold hold;
    private Stripes stripes;
    private long nextPoll;

    /** The machines that have neither reported to this leader nor failed to link. */
    private final Set<Address> unheard = new HashSet<>();

    private long heardBy;

    Coordinators(Loop loop, String name, Stripes stripes) {
        this.loop = loop;
        this.stripes = stripes;
        this.dialers = IntStream.range(0, stripes.shards())
                .mapToObj(
                        shard -> new CoordinatorDialer(loop, new Hello(Hello.Role.COORDINATOR, name, shard), List.of()))
                .toList();
    }

    /** Opens the links, or closes them. Only a leader needs them. */
    void watch(boolean leading) {
        unheard.addAll(stripes.machines());
        heardBy = loop.now() + FailureTimes.UNREACHABLE_NANOS;
        learn(stripes, leading);
    }

    /** Follows the machines to where they are now. */
    void learn(Stripes latest, boolean leading) {
        stripes = latest;
        unheard.retainAll(latest.machines());
        for (int shard = 0; shard < dialers.size(); shard++) {
            dialers.get(shard).dial(leading ? stripes.membersOf(shard) : List.of());
        }
    }

    /** Whether one that has not reported can be called down. A majority has just elected this leader, so that many are up. */
    boolean haveHadTheirSay(long now) {
        List<Address> voters = stripes.controlMembers();
        Set<Address> up = reports.keySet().stream()
                .map(link -> dialer(link).addressOf(link))
                .collect(Collectors.toSet());
        return now >= heardBy
                || (unheard.isEmpty() && voters.stream().filter(up::contains).count() > voters.size() / 2);
    }

    /** Learns the names that earlier leaders knew, and reports each name that is new from now on. */
    void keepNames(List<Change.Name> known, Consumer<Change.Name> onNew) {
        names.clear();
        known.forEach(name -> names.put(Address.parse(name.address()), name.name()));
        onNewName = onNew;
    }

    /** Tells it where the control group stands, which every shard must agree with. */
    void compareWith(Supplier<Epochs> control, Hold leadersHold) {
        epochs = control;
        hold = leadersHold;
    }

    /** Whether the cluster waits for an operator. */
    boolean isHeld() {
        return hold != null && hold.state() == Hold.State.HELD;
    }

    /** A shard serves only with a ticket as late as this, so under a {@link Hold} none does. */
    private Epoch leastTicket() {
        return new Epoch(
                hold != null && hold.isOn() ? Long.MAX_VALUE : epochs.get().latestCensus());
    }

    /** Whether every shard has a leader, and either one of them may not serve or they have yet to get first tickets. */
    boolean needCare() {
        List<ShardReport> leaders = reports.values().stream()
                .filter(report -> report.withheld() || !report.shard().leader().isEmpty())
                .toList();
        return leaders.stream()
                                .map(report -> report.shard().number())
                                .distinct()
                                .count()
                        == dialers.size()
                && (epochs.get().latestCensus() == 0 || !leaders.stream().allMatch(this::serves));
    }

    /** Hubs use no shard whose epoch is ahead of the control group's. */
    private boolean serves(ShardReport report) {
        return !report.shard().leader().isEmpty()
                && report.epoch() <= epochs.get().epoch();
    }

    int stripes() {
        return stripes.count();
    }

    Collection<Link> links() {
        return links;
    }

    @Override
    public void opened(Link link) {
        links.add(link);
        link.send(leastTicket(), 0);
        nextPoll = 0;
    }

    @Override
    public void received(Link link, Message message) {
        Address address = dialer(link).addressOf(link);
        if (message instanceof ShardReport report && address != null) {
            reports.put(link, report);
            reportedAt.put(link, loop.now());
            unheard.remove(address);
            disks.note(report.host().coordinator(), loop.now());
            String name = report.host().coordinator().name();
            if (!name.equals(names.put(address, name))) {
                onNewName.accept(new Change.Name(address.toString(), name));
            }
        }
    }

    @Override
    public void closed(Link link, String reason) {
        unheard.remove(dialer(link).addressOf(link));
        dialer(link).closed(link);
        links.remove(link);
        reports.remove(link);
        reportedAt.remove(link);
    }

    @Override
    public long tick(long now) {
        if (now >= nextPoll) {
            nextPoll = now + POLL_NANOS;
            List<OptionalLong> rooms = rooms();
            for (Link link : links) {
                rooms.get(stripes.stripeOf(link.hello().service()))
                        .ifPresent(bytes -> link.send(new DiskRoom(bytes, ""), 0));
                link.send(leastTicket(), 0);
                link.send(new Poll(Poll.ROUTINE), 0);
            }
        }
        long next = nextPoll;
        for (CoordinatorDialer dialer : dialers) {
            next = Math.min(next, dialer.tick(now));
        }
        return next;
    }

    /** See {@link SaveRoom}. There is one for each stripe. A leader of level 1 might take over, and never renew them. */
    private List<OptionalLong> rooms() {
        List<Status.Coordinator> all = coordinators();
        int each = stripes.coordinators();
        if (Level.inForce() < 2) {
            return Collections.nCopies(stripes.count(), OptionalLong.empty());
        }
        return IntStream.range(0, stripes.count())
                .mapToObj(stripe ->
                        SaveRoom.ofEachShard(all.subList(stripe * each, (stripe + 1) * each), stripes.shardsEach()))
                .toList();
    }

    /** A sentence for each reason why some shard holds calls up. */
    List<String> standstills() {
        if (rooms().contains(OptionalLong.of(0))) {
            return List.of("Accepted calls are paused, because the coordinators' disks are nearly full."
                    + " They go on once `knotwork forget` or larger disks have made room.");
        }
        return reports.entrySet().stream()
                .filter(report -> serves(report.getValue()))
                .flatMap(report -> standstill(report.getKey(), report.getValue()).stream())
                .toList();
    }

    private Optional<String> standstill(Link link, ShardReport report) {
        String where = "Calls stand still at shard " + report.shard().number() + ": "
                + report.shard().leader();
        if (age(link) >= STALE_NANOS) {
            return Optional.of(where + " has not reported on it for " + age(link) / POLL_NANOS + " s.");
        }
        return report.unsavedNanos() < Standstill.NANOS
                ? Optional.empty()
                : Optional.of(where + " has saved none of its results for " + report.unsavedNanos() / POLL_NANOS
                        + " s. Check its disk and its peers'.");
    }

    private long age(Link link) {
        return loop.now() - reportedAt.getOrDefault(link, 0L);
    }

    /** The reason to refuse new calls, if a coordinator is short of disk. */
    Optional<String> lowDisk() {
        return reports.values().stream()
                .map(report -> report.host().coordinator())
                .filter(Status.Coordinator::lacksDisk)
                .findFirst()
                .map(host -> "coordinator " + host.name() + " has only " + (host.freeDiskBytes() >> 20)
                        + " MB of disk left, so free some or give it a larger one");
    }

    /** The least that any has free beyond its reserve. */
    long leastSpareDisk() {
        return reports.values().stream()
                .map(report -> report.host().coordinator())
                .filter(host -> host.totalDiskBytes() > 0)
                .mapToLong(host -> host.freeDiskBytes() - host.reserveBytes())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    Status.@Nullable DiskForecast diskForecast() {
        return disks.soonest(coordinators());
    }

    List<Status.Coordinator> coordinators() {
        Map<Address, Status.Coordinator> all = new LinkedHashMap<>();
        for (Address address : stripes.machines()) {
            all.put(
                    address,
                    new Status.Coordinator(
                            names.getOrDefault(address, ""), address.toString(), false, false, 0, 0, List.of()));
        }
        reports.forEach((link, report) ->
                all.replace(dialer(link).addressOf(link), report.host().coordinator()));
        reports.values().stream()
                .flatMap(report -> report.host().laggards().stream())
                .forEach(address -> all.computeIfPresent(address, (_, node) -> lagging(node)));
        return List.copyOf(all.values());
    }

    /** Only a group's leader knows whether a member counts. The member itself may believe that it does. */
    private static Status.Coordinator lagging(Status.Coordinator node) {
        if (!node.up() || node.catchingUp()) {
            return node;
        }
        String trouble =
                "is behind a group's leader, or unheard by it. If that lasts, check its disk and its replication port.";
        return new Status.Coordinator(
                node.name(),
                node.address(),
                true,
                true,
                node.freeDiskBytes(),
                node.totalDiskBytes(),
                Stream.concat(node.troubles().stream(), Stream.of(trouble)).toList());
    }

    /** Of two that claim to lead a shard, the one with more results is the later. */
    List<Status.Shard> shards() {
        return IntStream.range(0, dialers.size())
                .mapToObj(number -> reports.entrySet().stream()
                        .filter(report -> age(report.getKey()) < STALE_NANOS)
                        .map(Map.Entry::getValue)
                        .filter(this::serves)
                        .map(ShardReport::shard)
                        .filter(shard -> shard.number() == number)
                        .max(Comparator.comparingLong(Status.Shard::results))
                        .orElse(new Status.Shard(number, "", 0, 0, 0)))
                .toList();
    }

    Stream<Heat> hotKeys() {
        return reports.values().stream().flatMap(report -> report.hot().stream());
    }

    private CoordinatorDialer dialer(Link link) {
        return dialers.get(link.hello().service());
    }
}
