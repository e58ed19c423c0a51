package dev.knotwork.protocol.trunk;

import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.TrunkMessage.LaneFrame;
import dev.knotwork.protocol.Wire;
import dev.knotwork.protocol.WireWriter;
import java.util.Arrays;

/** The messages of one lane that are about to travel together. */
final class Gathering {
    /** A buffer that has grown beyond this is not used again, so that many lanes need little memory. */
    private static final int KEPT_BYTES = 64 * 1024;

    private WireWriter messages = new WireWriter(0);
    private long patience = Long.MAX_VALUE;

    int size() {
        return messages.size();
    }

    void add(Message message, long patienceNanos) {
        Wire.writeWhole(message, messages);
        patience = Math.min(patience, patienceNanos);
    }

    void add(byte[] bytes, int start, int end, long patienceNanos) {
        messages.append(bytes, start, end);
        patience = Math.min(patience, patienceNanos);
    }

    /** Leaves it empty. */
    LaneFrame take(long lane) {
        LaneFrame frame = new LaneFrame(lane, Math.max(0, patience), Arrays.copyOf(messages.array(), size()));
        patience = Long.MAX_VALUE;
        messages.truncate(0);
        if (messages.array().length > KEPT_BYTES) {
            messages = new WireWriter(0);
        }
        return frame;
    }
}
