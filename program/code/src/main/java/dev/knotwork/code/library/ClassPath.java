package dev.knotwork.code.library;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.KnotworkException;
import dev.knotwork.guard.runtime.GuardedLoader;
import dev.knotwork.values.Key;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.lang.module.ModuleDescriptor;
import java.lang.module.ResolvedModule;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Finds the jars and folders that a program's classes come from, in the JVM's order, and reads them. */
public final class ClassPath {
    /** The most bytes in a bundle, and in one of its files, before compression. */
    static final long MAX_BYTES = 1L << 30;

    static final int MAX_FILE_BYTES = 128 << 20;

    static final String SOURCE_LAUNCHER = "com.sun.tools.javac.launcher.MemoryClassLoader";

    private final Set<Path> paths = new LinkedHashSet<>();
    private final Map<String, byte[]> compiled = new TreeMap<>();

    /** What a Spring Boot jar holds. */
    private final List<Library> packed = new ArrayList<>();

    /** The paths, and among them the folders that the JVM ignores. Releases sent those too, so first answers cover them. */
    private final Set<Path> named = new LinkedHashSet<>();

    private final Map<Path, ModuleDescriptor> modules = new LinkedHashMap<>();
    private final Unsent unsent = new Unsent();
    private final EditedResources edits = new EditedResources();
    private @Nullable Path sourceRoot;

    /** A snapshot, and where each library was read from, if that was a file or folder. */
    public record Found(SearchPath path, Map<Library, URL> origins) {}

    /** Adds a jar or folder, and after it whatever its manifest names. Like the JVM, it skips what is missing. */
    public void add(Path path) throws IOException {
        if (Files.exists(path)) {
            addAsNamed(path.toRealPath());
        }
    }

    /** Adds the classes of a source file, which come before all others. */
    void addCompiled(Map<String, byte[]> files, Path root) throws IOException {
        compiled.putAll(files);
        new OtherLoaders(paths, unsent).noteBesideSource(root, files.keySet());
    }

    void addPacked(List<Library> libraries) {
        packed.addAll(libraries);
    }

    /** The JVM follows the links only in what its command line names. A manifest is read from where its jar was found. */
    private void addAsNamed(Path path) throws IOException {
        named.add(path.toRealPath());
        if (paths.add(path.toRealPath()) && !Files.isDirectory(path)) {
            for (String name : attribute(path, Attributes.Name.CLASS_PATH).split("\\s+", -1)) {
                ManifestEntry entry = inManifest(path, name).orElse(null);
                if (!name.isEmpty() && entry != null && isLibrary(entry.path)) {
                    add(entry.path, entry.endsInSlash);
                }
            }
        }
    }

    public record ManifestEntry(Path path, boolean endsInSlash) {}

