package dev.knotwork.hub;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Alarm;
import dev.knotwork.protocol.NodeMessage.Capacity;
import dev.knotwork.protocol.NodeMessage.Directory;
import dev.knotwork.protocol.NodeMessage.Move;
import dev.knotwork.protocol.NodeMessage.Pace;
import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.WorkMessage.OpenRun;
import dev.knotwork.protocol.WorkMessage.Scatter;
import dev.knotwork.protocol.relay.Owners;
import dev.knotwork.protocol.relay.PeerLiveness;
import dev.knotwork.values.Jdk;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The workers linked to a hub, and their comings and goings. */
final class Workers {
    /** With this pace for each worker, a hub gets about 33,000 frames a second at most. */
    private static final long PACE_NANOS = 30_000;

    /** The pace changes in steps of this many workers, and fewer need none. */
    private static final int PACE_STEP = 8;

    /** A worker that comes back this soon could not reach the hub it was sent to, so it is not sent again. */
    private static final long SETTLE_NANOS = 15_000_000_000L;

    private final SequencedMap<Link, Member> members = new LinkedHashMap<>();
    private final Map<String, Long> movedAt = new HashMap<>();
    private final PeerLiveness peers;
    private final Runnable onChange;
    private Set<String> aside = Set.of();
    private long pace;
    private int maxCrashes;
    private boolean killings;

    private static final class Member {
        final long since;
        boolean leaving;

        @Nullable
        Report report;

        Member(long since) {
            this.since = since;
        }

        /** A worker without slots is draining. */
        boolean takesWork() {
            return !leaving && (report == null || report.slots() > 0);
        }
    }

    /**
     * @param onChange runs when a worker has become late, or has been heard again
     * @param onQuiet is told of a worker whose calls should be dealt again, unless the cluster has no other
     */
    Workers(Runnable onChange, BiConsumer<Link, Loss> onQuiet) {
        this.onChange = onChange;
        peers = new PeerLiveness(onChange, link -> {
            if (haveStandIns()) {
                onQuiet.accept(link, lossOf(link, Loss.Kind.PAUSE));
            }
        });
    }

    void learn(Directory directory) {
        maxCrashes = directory.maxCrashes();
        killings = directory.killings();
        tellAll(directory);
    }

    void opened(Link link, long now) {
        peers.opened(link);
        members.put(link, new Member(now));
        if (peers.hasRecentLoss()) {
            link.send(new Alarm(), 0);
        }
        if (!repace() && pace > 0) {
            link.send(new Pace(pace), 0);
        }
    }

    Loss closed(Link link) {
        Loss loss = lossOf(link, killings ? Loss.Kind.KILL : Loss.Kind.DEATH);
        peers.closed(link);
        members.remove(link);
        repace();
        return loss;
    }

    /** Whether the cluster has another worker to deal a call to. */
    boolean haveStandIns() {
        return maxCrashes > 0;
    }

    void heard(Link worker) {
        peers.heard(worker);
    }

    /** Whether it is to be dealt and granted nothing for now. */
    boolean isLate(Link link) {
        return peers.isLate(link) || isSetAside(link);
    }

    /** See {@link Quarantine}. */
    void setAside(Set<String> names) {
        aside = names;
        onChange.run();
    }

    List<Link> setAside() {
        return members.keySet().stream().filter(this::isSetAside).toList();
    }

    boolean isSetAside(Link link) {
        return !aside.isEmpty()
                && link.hello().role() == Hello.Role.WORKER
                && aside.contains(link.hello().name());
    }

    void noteLoss() {
        tellAll(new Alarm());
        peers.noteLoss();
    }

    boolean hasRecentLoss() {
        return peers.hasRecentLoss();
    }

    /** Returns when to call it again. */
    long tick(long now) {
        return peers.tick(now);
    }

    void reported(Link link, Report report) {
        Member member = members.get(link);
        if (member != null) {
            member.report = report;
        }
    }

    boolean isStaying(Link link) {
        Member member = members.get(link);
        return member != null && !member.leaving;
    }

    boolean takesWork(Link link) {
        Member member = members.get(link);
        return member != null && member.takesWork() && !isSetAside(link);
    }

    /** It is 0 until the worker has reported. */
    int slotsOf(Link link) {
        Member member = members.get(link);
        return member == null || member.report == null ? 0 : member.report.slots();
    }

