package dev.knotwork.store.slice;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.store.log.Frame;
import dev.knotwork.store.log.Log;
import dev.knotwork.store.log.LogReader;
import dev.knotwork.store.log.Records;
import dev.knotwork.store.log.SegmentInfo;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * Counts the records that a shard still has of keys which have moved to another stripe.
 *
 * <p>They were saved before the stripes were gained, when at least every other key was one. So they fill the start of the
 * log, and only that is read: once, in the background. A store that has never given up keys reads next to nothing.
 */
public final class MovedKeys {
    /** So many of the shard's own in a row were saved after the last growth. */
    public static final int OWN_IN_A_ROW = 64;

    private record Found(long moved, int ownInARow) {}

    private final Log log;
    private final Predicate<Key> isOwn;
    private final Executor reader;

    /** For each file that has been read, by where what is not forgotten of it starts. */
    private final Map<Long, Found> files = new HashMap<>();

    @GuardedBy("this")
    private CompletableFuture<?> counting = CompletableFuture.completedFuture(0);

    @GuardedBy("this")
    private long countedFrom = -1;

    private volatile long moved;

    public MovedKeys(Log log, Predicate<Key> isOwn, Executor reader) {
        this.log = log;
        this.isOwn = isOwn;
        this.reader = reader;
    }

    /** As many as have been found so far. Call it only once all that was saved before the growth has been applied. */
    public synchronized long count() {
        long floor = log.floor();
        if (counting.isDone() && floor != countedFrom) {
            countedFrom = floor;
            counting = CompletableFuture.runAsync(() -> recount(floor), reader);
        }
        return moved;
    }

    private void recount(long floor) {
        files.keySet().removeIf(start -> start < floor);
        long sum = 0;
        int ownInARow = 0;
        for (SegmentInfo file : log.infos()) {
            int before = ownInARow;
            Found found =
                    files.computeIfAbsent(Math.max(floor, file.start()), start -> read(start, file.end(), before));
            sum += found.moved;
            ownInARow = found.ownInARow;
            if (ownInARow >= OWN_IN_A_ROW) {
                break;
            }
        }
        moved = sum;
    }

    private Found read(long start, long end, int ownBefore) {
        long found = 0;
        int ownInARow = ownBefore;
        try (LogReader frames = log.reader(start)) {
            for (Frame frame;
                    ownInARow < OWN_IN_A_ROW && frames.position() < end && (frame = frames.next()) != null; ) {
                ByteBuffer body = frame.body();
                for (int at = 0; at < body.limit(); at += Records.size(body, at)) {
                    ownInARow = isOwn.test(Records.key(body, at)) ? ownInARow + 1 : 0;
                    found += ownInARow == 0 ? 1 : 0;
                }
            }
        } catch (IOException _) {
            // The store has been closed, or has damage, which its own checks report.
            return new Found(found, OWN_IN_A_ROW);
        }
        return new Found(found, ownInARow);
    }
}
