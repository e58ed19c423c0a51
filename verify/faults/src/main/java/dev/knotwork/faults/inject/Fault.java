package dev.knotwork.faults.inject;

import dev.knotwork.cli.local.LocalNode;
import java.util.List;
import java.util.Locale;

/** Each is undone, and the cluster is whole again, before the next begins. */
public enum Fault {
    KILL_WORKER,
    FREEZE_WORKER,
    /** Frozen for under 3 seconds, which is too short to lose its claims unless another node has just been lost. */
    PAUSE_WORKER,
    PAUSE_HUB,
    /** It runs for a twentieth of the time, in pauses that are too short for a silence. */
    LIMP_WORKER,
    LIMP_HUB,
    LIMP_LEADER,
    /** All its threads share one core with fifteen busy loops. */
    STARVE_WORKER,
    STARVE_LEADER,
    /** A call halts each JVM that runs it, until it is blamed. */
    HALTING_CALL,
    /** The worker that holds one call, five times in turn. */
    KILL_HOLDER,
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
    /** One of a bare majority loses the ends of its logs, and returns with the two that were down. The others are frozen. */
    LOSE_LOG_END,
    /** The same, and it is set back to an image. */
    OLD_IMAGE,
    /** Bits flip in a running leader's old results, and its shard's other two holders get new disks in turn. */
    DAMAGE_IN_COPY,
    KILL_ALL,
    /** Three coordinators are frozen or killed. */
    NO_MAJORITY,
    /** Two holders of a shard return with nothing while its third is frozen, so four are up and must wait. */
    LOSE_HOLDERS,
    /** What was saved before the load, or before the last time, is forgotten, and a leader is killed meanwhile. */
    FORGET,

    /** Every two seconds, ten times, a worker is killed and replaced. */
    CHURN,
    /** A call ends while its worker's hub is frozen. The hub is killed and the worker frozen, and it returns with a value that has lost. */
    BELATED_VALUE,

    /** The stripes double, which pauses the cluster. It comes only when it is named, since it lasts. */
    GAIN_STRIPES,

    // These need several stripes.
    /** Every machine of two coordinators, one of which leads. */
    KILL_COORDINATORS,
    FREEZE_COORDINATORS,
    /** The same, and all of them return with nothing. */
    WIPE_COORDINATORS,
    /** In each stripe one machine loses its disk while another is frozen, whichever coordinators they belong to. */
    TWO_IN_EACH_STRIPE,

    // The rest need each coordinator on a drive of its own.
    /** Two coordinators, one of them a leader, lose power and fall silent. */
    POWER_TWO,
    POWER_ALL,
    /** All lose power just as one writes a checkpoint. */
    POWER_IN_CHECKPOINT,
    /** All lose power a moment after each has finished a checkpoint, long before a kernel would write it back. */
    POWER_AFTER_CHECKPOINT,
    /** All lose power while one that has lost its disk copies a checkpoint. */
    POWER_IN_CATCH_UP,
    /** A leader's drive stalls in bursts. */
    SLOW_LEADER,
    /** The drives of two coordinators that do not lead control stall in bursts. */
    SLOW_TWO,
    /** All drives stall in bursts, and lose power during one. */
    SLOW_THEN_POWER,
    /** A leader's drive finishes no sync for a long time. */
    HANG_DISK,
    /** Under heavy writes, the drive of one that leads only a shard takes about half a second for a sync. */
    CRAWL_SHARD,
    /** The same for the leader of control. */
    CRAWL_CONTROL,
    /** Both at once. */
    CRAWL_TWO,
    /** All five, so that no leader is better than another. */
    CRAWL_ALL,
    /** The leader of control, while two others are down, so that every commit and election needs that drive. */
    CRAWL_MINIMUM,
    /** Like {@link #CRAWL_SHARD}, at about three seconds for a sync. */
    CREEP_SHARD,
    CREEP_CONTROL,
    CREEP_TWO,
    /** A leader's disk has less room than its reserve. */
    LOW_DISK,
    /** Two coordinators' disks have no room at all. */
    FULL_DISKS;

    public boolean needsStripes() {
        return compareTo(KILL_COORDINATORS) >= 0 && !needsDrives();
    }

    public boolean needsDrives() {
        return compareTo(POWER_TWO) >= 0;
    }

    String on(List<LocalNode> victims) {
        return this + " "
                + String.join(" ", victims.stream().map(LocalNode::name).toList());
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
