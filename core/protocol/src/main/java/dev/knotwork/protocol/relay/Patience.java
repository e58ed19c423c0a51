package dev.knotwork.protocol.relay;

import dev.knotwork.protocol.FrameDraft;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;

/** How a sender's patience is shared among the hops of a round trip. */
public final class Patience {
    /** For what waits for no timer, while other work keeps the slots busy. None at all would say that a slot is idle. */
    public static final long AT_ONCE = FrameDraft.HURRIED_NANOS;

    /** For a message that nobody is waiting on. */
    public static final long LAZY = 200_000_000;

    /** For a section whose sender would hurry it. */
    public static final long BULK = 1_000_000;

    private Patience() {}

    /** A section or a verdict is never hurried, since it must not overtake another. */
    public static long inBulk(long patience) {
        return FrameDraft.isHurried(patience) ? BULK : patience;
    }

    /** The patience with which to forward what came on this link. */
    public static long upFrom(Link link) {
        return link.patience() / 4;
    }

    /** The patience of the workers behind a hub that has this much. */
    public static long ofWorkers(long hubPatience) {
        return FrameDraft.isHurried(hubPatience) ? AT_ONCE : 4 * hubPatience;
    }

    /** Sends a message down, in as much of a hurry as the node below is in. */
    public static void sendDown(Link link, Message message) {
        link.send(message, downTo(link));
    }

    /** The patience with which to send down this link. */
    public static long downTo(Link link) {
        return link.patience() / 2;
    }
}
