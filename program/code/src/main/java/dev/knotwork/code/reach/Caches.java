package dev.knotwork.code.reach;

import dev.knotwork.code.library.ProgramCache;
import dev.knotwork.code.library.WovenCache;
import java.util.function.Supplier;

/**
 * Where a machine keeps what it has worked out from one program. Work on a class looks at those that it leads to, which may
 * be in any library, so a library's class is kept for all the programs that have the same libraries. Anything else is
 * kept for those that have all the same files.
 */
public final class Caches {
    private final Catalog catalog;
    private final WovenCache ofLibraries;
    private final WovenCache ofProgram;

    Caches(Catalog catalog) {
        this.catalog = catalog;
        ofProgram = ProgramCache.of(catalog.classes);
        ofLibraries = !catalog.libraries.exist() || catalog.libraries.referToOwnCode()
                ? ofProgram
                : ProgramCache.ofLibraries(catalog.libraries.digest());
    }

    public WovenCache ofProgram() {
        return ofProgram;
    }

    public WovenCache ofClass(String className) {
        return catalog.isOwn(className) ? ofProgram : ofLibraries;
    }

    /** A class as it is after one step of its weaving. */
    public byte[] woven(String className, String step, Supplier<byte[]> weave) {
        return ofClass(className).get(className + step, weave);
    }
}
