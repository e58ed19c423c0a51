package dev.knotwork.code;

import dev.knotwork.code.library.ProgramCache;
import dev.knotwork.code.library.WovenCache;
import dev.knotwork.code.reach.Catalog;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Weaves each class once on a machine. Weaving a class looks at its supertypes, which may be in any library, so a
 * library's class is kept for all the programs that have the same libraries. Any other is kept for those that have all
 * the same classes.
 */
final class WovenClasses {
    private final Catalog catalog;
    private final @Nullable WovenCache ofLibraries;
    private final @Nullable WovenCache ofProgram;

    WovenClasses(Catalog catalog) {
        this.catalog = catalog;
        ofProgram = ProgramCache.of(catalog.classes);
        ofLibraries = !catalog.libraries.exist() || catalog.libraries.referToOwnCode()
                ? ofProgram
                : ProgramCache.ofLibraries(catalog.libraries.digest());
    }

    /** As {@link #woven}, for the step that only the process which runs {@code main} takes. */
    byte[] forMain(String className, Supplier<byte[]> weave) {
        return get(className, ";main", weave);
    }

    byte[] woven(String className, Supplier<byte[]> weave) {
        return get(className, "", weave);
    }

    private byte[] get(String className, String step, Supplier<byte[]> weave) {
        WovenCache cache = catalog.isOwn(className) ? ofProgram : ofLibraries;
        return cache == null ? weave.get() : cache.get(className + step, weave);
    }
}
