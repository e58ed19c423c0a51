package dev.knotwork.code.library;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.guard.jdk.ClassLocation;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.guard.weave.WriteChecks;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds where a machine keeps what this build of Knotwork, on this JDK, has worked out from some class files. */
public final class ProgramCache {
    private static volatile @Nullable Key build;

    private ProgramCache() {}

    /** For what may depend on any file of a program. */
    public static WovenCache of(Classes classes) {
        return open(new Digest()
                .add(
                        "program",
                        classes.mainClass(),
                        classes.libraries().stream().map(Library::id).toList()));
    }

    /** For what depends only on the libraries with this digest. */
    public static WovenCache ofLibraries(Key digest) {
        return open(new Digest().add("woven", digest));
    }

    private static WovenCache open(Digest key) {
        try {
            Key known = build;
            if (known == null) {
                build = known = digestOfBuild();
            }
            return new WovenCache(key.add(known, Guard.isInstalled()).finish());
        } catch (IOException e) {
            throw ClassPath.unreadable("the cache", e);
        }
    }

    private static Key digestOfBuild() throws IOException {
        Digest key = new Digest().add(System.getProperty("java.home"), Runtime.version());
        // Not Guard, which is part of the patched JDK.
        for (Class<?> module : List.of(ProgramCache.class, WriteChecks.class, Key.class)) {
            try (Stream<Path> files = Files.walk(ClassLocation.of(module), FileVisitOption.FOLLOW_LINKS)) {
                for (Path file : files.sorted().toList()) {
                    key.add(file, Files.size(file), Files.getLastModifiedTime(file));
                }
            }
        }
        return key.finish();
    }
}
