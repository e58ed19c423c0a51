package dev.knotwork.worker.slot;

import dev.knotwork.values.Prefetch;
import dev.knotwork.worker.core.Grants;
import java.util.Objects;
import java.util.Queue;
import org.jctools.queues.SpmcArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * A few short steps of one lane, which a slot has taken together. It then meets the other slots at the lane's queues
 * once for all of them, and its trips to memory for them overlap.
 */
final class SlotBatch {
    static final int MOST_STEPS = 32;

    private final Queue<Strand> begun = new SpmcArrayQueue<>(2 * MOST_STEPS);
    private final Queue<Strand> unbegun = new SpmcArrayQueue<>(2 * MOST_STEPS);
    private final @Nullable Object[] taken = new Object[MOST_STEPS + Grants.MOST];
    private final @Nullable Strand[] strands = new Strand[taken.length];

    /** Takes as many steps as suit the lane, and returns the first. Only its slot may call this, when it is empty. */
    @Nullable
    Strand fillFrom(RunLane lane, boolean reserve) {
        int count = lane.take(taken, reserve);
        for (int i = 0; i < count; i++) {
            strands[i] = lane.strandFor(taken[i]);
            taken[i] = null;
        }
        long sum = 0;
        for (int i = 0; i < count; i++) {
            Strand strand = strands[i];
            sum += strand == null ? 0 : strand.prefetch();
        }
        Prefetch.keep(sum);
        for (int i = 1; i < count; i++) {
            Strand strand = Objects.requireNonNull(strands[i]);
            (strand.hasBegun() ? begun : unbegun).add(strand);
            strands[i] = null;
        }
        Strand first = strands[0];
        strands[0] = null;
        return first;
    }

    @Nullable
    Strand next() {
        Strand strand = begun.poll();
        return strand != null ? strand : nextUnbegun();
    }

    @Nullable
    Strand nextUnbegun() {
        return unbegun.poll();
    }

    /** Lets other slots have the rest, because its own has met a long step. */
    void putBack() {
        for (Strand strand; (strand = next()) != null; ) {
            strand.lane.putBack(strand);
        }
    }
}
