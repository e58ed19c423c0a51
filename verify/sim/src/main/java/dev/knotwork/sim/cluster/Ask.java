package dev.knotwork.sim.cluster;

import dev.knotwork.sim.net.Violation;
import dev.knotwork.sim.program.Program;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.core.Request;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A script's request. It checks that it is answered once, and with the key's one value. */
class Ask extends Request {
    private final ScriptedLane lane;
    private final Waiter waiter;
    private final Consumer<byte[]> then;
    private boolean answered;

    /** The bodies that its thread is running or is yet to run. It looks for the answer only after them. */
    private final ArrayDeque<Attempt> bodies = new ArrayDeque<>(0);

    private byte @Nullable [] unread;

    /** @param then takes the outcome: on a slot if a thread waits for it, and otherwise at once */
    Ask(Attempt frame, long id, Waiter waiter, Consumer<byte[]> then) {
        super(frame, ((ScriptedLane) frame.lane()).worker, Program.keyOf(id), Program.arguments(id));
        this.waiter = waiter;
        this.then = then;
        lane = (ScriptedLane) frame.lane();
        lane.worker.countAwaited(key, 1);
    }

    @Override
    protected Waiter waiter() {
        return waiter;
    }

    @Override
    protected boolean mayBeRow() {
        return !waiter.runsCallee();
    }

    @Override
    protected boolean isForwarded() {
        return frame.task() != null;
    }

    @Override
    protected void answer(Outcome outcome) {
        Violation.unless(!answered, () -> "A request for call " + Program.idOf(arguments) + " was answered twice");
        answered = true;
        lane.worker.countAwaited(key, -1);
        if (!Outcomes.isFailure(outcome.bytes)) {
            lane.worker.world.oracle.seen(key, outcome.bytes);
        }
        if (waiter == Waiter.NOBODY) {
            then.accept(outcome.bytes);
        } else if (!bodies.isEmpty()) {
            unread = outcome.bytes;
        } else {
            lane.resume(frame, () -> then.accept(outcome.bytes));
        }
    }

    @Override
    protected void runHere(Attempt body) {
        bodies.add(body);
        Violation.unless(bodies.size() <= 2, () -> "A lock holder was handed more bodies than it can keep");
        lane.worker.frames.add(body);
        if (bodies.size() == 1) {
            lane.resume(frame, this::runBodies);
        }
    }

    private void runBodies() {
        if (!bodies.isEmpty()) {
            Body.run(bodies.element(), () -> {
                bodies.remove();
                runBodies();
            });
        } else if (unread != null) {
            then.accept(unread);
        }
    }
}
