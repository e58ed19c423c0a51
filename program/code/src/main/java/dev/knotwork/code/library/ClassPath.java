package dev.knotwork.code.library;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.knotwork.KnotworkException;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** Finds the jars and folders that a program's classes come from, in the JVM's order, and reads them. */
public final class ClassPath {
    /** The most bytes in a bundle before compression. Every worker holds the compressed bundle in memory. */
    static final long MAX_BYTES = 1L << 30;

    private static final String SOURCE_LAUNCHER = "com.sun.tools.javac.launcher.MemoryClassLoader";

    private final Set<Path> paths = new LinkedHashSet<>();
    private final Map<String, Library.Entry> compiled = new HashMap<>();
    private final AtomicLong size = new AtomicLong();

    /** Adds a jar or folder, and after it whatever its manifest names. Like the JVM, it skips what is missing. */
    public void add(Path path) throws IOException {
        if (!Files.exists(path)) {
            return;
        }
        Path real = path.toRealPath();
        if (paths.add(real) && !Files.isDirectory(real)) {
            for (String name : attribute(real, Attributes.Name.CLASS_PATH).split("\\s+", -1)) {
                if (!name.isEmpty()) {
                    add(real.toUri().resolve(name));
                }
            }
        }
    }

    private void add(URI location) throws IOException {
        if (!"file".equals(location.getScheme())) {
            throw new KnotworkException("Cannot send the code at " + location
                    + " to a cluster. Put it on the class path as a plain jar or folder.");
        }
        add(Path.of(location));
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
        compiled.put(file, Library.Entry.of(file, bytes));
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

    public List<Library> read() throws IOException {
        List<Library> libraries = new ArrayList<>();
        if (!compiled.isEmpty()) {
            libraries.add(new Library(compiled));
        }
        libraries.addAll(OwnFiles.withoutInstallation(paths).parallelStream()
                .map(path -> Files.isDirectory(path) ? readFolder(path) : readJar(path))
                .filter(files -> files.keySet().stream().anyMatch(ClassPath::isPayload))
                .map(Library::new)
                .toList());
        return libraries;
    }

    /** A jar with nothing else, such as one that only lists a class path, is left out. */
    private static boolean isPayload(String name) {
        return !name.equals(JarFile.MANIFEST_NAME) && !name.startsWith("META-INF/maven/");
    }

    private Map<String, Library.Entry> readFolder(Path folder) {
        try {
            List<String> names = new ArrayList<>();
            list(folder, "", new HashSet<>(), names);
            return pack(folder, names, name -> Files.newInputStream(folder.resolve(name)));
        } catch (IOException | UncheckedIOException e) {
            throw unreadable(folder, e);
        }
    }

    /** With {@code -cp .} a folder holds much more than a program, so what is plainly private stays out. */
    private void list(Path folder, String prefix, Set<Path> above, List<String> names) throws IOException {
        Path real = folder.toRealPath();
        if (!above.add(real)) {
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

    private Map<String, Library.Entry> readJar(Path path) {
        try (JarFile jar = new JarFile(path.toFile(), false, ZipFile.OPEN_READ, Runtime.version())) {
            List<String> names = jar.versionedStream()
                    .filter(entry -> !entry.isDirectory())
                    .map(JarEntry::getName)
                    .toList();
            return pack(path, names, name -> jar.getInputStream(jar.getJarEntry(name)));
        } catch (IOException e) {
            throw unreadable(path, e);
        }
    }

    private interface Opener {
        InputStream open(String name) throws IOException;
    }

    private Map<String, Library.Entry> pack(Path path, List<String> names, Opener opener) {
        Map<String, Library.Entry> files = new ConcurrentHashMap<>();
        OwnFiles.without(names).parallelStream().forEach(name -> {
            try (InputStream in = opener.open(name)) {
                files.put(name, Library.Entry.of(name, withoutTimestamp(name, readWithinLimit(path, in))));
            } catch (IOException e) {
                throw unreadable(path, e);
            }
        });
        return files;
    }

    private byte[] readWithinLimit(Path path, InputStream in) throws IOException {
        byte[] bytes = in.readNBytes((int) Math.max(0, Math.min(MAX_BYTES / 8, MAX_BYTES - size.get())) + 1);
        if (size.addAndGet(bytes.length) > MAX_BYTES || bytes.length > MAX_BYTES / 8) {
            throw new KnotworkException("With " + path + ", the class path is over the limit of 1 GB, or 128 MB for"
                    + " one file. Keep only code on it, and pass large data to functions in a Ref.");
        }
        return bytes;
    }

    /** Maven notes the time of the build in a comment. */
    private static byte[] withoutTimestamp(String name, byte[] bytes) {
        return name.startsWith("META-INF/maven/") && name.endsWith("/pom.properties")
                ? new String(bytes, ISO_8859_1).replaceAll("(?m)^#.*\\R", "").getBytes(ISO_8859_1)
                : bytes;
    }

    public static KnotworkException unreadable(Object what, Exception cause) {
        return new KnotworkException("Cannot read the code in " + what + ": " + cause.getMessage(), cause);
    }
}
