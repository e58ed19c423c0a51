package dev.knotwork.sim.program;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The body of one call.
 *
 * @param catches it carries on when a callee throws
 */
public record Script(List<Step> steps, Ending ending, boolean catches) {
    public sealed interface Step {}

    public record Work(long nanos) implements Step {}

    /** Waits off its slot for something other than a call, such as a download. */
    public record Block(long nanos) implements Step {}

    /** @param locked it is made under a lock, so its body runs on the caller's thread */
    public record Call(long id, boolean locked) implements Step {}

    /** @param deferring the lambda ends in its call, so no thread waits for it */
    public record Each(List<Long> ids, boolean deferring) implements Step {}

    /** Plain calls, one after another, that a thread can find by looking ahead from any of them. */
    public record Loop(List<Long> ids) implements Step {}

    public record Fork(long id, boolean deferring) implements Step {}

    /** Waits for the oldest fork that has not been joined. */
    public record Join() implements Step {}

    public enum Ending {
        RETURNS,
        /** It returns something else each time, so that a rerun shows if anybody sees it. */
        RANDOM,
        THROWS,
        /** It fails by circumstance, half of the time. */
        FLAKY
    }

    public static Script of(Step... steps) {
        return new Script(List.of(steps), Ending.RANDOM, false);
    }

    /** The calls whose outcomes it takes, in order. Those in one list are given up at the first that throws. */
    public List<List<Long>> callees() {
        List<List<Long>> callees = new ArrayList<>();
        ArrayDeque<Long> forks = new ArrayDeque<>();
        for (Step step : steps) {
            switch (step) {
                case Call call -> callees.add(List.of(call.id()));
                case Each each -> callees.add(each.ids());
                case Loop loop -> loop.ids().forEach(id -> callees.add(List.of(id)));
                case Fork fork -> forks.add(fork.id());
                case Join _ -> callees.add(List.of(forks.remove()));
                case Work _, Block _ -> {}
            }
        }
        return callees;
    }
}
