package dev.knotwork.code.branch;

import java.util.List;

/** What this process has learned about one lambda of the program's source. It changes speed, and never an answer. */
final class LambdaSite {
    /** It waited for a call although it ends in one, so running it in order would hold its calls up. */
    volatile boolean waits;

    /**
     * It has had an effect, run past a call that threw, or ended in one that had to wait for its turn. So a map's runs
     * ahead only on trial, and a fork's not at all.
     */
    volatile boolean careful;

    /** How long its last marking took, if that was longer than the map itself, and else 0. */
    volatile long dearMarkingNanos;

    /** It has been in a conflict, so it never runs ahead again. */
    volatile boolean conflicted;

    /** The innermost line of the program on this thread's stack, such as {@code Model.total(Model.java:21)}. */
    static String place() {
        return places(1).stream().findFirst().orElse("an unknown place");
    }

    static List<String> places(int most) {
        return StackWalker.getInstance()
                .walk(frames -> frames.filter(frame -> !frame.getClassName().matches("(java|dev\\.knotwork)\\..*"))
                        .limit(most)
                        .map(frame -> frame.getClassName() + "." + frame.getMethodName() + "(" + frame.getFileName()
                                + ":" + frame.getLineNumber() + ")")
                        .toList());
    }
}
