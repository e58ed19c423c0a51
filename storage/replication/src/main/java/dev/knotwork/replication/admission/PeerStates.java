package dev.knotwork.replication.admission;

import static dev.knotwork.replication.folder.MemberFolder.NO_CLUSTER;

import dev.knotwork.protocol.Address;
import dev.knotwork.replication.folder.MemberFolder;
import dev.knotwork.replication.folder.Standing;
import dev.knotwork.replication.link.Membership;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What the other members of a group said at one moment, and what may be concluded from it.
 *
 * @param reports by seat, from the members that are running
 * @param silent the seats that could not be reached, as opposed to those where plainly nothing runs
 */
public record PeerStates(Membership seats, Map<Integer, Report> reports, Set<Integer> silent) {
    /** Leaves out members of other clusters. */
    public PeerStates within(long cluster) {
        Map<Integer, Report> ours = new HashMap<>(reports);
        ours.values().removeIf(report -> isForeign(report, cluster));
        return new PeerStates(seats, ours, silent);
    }

    boolean isMostlyForeignTo(long cluster) {
        return count(report -> isForeign(report, cluster)) >= seats.majority();
    }

    Set<Long> clusters() {
        return reports.values().stream()
                .map(Report::cluster)
                .filter(cluster -> cluster != NO_CLUSTER)
                .collect(Collectors.toSet());
    }

    List<Address> missing() {
        return seats.others().stream()
                .filter(seat -> !reports.containsKey(seat))
                .map(seats::address)
                .toList();
    }

    /**
     * Whether the members that answered know all that a member of this standing may have promised and forgotten.
     *
     * @param waited whether every election and commit that was under way when it stopped has ended by now
     */
    boolean vouchesFor(Standing standing, boolean waited) {
        if (missing().isEmpty()) {
            return true;
        }
        // An intact majority of the others has a member in common with every majority that this one was part of.
        return waited
                && (standing == Standing.INTACT
                        ? reports.size() + 1 >= seats.majority()
                        : count(report -> report.standing() == Standing.INTACT) >= seats.majority());
    }

    /** Whether so many others have their data that a damaged member can give up its own. */
    public boolean canRebuild() {
        return count(report -> report.standing() != Standing.BLANK) >= seats.majority();
    }

    TermIndex bestLog() {
        return reports.values().stream()
                .map(Report::last)
                .max(Comparator.naturalOrder())
                .orElse(MemberFolder.FOUNDING);
    }

    long highestTerm() {
        return reports.values().stream().mapToLong(Report::term).max().orElse(0);
    }

    /**
     * Whether the group is certainly without a leader, and this member is the one to stand at once: it has the best
     * log, and among equals comes first from the preferred seat on.
     */
    public boolean nominates(TermIndex ownLast, int preferred) {
        return silent.isEmpty()
                && count(Report::contending) == 0
                && count(Report::admitted) + 1 >= seats.majority()
                && reports.entrySet().stream().allMatch(other -> {
                    int order = ownLast.compareTo(other.getValue().last());
                    return order > 0 || (order == 0 && rank(seats.own(), preferred) < rank(other.getKey(), preferred));
                });
    }

    private int rank(int seat, int preferred) {
        return Math.floorMod(seat - preferred, seats.count());
    }

    private long count(Predicate<Report> test) {
        return reports.values().stream().filter(test).count();
    }

    private static boolean isForeign(Report report, long cluster) {
        return cluster != NO_CLUSTER && report.cluster() != NO_CLUSTER && report.cluster() != cluster;
    }
}
