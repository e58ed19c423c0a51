package dev.knotwork.sim.program;

import dev.knotwork.values.Key;
import java.nio.ByteBuffer;

/** One function of a number. A call's callees have higher numbers than its own, unless a cycle is meant. */
public interface Program {
    Key FUNCTION = new Key(1, 1);

    Script script(long id);

    /** What is saved for an outcome that its script has made. */
    default byte[] dress(byte[] outcome) {
        return outcome;
    }

    static byte[] arguments(long id) {
        return ByteBuffer.allocate(Long.BYTES).putLong(id).array();
    }

    static long idOf(byte[] arguments) {
        return ByteBuffer.wrap(arguments).getLong();
    }

    static Key keyOf(long id) {
        return Key.ofCall(FUNCTION, arguments(id));
    }
}
