package dev.knotwork.replication.raft;

import dev.knotwork.replication.admission.RejoinGate;
import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.link.Membership;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.util.IOUtils;

/** Plugs {@code Transport} and {@link Appender} into one Ratis server. */
final class RaftRpc implements ServerFactory, RaftServerRpc {
    /** Ratis makes one of these from its class name. */
    static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(name(), RaftRpc.class);
        }
    }

    private final MemberContext context;
    private final RejoinGate probation;
    private final Followers followers;
    private volatile CompletableFuture<RequestVoteReplyProto> abandoned = new CompletableFuture<>();

    RaftRpc(MemberContext context, RejoinGate probation, Followers followers) {
        this.context = context;
        this.probation = probation;
        this.followers = followers;
    }

    Parameters asParameters() {
        Parameters parameters = new Parameters();
        parameters.put(getRpcType().name(), this, RaftRpc.class);
        return parameters;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        probation.checkCandidate(TermIndex.valueOf(request.getCandidateLastEntry()));
        if (!request.getPreVote()) {
            context.folder().log().syncNames();
        }
        CompletableFuture<RequestVoteReplyProto> vote = new CompletableFuture<>();
        CompletableFuture<RequestVoteReplyProto> outcome = vote.applyToEither(abandoned, reply -> reply);
        context.spawn("vote", () -> {
            try {
                vote.complete(
                        call(request.getServerRequest(), Connection.Op.VOTE, request, RequestVoteReplyProto.parser()));
            } catch (IOException e) {
                vote.completeExceptionally(e);
            }
        });
        return IOUtils.getFromFuture(outcome, context::name);
    }

    /** Ends this member's election round now. */
    synchronized void abandonVotes() {
        abandoned.completeExceptionally(new IOException("Another member is ahead"));
        abandoned = new CompletableFuture<>();
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return call(request.getServerRequest(), Connection.Op.STAND, request, StartLeaderElectionReplyProto.parser());
    }

    private <T> T call(RaftRpcRequestProto route, Connection.Op op, MessageLite request, Parser<T> reply)
            throws IOException {
        return context.transport().call(Membership.seat(RaftPeerId.valueOf(route.getReplyId())), link -> {
            context.request(link, op);
            link.write(request);
            link.awaitReply();
            return link.read(reply);
        });
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
        Appender appender = new Appender(division, leader, follower, followers, context);
        followers.put(Membership.seat(follower.getId()), appender);
        return appender;
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        throw new UnsupportedOperationException("Appender has its own link");
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
        throw new UnsupportedOperationException("Followers fetch checkpoints");
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return InetSocketAddress.createUnresolved("unused", 0);
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peer, Exception e, boolean reconnect) {}

    @Override
    public void start() {}

    @Override
    public void close() {}
}
