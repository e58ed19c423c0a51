package dev.knotwork.replication.member;

import dev.knotwork.net.LoadGauge.Load;
import dev.knotwork.replication.GroupType;
import dev.knotwork.replication.driver.MemberContext;
import dev.knotwork.replication.driver.RaftNode;
import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.raft.Progress;
import dev.knotwork.replication.raft.Raft;
import dev.knotwork.replication.raft.Timing;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** When a leader hands over to another member. None of it bears on safety. */
final class Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
    private static final long SETTLE_NANOS = TimeUnit.MILLISECONDS.toNanos(Timing.ELECTION_MAX_MILLIS);

    /** A slow disk can pass for a sound one while its group is idle, so its member waits this long to lead again. */
    private static final long REST_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final MemberContext context;
    private final DiskProbe probe;
    private final GroupType type;
    private final Arrears arrears;
    private final Relapses relapses = new Relapses();
    private long reachedNanos = System.nanoTime();
    private long restedNanos = System.nanoTime();
    private long ledTerm = -1;
    private SlowLeaderDetector detector;

    /** Since when the preferred member has kept up, and what was applied here then. */
    private long preferredReadyNanos;

    private long appliedWhenReady;
    private long appliedBefore;
    private long appliedBeforeThat;

    /** What this member should have applied, by some time after it heard that. */
    private long owed;

    private long owedSince = System.nanoTime();

    /** What a leader knows at one moment. */
    private record View(long term, List<Progress> progress, boolean preferredWouldLead) {}

    Leadership(MemberContext context, DiskProbe probe, GroupType type, Arrears arrears) {
        this.arrears = arrears;
        this.type = type;
        this.context = context;
        this.probe = probe;
        detector = freshDetector(context);
    }

    /**
     * Has a leader hand over to a member that the hubs reach, to a faster or less busy one, or to a preferred one that has kept up. It acts before it logs, since
     * the log may be on the disk that is at fault.
     */
    void review(RaftNode node, boolean damaged) {
        long now = System.nanoTime();
        boolean isReached = type.reached().getAsBoolean();
        reachedNanos = isReached ? now : reachedNanos;
        boolean outOfReach = now - reachedNanos > SETTLE_NANOS;
        boolean setAside = type.setAside().getAsBoolean();
        node.tell(raft -> raft.setResting(damaged || outOfReach || setAside || restedNanos - now > 0));
        Set<Integer> starved = context.seats().others().stream()
                .filter(seat -> type.starved().test(context.seats().address(seat)))
                .collect(Collectors.toUnmodifiableSet());
        node.tell(raft -> raft.shun(starved));
        relapses.note(starved.contains(context.placement().preferred()), now);
        if (node.ask(raft -> isBehind(raft, now)) || !isReached) {
            arrears.note(now);
        }
        View view = node.ask(this::view).orElse(null);
        boolean isFull = type.sharing().review(context.name(), view != null, now);
        if (view == null) {
            return;
        }
        Progress own = view.progress.get(context.seats().own());
        if (view.term != ledTerm) {
            LOG.info("Leading {} in term {}", context.name(), view.term);
            ledTerm = view.term;
            appliedBefore = own.applied();
            detector = freshDetector(context);
            awaitPreferred(now, own);
        }
        if ((outOfReach || setAside)
                && yieldToFit(
                        node,
                        setAside
                                ? "this coordinator is set aside, or is kept for the control group"
                                : "the hubs do not reach this coordinator")) {
            return;
        }
        List<Integer> faster =
                detector.review(own, seat -> seat == context.seats().own() ? Progress.NONE : view.progress.get(seat));
        long appliedEarlier = appliedBeforeThat;
        appliedBeforeThat = appliedBefore;
        boolean preferredIsReady = preferredHasKeptUp(now, own, view);
        if (yieldToFaster(node, faster) || (isFull && yieldToRoomier(node, appliedEarlier, now))) {
            return;
        }
        if (preferredIsReady && !relapses.isRecent(now) && preferredHasRoom()) {
            yieldToPreferred(node);
        }
    }

    void tellLoad(Connection link) throws IOException {
        PeerLoads.answer(link, type.sharing(), arrears);
    }

    private boolean isBehind(Raft raft, long now) {
        OptionalLong soon = raft.soonApplied();
        if (soon.isPresent() && raft.progress(context.seats().own()).applied() >= Math.min(owed, soon.getAsLong())) {
            owed = soon.getAsLong();
            owedSince = now;
        }
        return soon.isEmpty() || now - owedSince > SETTLE_NANOS / 2;
    }

    /** @param applied how far a successor must have applied the log, so that it can answer at once */
    private boolean yieldToRoomier(RaftNode node, long applied, long now) {
        record Taker(int seat, Load load) {}
        Optional<Taker> taker = node
                .ask(raft -> context.seats().others().stream()
                        .filter(seat ->
                                raft.wouldLead(seat) && raft.progress(seat).applied() >= Math.max(1, applied))
                        .toList())
                .stream()
                .flatMap(seat -> PeerLoads.ask(context, seat, false).map(load -> new Taker(seat, load)).stream())
                .max(Comparator.comparingInt(each -> each.load.spare()))
                .filter(best -> type.sharing().isBetterOn(best.load)
                        && PeerLoads.ask(context, best.seat, true)
                                .filter(reserved -> type.sharing().givesTo(reserved, now))
                                .isPresent());
        taker.ifPresent(best -> {
            node.tell(raft -> raft.handOver(best.seat));
            LOG.info(
                    "Giving the lead of {} to {}, which has {}% of its time to spare, since this machine is full",
                    context.name(), context.seats().address(best.seat), best.load.spare());
        });
        return taker.isPresent();
    }

    private boolean preferredHasRoom() {
        return PeerLoads.ask(context, context.placement().preferred(), false)
                .map(type.sharing()::returnsTo)
                .orElse(false);
    }

    /** A follower needs a copy that this damaged leader cannot give, so the lead goes to the one that has come furthest. */
    void stepAside(RaftNode node) {
        node.tell(raft -> furthest(raft).ifPresent(raft::handOver));
    }

    private Optional<Integer> furthest(Raft raft) {
        return context.seats().others().stream()
                .filter(seat -> raft.progress(seat).synced() > 0)
                .max(Comparator.comparingLong(
                                (Integer seat) -> raft.progress(seat).synced())
                        .thenComparing(raft::wouldLead));
    }

    private Optional<View> view(Raft raft) {
        return raft.leader() != context.seats().own()
                ? Optional.empty()
                : Optional.of(new View(
                        raft.term(),
                        seats().stream().map(raft::progress).toList(),
                        raft.wouldLead(context.placement().preferred())));
    }

    /** A follower that is out of reach or set aside too is resting, so the lead never goes round. One that is behind is passed over, since the group would stand still for it. */
    private boolean yieldToFit(RaftNode node, String why) {
        Optional<Integer> successor = node.ask(this::favourite);
        successor.ifPresent(seat -> {
            node.tell(raft -> raft.handOver(seat));
            LOG.warn(
                    "Giving the lead of {} to {}, since {}",
                    context.name(),
                    context.seats().address(seat),
                    why);
        });
        return successor.isPresent();
    }

    /** Of the followers that keep up, groups favour different ones, so that one coordinator's leads are shared out. */
    private Optional<Integer> favourite(Raft raft) {
        List<Integer> fit = context.seats().others().stream()
                .filter(seat -> raft.wouldLead(seat) && raft.progress(seat).synced() >= Math.max(1, appliedBefore))
                .toList();
        return fit.isEmpty()
                ? Optional.empty()
                : Optional.of(fit.get(Math.floorMod(context.name().hashCode(), fit.size())));
    }

    /** An election needs a majority of quick disks. Without one, the group would be left with no leader at all. */
    private boolean yieldToFaster(RaftNode node, List<Integer> faster) {
        int majority = context.seats().majority();
        List<Integer> quick = faster.size() < majority ? List.of() : probe.quickAmong(faster);
        List<Integer> able =
                node.ask(raft -> quick.stream().filter(raft::hasState).toList());
        if (quick.size() < majority || able.isEmpty()) {
            return false;
        }
        restedNanos = System.nanoTime() + REST_NANOS;
        node.tell(raft -> {
            raft.setResting(true);
            raft.handOver(able.getFirst());
        });
        LOG.warn(
                "Giving the lead of {} to {}, since this disk is slower than its followers'",
                context.name(),
                context.seats().address(able.getFirst()));
        return true;
    }

    /** This member's own disk is probed too, since the election may need its vote. */
    private void yieldToPreferred(RaftNode node) {
        List<Integer> quick = probe.quickAmong(seats());
        if (quick.contains(context.placement().preferred())
                && quick.size() >= context.seats().majority()) {
            node.tell(raft -> raft.handOver(context.placement().preferred()));
        }
    }

    /** A follower learns of a commit one message late, and tells of applying it in the next. So that gets more time. */
    private boolean preferredHasKeptUp(long now, Progress own, View view) {
        Progress preferred = view.progress.get(context.placement().preferred());
        boolean inStep = view.preferredWouldLead && preferred.synced() >= Math.max(1, appliedBefore);
        boolean due = now - preferredReadyNanos > SETTLE_NANOS;
        boolean keptUp = inStep && due && preferred.applied() >= appliedWhenReady;
        appliedBefore = own.applied();
        if (due || !inStep) {
            awaitPreferred(now, own);
        }
        return keptUp;
    }

    private List<Integer> seats() {
        return IntStream.range(0, context.seats().count()).boxed().toList();
    }

    /** Groups favour different seats, so that those of one slow coordinator do not all go to the same other. */
    private static SlowLeaderDetector freshDetector(MemberContext context) {
        return new SlowLeaderDetector(context.seats(), context.name().hashCode());
    }

    private void awaitPreferred(long now, Progress own) {
        preferredReadyNanos = now;
        appliedWhenReady = own.applied();
    }
}
