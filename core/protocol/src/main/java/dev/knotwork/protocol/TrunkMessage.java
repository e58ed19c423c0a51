package dev.knotwork.protocol;

/**
 * What passes on a trunk: one link that carries all of a hub's links to the shards of one machine, each as a lane. The
 * hub numbers the lanes, and never uses a number twice on one trunk. A message for a lane that has closed is dropped.
 */
public sealed interface TrunkMessage extends Message {
    long lane();

    /** Up: link me to this shard. Answered with LaneOpened or LaneClosed. */
    record OpenLane(long lane, int service) implements TrunkMessage {}

    record LaneOpened(long lane) implements TrunkMessage {}

    /** Either way: whole messages, and the least patience of any. */
    record LaneFrame(long lane, long patience, byte[] messages) implements TrunkMessage {}

    /** Down: the shard's thread has taken no turn for this long, or for 0 has gone on. It counts as silence. */
    record LaneStalled(long lane, long nanos) implements TrunkMessage {}

    /** Down: the shard is far behind with this lane's bulk, so send no more of that, or it has caught up. */
    @Since(2)
    record LaneCrowded(long lane, boolean isCrowded) implements TrunkMessage {}

    /** Either way, after the sender's last frame. */
    record LaneClosed(long lane, String reason) implements TrunkMessage {}
}
