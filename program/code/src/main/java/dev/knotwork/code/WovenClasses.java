package dev.knotwork.code;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.library.ClassPath;
import dev.knotwork.code.library.Library;
import dev.knotwork.code.library.WovenCache;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.guard.jdk.ClassLocation;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.guard.weave.WriteChecks;
import dev.knotwork.values.fields.FieldUse;
import java.io.File;
import java.io.IOException;
import java.util.List;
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
        try {
            ofProgram = open(new Digest()
                    .add(
                            "woven program",
                            catalog.classes.mainClass(),
                            catalog.classes.libraries().stream()
                                    .map(Library::id)
                                    .toList()));
            ofLibraries = !catalog.libraries.exist() || catalog.libraries.referToOwnCode()
                    ? ofProgram
                    : open(new Digest().add("woven", catalog.libraries.digest()));
        } catch (IOException e) {
            throw ClassPath.unreadable("the cache", e);
        }
    }

    private static @Nullable WovenCache open(Digest key) throws IOException {
        key.add(Runtime.version(), Guard.isInstalled());
        for (Class<?> weaver : List.of(WovenClasses.class, WriteChecks.class, FieldUse.class)) {
            File jar = ClassLocation.of(weaver).toFile();
            if (!jar.isFile()) {
                return null; // A folder's time says nothing about the classes in it.
            }
            key.add(jar, jar.length(), jar.lastModified());
        }
        return new WovenCache(key.finish());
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
