package dev.knotwork.code.inputs;

import dev.knotwork.code.library.CodeCache;
import dev.knotwork.code.library.Libraries;
import dev.knotwork.code.library.Library;
import dev.knotwork.code.settings.Findable;
import dev.knotwork.code.settings.Stamps;
import dev.knotwork.guard.inputs.Source;
import java.io.File;
import java.nio.file.Path;
import java.util.Objects;
import java.util.jar.JarFile;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * Notes in a program's {@link Stamps} each resource and library that it looks for, found or not. It may ask its loader, look
 * into one of its jars, or read a file of one of its folders. Where no name says what it has seen, everything counts.
 */
public final class Lookups {
    private final Findable findable;
    private final Stamps stamps;

    Lookups(Findable findable, Stamps stamps) {
        this.findable = findable;
        this.stamps = stamps;
    }

    /** Reads every resource that this machine has not digested yet, which the scheduler's thread must be spared. */
    public void prepare() {
        var _ = findable.digests();
    }

    /** The program's own classes are covered by identities. */
    public void type(String internalName) {
        if (!findable.isOwn(internalName)) {
            stamps.noteLookup(Findable.codeOfLibrary(internalName));
        }
    }

    public void resource(String name) {
        String plain = Library.plainName(name);
        boolean isClass = plain.endsWith(Library.CLASS);
        if (isClass) {
            type(Library.className(plain));
        }
        if (findable.isFolder(plain)) {
            everything();
        } else if (!isClass || !findable.hasClass(Library.className(plain))) {
            stamps.noteLookup(Findable.codeOfResource(plain));
        }
    }

    public void everything() {
        stamps.noteLookup(Findable.ALL_RESOURCES);
        stamps.noteLookup(Findable.ALL_LIBRARIES);
    }

    /** What native code reads is not seen. */
    void nativeLibrary(File file) {
        if (!file.toPath().startsWith(FileAccess.JDK)) {
            everything();
        }
    }

    void inJar(Asker asker, Source source, @Nullable Object entry) {
        // The JDK only wants to know whether the jar has versions, and the digests follow that.
        if (asker.jdk().stream()
                .anyMatch(frame -> frame.getDeclaringClass() == JarFile.class
                        && frame.getMethodName().equals("checkForSpecialAttributes"))) {
            return;
        }
        switch (source) {
            case JAR_ENTRY -> resource(entry instanceof ZipEntry known ? known.getName() : Objects.toString(entry));
            case MANIFEST -> resource(JarFile.MANIFEST_NAME);
            default -> everything();
        }
    }

    /** @param given the program's own name for this file of the cache */
    void inCache(Asker asker, Source source, Path path, Path given) {
        boolean opensJar = given.startsWith(CodeCache.shared().root())
                && Libraries.isArchive(path)
                && asker.jdk().stream().anyMatch(frame -> frame.getDeclaringClass() == ZipFile.class);
        if (!opensJar && !path.startsWith(FileAccess.JDK)) {
            Libraries.nameOf(path)
                    .filter(_ -> source != Source.LIST_FOLDER)
                    .ifPresentOrElse(this::resource, this::everything);
        }
    }
}
