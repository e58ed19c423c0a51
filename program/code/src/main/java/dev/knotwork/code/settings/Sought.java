package dev.knotwork.code.settings;

/** Which of a program's {@code Lookups} a function's results depend on. */
public enum Sought {
    NOTHING,
    LIBRARIES,
    RESOURCES,
    BOTH;

    public static Sought of(boolean libraries, boolean resources) {
        return libraries ? (resources ? BOTH : LIBRARIES) : resources ? RESOURCES : NOTHING;
    }

    boolean includes(int code) {
        return this == BOTH || this == (code < Findable.ALL_RESOURCES ? LIBRARIES : RESOURCES);
    }
}
