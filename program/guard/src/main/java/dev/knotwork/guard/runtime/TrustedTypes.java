package dev.knotwork.guard.runtime;

import java.util.List;

/** What {@link Trust} lists, for code that compares objects between processes. */
public final class TrustedTypes {
    private TrustedTypes() {}

    /** Whether its objects are not watched, because they cannot change or hold no part of an answer. */
    public static boolean isUnwatched(Class<?> type, boolean isJdks) {
        return Trust.isUnwatched(type, isJdks);
    }

    /** The same for one field, by its full name. */
    public static boolean isUnwatched(String field) {
        return Trust.has(Trust.Kind.UNWATCHED, field);
    }

    /** Whether each of its objects is a cache, whose entries the program chooses. */
    public static boolean isContainer(Class<?> type) {
        return Trust.libraryOf(Trust.Kind.CONTAINER, type.getName()) != null;
    }

    /** Whether a class is a logger's or part of a cache, where a lock that is taken only means that a chore is in hand. */
    public static boolean doesChores(String type) {
        return Trust.libraryOf(Trust.Kind.LOGGER, type) != null || Trust.libraryOf(Trust.Kind.PART, type) != null;
    }

    /** Whether a method, by its full name, is listed as one that puts a setting in a cache. */
    public static boolean isSetter(String method) {
        return Trust.has(Trust.Kind.SETTER, method);
    }

    /** The names of a class's methods that show the entries which a program has chosen in its cache. */
    public static List<String> methodsThatShow(String type) {
        return Trust.methodsOf(Trust.Kind.SHOWS, type);
    }

    /** Whether a field is listed as a cache, even one that a setter may also put a setting in. */
    public static boolean isCache(String field) {
        return Trust.has(Trust.Kind.CACHE, field);
    }
}
