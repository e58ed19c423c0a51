package dev.knotwork.code.library;

import dev.knotwork.KnotworkException;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Finds the jars and folders that a program's classes come from, in the JVM's order, and reads them. */
public final class ClassPath {
    /** The most bytes in a bundle, and in one of its files, before compression. */
    static final long MAX_BYTES = 1L << 30;

    static final int MAX_FILE_BYTES = 128 << 20;

    private static final String SOURCE_LAUNCHER = "com.sun.tools.javac.launcher.MemoryClassLoader";

    private final Set<Path> paths = new LinkedHashSet<>();
    private final Map<String, byte[]> compiled = new TreeMap<>();

    /** A library, and where it was read from, if that was a file or folder. */
    public record Found(Library library, @Nullable Path origin) {}

    /** Adds a jar or folder, and after it whatever its manifest names. Like the JVM, it skips what is missing. */
    public void add(Path path) throws IOException {
        if (Files.exists(path)) {
            addAsNamed(path.toRealPath());
        }
    }

    /** The JVM follows the links only in what its command line names. A manifest is read from where its jar was found. */
    private void addAsNamed(Path path) throws IOException {
        if (Files.exists(path) && paths.add(path.toRealPath()) && !Files.isDirectory(path)) {
            for (String name : attribute(path, Attributes.Name.CLASS_PATH).split("\\s+", -1)) {
                if (!name.isEmpty()) {
                    add(path.toUri().resolve(name));
                }
            }
        }
    }

    private void add(URI location) throws IOException {
        if (!"file".equals(location.getScheme())) {
            throw new KnotworkException("Cannot send the code at " + location
                    + " to a cluster. Put it on the class path as a plain jar or folder.");
        }
        addAsNamed(Path.of(location));
    }

    /** Adds everything that a loader can see beyond the JDK. */
    public void add(@Nullable ClassLoader loader) throws IOException {
        if (loader == null || loader == ClassLoader.getPlatformClassLoader()) {
            return;
        }
        add(loader.getParent());
        if (loader instanceof URLClassLoader urls) {
            for (URL url : urls.getURLs()) {
                add(uri(url));
            }
        } else if (loader == ClassLoader.getSystemClassLoader()) {
            for (var module : ModuleLayer.boot().configuration().modules()) {
                URI location = module.reference().location().orElse(null);
                if (location != null && "file".equals(location.getScheme())) {
                    add(location);
                }
            }
            // An empty class path is the working folder, but not when a module or a source file was launched.
            String classPath = System.getProperty("java.class.path", "");
            if (!classPath.isEmpty() || System.getProperty("jdk.module.main") == null) {
                for (String name : classPath.split(File.pathSeparator, -1)) {
                    add(Path.of(name));
                }
            }
        } else if (loader.getClass().getName().equals(SOURCE_LAUNCHER)) {
            var stack = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                    .walk(frames -> frames.map(StackWalker.StackFrame::getDeclaringClass)
                            .filter(type -> type.getClassLoader() == loader)
                            .toList());
            if (stack.isEmpty()) {
                throw new KnotworkException("A program that is launched from source must make its first call to a"
                        + " cluster from its own code. Or compile it with javac first.");
            }
            for (Class<?> type : stack) {
                addCompiled(loader, type.getName().replace('.', '/'));
            }
        } else {
            throw new KnotworkException(
                    "Cannot list the code of a " + loader.getClass().getName()
                            + ", so cannot send it to a cluster. Run the program from jars or folders on the class path.");
        }
    }

    /** The source launcher cannot list its classes, so this follows the references between them. */
    private void addCompiled(ClassLoader launcher, String name) throws IOException {
        String file = name + Library.CLASS;
        try {
            // Loading a class has the launcher compile it, if it is in another source file.
            if (compiled.containsKey(file)
                    || Class.forName(name.replace('/', '.'), false, launcher).getClassLoader() != launcher) {
                return;
            }
        } catch (ClassNotFoundException absent) {
            return;
        }
        byte[] bytes;
        try (InputStream in = Objects.requireNonNull(launcher.getResourceAsStream(file))) {
            bytes = in.readAllBytes();
        }
        compiled.put(file, bytes);
        for (PoolEntry entry : ClassFile.of().parse(bytes).constantPool()) {
            String text = entry instanceof Utf8Entry utf8 ? utf8.stringValue() : "";
            for (String other : Classes.namedIn(text)) {
                addCompiled(launcher, other);
            }
            if (entry instanceof ClassEntry type && type.asSymbol().isClassOrInterface()) {
                addCompiled(launcher, type.asInternalName());
            }
        }
    }

