package dev.knotwork.replication.raft;

/**
 * Which members of a group keep its state.
 *
 * <p>An entry needs a majority's disks, so further copies only cost network, disk and CPU. A fixed majority of the seats
 * are therefore <em>holders</em>, and the others are as a rule <em>witnesses</em>, which have a log and no state. An
 * entry is <em>settled</em> once it is committed and every holder has synced it. All rests on one rule: a witness may
 * lack the data of settled entries, and of no others. So every acknowledgement that helps to commit an entry stands for
 * a synced copy, just as in plain Raft, and elections and {@link Admission} need no change.
 *
 * <p>While the holders keep up, a witness is sent only the headers of settled entries. When one lags, the witnesses get
 * all that is not settled, and can acknowledge it at once, however large the state is.
 *
 * <p>Every majority includes a holder, and that has all that is settled. If a witness has the better log, it wins the
 * election, sends the holder the rest, and hands over. It never answers for the group, so only a member with the whole
 * state can say that something is absent.
 *
 * <p>If a holder stays away, the witnesses' logs would grow without end. Past a limit they copy the leader's state,
 * which also restores the lost copy. They drop it again once the holders have kept up for a while.
 *
 * @param preferred the seat that stands first when there is no leader, and the first of the holders
 * @param holders how many seats from there on keep the state: all of them, or a majority
 * @param witnessBytes how much unsettled log makes a witness copy the state
 * @param steadyMillis for how long the holders must have kept up before another member drops its state
 */
public record Placement(int members, int preferred, int holders, long witnessBytes, int steadyMillis) {
    /** What an entry counts for beside its data, since each also has a header on the heap. */
    static final int ENTRY_WEIGHT = 10_000;

    public static Placement everywhere(int members, int preferred) {
        return new Placement(members, preferred, members, 0, 0);
    }

    /** Groups of fewer than five have no witnesses, since two copies are too few while one is being rebuilt. */
    public static Placement onMajority(int members, int preferred, long witnessBytes, int steadyMillis) {
        return new Placement(members, preferred, members < 5 ? members : members / 2 + 1, witnessBytes, steadyMillis);
    }

    public boolean isHolder(int seat) {
        return Math.floorMod(seat - preferred, members) < holders;
    }

    boolean hasWitnesses() {
        return holders < members;
    }

    /**
     * A seat's place in the order in which members stand for election. After the preferred one come the other holders, from the
     * last. From the first, two lost neighbours would leave all their leads and the control group's to one machine.
     */
    int turn(int seat) {
        int place = Math.floorMod(seat - preferred, members);
        return place == 0 || place >= holders ? place : holders - place;
    }
}