    /** How many take work. */
    int count() {
        return (int) members.values().stream().filter(Member::takesWork).count();
    }

    List<Link> staying() {
        return members.keySet().stream().filter(this::isStaying).toList();
    }

    Stream<Report> reports() {
        return members.values().stream().filter(Member::takesWork).flatMap(member -> Stream.ofNullable(member.report));
    }

    List<Capacity> capacities() {
        Map<String, List<Link>> byJdk = members.entrySet().stream()
                .filter(member -> member.getValue().takesWork())
                .map(Map.Entry::getKey)
                .collect(Collectors.groupingBy(link -> link.hello().jdk(), LinkedHashMap::new, Collectors.toList()));
        return byJdk.entrySet().stream()
                .map(some -> capacity(some.getKey(), some.getValue()))
                .toList();
    }

    private Capacity capacity(String jdk, List<Link> links) {
        List<Link> working = links.stream().filter(this::takesWork).toList();
        return new Capacity(
                jdk,
                namesOf(working.stream()),
                working.stream().mapToInt(this::slotsOf).sum(),
                namesOf(links.stream().filter(this::isSetAside)));
    }

    private static List<String> namesOf(Stream<Link> links) {
        return links.map(link -> link.hello().name()).toList();
    }

    /** Whether a worker may take calls of a run. One that may not never hears of the run, and so asks for none. */
    static boolean serves(Link worker, OpenRun run) {
        return Jdk.suits(worker.hello().jdk(), run.jdk())
                && !run.barred().contains(worker.hello().name());
    }

    void scatter(Scatter scatter, OpenRun run) {
        Owners owners = new Owners(1L << 40);
        members.forEach((link, member) -> {
            if (member.report != null && takesWork(link) && !isLate(link) && serves(link, run)) {
                owners.add(link, member.report.slots());
            }
        });
        owners.send(scatter);
    }

    Stream<Link> named(String name) {
        return members.keySet().stream().filter(link -> link.hello().name().equals(name));
    }

    void tellAll(Message message) {
        staying().forEach(link -> link.send(message, 0));
    }

    /** Sends a worker to another hub, unless it has just come back from such a trip. Returns whether it did. */
    boolean move(Link link, Address hub, long now) {
        movedAt.values().removeIf(time -> now - time > SETTLE_NANOS);
        Member member = members.get(link);
        boolean free = member != null
                && member.takesWork()
                && movedAt.putIfAbsent(link.hello().name(), now) == null;
        if (free) {
            dismiss(link, hub);
        }
        return free;
    }

    /** Moves the latest worker to arrive, which has the least to lose. */
    void moveOne(Address hub, long now) {
        for (Link link : members.sequencedKeySet().reversed()) {
            if (move(link, hub, now)) {
                return;
            }
        }
    }

    /** The workers that have been here since before this time, and are not leaving. */
    List<Link> stayingSince(long time) {
        return members.entrySet().stream()
                .filter(entry -> !entry.getValue().leaving && entry.getValue().since <= time)
                .map(Map.Entry::getKey)
                .toList();
    }

    void dismiss(Link link, Address hub) {
        leaving(link);
        link.send(new Move(hub), 0);
    }

    /** Closes every link, with no blame for anyone's calls. */
    void closeAll() {
        members.keySet().forEach(this::close);
    }

    void close(Link link) {
        leaving(link);
        link.close();
    }

    /** The close of its link will be no death. */
    void leaving(Link link) {
        Member member = members.get(link);
        if (member != null) {
            member.leaving = true;
        }
    }

    /**
     * A call over the limit needs a child process wherever it goes next, so it waits until the cluster can afford no further
     * loss. A worker that falls silent was most likely frozen, so one such loss is never enough.
     */
    private Loss lossOf(Link link, Loss.Kind ifReachable) {
        if (!isStaying(link)) {
            return Loss.NO_DEATH;
        }
        return new Loss(
                FailureTimes.isUnreachable(link) ? Loss.Kind.CUT_OFF : ifReachable,
                Math.max(maxCrashes, FailureTimes.isQuiet(link) ? 2 : 1));
    }

    private boolean repace() {
        long before = pace;
        pace = members.size() / PACE_STEP * (PACE_STEP * PACE_NANOS);
        if (pace != before) {
            tellAll(new Pace(pace));
        }
        return pace != before;
    }
}