    private static URI uri(URL url) {
        try {
            return url.toURI();
        } catch (URISyntaxException unescaped) {
            return new File(url.getPath()).toURI();
        }
    }

    /** A main attribute of a jar's manifest, or empty. */
    public static String attribute(Path jar, Attributes.Name name) throws IOException {
        try (JarFile file = new JarFile(jar.toFile(), false)) {
            Manifest manifest = file.getManifest();
            String value =
                    manifest == null ? null : manifest.getMainAttributes().getValue(name);
            return value == null ? "" : value.strip();
        } catch (ZipException e) {
            throw new IOException(jar + " is not a jar", e);
        }
    }

    /** Takes a snapshot of each jar and folder. One with nothing in it but a manifest is left out. */
    public List<Found> read() throws IOException {
        List<Found> libraries = new ArrayList<>();
        if (!compiled.isEmpty()) {
            Snapshots.Opener opener = name -> new ByteArrayInputStream(compiled.get(name));
            libraries.add(new Found(Snapshots.ofFiles(Path.of("classes"), compiled.keySet(), opener), null));
        }
        libraries.addAll(OwnFiles.withoutInstallation(paths).parallelStream()
                .map(path -> new Found(snapshot(path), path))
                .filter(found -> found.library.index().hasPayload())
                .toList());
        long size = 0;
        for (Found found : libraries) {
            size += found.library.index().size();
            checkSize(found.library.id().name(), size, 0);
        }
        return libraries;
    }

    private Library snapshot(Path path) {
        try {
            if (!Files.isDirectory(path)) {
                return Snapshots.ofJar(path);
            }
            List<String> names = new ArrayList<>();
            list(path, "", new HashSet<>(), names);
            return isWorkingFolder(path)
                    ? WorkingFolder.snapshot(path, OwnFiles.without(names), OwnFiles.withoutInstallation(paths))
                    : Snapshots.ofFiles(
                            path, OwnFiles.without(names), name -> Files.newInputStream(path.resolve(name)));
        } catch (IOException | UncheckedIOException e) {
            throw unreadable(path, e);
        }
    }

    /** Whether it is what {@code .} or {@code ..} stands for, on a command line or in a jar's manifest. */
    private boolean isWorkingFolder(Path folder) throws IOException {
        return Path.of("").toRealPath().startsWith(folder)
                || paths.stream().anyMatch(jar -> folder.equals(jar.getParent()) && !Files.isDirectory(jar));
    }

    /** Hidden folders stay out, and so do a cluster's. */
    private void list(Path folder, String prefix, Set<Path> above, List<String> names) throws IOException {
        Path real = folder.toRealPath();
        if (real.equals(CodeCache.shared().root()) || !above.add(real)) {
            return;
        }
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.filter(Files::isReadable).toList()) {
                String name = prefix + file.getFileName();
                if (Files.isDirectory(file) && !Files.isHidden(file) && !OwnFiles.isPrivate(file)) {
                    list(file, name + "/", above, names);
                } else if (Files.isRegularFile(file) && !paths.contains(file)) {
                    names.add(name);
                }
            }
        }
        above.remove(real);
    }

    static void checkSize(Object what, long total, long file) {
        if (total > MAX_BYTES || file > MAX_FILE_BYTES) {
            throw new KnotworkException("With " + what + ", the class path is over the limit of 1 GB, or 128 MB for"
                    + " one file. Keep only code on it, and pass large data to functions in a Ref.");
        }
    }

    public static KnotworkException unreadable(Object what, Exception cause) {
        return new KnotworkException("Cannot read the code in " + what + ": " + cause.getMessage(), cause);
    }
}
