package dev.knotwork.sim.cluster;

import dev.knotwork.sim.program.Program;
import dev.knotwork.sim.program.Script;
import dev.knotwork.sim.program.Sum;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.content.Recomputable;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.core.Request;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;

/** One execution of a script. Wherever a thread would wait, it leaves the rest as a callback and returns. */
final class Body {
    private final Attempt frame;
    private final ScriptedLane lane;
    private final ScriptedWorker worker;
    private final Runnable then;
    private final Iterator<Script.Step> steps;
    private final Sum sum;

    /** A script that returns something else each time stands for a function that accepts its first answer. */
    private final boolean mayBeForgotten;

    private final ArrayDeque<ScriptedBranches> forks = new ArrayDeque<>(0);
    private boolean hasCalled;

    private Body(Attempt frame, ScriptedLane lane, Runnable then) {
        this.frame = frame;
        this.lane = lane;
        this.then = then;
        worker = lane.worker;
        long id = Program.idOf(frame.arguments());
        Script script = worker.world.program.script(id);
        steps = script.steps().iterator();
        sum = new Sum(id, script);
        mayBeForgotten = worker.world.forgets && script.ending() != Script.Ending.RANDOM;
        worker.executions++;
        worker.world.oracle.began(id);
        worker.world.orphans.began(frame.key());
    }

    /** @param then what its thread does afterwards */
    static void run(Attempt frame, Runnable then) {
        ScriptedLane lane = (ScriptedLane) frame.lane();
        if (frame.isClosed()) {
            lane.finish(frame, Outcome.ABANDONED.bytes);
            then.run();
        } else {
            new Body(frame, lane, then).next();
        }
    }

    private void next() {
        if (sum.hasThrown() || !steps.hasNext()) {
            end();
            return;
        }
        switch (steps.next()) {
            case Script.Work work -> work(work.nanos());
            case Script.Block block -> lane.block(frame, block.nanos(), this::next);
            case Script.Call call -> call(call);
            case Script.Each each -> new ScriptedBranches(frame, each.ids(), each.deferring()).join(this::take);
            case Script.Loop loop -> new PlainLoop(frame, loop.ids(), this::take).next();
            case Script.Fork fork -> {
                forks.add(new ScriptedBranches(frame, List.of(fork.id()), fork.deferring()));
                forks.getLast().offer(List.of());
                next();
            }
            case Script.Join _ -> forks.remove().join(this::take);
        }
    }

    private void work(long nanos) {
        Long id = Program.idOf(frame.arguments());
        worker.computing.add(id);
        lane.atWork.add(frame);
        worker.slots.work(nanos, () -> {
            worker.computing.remove(id);
            lane.atWork.remove(frame);
            next();
        });
    }

    private void call(Script.Call call) {
        Outcome known = worker.recall(Program.keyOf(call.id()));
        if (known != null) {
            take(known.bytes);
            return;
        }
        Request.Waiter waiter = call.locked() ? Request.Waiter.LOCK_HOLDER : Request.Waiter.BODY;
        Ask ask = new Ask(frame, call.id(), waiter, this::take);
        lane.post(() -> worker.scheduler.ask(ask));
    }

    private void take(byte[]... outcomes) {
        hasCalled = true;
        sum.take(outcomes.length, index -> outcomes[index]);
        next();
    }

    private void end() {
        byte[] outcome = worker.world.program.dress(sum.outcome(worker.world.clock.random.nextLong()));
        if (Outcomes.isThrown(outcome)) {
            worker.world.oracle.allowReruns();
        }
        if (outcome == Sum.FLAKE && !frame.hasRunOutOfMemory() && worker.world.clock.oneIn(8)) {
            frame.ranOutOfMemory();
        }
        lane.finishBody(
                frame,
                mayBeForgotten && !Outcomes.isFailure(outcome) ? Recomputable.marked(outcome) : outcome,
                hasCalled);
        then.run();
    }
}
