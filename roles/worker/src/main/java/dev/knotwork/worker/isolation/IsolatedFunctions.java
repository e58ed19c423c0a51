package dev.knotwork.worker.isolation;

import dev.knotwork.code.statics.FingerprintText;
import dev.knotwork.protocol.Task;
import dev.knotwork.values.Key;
import dev.knotwork.values.PinnedMap;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Callee;
import dev.knotwork.worker.restart.Restart;
import dev.knotwork.worker.slot.Slots;
import java.nio.ByteBuffer;
import java.util.Map;

/**
 * The functions that a worker keeps out of its own JVM for a while: those that were on its slots when that last
 * crashed, and those with a call that has crashed a child process by itself.
 *
 * <p>A crash count belongs to one key. Without this list, a function that crashes for 500 different arguments would
 * cost 500 restarts. Functions are known by a hash, and both the list and the function on each slot are kept in memory
 * that {@linkplain Restart#keptMemory outlives the JVM}.
 */
public final class IsolatedFunctions implements Slots.Witness {
    /** From the latest crash. The sound functions among them run in a child process for this long. */
    private static final long NANOS = 30_000_000_000L;

    /** Slots write to separate cache lines. */
    private static final int SLOT_BYTES = 64;

    private static final int MOST_KEPT = 256;

    /** @param proven a call of it has crashed a process in which it ran alone */
    private record Listing(long until, boolean proven) {}

    private final ByteBuffer kept;
    private final Map<Long, Listing> listed = new PinnedMap<>();

    public IsolatedFunctions(int slots, long now) {
        kept = Restart.keptMemory(MOST_KEPT * Long.BYTES + (slots + Slots.RESERVES) * SLOT_BYTES);
        for (int at = 0; at < kept.capacity(); at += Long.BYTES) {
            if (kept.getLong(at) != 0) {
                listed.put(kept.getLong(at), new Listing(now + NANOS, false));
                kept.putLong(at, 0);
            }
        }
        keep();
    }

    static long hashOf(Attempt attempt) {
        Task task = attempt.task();
        return task == null
                ? hashOf(attempt.callee().bundle(), attempt.callee().name())
                : hashOf(task.bundle(), FingerprintText.withoutFingerprint(task.plainRoutine()));
    }

    private static long hashOf(Key bundle, String routine) {
        return bundle.low() ^ routine.hashCode();
    }

    @Override
    public void enter(int slot, Attempt attempt) {
        kept.putLong(MOST_KEPT * Long.BYTES + slot * SLOT_BYTES, hashOf(attempt));
    }

    @Override
    public void leave(int slot) {
        kept.putLong(MOST_KEPT * Long.BYTES + slot * SLOT_BYTES, 0);
    }

    boolean isEmpty() {
        return listed.isEmpty();
    }

    boolean covers(Callee callee) {
        return !listed.isEmpty() && isListed(hashOf(callee.bundle(), callee.name()));
    }

    boolean isListed(long function) {
        return listed.containsKey(function);
    }

    boolean hasCrashed(long function) {
        Listing listing = listed.get(function);
        return listing != null && listing.proven();
    }

    /** Lists a function that is proven to crash. That explains the last crash, so those that were only near it go. */
    void crashed(long function, long now) {
        listed.values().removeIf(listing -> !listing.proven());
        listed.put(function, new Listing(now + NANOS, true));
        keep();
    }

    void expire(long now) {
        if (listed.values().removeIf(listing -> now > listing.until())) {
            keep();
        }
    }

    private void keep() {
        var functions = listed.keySet().iterator();
        for (int i = 0; i < MOST_KEPT; i++) {
            kept.putLong(i * Long.BYTES, functions.hasNext() ? functions.next() : 0);
        }
    }
}
