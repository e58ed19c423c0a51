package dev.knotwork.sim.cluster;

import dev.knotwork.sim.net.Violation;
import dev.knotwork.sim.program.Program;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Callee;
import dev.knotwork.worker.core.ItemRows;
import dev.knotwork.worker.core.MapItems;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.core.Request;
import dev.knotwork.worker.core.Rows;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A script's {@code map} or {@code fork}, taken in turns as the real one is. */
final class ScriptedBranches extends MapItems {
    private static final int REQUESTS_PER_TURN = Rows.MOST;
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

    ScriptedBranches(Attempt frame, List<Long> ids, boolean deferring) {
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
        TailCalls made = new TailCalls();
        int first = next;
        while (next < limit && made.count < REQUESTS_PER_TURN) {
            int index = next++;
            Outcome known = lane.worker.recall(Program.keyOf(ids.get(index)));
            if (known != null) {
                end(index, known.bytes);
            } else if (deferring) {
                made.add(index);
            } else {
                offer(List.of(new Ask(frame, ids.get(index), Request.Waiter.BRANCH, outcome -> {
                    end(index, outcome);
                    flush(new TailCalls());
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

    private final class TailCalls extends ItemRows {
        private int count;

        TailCalls() {
            super(frame, 1);
        }

        void add(int index) {
            long id = ids.get(index);
            count = 1 + add(index, lane.worker, Program.keyOf(id), Program.arguments(id));
            lane.worker.countAwaited(Program.keyOf(id), 1);
        }

        @Override
        protected Request request(int row, int index, Callee callee, Key key, byte[] arguments) {
            lane.worker.countAwaited(key, -1);
            return new Ask(frame, ids.get(index), Request.Waiter.NOBODY, outcome -> end(index, outcome)) {
                @Override
                protected boolean isNeeded() {
                    return index < limit;
                }

                @Override
                protected boolean mayBeRow() {
                    return false;
                }
            };
        }

        @Override
        protected void put(int row, int index, Outcome value) {
            Key key = Program.keyOf(ids.get(index));
            Violation.unless(endings[index] == null, () -> "A row for call " + ids.get(index) + " was answered twice");
            lane.worker.countAwaited(key, -1);
            lane.worker.world.oracle.seen(key, value.bytes);
            endings[index] = value.bytes;
        }

        @Override
        protected void ended(int items) {
            advance();
        }

        @Override
        protected boolean isNeeded(int index) {
            return index < limit;
        }

        @Override
        protected boolean isDue(int index) {
            return true;
        }
    }

    private void flush(TailCalls made) {
        if (made.count > 0) {
            lane.post(() -> lane.worker.scheduler.offer(this, made, List.of()));
        } else if (remaining() > 0) {
            offer(List.of());
        }
    }

    private void end(int index, byte[] outcome) {
        endings[index] = outcome;
        if (Outcomes.isThrown(outcome)) {
            limit = Math.min(limit, index + 1);
        }
        advance();
    }

    private void advance() {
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
    protected int remaining() {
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
