package dev.knotwork.code;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.library.ClassPath;
import dev.knotwork.code.library.WovenCache;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.guard.jdk.ClassLocation;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.guard.weave.WriteChecks;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Weaves each library class once on a machine, for all the programs that have the same libraries. Weaving a class looks
 * at its supertypes, which may be in any library, so the cache is for the whole set of them.
 */
final class LibraryWeaving {
    private final Catalog catalog;
    private final @Nullable WovenCache cache;

    LibraryWeaving(Catalog catalog) {
        this.catalog = catalog;
        try {
            cache = open(catalog);
        } catch (IOException e) {
            throw ClassPath.unreadable("the cache", e);
        }
    }

    private static @Nullable WovenCache open(Catalog catalog) throws IOException {
        if (!catalog.libraries.exist() || catalog.libraries.referToOwnCode()) {
            return null;
        }
        Digest key = new Digest().add("woven", Runtime.version(), Guard.isInstalled(), catalog.libraries.digest());
        for (Class<?> weaver : List.of(LibraryWeaving.class, WriteChecks.class)) {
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
        return cache == null || catalog.isOwn(className) ? weave.get() : cache.get(className + ";main", weave);
    }

    byte[] woven(String className, Supplier<byte[]> weave) {
        return cache == null || catalog.isOwn(className) ? weave.get() : cache.get(className, weave);
    }
}
