package dev.knotwork.code.bundle;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.knotwork.code.hooks.Hooks;
import dev.knotwork.code.inputs.Lookups;
import dev.knotwork.code.inputs.Machine;
import dev.knotwork.code.inputs.NarrowContext;
import dev.knotwork.code.library.BootJar;
import dev.knotwork.code.library.ClassPath;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Libraries;
import dev.knotwork.code.library.Library;
import dev.knotwork.code.settings.AssertionRules;
import dev.knotwork.guard.runtime.ProgramLoaders;
import dev.knotwork.values.Pinned;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * Shows a bundle's classes and resources to its code as {@code java -jar} would. They see the JDK and Knotwork, but not
 * Knotwork's libraries.
 *
 * <p>It does its own searching, through indexes and open jars that all programs share. It is a {@code URLClassLoader}
 * only because that is how class path scanners learn a loader's jars.
 */
public abstract class BundleLoader extends URLClassLoader {
    static {
        registerAsParallelCapable();
        ProgramLoaders.install();
        Pinned.run(() -> {}); // So that it is not first linked under a program's code.
    }

    private final Bundle bundle;
    private final Map<Library, URLClassLoader> ownFolders = new ConcurrentHashMap<>();
    private final AtomicLong definedBytes = new AtomicLong();

    /** Whether the collector may set off its code at any time, through a {@code Cleaner} or a finalizer. */
    public volatile boolean mayCleanUp;

    public BundleLoader(Bundle bundle) {
        super(new URL[0], getPlatformClassLoader()); // It has no name, which stack traces would print.
        this.bundle = bundle;
        clearAssertionStatus(); // Results must not depend on the flags of the worker that happens to compute them.
        AssertionRules.apply(bundle.environment(), this);
    }

    public final Bundle bundle() {
        return bundle;
    }

    /** Whether it is a program's loader, and not one that only shows the classes as they were compiled. */
    protected boolean weaves() {
        return false;
    }

    /** The size of the class files that it has loaded. They take about twice that outside the heap. */
    public long definedBytes() {
        return definedBytes.get();
    }

    /** Does work that may run the program's initializers or codecs, with this as the thread's context loader. */
    public <T> T asContext(Supplier<T> work) {
        Thread thread = Thread.currentThread();
        ClassLoader previous = thread.getContextClassLoader();
        thread.setContextClassLoader(this);
        try {
            return work.get();
        } finally {
            thread.setContextClassLoader(previous);
        }
    }

    /** Null except on a worker. */
    public @Nullable Lookups lookups() {
        return null;
    }

    private void note(Consumer<Lookups> lookup) {
        Optional.ofNullable(lookups()).ifPresent(lookup);
    }

    /** The bytes to define for a class of the bundle. */
    public abstract byte[] prepare(String name, Supplier<byte[]> compiled);

