package dev.knotwork.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Block;
import dev.knotwork.protocol.RecordPart;
import dev.knotwork.protocol.RecordPartWriter;
import dev.knotwork.protocol.RunRecord;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a run's top-level calls on the cluster, in the order in which its program takes their answers. Its own thread
 * stores them. The program never waits for that, so calls that come faster than they can be stored are left out.
 */
public final class CallRecorder {
    private static final int PART_BYTES = 1 << 20;
    private static final long MOST_WAITING_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);

    /** A record may have so many bytes, and so many more for each call. */
    private static final long FREE_BYTES = 256 << 20;

    private static final int BYTES_PER_CALL = 64;

    /** Longer outcomes are kept up to a total. The others can be looked up, for as long as they are saved. */
    private static final int SMALL_OUTCOME_BYTES = 256;

    private static final long MOST_LARGE_BYTES = 32 << 20;
    private static final byte[] NOT_KEPT = {};
    private static final int MOST_LISTED = 256;

    /** A call is stored after a quarter of the run's age, within these bounds. */
    private static final long LEAST_DELAY_NANOS = 2_000_000_000L;

    private static final long MOST_DELAY_NANOS = 60_000_000_000L;

    private final String run;
    private final ChunkStore chunks;
    private final Consumer<List<String>> leader;
    private final long began = System.nanoTime();
    private final Thread thread;

    private final Queue<RecordPartWriter> waiting = new ArrayDeque<>();
    private @Nullable RecordPartWriter open;
    private long dueAt;
    private long calls;
    private long waitingBytes;
    private long totalBytes;
    private long largeBytes;
    private boolean isClosed;

    /** The latest parts that are stored. Only its thread uses this. */
    private final List<RecordPart.Earlier> stored = new ArrayList<>();

    /** @param leader asks the query {@link RunRecord#WRITE}, and waits for the reply */
    CallRecorder(String run, ChunkStore chunks, Consumer<List<String>> leader) {
        this.run = run;
        this.chunks = chunks;
        this.leader = leader;
        thread = Thread.ofPlatform()
                .name("knotwork-record")
                .daemon()
                .inheritInheritableThreadLocals(false)
                .unstarted(this::storeAll);
        thread.setContextClassLoader(null);
        thread.start();
    }

    /** @param arguments they may be abridged, and must never change */
    public synchronized void add(Key bundle, String routine, byte[] arguments, byte[] outcome) {
        if (!isClosed) {
            part().add(bundle, routine, arguments, kept(outcome));
            added();
        }
    }

    synchronized void add(Key bundle, String routine, Block block, int index, byte[] outcome) {
        if (!(block instanceof Block.Counted range)) {
            add(bundle, routine, block.get(index), outcome);
        } else if (!isClosed) {
            part().add(bundle, routine, range.template(), range.first() + index, kept(outcome));
            added();
        }
    }

    /** Counts a call that there was no room to keep. */
    public synchronized void skip() {
        if (!isClosed) {
            seal();
            calls++;
        }
    }

    private byte[] kept(byte[] outcome) {
        if (outcome.length <= SMALL_OUTCOME_BYTES) {
            return outcome;
        }
        largeBytes += outcome.length;
        return largeBytes <= MOST_LARGE_BYTES ? outcome : NOT_KEPT;
    }

    private RecordPartWriter part() {
        if (open == null) {
            open = new RecordPartWriter(calls);
            long now = System.nanoTime();
            dueAt = now + Math.clamp((now - began) / 4, LEAST_DELAY_NANOS, MOST_DELAY_NANOS);
            notifyAll();
        }
        return open;
    }

    private void added() {
        calls++;
        if (open != null && open.bytes() >= PART_BYTES) {
            seal();
        }
    }

    private void seal() {
        if (open != null && waitingBytes < MOST_WAITING_BYTES && totalBytes < FREE_BYTES + BYTES_PER_CALL * calls) {
            waiting.add(open);
            waitingBytes += open.bytes();
            totalBytes += open.bytes();
        }
        open = null;
        notifyAll();
    }

    /** Takes no more calls, and waits at most so long for the rest to be stored. */
    void close(Duration patience) {
        synchronized (this) {
            isClosed = true;
            seal();
        }
        boolean interrupted = Thread.interrupted();
        try {
            var _ = thread.join(patience);
        } catch (InterruptedException _) {
            interrupted = true;
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private void storeAll() {
        try {
            boolean isWhole = false;
            while (!isWhole) {
                try {
                    isWhole = storeNext();
                } catch (KnotworkException outageOrRefusal) {
                    if (!pauseToRetry()) {
                        return;
                    }
                }
            }
        } catch (InterruptedException | OutOfMemoryError _) {
            // The record says where it ends, and the program must not notice.
        }
    }

    private synchronized boolean pauseToRetry() throws InterruptedException {
        if (isClosed) {
            return false;
        }
        for (long until = System.nanoTime() + LEAST_DELAY_NANOS; !isClosed && until - System.nanoTime() > 0; ) {
            NANOSECONDS.timedWait(this, until - System.nanoTime());
        }
        return true;
    }

    /** Returns whether the cluster now has all that it ever will. */
    private boolean storeNext() throws InterruptedException {
        RecordPartWriter part = awaitPart();
        if (part != null) {
            Key key = Content.write(chunks, part.open(HexFormat.fromHexDigitsToLong(run), stored), part.names());
            if (stored.size() == MOST_LISTED) {
                stored.subList(0, MOST_LISTED - 1).clear();
            }
            stored.add(new RecordPart.Earlier(part.first(), key.high(), key.low()));
        }
        boolean isWhole;
        long count;
        synchronized (this) {
            if (part != null) {
                waitingBytes -= waiting.remove().bytes();
            }
            isWhole = isClosed && waiting.isEmpty();
            count = isWhole || part == null ? calls : part.end();
        }
        if (!stored.isEmpty()) {
            RecordPart.Earlier last = stored.getLast();
            leader.accept(List.of(run, "" + last.high(), "" + last.low(), "" + count, "" + isWhole));
        }
        return isWhole;
    }

    /** It is null once it is closed and none is left. */
    private synchronized @Nullable RecordPartWriter awaitPart() throws InterruptedException {
        while (waiting.isEmpty() && !isClosed) {
            if (open == null) {
                wait();
            } else if (dueAt - System.nanoTime() > 0) {
                NANOSECONDS.timedWait(this, dueAt - System.nanoTime());
            } else {
                seal();
            }
        }
        return waiting.peek();
    }
}
