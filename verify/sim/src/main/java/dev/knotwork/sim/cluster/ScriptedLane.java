package dev.knotwork.sim.cluster;

import dev.knotwork.protocol.Task;
import dev.knotwork.sim.net.Violation;
import dev.knotwork.sim.program.Program;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Lane;
import dev.knotwork.worker.core.Request;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** One run's steps that need only a slot, in the order that a real worker takes them. */
final class ScriptedLane implements Lane {
    final ScriptedWorker worker;

    /** How much of the slots' time it has had. */
    long share;

    private final ArrayDeque<Runnable> started = new ArrayDeque<>();
    private final ArrayDeque<Attempt> lost = new ArrayDeque<>();
    private final ArrayDeque<Attempt> awaited = new ArrayDeque<>();
    private final ArrayDeque<Attempt> others = new ArrayDeque<>();
    private boolean urgent = true;
    private boolean closed;
    private int running;
    private int blocked;
    private long steps;
    private long nanos;

    ScriptedLane(ScriptedWorker worker) {
        this.worker = worker;
        worker.slots.lanes.add(this);
    }

    @Override
    public void start(Attempt frame, boolean isAwaited) {
        worker.frames.add(frame);
        Task task = frame.task();
        if (task != null) {
            resume(() -> forward(frame, Program.idOf(task.arguments())));
        } else {
            (frame.isLost() ? lost : isAwaited ? awaited : others).add(frame);
            worker.slots.lanes.add(this);
        }
    }

    private void forward(Attempt frame, long id) {
        Ask ask = new Ask(frame, id, Request.Waiter.NOBODY, outcome -> finish(frame, outcome));
        post(() -> worker.scheduler.ask(ask));
    }

    void resume(Runnable step) {
        started.add(step);
        if (closed) {
            worker.slots.lanes.add(this);
        }
    }

    void block(long duration, Runnable then) {
        // While a thread is blocked, a lock holder may take over a call that is running.
        worker.world.oracle.allowReruns();
        blocked++;
        worker.node.after(duration, () -> {
            blocked--;
            resume(then);
            worker.dispatch();
        });
    }

    void finish(Attempt frame, byte[] outcome) {
        post(() -> {
            Violation.unless(worker.frames.remove(frame), () -> worker.node + " finished a frame twice");
            worker.scheduler.finish(frame, outcome);
        });
    }

    void post(Runnable news) {
        worker.post(news, urgent);
    }

    boolean hasWork(boolean forReserve) {
        return !started.isEmpty() || (unstarted() > 0 && (!forReserve || running == 0));
    }

    private int unstarted() {
        return lost.size() + awaited.size() + others.size();
    }

    boolean isOver() {
        return closed && !hasWork(false);
    }

    Runnable beginStep() {
        running++;
        if (!started.isEmpty()) {
            return started.remove();
        }
        Attempt frame = (!lost.isEmpty() ? lost : awaited.isEmpty() ? others : awaited).remove();
        return () -> Body.run(frame, () -> {});
    }

    void endStep(long took) {
        running--;
        steps++;
        nanos += took;
        worker.stepNanos += took;
        share += took;
    }

    @Override
    public @Nullable Attempt takeBack() {
        Attempt frame = (!others.isEmpty() ? others : awaited.isEmpty() ? lost : awaited).poll();
        worker.frames.remove(frame);
        return frame;
    }

    @Override
    public Load load() {
        int unstarted = unstarted();
        return new Load(unstarted + started.size(), unstarted, running, blocked, steps, nanos);
    }

    @Override
    public void pace(long patience, long stepNanos, int ready) {
        urgent = patience == 0;
    }

    @Override
    public void close() {
        closed = true;
    }
}
