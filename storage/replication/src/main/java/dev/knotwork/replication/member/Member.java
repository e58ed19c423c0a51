package dev.knotwork.replication.member;

import dev.knotwork.replication.Group;
import dev.knotwork.replication.GroupStatus;
import dev.knotwork.replication.Replica;
import dev.knotwork.replication.admission.PeerQuery;
import dev.knotwork.replication.admission.PeerStates;
import dev.knotwork.replication.admission.RejoinGate;
import dev.knotwork.replication.admission.Report;
import dev.knotwork.replication.folder.Disk;
import dev.knotwork.replication.folder.MemberFolder;
import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.link.Connection.Op;
import dev.knotwork.replication.link.Connection.RefusedException;
import dev.knotwork.replication.link.Membership;
import dev.knotwork.replication.link.Timing;
import dev.knotwork.replication.raft.MemberContext;
import dev.knotwork.replication.raft.RaftNode;
import dev.knotwork.replication.raft.Responder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This coordinator's member of one group, for the life of the process. Its thread starts a {@link RaftNode}, watches
 * it, and starts another after a failure or with a peer's checkpoint.
 */
final class Member implements Group {
    private static final Logger LOG = LoggerFactory.getLogger(Member.class);
    private static final int BUSY_TICK_MILLIS = 100;
    private static final int RETRY_MILLIS = 2000;

    private final MemberContext context;
    private final Replica.Factory factory;
    private final PeerQuery census;
    private final DiskProbe probe;
    private final Leadership leadership;
    private final Fetcher fetcher;
    private final Semaphore wake = new Semaphore(0);
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private volatile RejoinGate probation;
    private volatile @Nullable RaftNode node;
    private volatile boolean closing;

    /** The link that last brought entries or a heartbeat, until it closes. */
    private final AtomicReference<@Nullable Connection> leaderLink = new AtomicReference<>();

