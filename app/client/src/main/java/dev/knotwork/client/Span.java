package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Block;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.values.Key;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Neighbouring calls of a map, and their answers. The loop writes those, and the map's thread takes each once, in order. */
final class Span extends Submission {
    /** Room for a length and a number, which is what most answers are. It is too small for a name of content. */
    private static final int CELL = 12;

    /** What a call counts for until it is answered, and what an answer takes beside its bytes if it fits no cell. */
    static final int CALL_BYTES = 6;

    private static final int PLACE_BYTES = 64;

    private final Block block;
    private final int callBytes;

    /** Its job, which is new after each refusal. Only the loop uses this. */
    long job = -1;

    private final Key bundle;
    private final String routine;
    private final Shelf shelf;
    private final SendWindow window;
    private final byte[] cells;
    private final BitSet answered = new BitSet();
    private final CompletableFuture<@Nullable Void> failure = new CompletableFuture<>();
    private Shelf.@Nullable Place @Nullable [] shelved;

    /** The calls that still count against the window, and the answers since the last {@link #publish}. */
    private int counted;

    private int fresh;
    private long freshBytes;

    /** All calls below this have their answers. */
    private volatile int ready;

    Span(Key bundle, String routine, Block block, CallStream stream) {
        this.bundle = bundle;
        this.routine = routine;
        this.block = block;
        callBytes = CALL_BYTES
                + (block instanceof Block.Listed listed ? Math.ceilDiv(listed.bytes(), block.size()) + 2 : 0);
        this.stream = stream;
        shelf = Objects.requireNonNull(stream.shelf);
        window = stream.window;
        cells = new byte[CELL * block.size()];
        counted = block.size();
    }

    @Override
    int size() {
        return block.size();
    }

    @Override
    int bytes() {
        return callBytes * size();
    }

    Task task(long job) {
        this.job = job;
        return Task.span(bundle, Task.marked(routine, true), block, new Ticket(job, 0));
    }

    void answer(int index, byte[] outcome) {
        if (outcome.length > 0 && outcome.length < CELL) {
            cells[CELL * index] = (byte) outcome.length;
            System.arraycopy(outcome, 0, cells, CELL * index + 1, outcome.length);
        } else {
            shelved = shelved == null ? new Shelf.Place[size()] : shelved;
            try {
                shelved[index] = shelf.put(outcome);
            } catch (KnotworkException noRoom) {
                fail(noRoom);
                return;
            }
            freshBytes += PLACE_BYTES + outcome.length;
        }
        answered.set(index);
        fresh++;
    }

    /** Lets the map's thread see the latest answers. */
    void publish() {
        int left = Math.min(fresh, counted);
        counted -= left;
        window.leaveSpan(left, callBytes, callBytes - CALL_BYTES + CELL + (double) freshBytes / Math.max(1, fresh));
        fresh = 0;
        freshBytes = 0;
        if (answered.get(ready)) {
            ready = answered.nextClearBit(ready);
            wake();
        }
    }

    @Override
    void fail(KnotworkException why) {
        publish();
        window.leaveSpan(counted, callBytes, 0);
        counted = 0;
        failure.completeExceptionally(why);
        wake();
    }

    private synchronized void wake() {
        notifyAll();
    }

    /** Whether a call, and all before it, have their answers. */
    boolean has(int index) {
        return index < ready;
    }

    /** Waits at most so long for that. */
    @SuppressWarnings("WaitNotInLoop") // Its caller has the loop.
    void await(int index, long millis) {
        synchronized (this) {
            try {
                if (!has(index) && !failure.isDone()) {
                    wait(millis);
                }
            } catch (InterruptedException e) {
                throw Blocking.interrupted(e);
            }
        }
        if (failure.isDone() && !has(index)) {
            Blocking.get(failure);
        }
        Blocking.stayIfHeld();
    }

    byte[] take(int index) {
        int at = CELL * index;
        if (cells[at] > 0) {
            return Arrays.copyOfRange(cells, at + 1, at + 1 + cells[at]);
        }
        Shelf.@Nullable Place[] places = Objects.requireNonNull(shelved);
        Shelf.Place place = Objects.requireNonNull(places[index]);
        places[index] = null;
        return place.take();
    }

    /** Gives up the answers that wait. Only the loop calls it, once the map has left the span. */
    void discard() {
        for (int i = 0; shelved != null && i < shelved.length; i++) {
            if (shelved[i] != null) {
                shelved[i].drop();
                shelved[i] = null;
            }
        }
    }
}
