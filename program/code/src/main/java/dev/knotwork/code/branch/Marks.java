package dev.knotwork.code.branch;

import dev.knotwork.guard.runtime.Loan;

/** The objects that one map or fork has marked. Its parent's {@link Sequence} decides when the marks come off. */
abstract class Marks {
    final Loan loan = new Loan();

    /** Whether no lambda relies on them any longer. */
    abstract boolean areIdle();

    /** The parent is about to change something. Returns once that can do no harm. */
    abstract void beforeChange();
}