    Member(String name, int preferred, Replica.Factory factory, Path dir, Replication.Shared shared) {
        MemberFolder folder = new MemberFolder(dir.resolve(name));
        context = new MemberContext(
                name,
                shared.seats(),
                preferred,
                shared.settings(),
                shared.transport(),
                shared.threads(),
                folder,
                this::fail);
        this.factory = factory;
        census = shared.census();
        probation = new RejoinGate(folder);
        probe = new DiskProbe(context);
        leadership = new Leadership(context, probe);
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

    @Override
    public CompletableFuture<?> append(byte[] entry) {
        if (entry.length > MAX_ENTRY_BYTES) {
            throw new IllegalArgumentException("An entry of " + entry.length + " bytes is over " + MAX_ENTRY_BYTES);
        }
        try {
            RaftNode current = running();
            long term = current.info().getCurrentTerm();
            return current.append(entry).handle((reply, error) -> {
                if (error == null && reply.isSuccess()) {
                    return null;
                }
                leadership.appendFailed(term);
                throw new CompletionException(error != null ? error : reply.getException());
            });
        } catch (IOException | RuntimeException e) {
            // Ratis throws unchecked exceptions while it closes.
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public void rebuild(String why) {
        if (node != null) {
            fail(new IOException(why));
        }
    }

    @Override
    public GroupStatus status() {
        RaftNode current = node;
        Membership seats = context.seats();
        if (current == null) {
            return new GroupStatus(context.name(), null, 0, -1, seats.addresses(), true);
        }
        RaftPeerId leader = current.info().getLeaderId();
        return new GroupStatus(
                context.name(),
                leader == null ? null : seats.address(Membership.seat(leader)),
                current.info().getCurrentTerm(),
                current.applied().getIndex(),
                seats.addresses(),
                !probation.isCaughtUp() || fetcher.isBusy());
    }

    Optional<Report> report() {
        try {
            return Optional.of(running().report());
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    /** Answers a peer. Each request is read to its end before it can be refused. */
    void serve(Connection link, int from, Op op, long cluster) throws IOException {
        switch (op) {
            case VOTE -> {
                RequestVoteRequestProto request = link.read(RequestVoteRequestProto.parser());
                reply(link, responderFor(cluster).answerVote(request));
            }
            case STAND -> {
                StartLeaderElectionRequestProto request = link.read(StartLeaderElectionRequestProto.parser());
                reply(link, responderFor(cluster).stand(request));
            }
            case APPEND -> {
                AppendEntriesRequestProto request = link.read(AppendEntriesRequestProto.parser());
                leaderLink.set(link);
                AppendEntriesReplyProto reply = responderFor(cluster).append(request, link);
                long applied = running().applied().getIndex();
                if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
                    fetcher.unwant();
                }
                reply(link, reply);
                link.out.writeLong(applied);
                link.out.writeBoolean(leadership.isResting());
            }
            case PROBE -> {
                responderFor(cluster);
                probe.answer(link);
            }
            case BEHIND -> {
                responderFor(cluster);
                fetcher.want(from);
                link.sayOk();
            }
            case CHECKPOINT -> responderFor(cluster).sendCheckpoint(link);
            case REPORT -> throw new IllegalArgumentException("A report is for all groups");
        }
    }

    void closed(Connection link) {
        if (leaderLink.compareAndSet(link, null)) {
            wake.release();
        }
    }

    private static void reply(Connection link, MessageLite reply) throws IOException {
        link.sayOk();
        link.write(reply);
    }

    private Responder responderFor(long cluster) throws RefusedException {
        if (cluster != context.folder().cluster()) {
            throw new RefusedException("The member is not in that cluster");
        }
        return running().responder();
    }

    private RaftNode running() throws RefusedException {
        RaftNode current = node;
        if (current == null || failure.get() != null) {
            throw new RefusedException("The member of " + context.name() + " is not running");
        }
        return current;
    }

    private void fail(Throwable cause) {
        failure.compareAndSet(null, cause);
        wake.release();
    }

    private void run() {
        try {
            while (!closing) {
                try {
                    runNode();
                } catch (IOException | UncheckedIOException e) {
                    fetcher.cancel();
                    recover(e);
                    probation = new RejoinGate(context.folder());
                }
            }
            fetcher.cancel();
        } catch (InterruptedException e) {
            throw new IllegalStateException("Nothing interrupts this thread", e);
        }
    }

    /** Runs one node until the process stops, the node fails, or a peer's checkpoint takes its place. */
    private void runNode() throws IOException, InterruptedException {
        RaftNode current = startNode();
        TermIndex fetched = null;
        TermIndex last;
        try {
            node = current;
            context.folder().discardOutgoing();
            while (!closing && fetched == null) {
                boolean settled = tick(current);
                wake.tryAcquire(settled ? Timing.HEARTBEAT_MILLIS : BUSY_TICK_MILLIS, TimeUnit.MILLISECONDS);
                wake.drainPermits();
                fetched = fetcher.poll();
            }
            current.responder().close();
            last = current.last();
        } finally {
            node = null;
            current.close(failure.get() == null);
        }
        if (fetched != null) {
            // Another leader may have sent entries meanwhile, and those were acknowledged.
            if (last.compareTo(fetched) <= 0) {
                LOG.info("{} takes a peer's checkpoint at {}", context.name(), fetched);
                context.folder().install(fetched);
            }
            fetcher.cancel();
        }
    }

    private RaftNode startNode() throws IOException {
        failure.set(null);
        context.folder().load();
        Replica replica = factory.open(context.folder().state(), this);
        try {
            return new RaftNode(context, probation, replica);
        } catch (IOException e) {
            replica.close();
            throw e;
        }
    }

    /** Returns whether there is nothing to hurry for. */
    private boolean tick(RaftNode current) throws IOException, InterruptedException {
        Throwable cause = failure.get();
        if (cause != null || !current.isAlive()) {
            throw new IOException(cause != null ? cause.getMessage() : "Ratis closed its log", cause);
        }
        boolean led = current.info().isLeader()
                || (leaderLink.get() != null && current.info().getLeaderId() != null);
        if (!led || !probation.isAdmitted()) {
            long asked = System.nanoTime();
            long term = current.info().getCurrentTerm();
            PeerStates survey = census.survey(context.name());
            if (!probation.isCaughtUp()) {
                context.transport().checkGroups();
                probation.consider(survey, asked, current::abstainUpTo);
            }
            if (probation.isAdmitted()) {
                leadership.claim(current, survey.within(context.folder().cluster()), term);
            }
        }
        probation.applied(current.applied());
        leadership.review(current);
        current.checkpointIfStale();
        return led && probation.isCaughtUp();
    }

    /** Gives up the folder only if the peers can replace it. Otherwise it is tried again, as the fault may pass. */
    private void recover(Exception cause) throws InterruptedException {
        for (Throwable inner = cause; inner != null; inner = inner.getCause()) {
            if (inner instanceof Error error) {
                throw error; // Ratis wraps these too, and they say nothing about the folder.
            }
        }
        Path dir = context.folder().path();
        try {
            if (Disk.isFull(dir.resolve("..").normalize(), cause)) {
                LOG.error("{} stopped, and will try again: the disk is full", dir);
            } else if (census.survey(context.name())
                    .within(context.folder().cluster())
                    .canRebuild()) {
                LOG.error("{} is damaged, and will be rebuilt from its peers", dir, cause);
                context.folder().putAside();
                return;
            } else {
                LOG.error("{} is damaged, and too few peers are up to rebuild it: {}", dir, cause.toString());
            }
        } catch (IOException e) {
            LOG.error("Cannot put {} aside", dir, e);
        }
        wake.drainPermits();
        if (!closing) {
            wake.tryAcquire(RETRY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }
}
