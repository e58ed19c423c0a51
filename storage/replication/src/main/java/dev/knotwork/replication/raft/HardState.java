package dev.knotwork.replication.raft;

import java.util.Collections;
import java.util.List;

/**
 * What a member keeps on its disk beside the log.
 *
 * @param vote the seat that it voted for in this term, or {@link Raft#NOBODY}
 * @param floor it supports no candidate whose log ends before this, since it may have acknowledged that much
 * @param incarnations for each seat, the latest start that this member knows of
 */
public record HardState(long cluster, Standing standing, long term, int vote, Position floor, List<Long> incarnations) {
    /** Stands for the cluster of a blank member that has not met its peers yet. */
    public static final long NO_CLUSTER = 0;

    public static HardState blank(int members) {
        return new HardState(
                NO_CLUSTER,
                Standing.BLANK,
                Position.FOUNDING.term(),
                Raft.NOBODY,
                Position.FOUNDING,
                Collections.nCopies(members, 0L));
    }

    /** @param hasPast whether the group has had entries. If nobody has any now, a new {@linkplain Position#era era} then begins. */
    public static HardState blank(int members, boolean hasPast) {
        return hasPast ? blank(members).withFloor(new Position(Position.FOUNDING.term(), 1)) : blank(members);
    }

    public HardState inDoubt() {
        return standing.isTrusted() ? new HardState(cluster, Standing.DOUBTFUL, term, vote, floor, incarnations) : this;
    }

    HardState admittedTo(long joined, Standing as) {
        return new HardState(joined, as, term, vote, floor, incarnations);
    }

    HardState withVote(long inTerm, int seat) {
        return new HardState(cluster, standing, inTerm, seat, floor, incarnations);
    }

    HardState withFloor(Position least) {
        return new HardState(cluster, standing, term, vote, least, incarnations);
    }

    HardState withIncarnations(List<Long> known) {
        return new HardState(cluster, standing, term, vote, floor, List.copyOf(known));
    }
}
