package dev.knotwork.replication.member;

import dev.knotwork.KnotworkException;
import dev.knotwork.replication.Group;
import dev.knotwork.replication.GroupStatus;
import dev.knotwork.replication.GroupType;
import dev.knotwork.replication.Replica;
import dev.knotwork.replication.driver.LogSizes;
import dev.knotwork.replication.driver.MemberContext;
import dev.knotwork.replication.driver.NoState;
import dev.knotwork.replication.driver.Pin;
import dev.knotwork.replication.driver.RaftNode;
import dev.knotwork.replication.folder.Disk;
import dev.knotwork.replication.folder.MemberFolder;
import dev.knotwork.replication.folder.OutsideMark;
import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.link.Connection.Op;
import dev.knotwork.replication.link.Connection.RefusedException;
import dev.knotwork.replication.link.Membership;
import dev.knotwork.replication.link.RaftCodec;
import dev.knotwork.replication.link.Verdict;
import dev.knotwork.replication.raft.HardState;
import dev.knotwork.replication.raft.Message.Envelope;
import dev.knotwork.replication.raft.Placement;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.replication.raft.Raft;
import dev.knotwork.replication.raft.Raft.Installing;
import dev.knotwork.replication.raft.Timing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This coordinator's member of one group, for the life of the process. Its thread starts a {@link RaftNode}, watches
 * it, and starts another after a failure or with a peer's checkpoint.
 */
final class GroupMember implements Group {
    private static final Logger LOG = LoggerFactory.getLogger(GroupMember.class);
    private static final int CATCHING_UP_MILLIS = 100;
    private static final int RETRY_MILLIS = 2000;

    /** An obstacle is logged once it has outlasted an ordinary start, and then now and again. */
    private static final long FIRST_COMPLAINT_NANOS = TimeUnit.SECONDS.toNanos(6);

    private static final long COMPLAINT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final MemberContext context;
    private final Replica.Factory factory;
    private final DiskProbe probe;
    private final Leadership leadership;
    private final Fetcher fetcher;
    private final Recovery recovery;
    private final Semaphore wake = new Semaphore(0);
    private final AtomicReference<@Nullable IOException> failure = new AtomicReference<>();

    /** The link that last brought each seat's messages. */
    private final Map<Integer, Connection> links = new ConcurrentHashMap<>();

    private volatile @Nullable RaftNode node;
    private volatile @Nullable Scrubber scrubber;
    private volatile boolean closing;
    private volatile boolean caughtUp;

    /** Why no node runs, after a failure. */
    private volatile @Nullable String trouble;

    private long complainNanos = System.nanoTime() + FIRST_COMPLAINT_NANOS;

    /** The end of the last node's log, or null if the last try did not get as far as a node. */
    private @Nullable Position lastEntry;

    private int patienceMillis = Timing.ALL_PEERS_MILLIS;

    GroupMember(String name, int preferred, GroupType type, Path dir, Replication.Shared shared) {
        factory = type.factory();
        Membership seats = shared.seats();
        LogSizes settings = shared.settings();
        Placement placement = factory.allowsWitnesses()
                ? Placement.onMajority(seats.count(), preferred, settings.witnessBytes(), settings.steadyMillis())
                : Placement.everywhere(seats.count(), preferred);
        OutsideMark outside = seats.count() == 1
                ? null
                : new OutsideMark(settings.marks(), seats.address(seats.own()) + " " + dir.resolve(name));
        context = new MemberContext(
                name,
                seats,
                placement,
                settings,
                shared.transport(),
                shared.threads(),
                new MemberFolder(
                        dir.resolve(name),
                        HardState.blank(seats.count(), type.hasPast()),
                        placement.isHolder(seats.own()),
                        outside),
                type.checks(),
                type.packing(),
                this::fail);
        recovery = new Recovery(context);
        probe = new DiskProbe(context);
        leadership = new Leadership(context, probe, type, shared.arrears());
        fetcher = new Fetcher(context, shared.copying(), wake::release);
    }

