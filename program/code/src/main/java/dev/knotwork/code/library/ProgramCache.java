package dev.knotwork.code.library;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.guard.jdk.ClassLocation;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.guard.weave.WriteChecks;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds where a machine keeps what this build of Knotwork, on this JDK, has worked out from some class files. */
public final class ProgramCache {
    private ProgramCache() {}

    /** For what may depend on any file of a program. Null if the build cannot be told from another. */
    public static @Nullable WovenCache of(Classes classes) {
        return open(new Digest()
                .add(
                        "program",
                        classes.mainClass(),
                        classes.libraries().stream().map(Library::id).toList()));
    }

    /** For what depends only on the libraries with this digest. */
    public static @Nullable WovenCache ofLibraries(Key digest) {
        return open(new Digest().add("woven", digest));
    }

    private static @Nullable WovenCache open(Digest key) {
        key.add(System.getProperty("java.home"), Runtime.version(), Guard.isInstalled());
        try {
            // Not Guard, which is part of the patched JDK.
            for (Class<?> module : List.of(ProgramCache.class, WriteChecks.class, Key.class)) {
                Path jar = ClassLocation.of(module);
                if (!Files.isRegularFile(jar)) {
                    return null; // A folder's time says nothing about the classes in it.
                }
                key.add(jar, Files.size(jar), Files.getLastModifiedTime(jar));
            }
            return new WovenCache(key.finish());
        } catch (IOException e) {
            throw ClassPath.unreadable("the cache", e);
        }
    }
}
