package dev.knotwork.sim.replication;

import dev.knotwork.replication.raft.Entry;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.replication.raft.Raft;
import dev.knotwork.replication.raft.RaftLog;
import dev.knotwork.sim.net.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Knows every entry that any member has applied, and so may have acknowledged, and checks that none can be lost. */
final class LogOracle {
    private final List<SimMember> members;
    private final List<Entry> committed = new ArrayList<>();
    private final Map<Long, Integer> leaders = new HashMap<>();
    private Position last = Position.FOUNDING;

    /** The latest term that anybody led when the last entry was applied. A leader of an earlier one may lack it. */
    private long lastKnownIn;

    private long latestTerm;

    LogOracle(List<SimMember> members) {
        this.members = members;
    }

    int committed() {
        return committed.size();
    }

    void applied(int seat, Entry entry) {
        if (entry.index == committed.size() + 1) {
            committed.add(entry);
            last = entry.position();
            lastKnownIn = latestTerm;
            checkProtected();
        }
        Violation.unless(
                entry.index <= committed.size() && committed.get((int) entry.index - 1) == entry,
                () -> "Seat " + seat + " applied " + entry.position() + " in place of an acknowledged entry");
    }

    void observe(SimMember member, Raft raft) {
        member.lost &= !(raft.isCaughtUp()
                && !member.rolledBack
                && member.disk.state.standing().isTrusted());
        if (raft.leader() == member.seat) {
            long term = raft.term();
            latestTerm = Math.max(latestTerm, term);
            Violation.unless(
                    new Position(term, 0).era() == 0,
                    () -> "A new era began, which needs an operator, though no majority had lost data");
            Violation.unless(
                    leaders.computeIfAbsent(term, _ -> member.seat) == member.seat,
                    () -> "Term " + term + " has two leaders");
            RaftLog log = raft.log();
            boolean holds = last.index() < log.base().index()
                    || (last.index() <= log.lastIndex()
                            && log.position(last.index()).equals(last));
            Violation.unless(
                    holds || term < lastKnownIn,
                    () -> "Seat " + member.seat + " leads term " + term + " without the acknowledged " + last);
        }
    }

    /** A checkpoint must not cost a member any acknowledged entry that comes after it. */
    void checkKept(int seat, SimDisk before, SimDisk after) {
        for (Entry entry :
                committed.subList((int) Math.min(committed.size(), after.checkpoint.index()), committed.size())) {
            Violation.unless(
                    !before.holds(entry) || after.holds(entry),
                    () -> "Seat " + seat + " gave up the acknowledged " + entry.position() + " for a checkpoint at "
                            + after.checkpoint);
        }
    }

    /** An acknowledged entry's data is on a majority's disks, but for members that have lost data and not caught up. */
    private void checkCopies(long index) {
        if (index > 0 && index <= committed.size()) {
            Entry entry = committed.get((int) index - 1);
            long copies = members.stream()
                    .filter(member -> member.lost || member.disk.holds(entry))
                    .count();
            Violation.unless(
                    2 * copies > members.size(),
                    () -> "The acknowledged " + entry.position() + " has only " + copies + " copies. The disks: "
                            + members.stream().map(member -> member.disk).toList());
        }
    }

    /** A majority must refuse its vote to a log without the last acknowledged entry, whatever happens next. */
    void checkProtected() {
        checkCopies(last.index());
        for (SimMember member : members) {
            // An entry has fewest copies just past the end of a log, or just before what a witness keeps.
            checkCopies(member.disk.last().index() + 1);
            checkCopies(member.disk.checkpoint.index());
        }
        long guards = members.stream()
                .filter(member -> member.rolledBack
                        || !member.disk.state.standing().isTrusted()
                        || member.disk.last().reaches(last)
                        || member.disk.state.floor().reaches(last))
                .count();
        Violation.unless(
                2 * guards > members.size(),
                () -> "The acknowledged " + last + " can be lost: only " + guards
                        + " members hold it or wait for it. Their disks: "
                        + members.stream().map(member -> member.disk).toList());
    }
}
