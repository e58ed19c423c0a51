package dev.knotwork.values.form;

/** The ways in which arguments are encoded into the lasting key of a first answer. None of them may ever change. */
public enum Keying {
    USUAL,

    /** As in commit 6d27e7b0, which wrote a registered object by its fields unless it had a deep copy. See {@link Remaking}. */
    WITH_REGISTERED_COPIES,

    /** The same for objects that had not been copied on their way, because they were in one of the program's constants. */
    WITH_REGISTERED_FIELDS,

    /** Without the orders that a client's JVM draws at each start. See {@link DrawnHashes}. */
    IN_ANY_ORDER;

    boolean runsHooksOnCopiesOnly() {
        return this == WITH_REGISTERED_COPIES || this == WITH_REGISTERED_FIELDS;
    }
}
