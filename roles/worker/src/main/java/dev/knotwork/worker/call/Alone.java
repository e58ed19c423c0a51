package dev.knotwork.worker.call;

import org.jspecify.annotations.Nullable;

/**
 * Runs an attempt as plain Java would: on the only thread in its copy of the program. Its lambdas and its callees run on
 * that thread too, even those that are under way elsewhere, so it waits for nobody and can be in no deadlock. A function
 * that has been in one runs like this from then on.
 */
final class Alone {
    private Alone() {}

    static boolean isNeeded(UserStrand strand, Function function) {
        return strand.alone != null || function.dispatcher.program.lessons.runsAlone(function.name());
    }

    /**
     * Waits for its turn, and returns the like of a function in the copy that it then has to itself.
     *
     * @param callers the copy in which its caller runs alone, further down this thread's stack
     */
    static Function enter(UserStrand strand, Function function, @Nullable LoadedProgram callers) {
        while (true) {
            Function there = function.dispatcher.program.alone(function, strand.lane);
            LoadedProgram copy = there.dispatcher.program;
            strand.runs(there);
            if (copy == strand.alone) {
                return there;
            }
            leave(strand, callers);
            if (copy.turnstile.enter()) {
                strand.alone = copy;
                return there;
            }
        }
    }

    static void leave(UserStrand strand, @Nullable LoadedProgram callers) {
        LoadedProgram copy = strand.alone;
        strand.alone = callers;
        if (copy != null && copy != callers) {
            if (strand.hasLeftLock) {
                copy.spoil(); // Plain Java could take that lock again, and the next thread cannot.
            }
            copy.turnstile.leave();
        }
    }
}
