package dev.knotwork.faults.inject;

import java.util.Locale;

/** Each is undone, and the cluster is whole again, before the next begins. */
public enum Fault {
    KILL_WORKER,
    FREEZE_WORKER,
    KILL_HUB,
    FREEZE_HUB,
    /** The leader of control or of a shard. */
    KILL_LEADER,
    FREEZE_LEADER,
    /** A worker, its hub and a leader at the same moment. */
    KILL_CHAIN,
    FREEZE_CHAIN,
    /** A leader and a hub are asked to stop, as for an upgrade. */
    STOP_GENTLY,
    /** Leaves three coordinators and one worker. */
    LEAVE_MINIMUM,
    /** Two coordinators, one of them a leader, return with nothing. */
    LOSE_DISKS,
    /** A coordinator returns with an earlier copy of its folder. */
    OLD_DISK,
    /** The same, after its peers have trimmed what it lacks from their logs. It writes about 4 GB. */
    OLD_DISK_TRIMMED,
    /** An earlier state that a coordinator cannot tell from its latest, as from a snapshot of the whole device. */
    ROLL_BACK_DISK,
    /** Bytes change in two coordinators' files. */
    CORRUPT_FILES,
    /** Two coordinators' files lose their ends. */
    TEAR_FILES,
    KILL_ALL,
    /** Three coordinators are frozen or killed. */
    NO_MAJORITY;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
