package dev.knotwork.replication.raft;

import dev.knotwork.replication.admission.RejoinGate;
import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.link.Connection.RefusedException;
import dev.knotwork.replication.link.Timing;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.function.CheckedSupplier;

/** Passes peers' requests to Ratis, and holds back each answer until what it promises is on the disk. */
public final class Responder {
    private static final long FLUSH_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long LEADERLESS_NANOS = TimeUnit.MILLISECONDS.toNanos(Timing.ELECTION_MIN_MILLIS);

    private final MemberContext context;
    private final RejoinGate probation;
    private final RaftRpc rpc;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final ReplicaDriver driver;

    private volatile boolean closed;
    private volatile long ledAt = System.nanoTime();
    private long syncedTerm;

    Responder(
            MemberContext context,
            RejoinGate probation,
            RaftRpc rpc,
            RaftServer.Division division,
            ReplicaDriver driver) {
        this.context = context;
        this.probation = probation;
        this.rpc = rpc;
        server = division.getRaftServer();
        this.division = division;
        this.driver = driver;
    }

    public RequestVoteReplyProto answerVote(RequestVoteRequestProto request) throws IOException {
        probation.checkCandidate(TermIndex.valueOf(request.getCandidateLastEntry()));
        if (request.getPreVote()) {
            return preVote(request);
        }
        yieldTo(request.getCandidateTerm() - 1);
        return vote(request);
    }

    /**
     * Ratis takes each pre-vote that it grants for word from the old leader, and for a while refuses all others. So a
     * candidate that cannot win could keep shutting out the only one that can. A pre-vote binds nobody.
     */
    private RequestVoteReplyProto preVote(RequestVoteRequestProto request) throws IOException {
        RequestVoteReplyProto reply = vote(request);
        boolean leaderless = !division.getInfo().isLeader() && System.nanoTime() - ledAt >= LEADERLESS_NANOS;
        boolean fit =
                TermIndex.valueOf(request.getCandidateLastEntry()).compareTo(TermIndex.valueOf(reply.getLastEntry()))
                        >= 0;
        return leaderless && fit
                ? reply.toBuilder()
                        .setServerReply(reply.getServerReply().toBuilder().setSuccess(true))
                        .build()
                : reply;
    }

    RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
        return inTurn(() -> {
            RequestVoteReplyProto reply = server.requestVote(request);
            if (!request.getPreVote()) {
                context.folder().log().syncNames();
            }
            return reply;
        });
    }

    public StartLeaderElectionReplyProto stand(StartLeaderElectionRequestProto request) throws IOException {
        probation.checkCandidate(TermIndex.valueOf(request.getLeaderLastEntry()));
        return inTurn(() -> server.startLeaderElection(request));
    }

    public AppendEntriesReplyProto append(AppendEntriesRequestProto request, Connection link) throws IOException {
        probation.checkAdmitted();
        yieldTo(request.getLeaderTerm());
        return inTurn(() -> {
            AppendEntriesReplyProto reply = await(server.appendEntriesAsync(request), link);
            if (reply.getResult() != AppendResult.NOT_LEADER) {
                ledAt = System.nanoTime();
            }
            if (reply.getResult() == AppendResult.SUCCESS) {
                // Ratis answers at once for entries that it already has, though they may still be on their way to disk.
                long last = request.getPreviousLog().getIndex() + request.getEntriesCount();
                while (division.getRaftLog().getFlushIndex() < last) {
                    checkOpen();
                    LockSupport.parkNanos(FLUSH_POLL_NANOS);
                }
                if (syncedTerm != request.getLeaderTerm()) {
                    context.folder().log().syncNames();
                    syncedTerm = request.getLeaderTerm();
                }
            }
            return reply;
        });
    }

    public void sendCheckpoint(Connection link) throws IOException {
        try (CheckpointCopy.Offer offer = driver.offerCheckpoint()) {
            link.touch();
            offer.send(link);
        }
    }

    /** Waits for the request in hand, and refuses later ones. */
    public void close() {
        closed = true;
        awaitTurn();
    }

    private synchronized void awaitTurn() {}

    /** Keeps the leader informed meanwhile, so that it does not take a slow disk for a lost follower. */
    private <T> T await(CompletableFuture<T> reply, Connection link) throws IOException {
        while (true) {
            try {
                return reply.get(Timing.HEARTBEAT_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException e) {
                checkOpen();
                sayWorking(link);
            } catch (ExecutionException e) {
                throw new RefusedException(String.valueOf(e.getCause()));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException();
            }
        }
    }

    /** A broken link must not end the wait: the next request would find the entries in the log but not on disk. */
    private static void sayWorking(Connection link) {
        try {
            link.sayWorking();
        } catch (IOException e) {
            link.close();
        }
    }

    /** A candidate that is overtaken would otherwise keep the winner waiting, while it waits for dead peers' votes. */
    private void yieldTo(long term) {
        DivisionInfo info = division.getInfo();
        if (info.isCandidate() && info.getCurrentTerm() <= term) {
            rpc.abandonVotes();
        }
    }

    /**
     * One request at a time. Ratis checks an append under its own lock but writes it outside, and a vote in between
     * would be given on a log that lacks entries which are then acknowledged.
     */
    private synchronized <T> T inTurn(CheckedSupplier<T, IOException> request) throws IOException {
        try {
            checkOpen();
            return request.get();
        } catch (RuntimeException e) {
            // Ratis throws these when it is closing, and for a request that makes no sense.
            throw new IOException(e);
        }
    }

    private void checkOpen() throws RefusedException {
        if (closed) {
            throw new RefusedException("The member is stopping");
        }
    }
}
