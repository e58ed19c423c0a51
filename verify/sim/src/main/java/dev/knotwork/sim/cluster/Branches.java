package dev.knotwork.sim.cluster;

import dev.knotwork.sim.program.Program;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.MapItems;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.core.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A script's {@code map} or {@code fork}, taken in turns as the real one is. */
final class Branches extends MapItems {
    private static final int REQUESTS_PER_TURN = 256;
    private static final long ITEM_NANOS = 500;

    private final ScriptedLane lane;
    private final List<Long> ids;
    private final boolean deferring;
    private final byte[][] endings;
    private int next;
    private int queuedTurns;

    /** How many of the first items have all ended. */
    private int ended;

    /** Just past the first item that is known to have thrown. */
    private int limit;

    private @Nullable Consumer<byte[][]> joiner;

    Branches(Attempt frame, List<Long> ids, boolean deferring) {
        super(frame);
        this.ids = ids;
        this.deferring = deferring;
        lane = (ScriptedLane) frame.lane();
        endings = new byte[ids.size()][];
        limit = ids.size();
    }

    void offer(List<Request> requests) {
        lane.post(() -> lane.worker.scheduler.offer(this, requests));
    }

    /** Takes a turn, and then waits for the items that matter. */
    void join(Consumer<byte[][]> then) {
        turn(() -> {
            if (ended >= limit) {
                then.accept(endings);
            } else {
                joiner = then;
            }
        });
    }

    private void turn(Runnable then) {
        List<Request> made = new ArrayList<>();
        int first = next;
        while (next < limit && made.size() < REQUESTS_PER_TURN) {
            int index = next++;
            Outcome known = lane.worker.recall(Program.keyOf(ids.get(index)));
            if (known != null) {
                end(index, known.bytes);
            } else if (deferring) {
                made.add(deferred(index));
            } else {
                offer(List.of(new Ask(frame, ids.get(index), Request.Waiter.BRANCH, outcome -> {
                    end(index, outcome);
                    flush(List.of());
                    then.run();
                })));
                return;
            }
        }
        lane.worker.slots.work((next - first) * ITEM_NANOS, () -> {
            flush(made);
            then.run();
        });
    }

    private Request deferred(int index) {
        return new Ask(frame, ids.get(index), Request.Waiter.NOBODY, outcome -> end(index, outcome)) {
            @Override
            protected boolean isNeeded() {
                return index < limit;
            }
        };
    }

    private void flush(List<Request> made) {
        if (!made.isEmpty() || untouched() > 0) {
            offer(made);
        }
    }

    private void end(int index, byte[] outcome) {
        endings[index] = outcome;
        if (Outcomes.isThrown(outcome)) {
            limit = Math.min(limit, index + 1);
        }
        while (ended < limit && endings[ended] != null) {
            ended++;
        }
        Consumer<byte[][]> waiting = joiner;
        if (waiting != null && ended >= limit) {
            joiner = null;
            lane.resume(frame, () -> waiting.accept(endings));
        }
    }

    @Override
    protected int untouched() {
        return Math.max(0, limit - next);
    }

    @Override
    protected int requestsPerTurn() {
        return deferring ? REQUESTS_PER_TURN : 1;
    }

    @Override
    protected int queuedTurns() {
        return queuedTurns;
    }

    @Override
    protected void queueTurn() {
        queuedTurns++;
        lane.resume(frame, () -> {
            queuedTurns--;
            turn(() -> {});
        });
    }

    @Override
    protected void abandon() {
        int index = next;
        next = endings.length;
        if (index < endings.length) {
            end(index, Outcome.ABANDONED.bytes);
        }
    }
}
