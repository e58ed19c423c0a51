package dev.knotwork.code;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.library.Authors;
import dev.knotwork.code.library.ClassPath;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Library;
import dev.knotwork.code.state.Surroundings;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.Attributes;

/**
 * A snapshot of a program's classes and resources, without Knotwork's own. Each jar or folder is stored under its own
 * key, so one that has not changed is uploaded once and shared by every version that uses it.
 */
public final class Bundle {
    private static final int VERSION = 4;

    /** The libraries of the programs that this process has loaded, which the next version mostly has too. */
    private static final Cache<Key, Library> IN_USE =
            Caffeine.newBuilder().weakValues().build();

    private final String mainClass;
    private final List<Library> libraries;
    private final Surroundings surroundings;
    private final Key key;

    private Bundle(String mainClass, List<Library> libraries) {
        this(
                mainClass,
                libraries,
                Surroundings.capture(Authors.classes(mainClass, libraries).values()));
    }

    private Bundle(String mainClass, List<Library> libraries, Surroundings surroundings) {
        this.surroundings = surroundings;
        this.mainClass = mainClass;
        this.libraries = libraries;
        this.key = Content.keyOf(open());
    }

    /** What {@code java -jar} would run: the jar, and the libraries that its manifest's Class-Path names. */
    public static Bundle ofJar(Path jar) {
        if (!Files.isRegularFile(jar)) {
            throw new KnotworkException("There is no jar at " + jar);
        }
        try {
            ClassPath path = new ClassPath();
            path.add(jar);
            return new Bundle(
                    ClassPath.attribute(jar, Attributes.Name.MAIN_CLASS).replace('/', '.'), path.read());
        } catch (IOException | IllegalArgumentException e) {
            throw ClassPath.unreadable(jar, e);
        }
    }

    /** Everything that a loader of this process can see beyond the JDK. It reads every file, so keep the result. */
    public static Bundle ofClassPath(ClassLoader loader) {
        if (loader instanceof ProgramLoader program) {
            return program.bundle();
        }
        try {
            ClassPath path = new ClassPath();
            path.add(loader);
            return new Bundle("", path.read());
        } catch (IOException | IllegalArgumentException e) {
            throw ClassPath.unreadable("the class path", e);
        }
    }

    static Bundle fetch(Key key, ChunkStore chunks) {
        try (DataInputStream in = new DataInputStream(Content.read(chunks, key))) {
            Library.checkVersion(in.readInt(), VERSION);
            String mainClass = in.readUTF();
            List<Library> libraries = new ArrayList<>();
            for (int left = in.readInt(); left > 0; left--) {
                libraries.add(fetchLibrary(new Key(in.readLong(), in.readLong()), chunks));
            }
            return new Bundle(mainClass, libraries, Surroundings.read(in));
        } catch (IOException e) {
            throw ClassPath.unreadable("bundle " + key, e);
        }
    }

    private static Library fetchLibrary(Key key, ChunkStore chunks) throws IOException {
        Library library = IN_USE.getIfPresent(key);
        if (library == null) {
            try (InputStream in = new BufferedInputStream(Content.read(chunks, key))) {
                library = new Library(key, in);
            }
            IN_USE.put(key, library);
        }
        return library;
    }

    /** The key that {@link #publish} returns. */
    public Key key() {
        return key;
    }

    /** Uploads what the store lacks, and returns when all of the bundle is durable. */
    public Key publish(ChunkStore chunks) {
        for (Library library : libraries) {
            Content.write(chunks, library.open());
        }
        return Content.write(chunks, open());
    }

    /** The binary name of the jar's Main-Class, or empty. */
    public String mainClass() {
        return mainClass;
    }

    /** In the order in which they are searched. */
    List<Library> libraries() {
        return libraries;
    }

    /** Makes a new index of its classes. */
    Classes classes() {
        return new Classes(mainClass, libraries);
    }

    Surroundings surroundings() {
        return surroundings;
    }

    private InputStream open() {
        return Library.stored(out -> {
            out.writeInt(VERSION);
            out.writeUTF(mainClass);
            out.writeInt(libraries.size());
            for (Library library : libraries) {
                out.writeLong(library.key().high());
                out.writeLong(library.key().low());
            }
            surroundings.write(out);
        });
    }
}
