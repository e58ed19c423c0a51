package dev.knotwork.replication.raft;

import dev.knotwork.replication.Replica;
import dev.knotwork.replication.admission.RejoinGate;
import dev.knotwork.replication.admission.Report;
import dev.knotwork.replication.folder.MemberFolder;
import dev.knotwork.replication.link.Membership;
import dev.knotwork.replication.link.Timing;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/** A member while it runs: one open replica, and one Ratis server for this group alone. */
public final class RaftNode {
    private final MemberContext context;
    private final RejoinGate probation;
    private final Replica replica;
    private final ReplicaDriver driver;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final Responder responder;
    private final RaftPeerId id;
    private final RaftGroupId group;
    private final ClientId client = ClientId.randomId();
    private final AtomicLong calls = new AtomicLong();
    private final Followers followers;

    /** Starts on a loaded folder. If that fails, the replica is the caller's to close. */
    public RaftNode(MemberContext context, RejoinGate probation, Replica replica) throws IOException {
        this.context = context;
        this.probation = probation;
        this.replica = replica;
        id = Membership.id(context.seats().own());
        group = context.folder().group();
        followers = new Followers(context.seats());
        driver = new ReplicaDriver(context, replica);
        List<RaftPeer> peers = IntStream.range(0, context.seats().count())
                .mapToObj(
                        seat -> RaftPeer.newBuilder().setId(Membership.id(seat)).build())
                .toList();
        RaftRpc rpc = new RaftRpc(context, probation, followers);
        server = RaftServer.newBuilder()
                .setServerId(id)
                .setGroup(RaftGroup.valueOf(group, peers))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(
                        context.settings().forRatis(context.folder().log().root()))
                .setParameters(rpc.asParameters())
                .setStateMachine(driver)
                .setThreadGroup(new RatisThreads(context.threads(), driver::logHasClosed))
                .build();
        try {
            server.start();
            division = server.getDivision(group);
            checkLogMeetsCheckpoint();
            responder = new Responder(context, probation, rpc, division, driver);
            // A peer's checkpoint can be from a term that this member never saw.
            abstainUpTo(last().getTerm());
        } catch (IOException | RuntimeException e) {
            // Ratis reports a bad log with unchecked exceptions too.
            driver.stop(false);
            server.close();
            throw IOUtils.asIOException(e);
        }
    }

    private void checkLogMeetsCheckpoint() throws IOException {
        long checkpoint = context.folder().checkpoint().getIndex();
        RaftLog log = division.getRaftLog();
        TermIndex last = log.getLastEntryTermIndex();
        if (last != null && (last.getIndex() < checkpoint || log.getStartIndex() > checkpoint + 1)) {
            throw new IOException("The log from " + log.getStartIndex() + " to " + last.getIndex()
                    + " does not meet the checkpoint at " + checkpoint);
        }
    }

    public Responder responder() {
        return responder;
    }

    public DivisionInfo info() {
        return division.getInfo();
    }

    public boolean isAlive() {
        return info().isAlive() && division.getRaftLog().isOpened();
    }

    public TermIndex applied() {
        return driver.getLastAppliedTermIndex();
    }

    public Progress progress() {
        return new Progress(division.getRaftLog().getFlushIndex(), applied().getIndex());
    }

    public void checkpointIfStale() {
        driver.checkpointIfStale();
    }

    public TermIndex last() throws IOException {
        try {
            TermIndex last = division.getRaftLog().getLastEntryTermIndex();
            return last != null ? last : context.folder().checkpoint();
        } catch (IllegalStateException | IllegalArgumentException e) {
            throw new IOException("The log is closed", e);
        }
    }

    public Report report() throws IOException {
        MemberFolder folder = context.folder();
        return new Report(
                folder.cluster(),
                folder.standing(),
                info().getCurrentTerm(),
                last(),
                probation.isAdmitted(),
                !info().isFollower());
    }

    /** Calls the division itself, since the server would hand each request to another thread and wait for it. */
    public CompletableFuture<RaftClientReply> append(byte[] entry) throws IOException {
        return ((RaftClientAsynchronousProtocol) division)
                .submitClientRequestAsync(RaftClientRequest.newBuilder()
                        .setClientId(client)
                        .setServerId(id)
                        .setGroupId(group)
                        .setCallId(calls.incrementAndGet())
                        .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                        .setType(RaftClientRequest.writeRequestType())
                        .build());
    }

    /** Moves to a later term with the vote in it spent, by voting for this member though it does not stand. */
    public void abstainUpTo(long term) throws IOException {
        if (term > info().getCurrentTerm()) {
            responder.vote(RequestVoteRequestProto.newBuilder()
                    .setServerRequest(route(id))
                    .setCandidateTerm(term)
                    .setCandidateLastEntry(last().toProto())
                    .build());
        }
    }

    /**
     * Stands for election without waiting for a timeout, unless the term has moved on. Ratis has no call for that, but
     * obeys a leader that hands over, if its own log reaches that leader's last entry and the entry is of this term.
     * Otherwise the timeout does the job.
     */
    public void stand(long term) throws IOException {
        RaftPeerId leader = info().getLeaderId();
        TermIndex last = last();
        if (info().isFollower() && last.getTerm() == term) {
            responder.stand(StartLeaderElectionRequestProto.newBuilder()
                    .setServerRequest(route(leader == null ? id : leader))
                    .setLeaderLastEntry(last.toProto())
                    .build());
        }
    }

    public Followers followers() {
        return followers;
    }

    /** Starts to pass the lead to a seat, or with null to give it up. */
    public void handOver(@Nullable Integer seat) throws IOException {
        RaftPeerId to = seat == null ? null : Membership.id(seat);
        var unused = server.transferLeadershipAsync(new TransferLeadershipRequest(
                client, id, group, calls.incrementAndGet(), to, Timing.ELECTION_MIN_MILLIS));
    }

    private RaftRpcRequestProto route(RaftPeerId from) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(from.toByteString())
                .setReplyId(id.toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(group))
                .build();
    }

    public void close(boolean checkpoint) throws IOException {
        responder.close();
        try (replica) {
            server.close();
            driver.stop(checkpoint);
            driver.notifyNotLeader(List.of());
        }
    }
}
