package dev.knotwork.sim.cluster;

import dev.knotwork.protocol.Task;
import dev.knotwork.sim.net.Violation;
import dev.knotwork.sim.program.Program;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Lane;
import dev.knotwork.worker.core.LostSteps;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.core.Request;
import dev.knotwork.worker.core.RowResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One run's steps that need only a slot, in the order that a real worker takes them. */
final class ScriptedLane implements Lane {
    final ScriptedWorker worker;

    /** How much of the slots' time it has had. */
    long share;

    /** The frames that are computing. Other steps take next to no time. */
    final List<Attempt> atWork = new ArrayList<>();

    private final ArrayDeque<Runnable> started = new ArrayDeque<>();
    private final ArrayDeque<Runnable> lostStarted = new ArrayDeque<>();
    private final LostSteps lost = new LostSteps();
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
        Runnable forward = () -> forward(frame, Program.idOf(frame.arguments()));
        if (frame.isLost()) {
            lost.add(task == null ? frame : forward, frame.rank());
        } else if (task != null) {
            started.add(forward);
        } else if (frame.descends()) {
            started.add(() -> Body.run(frame, () -> {}));
        } else {
            (isAwaited ? awaited : others).add(frame);
        }
        worker.slots.lanes.add(this);
    }

    private void forward(Attempt frame, long id) {
        Ask ask = new Ask(frame, id, Request.Waiter.NOBODY, outcome -> finish(frame, outcome));
        post(() -> worker.scheduler.ask(ask));
    }

    void resume(Attempt frame, Runnable step) {
        (frame.isLost() ? lostStarted : started).add(step);
        if (closed) {
            worker.slots.lanes.add(this);
        }
    }

    void block(Attempt frame, long duration, Runnable then) {
        blocked++;
        worker.node.after(duration, () -> {
            blocked--;
            resume(frame, then);
            worker.dispatch();
        });
    }

    void finish(Attempt frame, byte[] outcome) {
        finish(frame, () -> worker.scheduler.finish(frame, outcome));
    }

    void finishBody(Attempt frame, byte[] outcome, boolean hasWaited) {
        Outcome ofRow = RowResult.outcomeOf(frame, outcome, null);
        if (ofRow == null) {
            finish(frame, outcome);
            return;
        }
        worker.world.rowsEnded++;
        RowResult ended = new RowResult(frame, outcome, ofRow, hasWaited);
        finish(frame, () -> worker.scheduler.finish(ended));
    }

    private void finish(Attempt frame, Runnable news) {
        post(() -> {
            Violation.unless(worker.frames.remove(frame), () -> worker.node + " finished a frame twice");
            news.run();
        });
    }

    void post(Runnable news) {
        worker.post(news, urgent);
    }

    boolean hasWork() {
        return underWay() + unstarted() > 0;
    }

    /** @param evenIfRunning the reserve also serves runs that are on some slot already */
    boolean needsReserve(boolean evenIfRunning) {
        return (evenIfRunning && started.size() + lostStarted.size() > 0)
                || lost.rank() <= LostSteps.MAY_HAVE_RUN
                || (hasWork() && running == 0);
    }

    private int underWay() {
        return started.size() + lostStarted.size() + lost.size() - lost.bodies();
    }

    private int unstarted() {
        return lost.bodies() + awaited.size() + others.size();
    }

    boolean isOver() {
        return closed && !hasWork();
    }

    boolean isUrgent() {
        return lost.size() + lostStarted.size() > 0;
    }

    Runnable beginStep(boolean reserve) {
        running++;
        Object step = reserve ? null : lostStarted.poll();
        step = step != null ? step : lost.poll(LostSteps.MAY_HAVE_RUN);
        step = step != null ? step : (lostStarted.isEmpty() ? started : lostStarted).poll();
        step = step != null ? step : lost.poll(Task.NEW);
        step = step != null ? step : (awaited.isEmpty() ? others : awaited).remove();
        return step instanceof Attempt frame ? () -> Body.run(frame, () -> {}) : (Runnable) step;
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
        Attempt frame = !others.isEmpty() ? others.poll() : awaited.isEmpty() ? lost.takeBack() : awaited.poll();
        worker.frames.remove(frame);
        return frame;
    }

    @Override
    public List<Attempt> takeBack(Predicate<Attempt> chosen) {
        List<Attempt> frames = new ArrayList<>();
        lost.takeIf(step -> step instanceof Attempt frame && chosen.test(frame) && frames.add(frame));
        awaited.removeIf(frame -> chosen.test(frame) && frames.add(frame));
        others.removeIf(frame -> chosen.test(frame) && frames.add(frame));
        frames.forEach(worker.frames::remove);
        return frames;
    }

    @Override
    public List<Attempt> onSlots() {
        return List.copyOf(atWork);
    }

    @Override
    public int lostStepsUpTo(int rank, int most) {
        return lost.countUpTo(rank, most);
    }

    @Override
    public Load load() {
        int unstarted = unstarted();
        return new Load(unstarted + underWay(), unstarted, running, blocked, steps, nanos);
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
