package dev.knotwork.guard.runtime;

import org.jspecify.annotations.Nullable;

/**
 * What a program's bytecode tells of its caches, which is the same in every process. Classes and fields go by names such
 * as {@code com.acme.Rates} and {@code com.acme.Rates.CURVES}.
 */
public interface CacheCode {
    /** Why the store on this line may not be what another process stores for that key, with the remedy. Null if it is. */
    @Nullable
    String faultOfStore(String type, int line, Object key);

    /** Whether the look on this line leads to the same, whether or not it finds its key. */
    boolean hidesMiss(String type, int line);

    /** Whether this field's cache can gain entries once its class is initialized. */
    boolean isFilled(String field);

    boolean isEmptied(String field);

    /** A field in which two equal objects of this class can differ, if there is one. */
    @Nullable
    String ignoredByEquals(String type);
}
