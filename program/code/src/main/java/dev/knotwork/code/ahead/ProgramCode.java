package dev.knotwork.code.ahead;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.Routine;
import org.jspecify.annotations.Nullable;

/** What running ahead needs from the class loader of a program. */
public interface ProgramCode {
    /** The class file as it was defined, after weaving, or null if the class did not come from the bundle. */
    byte @Nullable [] definedBytes(Class<?> type);

    /** Whether a class of this loader is the authors' own, and no library's. */
    boolean isAuthored(Class<?> type);

    /** Whether nothing can change an object, or anything that it holds. */
    boolean isImmutable(Object object);

    Routine routine(String name);

    /** The method as it was compiled, which differs if weaving has made this one as its deferring variant. */
    Symbol originalOf(Symbol method);
}
