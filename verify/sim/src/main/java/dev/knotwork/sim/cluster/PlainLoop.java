package dev.knotwork.sim.cluster;

import static dev.knotwork.sim.net.Clock.MICROS;

import dev.knotwork.sim.program.Program;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.MapItems;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.core.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A script's plain calls. When the scheduler wakes it during one, it offers the rest, as a pass of looking ahead does. */
final class PlainLoop {
    private static final long PASS_NANOS = 60 * MICROS;

    private final Attempt frame;
    private final ScriptedLane lane;
    private final List<Long> ids;
    private final Consumer<byte[][]> then;
    private final byte[][] outcomes;
    private int at;
    private boolean hasLooked;

    PlainLoop(Attempt frame, List<Long> ids, Consumer<byte[][]> then) {
        this.frame = frame;
        this.ids = ids;
        this.then = then;
        lane = (ScriptedLane) frame.lane();
        outcomes = new byte[ids.size()][];
    }

    void next() {
        while (at < ids.size() && isKnown(at)) {
            at++;
        }
        if (at == ids.size()) {
            then.accept(outcomes);
            return;
        }
        Consumer<byte[]> goOn = outcome -> {
            outcomes[at++] = outcome;
            next();
        };
        Ask ask = new Ask(frame, ids.get(at), Request.Waiter.BODY, goOn) {
            @Override
            protected boolean mayFindWork() {
                return !hasLooked;
            }

            @Override
            protected void wakeToFindWork() {
                lane.resume(frame, () -> lane.worker.slots.work(PASS_NANOS, PlainLoop.this::look));
            }
        };
        lane.post(() -> lane.worker.scheduler.ask(ask));
    }

    private boolean isKnown(int index) {
        Outcome cached = lane.worker.recall(Program.keyOf(ids.get(index)));
        if (cached != null) {
            outcomes[index] = cached.bytes;
        }
        return outcomes[index] != null;
    }

    private void look() {
        List<Request> found = new ArrayList<>();
        for (int index = at + 1; index < ids.size() && !hasLooked; index++) {
            if (!isKnown(index)) {
                found.add(early(index));
            }
        }
        hasLooked = true;
        if (!found.isEmpty()) {
            lane.post(() -> lane.worker.scheduler.offer(new MapItems.Requested(frame), found));
        }
    }

    private Request early(int index) {
        Consumer<byte[]> keep = outcome -> {
            if (index > at && !Outcomes.isFailure(outcome)) {
                outcomes[index] = outcome;
            }
        };
        return new Ask(frame, ids.get(index), Request.Waiter.NOBODY, keep) {
            @Override
            protected boolean isNeeded() {
                return index > at;
            }

            @Override
            protected boolean isEarly() {
                return true;
            }
        };
    }
}
