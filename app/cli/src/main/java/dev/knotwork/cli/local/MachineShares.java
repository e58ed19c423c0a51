package dev.knotwork.cli.local;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** How the nodes of a local cluster share one machine. */
record MachineShares(int cores, long megabytes) {
    private static final int MOST_SLOTS = 8;

    /** With the smallest calls, more slots than this wait for their worker's one scheduling thread. */
    private static final int USUAL_SLOTS = 7;

    /** A shard's thread keeps up with the smallest calls that so many cores can make. */
    private static final int CORES_PER_SHARD = 12;

    private static final int MOST_SHARDS = 5;
    private static final int FEW_CORES = 4;
    private static final int LEAST_HEAP = 256;

    static MachineShares here() {
        long bytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return new MachineShares(Runtime.getRuntime().availableProcessors(), bytes >> 20);
    }

    /** Each shard is a Raft group with a member in every coordinator, and costs CPU whether or not it is needed. */
    int shards() {
        return Math.min(Math.ceilDiv(cores, CORES_PER_SHARD), MOST_SHARDS);
    }

    int workers() {
        return workersWith(USUAL_SLOTS);
    }

    int workersWith(int slots) {
        return Math.max(2, Math.ceilDiv(cores, slots));
    }

    int slotsFor(int workers) {
        return Math.clamp(Math.ceilDiv(cores, Math.max(1, workers)), 1, MOST_SLOTS);
    }

    /**
     * The heap in megabytes of each of so many nodes. Together the heaps take at most 70% of memory. The caps keep a
     * full collection well short of the silence after which a node counts as lost.
     */
    int heap(Role role, int nodes, int slots) {
        return switch (role) {
            case COORDINATOR -> share(25, nodes, 4096);
            case HUB -> share(5, nodes, 2048);
            case WORKER -> share(40, nodes, 3072 + 640 * Math.min(slots, MOST_SLOTS));
        };
    }

    /** The cores that a node should count as its own when it sizes its collector, compiler and thread pools. */
    int cores(Role role, int slots) {
        return Math.min(cores, Math.max(2, role == Role.WORKER ? slots : cores / 4));
    }

    /**
     * On a few cores each message wakes several cold processes, and takes their time from the workers. But slots that
     * share a core work off their claims slowly, so those must not claim more.
     */
    int batching(int allSlots) {
        return cores <= FEW_CORES && allSlots <= cores ? 4 : 1;
    }

    /**
     * On a few cores, the servers' compilers would otherwise take much of the machine for the first minute. A worker's must
     * be left alone, since a model on a library runs a third as fast until it is optimized.
     */
    List<String> flags(Role role) {
        if (cores > FEW_CORES || role == Role.WORKER) {
            return List.of();
        }
        List<String> flags = new ArrayList<>(Jvm.flagsIn("few-cores"));
        flags.addAll(Jvm.flagsIn("few-cores-server"));
        return flags;
    }

    private int share(int percent, int nodes, int most) {
        return Math.clamp(megabytes * percent / 100 / nodes, LEAST_HEAP, most);
    }
}
