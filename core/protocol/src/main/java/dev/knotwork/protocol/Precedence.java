package dev.knotwork.protocol;

import dev.knotwork.protocol.KeyMessage.Fail;
import dev.knotwork.protocol.KeyMessage.Failed;
import dev.knotwork.protocol.KeyMessage.Hold;
import dev.knotwork.protocol.KeyMessage.Release;
import dev.knotwork.protocol.KeyMessage.Watch;

/**
 * What a message may pass, and be passed by, when its receiver is behind. See {@link Intake}.
 *
 * <p>Passing bulk is safe because bulk only claims a key, commits it or answers such a request. If it comes late it is at worst a stray
 * message, which {@link KeyMessage} allows. News of a worker that sends sections concerns only those, so it waits with them.
 *
 * <p>Behind a fence, a small call waits for the whole line, which at the slowest shard or its hubs holds every worker's window. So nothing
 * that a pause, a loss or a new leader sets off may be one. See journal/the-slowest-coordinator.md.
 */
enum Precedence {
    /** It waits in line. */
    BULK,
    /** It waits in line, and nothing about its key passes it. Coming late, it would undo a later message. Without a key, it only must not come early. */
    BINDING,
    /** It passes the line, but none of its own kind. */
    PASSING,
    /** It passes nothing, and nothing passes it. */
    FENCE;

    static Precedence of(Message message, boolean hurried) {
        return switch (message) {
            case KeyMessage _ when hurried -> PASSING;
            case Release _, Fail _, Failed _, Hold _, Watch _, NodeMessage.Repeated _ -> BINDING;
            case KeyMessage _, SectionMessage _ -> BULK;
            case WorkMessage _,
                    NodeMessage.Alarm _,
                    NodeMessage.AnswerRoom _,
                    NodeMessage.Certificate _,
                    NodeMessage.MemberMissed _,
                    NodeMessage.Report _,
                    NodeMessage.Echo _,
                    NodeMessage.Echoed _,
                    NodeMessage.Poll _,
                    NodeMessage.Polled _,
                    NodeMessage.Peers _,
                    RunMessage.Printed _,
                    RunMessage.Timed _,
                    RunMessage.Stored _ -> PASSING;
            default -> FENCE;
        };
    }

    /** Whether a message that is passed on as it came, and is not hurried, is bulk. */
    static boolean isBulk(int tag) {
        return tag == Wire.CLAIM || tag == Wire.COMMIT || tag == Wire.GRANTED || tag == Wire.WON || tag == Wire.SAVED;
    }
}