    /** Returns the thread, which ends after {@link #stop}. */
    Thread start() {
        return context.spawn("member", this::run);
    }

    void stop() {
        closing = true;
        wake.release();
    }

    void tick() {
        tell(Raft::tick);
    }

    @Override
    public CompletableFuture<?> append(byte[] entry) {
        if (entry.length == 0 || entry.length > MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException("An entry has 1 to " + MAX_ENTRY_BYTES + " bytes, not " + entry.length);
        }
        try {
            return running().append(entry);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public void failed(IOException cause) {
        if (node != null) {
            fail(cause);
        }
    }

    @Override
    public GroupStatus status() {
        RaftNode current = node;
        Membership seats = context.seats();
        if (current == null) {
            String why = trouble;
            return new GroupStatus(
                    context.name(),
                    null,
                    0,
                    -1,
                    seats.addresses(),
                    true,
                    List.of(),
                    recovery.isDamaged(),
                    why == null ? null : sentence(why));
        }
        return current.ask(raft -> new GroupStatus(
                context.name(),
                raft.leader() == Raft.NOBODY ? null : seats.address(raft.leader()),
                raft.term(),
                raft.progress(seats.own()).applied(),
                seats.addresses(),
                !caughtUp || fetcher.isBusy(),
                raft.laggards().stream().map(seats::address).toList(),
                recovery.isDamaged(),
                obstacle(raft)));
    }

    /** Answers a peer. Each request is read to its end before it can be refused. */
    void serve(Connection link, int from, Op op, long cluster) throws IOException {
        switch (op) {
            case MESSAGE -> {
                Envelope envelope =
                        RaftCodec.read(link, cluster, context.seats().count(), context.packing());
                Verdict verdict = Verdict.read(link.in);
                links.put(from, link);
                Optional.ofNullable(node).ifPresent(current -> current.receive(from, envelope, verdict));
            }
            case PING -> link.sayOk();
            case LOAD -> leadership.tellLoad(link);
            case CONDITION -> condition(cluster).write(link);
            case PROBE -> {
                runningIn(cluster);
                probe.answer(link);
            }
            case CHECKPOINT -> {
                RaftNode current = runningIn(cluster);
                if (recovery.isDamaged()) {
                    leadership.stepAside(current);
                    throw new RefusedException("The member's copy is damaged");
                }
                current.sendCheckpoint(link);
            }
            case STAND_IN -> {
                long bytes = link.in.readLong();
                RaftNode current = runningIn(cluster);
                if (!context.folder().isWitness()
                        || context.folder().path().toFile().getUsableSpace() < bytes + bytes / 4) {
                    throw new RefusedException("The member is no witness, or has no room");
                }
                current.tell(Raft::standIn);
                link.sayOk();
            }
            case SUSPECT -> {
                String name = link.in.readUTF();
                runningIn(cluster);
                link.sayOk();
                link.flush();
                Optional.ofNullable(scrubber).ifPresent(current -> current.checkNow(name));
            }
        }
    }

    Pin pin() throws IOException {
        return running().pin();
    }

    private Condition condition(long cluster) throws RefusedException {
        if (recovery.isDamaged() || (node != null && context.folder().cluster() == HardState.NO_CLUSTER)) {
            return Condition.NOTHING;
        }
        // A member that cannot read its own folder does not know its cluster.
        RaftNode current = cluster == HardState.NO_CLUSTER ? running() : runningIn(cluster);
        boolean sendsLog = current.ask(raft -> raft.log().base().equals(Position.FOUNDING));
        long bytes = Disk.bytesIn(
                sendsLog ? context.folder().path() : context.folder().state());
        return current.ask(raft -> new Condition(
                raft.holdsAllItAcknowledged(),
                raft.isWitness() || raft.obstacle() == Raft.Obstacle.TOO_FEW_INTACT_PEERS
                        ? Position.FOUNDING
                        : raft.log()
                                .position(raft.progress(context.seats().own()).synced()),
                bytes));
    }

    void closed(Connection link) {
        for (int seat : context.seats().others()) {
            if (links.remove(seat, link)) {
                tell(raft -> raft.disconnected(seat));
            }
        }
    }

    private void tell(Consumer<Raft> event) {
        RaftNode current = node;
        if (current != null) {
            current.tell(event);
        }
    }

    private RaftNode runningIn(long cluster) throws RefusedException {
        if (cluster != context.folder().cluster()) {
            throw new RefusedException("The member is not in that cluster");
        }
        return running();
    }

    private RaftNode running() throws RefusedException {
        RaftNode current = node;
        if (current == null || failure.get() != null) {
            throw new RefusedException("The member of " + context.name() + " is not running");
        }
        return current;
    }

    /** The node stops at once, since this member's own thread may be waiting for the disk that failed. */
    private void fail(Throwable cause) {
        RaftNode current = node;
        failure.compareAndSet(null, cause instanceof IOException e ? e : new IOException(cause));
        if (current != null) {
            current.stop();
        }
        wake.release();
    }

    private void run() {
        try {
            if (context.seats().count() == 1 && Files.notExists(context.folder().path())) {
                // It may stand at the address of a larger cluster's member, whose peers then call and stop it.
                pause(Timing.ALL_PEERS_MILLIS);
            }
            while (!closing) {
                try {
                    runNode();
                } catch (IOException | UncheckedIOException e) {
                    fetcher.cancel();
                    recover(e);
                }
            }
            fetcher.cancel();
        } catch (InterruptedException e) {
            throw new IllegalStateException("Nothing interrupts this thread", e);
        }
    }

    /** Runs one node until the process stops, the node fails, or a peer's checkpoint takes its place. */
    private void runNode() throws IOException, InterruptedException {
        lastEntry = null;
        context.transport().checkUnclaimed();
        RaftNode current = startNode();
        Fetcher.Ready fetched = null;
        try (Scrubber scrubbing = new Scrubber(context)) {
            scrubber = scrubbing;
            if (!recovery.isDamaged()) {
                scrubbing.start(current);
            }
            node = current;
            trouble = null;
            context.folder().discardOutgoing();
            for (; !closing && fetched == null; fetched = fetcher.poll()) {
                if (!caughtUp && current.ask(Raft::isCaughtUp)) {
                    context.folder().discardDamaged();
                    caughtUp = true;
                }
                review(current);
                pause(caughtUp ? Timing.HEARTBEAT_MILLIS : CATCHING_UP_MILLIS);
            }
        } finally {
            node = null;
            caughtUp = false;
            lastEntry = current.ask(raft -> raft.log().last());
            current.close(failure.get() == null);
        }
        if (fetched != null) {
            throwIfFailed();
            install(current, fetched);
            fetcher.cancel();
            patienceMillis = 0;
        }
    }

    private void install(RaftNode stopped, Fetcher.Ready checkpoint) throws IOException {
        Position at = checkpoint.at();
        Installing how = stopped.ask(raft -> raft.installing(at, checkpoint.empty()));
        if (how == Installing.REFUSED) {
            return;
        }
        if (!checkpoint.empty()) {
            LOG.info("{} takes a peer's checkpoint at {}", context.name(), at);
        } else if (how == Installing.OVER_LOG
                && stopped.ask(
                        raft -> !raft.isContradicted() && !at.reaches(raft.log().last()))) {
            LOG.error(
                    "Every holder of {} has lost data. It will go on from the best copy that is left.", context.name());
        } else {
            LOG.info("{} goes on as a witness from {}", context.name(), at);
        }
        context.folder().install(at, checkpoint.empty(), how == Installing.UNDER_LOG);
        if (stopped.ask(Raft::isContradicted)) {
            LOG.error(
                    "{} has gone on without some of what this member held, as after a restore. Its old folder is kept as"
                            + " {}. Remove that when you wish.",
                    context.name(),
                    context.folder().keepOutgoing());
        }
        if (how == Installing.OVER_LOG) {
            recovery.folderReplaced();
        }
    }

    private RaftNode startNode() throws IOException {
        failure.set(null);
        int patience = patienceMillis;
        patienceMillis = Timing.ALL_PEERS_MILLIS;
        MemberFolder.Loaded loaded = context.folder()
                .load(context.settings().segmentBytes(), context.settings().sync());
        Replica replica = null;
        try {
            replica = context.folder().isWitness()
                    ? new NoState(context.folder().checkpoint().index())
                    : factory.open(context.folder().state(), this);
            return new RaftNode(context, loaded, replica, fetcher, patience);
        } catch (IOException | RuntimeException e) {
            loaded.log().close();
            if (replica != null) {
                replica.close();
            }
            throw e;
        }
    }

    private void review(RaftNode current) throws IOException {
        throwIfFailed();
        context.transport().checkUnclaimed();
        if (context.folder().cluster() != HardState.NO_CLUSTER) {
            context.transport().noteJoined();
        }
        if (!current.ask(Raft::isAdmitted)) {
            context.transport().checkGroups();
            if (current.ask(Raft::isMostlyForeign)) {
                throw new KnotworkException(context.folder().path() + " belongs to another cluster than the other"
                        + " coordinators. Start this one on its own folder, or on an empty one.");
            }
        }
        leadership.review(current, recovery.isDamaged());
        recovery.review(current.ask(raft -> raft.log().last()));
        current.checkpointIfStale();
        String obstacle = status().obstacle();
        long now = System.nanoTime();
        if (obstacle == null) {
            complainNanos = now + FIRST_COMPLAINT_NANOS;
        } else if (now - complainNanos > 0) {
            complainNanos = now + COMPLAINT_NANOS;
            LOG.warn("{}", obstacle);
        }
    }

    private void throwIfFailed() throws IOException {
        IOException cause = failure.get();
        if (cause != null) {
            throw cause;
        }
    }

    private void recover(Exception cause) throws InterruptedException {
        String why = recovery.after(cause, lastEntry).orElse(null);
        if (why != null) {
            if (!why.equals(trouble)) {
                LOG.error("{} {}", context.folder().path(), why);
            }
            trouble = why;
            wake.drainPermits();
            pause(RETRY_MILLIS);
        }
    }

    private void pause(int millis) throws InterruptedException {
        if (!closing && wake.tryAcquire(millis, TimeUnit.MILLISECONDS)) {
            wake.drainPermits();
        }
    }

    private @Nullable String obstacle(Raft raft) {
        if (raft.isWitness() && raft.leader() == context.seats().own()) {
            return sentence("is a witness, and has only the latest entries. It is waiting to pass them to one of "
                    + context.seats().others().stream()
                            .filter(context.placement()::isHolder)
                            .map(context.seats()::address)
                            .toList()
                    + " that has kept its data");
        }
        if (raft.leader() != Raft.NOBODY) {
            return null;
        }
        String absent = raft.absentPeers().stream()
                .map(seat -> context.seats().address(seat).toString())
                .collect(Collectors.joining(", "));
        String waiting = absent.isEmpty() ? "" : ". It is waiting for " + absent;
        return switch (raft.obstacle()) {
            case NONE -> null;
            case TOO_FEW_PEERS -> sentence("cannot vote until a majority of the coordinators answer" + waiting);
            case TOO_FEW_INTACT_PEERS ->
                sentence("is new or may have lost data, so it cannot vote until all the coordinators answer, or "
                        + context.seats().majority() + " that have kept their data" + waiting);
            case BELOW_FLOOR ->
                absent.isEmpty()
                        ? null
                        : sentence("lacks entries that may have been acknowledged, so it votes only for a coordinator"
                                + " that has them" + waiting);
        };
    }

    private String sentence(String predicate) {
        return "The member of " + context.name() + " at "
                + context.seats().address(context.seats().own()) + " " + predicate + ".";
    }
}
