package dev.knotwork.code;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.inputs.Environment;
import dev.knotwork.code.inputs.EnvironmentProbe;
import dev.knotwork.code.inputs.UncheckedInputs;
import dev.knotwork.code.library.ClassPath;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Library;
import dev.knotwork.code.library.Stored;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.statics.StaticChecks;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.HeldNames;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.jar.Attributes;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of a program's classes and resources. Each jar or folder is stored under its own key, so one that has not
 * changed is uploaded once and shared by every version that uses it.
 */
public final class Bundle {
    private static final int VERSION = 7;

    private static final Attributes.Name SPRING_BOOT_CLASSES = new Attributes.Name("Spring-Boot-Classes");

    private final String mainClass;
    private final List<Library> libraries;

    /** Where the user has each library, which is known only in the process that made the bundle. */
    private final Map<Library, URL> origins;

    private final Classes classes;
    private final Salts salts;
    private final Environment environment;

    /** Null except in the process that made the bundle. */
    private final @Nullable EnvironmentProbe probe;

    private final Key key;

    private Bundle(
            Classes classes,
            Map<Library, URL> origins,
            Salts salts,
            Environment environment,
            @Nullable EnvironmentProbe probe) {
        this.mainClass = classes.mainClass();
        this.libraries = classes.libraries();
        this.classes = classes;
        this.origins = origins;
        this.salts = salts;
        this.environment = environment;
        this.probe = probe;
        this.key = Content.keyOf(open(), parts());
    }

    private static Bundle of(String mainClass, ClassPath path) throws IOException {
        List<Library> libraries = new ArrayList<>();
        Map<Library, URL> origins = new HashMap<>();
        for (ClassPath.Found found : path.read()) {
            libraries.add(found.library());
            if (found.origin() != null) {
                origins.putIfAbsent(found.library(), found.origin().toUri().toURL());
            }
        }
        Classes classes = new Classes(mainClass, libraries);
        EnvironmentProbe probe = new EnvironmentProbe(classes.authored().stream()
                .map(name -> Objects.requireNonNull(classes.bytes(name)))
                .toList());
        return new Bundle(classes, origins, Salts.NONE, probe.read(), probe);
    }

    /** What {@code java -jar} would run: the jar, and the libraries that its manifest's Class-Path names. */
    public static Bundle ofJar(Path jar) {
        if (!Files.isRegularFile(jar)) {
            throw new KnotworkException("There is no jar at " + jar);
        }
        try {
            if (!ClassPath.attribute(jar, SPRING_BOOT_CLASSES).isEmpty()) {
                throw new KnotworkException(jar + " is a Spring Boot jar. It loads its own classes, so its calls would"
                        + " not reach a cluster. Unpack it with `java -Djarmode=tools -jar " + jar
                        + " extract`, and run the jar in the folder that this makes.");
            }
            ClassPath path = new ClassPath();
            path.add(jar);
            return of(ClassPath.attribute(jar, Attributes.Name.MAIN_CLASS).replace('/', '.'), path);
        } catch (IOException | IllegalArgumentException e) {
            throw ClassPath.unreadable(jar, e);
        }
    }

    /** Everything that a loader of this process can see beyond the JDK. It reads every folder, so keep the result. */
    public static Bundle ofClassPath(ClassLoader loader) {
        if (loader instanceof ProgramLoader program) {
            return program.bundle();
        }
        try {
            ClassPath path = new ClassPath();
            path.add(loader);
            return of("", path);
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
                libraries.add(Library.fetch(in, chunks));
            }
            return new Bundle(new Classes(mainClass, libraries), Map.of(), Salts.read(in), Environment.read(in), null);
        } catch (IOException e) {
            throw ClassPath.unreadable("bundle " + key, e);
        }
    }

    /** The same code in the present environment, with those of a cluster's salts that name any of its functions. */
    public Bundle with(Salts all) {
        Salts own = all.lines().isEmpty()
                ? all
                : all.of(classes.functions().stream().map(Symbol::of).toList());
        Environment now = probe == null ? environment : probe.read();
        return own.equals(salts) && now.equals(environment) ? this : new Bundle(classes, origins, own, now, probe);
    }

    /** Whether the process that made it still has the environment that it had then. */
    public boolean isCurrent() {
        return probe == null || probe.read().equals(environment);
    }

    Environment environment() {
        return environment;
    }

    Salts salts() {
        return salts;
    }

    /** The key that {@link #publish} returns. */
    public Key key() {
        return key;
    }

    /** Uploads what the store lacks, and returns when all of the bundle is durable. */
    public Key publish(ChunkStore chunks) {
        HeldNames.hold(key);
        try {
            Library.publish(libraries, chunks);
        } catch (IOException e) {
            throw ClassPath.unreadable("the cache", e);
        }
        return Content.write(chunks, open(), parts());
    }

    /** The binary name of the jar's Main-Class, or empty. */
    public String mainClass() {
        return mainClass;
    }

    /** Looks at the static state of its classes, as a loader of this process has them. */
    public StaticChecks staticsIn(ClassLoader loader) {
        return new StaticChecks(new Catalog(classes), loader);
    }

    public UncheckedInputs uncheckedInputs() {
        return new UncheckedInputs(new Catalog(classes));
    }

    /** In the order in which they are searched. */
    List<Library> libraries() {
        return libraries;
    }

    /** What the classes of a library give as their code source: the user's own file, or else its copy. */
    URL locationOf(Library library) throws IOException {
        URL origin = origins.get(library);
        return origin != null ? origin : library.location();
    }

    /** The user's own folder that a library was read from, if that was in this process. */
    @Nullable
    URL ownFolder(Library library) {
        return library.id().isFolder() ? origins.get(library) : null;
    }

    Classes classes() {
        return classes;
    }

    /** Naming these keeps them stored for as long as an accepted call names the bundle. */
    private List<Key> parts() {
        return libraries.stream().flatMap(library -> library.parts().stream()).toList();
    }

    private InputStream open() {
        return new ByteArrayInputStream(Stored.bytes(out -> {
            out.writeInt(VERSION);
            out.writeUTF(mainClass);
            out.writeInt(libraries.size());
            for (Library library : libraries) {
                library.write(out);
            }
            salts.write(out);
            environment.write(out);
        }));
    }
}
