package dev.knotwork.code.branch;

/** What weaving could tell about a branch's lambda. */
public enum Style {
    /** It returns its own result. */
    PLAIN,

    /** It may return a call in place of a result, and makes no other that shows in its class. */
    ONLY_CALL,

    /** It may return a call, after it has waited for others. */
    LAST_CALL;

    /** The style that suits both lambdas, for a branch that can be given either. */
    public Style or(Style other) {
        return this == other ? this : LAST_CALL;
    }
}
