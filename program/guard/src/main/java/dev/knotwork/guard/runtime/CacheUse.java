package dev.knotwork.guard.runtime;

import org.jspecify.annotations.Nullable;

/** What a method of one of {@link Trust}'s containers does with an entry. Guava and Caffeine route all uses through these. */
public enum CacheUse {
    /** It takes a key and a loader. */
    LOAD,
    LOOKUP,
    LOOKUP_ALL,
    /** It takes a map of keys, fills in their values and counts the misses. It drops those unless it is told to keep them. */
    LOOKUP_INTO,
    PUT,
    PUT_IF_ABSENT,
    PUT_ALL,
    REMOVE,
    CLEAR,
    /** It changes an entry in a way that depends on what is there. */
    UPDATE;

    /** @param type such as {@code com.google.common.cache.LocalCache} */
    public static @Nullable CacheUse of(String type, String method, String descriptor) {
        if (!Trust.has(Trust.Kind.CONTAINER, type)) {
            return null;
        }
        boolean takesOneKey = descriptor.startsWith("(Ljava/lang/Object;)");
        return switch (method) {
            case "get" -> takesOneKey ? LOOKUP : LOAD;
            case "computeIfAbsent" -> LOAD;
            case "getIfPresent" -> LOOKUP;
            // Guava's gives another type, and looks up each key by itself.
            case "getAllPresent" ->
                descriptor.endsWith(")I") ? LOOKUP_INTO : descriptor.endsWith(")Ljava/util/Map;") ? LOOKUP_ALL : null;
            case "put" -> descriptor.contains("Expiry") ? null : PUT;
            case "putIfAbsent" -> PUT_IF_ABSENT;
            case "putAll" -> PUT_ALL;
            case "remove" -> takesOneKey ? REMOVE : UPDATE;
            case "clear" -> CLEAR;
            default -> isUpdate(method) ? UPDATE : null;
        };
    }

    static boolean isUpdate(String method) {
        return switch (method) {
            case "compute", "computeIfPresent", "merge", "remove", "replace", "replaceAll" -> true;
            default -> false;
        };
    }
}
