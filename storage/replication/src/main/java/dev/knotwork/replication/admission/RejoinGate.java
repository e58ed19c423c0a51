package dev.knotwork.replication.admission;

import dev.knotwork.KnotworkException;
import dev.knotwork.replication.folder.MemberFolder;
import dev.knotwork.replication.folder.Standing;
import dev.knotwork.replication.link.Connection.RefusedException;
import dev.knotwork.replication.link.Timing;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.function.CheckedConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a member that has just started from breaking promises that it may have forgotten.
 *
 * <p>Raft trusts a member to remember its term, its vote and the entries that it acknowledged. One with an empty or
 * rolled-back disk does not, and cannot always know. So every member starts deaf to Raft, and asks its peers until
 * their answers {@linkplain PeerStates#vouchesFor vouch for it}. From them it takes two bounds on what it can have
 * promised. It moves to their highest term with its vote spent, so that it neither votes twice nor helps a deposed
 * leader. And it takes their best log as its floor: it supports no candidate below that, itself included, just as if
 * it had those entries. Its acknowledgements need no guard, since Raft only acknowledges what is on the disk now.
 *
 * <p>A new cluster is the same case. All members are blank and all answer, so the floor is the empty log.
 */
public final class RejoinGate {
    private static final Logger LOG = LoggerFactory.getLogger(RejoinGate.class);
    private static final long WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(Timing.ELECTION_MAX_MILLIS);
    private static final long COMPLAINT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final MemberFolder folder;
    private final long startNanos = System.nanoTime();
    private long complainNanos = startNanos + 3 * WAIT_NANOS;
    private volatile @Nullable TermIndex floor;
    private volatile boolean caughtUp;

    public RejoinGate(MemberFolder folder) {
        this.folder = folder;
    }

    public boolean isAdmitted() {
        return floor != null;
    }

    public boolean isCaughtUp() {
        return caughtUp;
    }

    public void checkAdmitted() throws RefusedException {
        if (floor == null) {
            throw new RefusedException("The member has not heard from enough of its peers yet");
        }
    }

    public void checkCandidate(TermIndex last) throws RefusedException {
        TermIndex least = floor;
        if (least == null || last.compareTo(least) < 0) {
            throw new RefusedException("A log that ends at " + last + " may lack entries that were acknowledged");
        }
    }

    /**
     * Learns from a survey that was begun at this time.
     *
     * @param abstainUpTo moves the member to a term, with its vote in it spent
     */
    public void consider(PeerStates all, long askedNanos, CheckedConsumer<Long, IOException> abstainUpTo)
            throws IOException {
        if (all.isMostlyForeignTo(folder.cluster())) {
            throw new KnotworkException(folder.path() + " belongs to another cluster than the other coordinators."
                    + " Start this one on its own folder, or on an empty one.");
        }
        PeerStates survey = all.within(folder.cluster());
        if (!survey.vouchesFor(folder.standing(), askedNanos - startNanos > WAIT_NANOS) || !joinCluster(survey)) {
            complain(survey);
            return;
        }
        TermIndex old = floor;
        if (old == null) {
            abstainUpTo.accept(survey.highestTerm());
        }
        // Each survey is enough by itself. A floor that was never committed must fall when its holder goes.
        if (old == null || survey.bestLog().compareTo(old) < 0) {
            floor = survey.bestLog();
        }
    }

    /** Notes how far the member has come. */
    public void applied(TermIndex applied) throws IOException {
        TermIndex least = floor;
        if (!caughtUp && least != null && applied.compareTo(least) >= 0) {
            folder.caughtUp();
            caughtUp = true;
        }
    }

    /** A blank member takes its peers' cluster id. In a new cluster the first coordinator makes one up. */
    private boolean joinCluster(PeerStates survey) throws IOException {
        if (folder.cluster() == MemberFolder.NO_CLUSTER) {
            Set<Long> clusters = survey.clusters();
            if (clusters.size() == 1) {
                folder.join(clusters.iterator().next());
            } else if (clusters.isEmpty() && survey.seats().own() == 0) {
                folder.join(new SecureRandom().nextLong(1, Long.MAX_VALUE));
            }
        }
        return folder.cluster() != MemberFolder.NO_CLUSTER;
    }

    private void complain(PeerStates survey) {
        if (floor == null && System.nanoTime() - complainNanos > 0) {
            complainNanos = System.nanoTime() + COMPLAINT_NANOS;
            LOG.warn(
                    "{} is waiting for {}. It needs {}.",
                    folder.path(),
                    survey.missing(),
                    folder.standing() == Standing.INTACT
                            ? "a majority of the coordinators"
                            : "all the coordinators, or a majority with intact data, as its own is new or in doubt");
        }
    }
}