    /** The JVM reads an entry as a lenient URL, and skips one that leads to no file. */
    @SuppressWarnings("deprecation") // A URI refuses a backslash and its like.
    public static Optional<ManifestEntry> inManifest(Path jar, String entry) {
        try {
            URL url = new URL(jar.toUri().toURL(), entry);
            return Optional.of(Path.of(URLDecoder.decode(url.getFile().replace("+", "%2B"), UTF_8)))
                    .filter(_ -> url.getProtocol().equals("file"))
                    .map(path -> new ManifestEntry(path, url.getFile().endsWith("/")));
        } catch (MalformedURLException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    private void add(URI location) throws IOException {
        if (!"file".equals(location.getScheme())) {
            throw new KnotworkException("Cannot send the code at " + location
                    + " to a cluster. Put it on the class path as a plain jar or folder."
                    + ("jar".equals(location.getScheme()) ? " Start a Spring Boot jar with `knotwork run`." : ""));
        }
        add(Path.of(location), location.getPath().endsWith("/"));
    }

    private void add(Path path, boolean endsInSlash) throws IOException {
        if (Files.exists(path)) {
            // The JVM takes a URL for a folder if it ends in a slash, and else for a jar.
            if (Files.isDirectory(path) == endsInSlash) {
                addAsNamed(path);
            } else {
                named.add(path.toRealPath());
            }
        }
    }

    /** A loader and those above it, up to the JDK's, in the order in which they are searched. */
    public static List<ClassLoader> chainOf(@Nullable ClassLoader loader) {
        return Stream.iterate(
                        loader,
                        next -> next != null && next != ClassLoader.getPlatformClassLoader(),
                        ClassLoader::getParent)
                .toList()
                .reversed();
    }

    /** Whether a context loader lacks what a program's loader has. Null stands for the system loader. */
    public static boolean isNarrow(@Nullable ClassLoader context, ClassLoader own) {
        ClassLoader system = ClassLoader.getSystemClassLoader();
        List<ClassLoader> chain = chainOf(context == null ? system : context);
        // A program that Knotwork has loaded is given its own loader in place of the system's.
        return !chain.contains(own) && !(own instanceof GuardedLoader && chain.contains(system));
    }

    /** The jars and folders that a loader adds to its parent's. */
    static Set<Path> ownPathsOf(ClassLoader loader) throws IOException {
        ClassPath own = new ClassPath();
        if (!loader.getClass().getName().equals(SOURCE_LAUNCHER)) {
            own.addOwn(loader);
        }
        return own.paths;
    }

    /** A trimmed runtime may lack the module that tells how the JVM was started. */
    static boolean canManage() {
        return ModuleLayer.boot().findModule("java.management").isPresent();
    }

    /** Takes a snapshot of everything that a loader can see beyond the JDK, for a thread with this context loader. */
    public static Found of(ClassLoader loader, @Nullable ClassLoader context) throws IOException {
        ClassPath path = new ClassPath();
        for (ClassLoader next : chainOf(loader)) {
            path.addOwn(next);
        }
        Found found = path.read();
        Rebuilds.check(loader);
        OtherLoaders others = new OtherLoaders(path.paths, path.unsent);
        others.note(loader, context, found.path.libraries());
        if (path.sourceRoot != null) {
            others.noteBesideSource(path.sourceRoot, path.compiled.keySet());
        }
        return found;
    }

    private void addOwn(ClassLoader loader) throws IOException {
        if (loader instanceof URLClassLoader urls) {
            for (URL url : urls.getURLs()) {
                add(uri(url));
            }
        } else if (loader == ClassLoader.getSystemClassLoader()) {
            // The JVM's own order of modules differs from one start to the next.
            for (ResolvedModule module : ModuleLayer.boot().configuration().modules().stream()
                    .sorted(Comparator.comparing(ResolvedModule::name))
                    .toList()) {
                URI location = module.reference().location().orElse(null);
                if (location != null && "file".equals(location.getScheme())) {
                    add(Path.of(location));
                    modules.put(
                            Path.of(location).toRealPath(), module.reference().descriptor());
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
            sourceRoot = sourceRootOf(loader);
            for (Class<?> type : stack) {
                addCompiled(loader, type.getName().replace('.', '/'));
            }
        } else {
            throw new KnotworkException(
                    "Cannot list the code of a " + loader.getClass().getName()
                            + ", so cannot send it to a cluster. Run the program from jars or folders on the class path.");
        }
    }

    /** The folder above the launched file's package, from which the launcher finds that file as a resource. */
    private static @Nullable Path sourceRootOf(ClassLoader launcher) throws IOException {
        Path file = Path.of(System.getProperty("jdk.launcher.sourcefile", ""))
                .toAbsolutePath()
                .normalize();
        for (Path root = file.getParent(); root != null; root = root.getParent()) {
            URL found = launcher.getResource(root.relativize(file).toString());
            if (found != null && found.getProtocol().equals("file") && Files.isSameFile(Path.of(uri(found)), file)) {
                return root.toRealPath();
            }
        }
        return null;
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

    /** Follows the context loaders of a program that runs here from this snapshot. */
    ContextLoaders contextsOver(Found found) {
        return new ContextLoaders(found.path, paths);
    }

    /** Takes a snapshot of each jar and folder. One with nothing in it but Knotwork is left out. */
    public Found read() throws IOException {
        List<Library> libraries = new ArrayList<>();
        List<Key> firstAnswerResources = new ArrayList<>();
        if (!compiled.isEmpty()) {
            libraries.add(Snapshots.ofFiles(Path.of("classes"), compiled));
        }
        packed.stream().filter(library -> library.index().hasPayload()).forEach(libraries::add);
        libraries.forEach(library -> firstAnswerResources.add(library.resources()));
        List<Path> users = OwnFiles.ofUser(named);
        // With nothing else, the program is the installation's stress model.
        List<Path> own = users.isEmpty() && libraries.isEmpty() ? OwnFiles.withoutInstallation(named) : users;
        List<Path> searched = users.stream().filter(paths::contains).toList();
        Map<Path, Library> snapshots = own.parallelStream()
                .collect(Collectors.toConcurrentMap(path -> path, path -> snapshot(path, searched)));
        own.stream()
                .map(path -> Objects.requireNonNull(snapshots.get(path)))
                .filter(library -> library.index().hasPayload())
                .forEach(library -> firstAnswerResources.add(library.resources()));
        Map<Library, URL> origins = new HashMap<>();
        List<Library> ofModules = new ArrayList<>();
        long size = 0;
        for (Path path : paths) {
            Library library = snapshots.get(path);
            if (library != null
                    && (library.index().hasPayload() || !library.index().hasKnotwork())) {
                libraries.add(library);
                origins.putIfAbsent(library, path.toUri().toURL());
                size += library.index().size();
                checkSize(library.id().name(), size, 0);
                if (modules.containsKey(path)) {
                    ofModules.add(library);
                }
            } else {
                modules.remove(path);
            }
        }
        List<Library> services =
                modules.isEmpty() ? List.of() : ModuleServices.of(List.copyOf(modules.values()), ofModules, unsent);
        return new Found(new SearchPath(libraries, services, unsent, firstAnswerResources, edits), origins);
    }

    /** The archive that workers would get of a folder on this class path. */
    public Path archiveOf(Path folder) throws IOException {
        return Path.of(
                snapshot(folder.toRealPath(), OwnFiles.ofUser(paths)).jar().getName());
    }

    /** The name of something in such a folder that its archive lacks. */
    public Optional<String> firstWithheldIn(Path folder) throws IOException {
        Set<String> sent = Set.copyOf(snapshot(folder, OwnFiles.ofUser(paths)).files());
        FolderListing listing = FolderListing.of(folder, paths).withoutKnotwork();
        return Stream.concat(listing.closed().stream(), listing.files().stream().filter(name -> !sent.contains(name)))
                .findFirst();
    }

    /** Where a submitted program has a folder's {@linkplain #archiveOf archive}. */
    public static Path packedBeside(Path folder) {
        return Path.of(folder + ".knotwork-packed.zip");
    }

    /** The JVM skips any other file that a manifest names. One that is named like a jar is damaged, which is an error. */
    public static boolean isLibrary(Path path) throws IOException {
        if (!Files.isRegularFile(path) || path.toString().endsWith(".jar")) {
            return Files.exists(path);
        }
        try (var _ = new JarFile(path.toFile(), false)) {
            return true;
        } catch (ZipException _) {
            return false;
        }
    }

    /** @param users the class path without Knotwork */
    private Library snapshot(Path path, List<Path> users) {
        try {
            if (!Files.isDirectory(path)) {
                return Snapshots.ofJar(path);
            }
            Path packedAlready = packedBeside(path);
            if (Files.isRegularFile(packedAlready)) {
                return Snapshots.take(path, true, archive -> Files.copy(packedAlready, archive));
            }
            FolderListing listing = FolderListing.of(path, paths).withoutKnotwork();
            edits.watch(path, listing);
            Library snapshot = WorkingFolder.snapshot(path, listing, users, isWorkingFolder(path));
            edits.keepSent(path, snapshot);
            return snapshot;
        } catch (IOException | UncheckedIOException e) {
            throw unreadable(path, e);
        }
    }

    /** Whether it is what {@code .} or {@code ..} stands for, on a command line or in a jar's manifest, or is the user's home. */
    private boolean isWorkingFolder(Path folder) throws IOException {
        return Path.of("").toRealPath().startsWith(folder)
                || new File(System.getProperty("user.home"))
                        .getCanonicalFile()
                        .toPath()
                        .startsWith(folder)
                || paths.stream().anyMatch(jar -> folder.equals(jar.getParent()) && !Files.isDirectory(jar));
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
