package dev.knotwork.guard.runtime;

/** What the weaver found out about one store from the code around it. A store's kind is a sum of these. */
public final class Store {
    /** It stores a reference, and not a number. */
    public static final int REFERENCE = 1;

    /** It fills an empty field that only one getter with no parameters can see, and that getter gives only the field. */
    public static final int CONSTANT = 1 << 1;

    private Store() {}
}