    /**
     * The JVM pins a thread for which it loads a class. One that names the class itself must not leave its carrier with
     * the locks that those wait for, or they could take every carrier.
     */
    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        Pinned.begin();
        try {
            return super.loadClass(name, resolve);
        } finally {
            Pinned.end();
        }
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        String internal = name.replace('.', '/');
        for (Library library : bundle.libraries()) {
            if (library.has(internal + Library.CLASS)) {
                Supplier<byte[]> bytes = () -> Objects.requireNonNull(library.read(internal + Library.CLASS));
                boolean isClass = bundle.classes().isBundled(internal);
                note(
                        isClass
                                ? lookups -> lookups.type(internal)
                                : lookups -> lookups.resource(internal + Library.CLASS));
                requireSent(internal + Library.CLASS, true);
                // If it is no class, the JVM says what is wrong with it.
                byte[] prepared = isClass ? prepare(name, bytes) : bytes.get();
                definedBytes.addAndGet(prepared.length);
                noteCleaning(prepared);
                URL location = locationOf(library, false);
                definePackageOnce(Classes.packageOf(internal).replace('/', '.'), library, location);
                return defineClass(name, prepared, 0, prepared.length, new CodeSource(location, (CodeSigner[]) null));
            }
        }
        try {
            return Classes.outside(name).loadClass(name);
        } catch (ClassNotFoundException absent) {
            note(lookups -> lookups.type(internal));
            bundle.searchPath().uncompiled(internal).ifPresent(this::refuseForGood);
            requireSent(internal + Library.CLASS, false);
            throw absent;
        }
    }

    /** A search of the bytes finds every such class, and costs a start less than parsing them would. */
    private void noteCleaning(byte[] classFile) {
        String text = new String(classFile, ISO_8859_1);
        if (text.contains("java/lang/ref/Cleaner") || text.contains("\0\bfinalize")) {
            mayCleanUp = true;
        }
    }

    /** The file as it was compiled, or null if it is another loader's. */
    public byte @Nullable [] classFile(String internalName) {
        for (Library library : bundle.libraries()) {
            byte[] bytes = library.read(internalName + Library.CLASS);
            if (bytes != null) {
                return bytes;
            }
        }
        return null;
    }

    /** @param settled whether a library has it, and the search ends there */
    private void requireSent(String name, boolean settled) {
        bundle.searchPath().refusal(name, settled).ifPresent(this::refuse);
    }

    /** Whoever looks for a class by name, as {@code ResourceBundle} does, may take any exception for its absence. */
    private void refuseForGood(String message) {
        if (lookups() == null && this instanceof Hooks.Host program) {
            program.dispatcher().abort(message);
        }
        refuse(message);
    }

    private void refuse(String message) {
        throw Machine.refuseIn(this, message);
    }

    /** Libraries read their own version from their package. */
    private synchronized void definePackageOnce(String name, Library library, URL location) {
        if (!name.isEmpty()
                && getDefinedPackage(name) == null
                && (!library.id().isFolder() || BootJar.isUnpackedIn(library))) {
            Manifest manifest = library.manifest();
            if (manifest != null) {
                definePackage(name, manifest, location);
            }
        }
    }

    /** @param toScan whether it must hold the classes, as a source file or a Spring Boot jar does not */
    private URL locationOf(Library library, boolean toScan) {
        try {
            return toScan && library.id().isFolder() && bundle.ownFolder(library) == null
                    ? library.location()
                    : bundle.locationOf(library);
        } catch (IOException e) {
            throw ClassPath.unreadable(library.id().name(), e);
        }
    }

    @Override
    public URL[] getURLs() {
        note(Lookups::everything);
        return bundle.searchPath().libraries().stream()
                .map(library -> locationOf(library, true))
                .toArray(URL[]::new);
    }

    @Override
    public @Nullable URL findResource(String name) {
        note(lookups -> lookups.resource(name));
        URL found = bundle.searchPath().searchedFor(name).stream()
                .map(library -> urlIn(library, name))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        requireSent(name, found != null);
        return found;
    }

    @Override
    public Enumeration<URL> findResources(String name) {
        note(lookups -> lookups.resource(name));
        requireSent(name, false);
        List<URL> found = new ArrayList<>();
        for (Library library : bundle.searchPath().searchedFor(name)) {
            URL url = urlIn(library, name);
            if (url != null) {
                found.add(url);
            }
        }
        if (hasNarrowContext() && !found.isEmpty()) {
            NarrowContext.found(this, name);
        }
        return Collections.enumeration(found);
    }

    public final boolean hasNarrowContext() {
        return bundle.searchPath().hasNarrowContext();
    }

    /** A disk's fault must not look like an absent resource, which a library would go on without. */
    private @Nullable URL urlIn(Library library, String name) {
        URL own = bundle.ownFolder(library);
        if (own != null) {
            // main may write to what it finds. It may read what was not sent, unless an earlier release has submitted
            // it.
            if (Files.exists(ClassPath.packedBeside(Path.of(URI.create(own.toString()))))) {
                library.closed.refusal(name).ifPresent(this::refuseForGood);
            }
            return ownFolders
                    .computeIfAbsent(library, _ -> new URLClassLoader(new URL[] {own}, null))
                    .findResource(name);
        }
        library.closed.refusal(name).ifPresent(this::refuse);
        try {
            return library.url(name);
        } catch (IOException e) {
            throw ClassPath.unreadable(library.id().name(), e);
        }
    }

    /** The inherited one would answer null for a file that cannot be read, and keep a list of all that it opened. */
    @Override
    public @Nullable InputStream getResourceAsStream(String name) {
        URL url = getResource(name);
        try {
            if (url != null && url.getProtocol().equals("file")) {
                Libraries.recheck(Path.of(url.toURI()));
            }
            return url == null ? null : url.openStream();
        } catch (IOException | URISyntaxException e) {
            throw ClassPath.unreadable(url, e);
        }
    }
}
