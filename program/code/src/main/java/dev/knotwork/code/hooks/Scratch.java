package dev.knotwork.code.hooks;

/** How a function's code uses static state that is safe only on one thread. */
public enum Scratch {
    NONE,

    /** No other such body may run while it does, except while it waits for a call. */
    BRIEF,

    /** It may leave something there across a call, so no other such body may run until it ends. */
    KEPT
}
