package dev.knotwork.protocol;

import dev.knotwork.values.Key;
import java.util.List;

/**
 * The way for keys that probably nobody else wants. A worker gathers their claims and commits into a {@link Section} for
 * each shard, and its hub passes that on unread. The shard's leader then counts the worker itself as the waiter.
 *
 * <p>Everything here stands for some {@link KeyMessage}, and means the same. A key may change ways at any time, which
 * only costs work. A hub numbers its workers, and never uses a number twice.
 */
public sealed interface SectionMessage extends Message {
    /** What a leader may send to a hub. */
    sealed interface ForWorker extends SectionMessage {
        int worker();
    }

    /** Worker to hub: I would like to send sections. Answered with Terms, once the hub knows them. */
    record Enrol() implements SectionMessage {}

    /**
     * Hub to worker, and again whenever its share changes.
     *
     * @param unsavedBytes how much its sections may have on the way to each shard's disk
     */
    record Terms(int shards, long unsavedBytes) implements SectionMessage {}

    /**
     * Up: claims and commits for one shard. On each link to a hub, a worker numbers its claims to a shard, and apart from
     * those its commits. The numbers go on whoever leads, and wrap around.
     *
     * @param address the shard on the way to the hub, and the worker from there on
     * @param body the numbers of its first claim and commit, the claimed keys, and then each commit's key and value
     */
    record Section(int address, int claims, byte[] body) implements SectionMessage {}

    /**
     * Down: Granted for each of some consecutive claims, or Won for each of some consecutive commits. Any earlier one that has
     * had no verdict is answered by its key, before or after this.
     *
     * @param checksum of their keys, so that a wrong number can do no harm
     */
    record Verdict(int worker, int shard, boolean wins, int first, int count, int checksum) implements ForWorker {
        /** The checksum with one more key. It starts from 0. */
        public static int checksumWith(int before, long low) {
            return 31 * before + (int) low;
        }
    }

    /** Between hub and leader: any other word from a worker or to it. */
    record Relayed(int worker, KeyMessage message) implements ForWorker {}

    /** Leader to hub: this claim in a section is no plain first one. Take it as if the worker had sent it to you. */
    record Referred(int worker, Key key) implements ForWorker {}

    /** Hub to leader: whether the worker is to be granted nothing for now. */
    record WorkerLate(int worker, boolean late) implements SectionMessage {}

    /** Hub to leader: grant what the worker holds to others. */
    record WorkerRelieved(int worker, Loss loss) implements SectionMessage {}

    /** Hub to leader: the worker's link has closed. */
    record WorkerGone(int worker, Loss loss) implements SectionMessage {}

    /** {@link RepeatShards} for one. */
    @Until(1)
    record RepeatShard(int shard) implements SectionMessage {}

    /** Hub to worker: these shards have new leaders. Tell me by key all that your sections told the old ones. */
    @Since(2)
    record RepeatShards(List<Integer> shards) implements SectionMessage {}

    /** Worker to hub, for each shard, after it has done so. */
    record ShardRepeated(int shard) implements SectionMessage {}
}
