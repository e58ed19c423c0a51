package dev.knotwork.worker.trial;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.knotwork.protocol.Task;
import dev.knotwork.values.Key;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Callee;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The functions that a worker keeps out of its own JVM for a while: those that were on its slots when that last
 * crashed, and those with a call that has been found guilty.
 *
 * <p>Each is known by a mark of eight letters. The marks on the slots, and those already distrusted, are always written
 * in the text that {@code Relaunch} passes to the next JVM.
 */
public final class Distrust {
    /** From the latest crash or verdict. The innocent among them run in a child process for this long. */
    static final long NANOS = 30_000_000_000L;

    /** Slots write to separate cache lines. */
    private static final int SLOT_BYTES = 64;

    private static final int MOST_PASSED_ON = 256;
    private static final long BLANK = 0x2020202020202020L;

    public final MemorySegment lastWords;

    private final ByteBuffer page;
    private final Map<Long, Long> until = new ConcurrentHashMap<>();

    /** @param inherited the last words of the JVM before this one */
    public Distrust(int slots, String inherited, long now) {
        lastWords = Arena.global().allocateFrom(" ".repeat(MOST_PASSED_ON * Long.BYTES + slots * SLOT_BYTES));
        page = lastWords.asByteBuffer();
        ByteBuffer marks = US_ASCII.encode(inherited.replace(" ", ""));
        while (marks.remaining() >= Long.BYTES) {
            until.put(marks.getLong(), now + NANOS);
        }
        passOn();
    }

    static long markOf(Attempt frame) {
        Task task = frame.task();
        return task == null ? markOf(frame.callee()) : markOf(task.bundle(), task.routine());
    }

    private static long markOf(Callee callee) {
        return markOf(callee.bundle(), callee.name());
    }

    static long markOf(Key bundle, String routine) {
        long hash = bundle.low() ^ Integer.toUnsignedLong(routine.hashCode());
        return ((hash ^ hash << 28) & 0x0f0f0f0f0f0f0f0fL) | 0x4040404040404040L;
    }

    public void enter(int slot, Attempt frame) {
        write(slot, markOf(frame));
    }

    private void write(int slot, long mark) {
        page.putLong(MOST_PASSED_ON * Long.BYTES + slot * SLOT_BYTES, mark);
    }

    public void leave(int slot) {
        write(slot, BLANK);
    }

    boolean covers(Callee callee) {
        return !until.isEmpty() && covers(markOf(callee));
    }

    boolean covers(long mark) {
        return until.containsKey(mark);
    }

    void add(long mark, long now) {
        until.put(mark, now + NANOS);
        passOn();
    }

    void expire(long now) {
        if (until.values().removeIf(time -> now - time > 0)) {
            passOn();
        }
    }

    private synchronized void passOn() {
        var marks = until.keySet().iterator();
        for (int i = 0; i < MOST_PASSED_ON; i++) {
            page.putLong(i * Long.BYTES, marks.hasNext() ? marks.next() : BLANK);
        }
    }
}
