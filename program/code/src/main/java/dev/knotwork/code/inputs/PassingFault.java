package dev.knotwork.code.inputs;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.call.Outcomes;

/** Notes that a body has met something that another run of it might not, and could now return a fallback. */
public final class PassingFault extends KnotworkException {
    private static final long serialVersionUID = 1;

    /** Whether it counts against the program's few runs. */
    public final boolean counts;

    private final String remedy;
    private volatile boolean escaped;

    /** @param what words that follow "met", such as "a timeout, at Model.rate(Model.java:12)" */
    public PassingFault(String what, String remedy) {
        this(what, remedy, true);
    }

    private PassingFault(String what, String remedy, boolean counts) {
        super(what);
        this.counts = counts;
        this.remedy = remedy;
    }

    /** Notes the exception that the body has ended in. */
    @SuppressWarnings("ReferenceEquality")
    public void leaving(Throwable thrown) {
        escaped = thrown != this && Outcomes.isCircumstance(thrown);
    }

    /** Whether the body has not carried on after all, but has ended in a failure that tells its own story. */
    public boolean hasEscaped() {
        return escaped;
    }

    /** The error of a function that has met a fault in each of so many runs. */
    public String explain(String who, int runs) {
        return who + " met " + getMessage() + ", and carried on. It was run " + runs + " times, and never without a"
                + " fault, so its result could be a fallback and is not saved. " + remedy;
    }
}
