package dev.knotwork.sim.cluster;

import dev.knotwork.protocol.Task;
import dev.knotwork.sim.net.Violation;
import dev.knotwork.sim.program.Program;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Lane;
import dev.knotwork.worker.core.LostSteps;
import dev.knotwork.worker.core.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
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
    private final LostSteps<Step> lostStarted = LostSteps.of(Step::frame);
    private final LostSteps<Attempt> lost = LostSteps.ofBodies();
    private final ArrayDeque<Attempt> awaited = new ArrayDeque<>();
    private final ArrayDeque<Attempt> others = new ArrayDeque<>();
    private boolean urgent = true;
    private boolean closed;
    private int running;
    private int blocked;
    private long steps;
    private long nanos;

    private record Step(Attempt frame, Runnable action) {}

    ScriptedLane(ScriptedWorker worker) {
        this.worker = worker;
        worker.slots.lanes.add(this);
    }

    @Override
    public void start(Attempt frame, boolean isAwaited) {
        worker.frames.add(frame);
        Task task = frame.task();
        if (task != null) {
            resume(frame, () -> forward(frame, Program.idOf(task.arguments())));
        } else {
            if (frame.isLost()) {
                lost.add(frame);
            } else {
                (isAwaited ? awaited : others).add(frame);
            }
            worker.slots.lanes.add(this);
        }
    }

    private void forward(Attempt frame, long id) {
        Ask ask = new Ask(frame, id, Request.Waiter.NOBODY, outcome -> finish(frame, outcome));
        post(() -> worker.scheduler.ask(ask));
    }

    void resume(Attempt frame, Runnable step) {
        if (frame.isLost()) {
            lostStarted.add(new Step(frame, step));
        } else {
            started.add(step);
        }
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
        post(() -> {
            Violation.unless(worker.frames.remove(frame), () -> worker.node + " finished a frame twice");
            worker.scheduler.finish(frame, outcome);
        });
    }

    void post(Runnable news) {
        worker.post(news, urgent);
    }

    boolean hasWork(boolean forReserve) {
        return !started.isEmpty() || !lostStarted.isEmpty() || (unstarted() > 0 && (!forReserve || running == 0));
    }

    private int unstarted() {
        return lost.size() + awaited.size() + others.size();
    }

    boolean isOver() {
        return closed && !hasWork(false);
    }

    boolean isUrgent() {
        return lostStarted.isUrgent() || lost.isUrgent();
    }

    Runnable beginStep(boolean reserve) {
        running++;
        boolean bodyFirst = !reserve && lost.rank() <= 0;
        if (!lostStarted.isEmpty() && !(bodyFirst && lost.rank() < lostStarted.rank())) {
            return Objects.requireNonNull(lostStarted.poll()).action();
        }
        if (!started.isEmpty() && !bodyFirst) {
            return started.remove();
        }
        Attempt frame =
                !lost.isEmpty() ? Objects.requireNonNull(lost.poll()) : (awaited.isEmpty() ? others : awaited).remove();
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
        Attempt frame = !others.isEmpty() ? others.poll() : awaited.isEmpty() ? lost.poll() : awaited.poll();
        worker.frames.remove(frame);
        return frame;
    }

    @Override
    public void showOverdue(long before, ObjIntConsumer<Attempt> viewer) {
        lost.showOverdue(before, viewer);
    }

    @Override
    public List<Attempt> takeBackLost(Predicate<Attempt> chosen) {
        List<Attempt> frames = lost.takeIf(chosen);
        frames.forEach(worker.frames::remove);
        return frames;
    }

    @Override
    public List<Attempt> takeBackAny(Predicate<Attempt> chosen) {
        List<Attempt> frames = new ArrayList<>(lost.takeIf(chosen));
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
        return lostStarted.countUpTo(rank, most) + lost.countUpTo(rank, most);
    }

    @Override
    public int lostSteps() {
        return lost.size() + lostStarted.size();
    }

    @Override
    public Load load() {
        int unstarted = unstarted();
        return new Load(unstarted + started.size() + lostStarted.size(), unstarted, running, blocked, steps, nanos);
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
