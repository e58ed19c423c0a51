package dev.knotwork.guard.runtime;

/** What the weaver found out about one store from the code around it. A store's kind is a sum of these. */
public final class Store {
    /** It stores a reference, and not a number. */
    public static final int REFERENCE = 1;

    /** It fills a place that its class tests for being empty, and not from the old value. A library may do so. */
    public static final int LAZY = 1 << 1;

    /** It is lazy, in a method that takes nothing and returns something, such as {@code keySet()}. The JDK may too. */
    public static final int GETTER = 1 << 2;

    /** It is such a getter's only store, and nothing else sees the field. That is harmless, so a program may too. */
    public static final int CONSTANT = 1 << 3;

    /** A public method stores what it was given. */
    public static final int SETTER = 1 << 4;

    /** It goes through a {@code VarHandle}, an atomic class or {@code Unsafe}. */
    public static final int ATOMIC = 1 << 5;

    /** It is lazy, but the value comes from the method's parameters, so the first caller would decide it for all. */
    public static final int GIVEN = 1 << 6;

    private Store() {}
}
