package dev.knotwork.code.bundle;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.firstanswer.FirstAnswerCallers;
import dev.knotwork.code.inputs.EnvironmentProbe;
import dev.knotwork.code.library.ClassPath;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.ContextLoaders;
import dev.knotwork.code.library.JvmFlags;
import dev.knotwork.code.library.Launch;
import dev.knotwork.code.library.Library;
import dev.knotwork.code.library.Rebuilds;
import dev.knotwork.code.library.SearchPath;
import dev.knotwork.code.library.Stored;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.ViewReading;
import dev.knotwork.code.settings.Environment;
import dev.knotwork.code.statics.StaticChecks;
import dev.knotwork.code.statics.StaticReads;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.HeldNames;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of a program's classes and resources. Each jar or folder is stored under its own key, so one that has not
 * changed is uploaded once and shared by every version that uses it.
 */
public final class Bundle {
    private static final int VERSION = 8;

    /** The form of a bundle whose search path is plain. A stored bundle must be written again to the same key. */
    private static final int PLAIN_VERSION = 7;

    /** A larger program may call few of its functions in one run. */
    private static final int MOST_ANALYSED_AHEAD = 8;

    /** By bundle, while any copy of it is loaded. A worker replaces a spoiled copy, and must not analyse the code anew. */
    private static final Cache<Key, Catalog> FETCHED =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    /** The same by main class and libraries, for a process that connects several times. */
    private static final Cache<List<?>, Catalog> MADE =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    private final String mainClass;
    private final SearchPath searchPath;

    /** Where the user has each library, which is known only in the process that made the bundle. */
    private final Map<Library, URL> origins;

    private final Catalog catalog;
    private final Classes classes;
    private final Salts salts;
    private final Environment environment;

    /** Null except in the process that made the bundle. */
    private final @Nullable EnvironmentProbe probe;

    /** Null except where a jar's {@code main} runs. */
    private final @Nullable ContextLoaders contexts;

    private final Key key;

    private Bundle(
            SearchPath searchPath,
            Catalog catalog,
            Map<Library, URL> origins,
            Salts salts,
            Environment environment,
            @Nullable EnvironmentProbe probe,
            @Nullable ContextLoaders contexts) {
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.mainClass = classes.mainClass();
        this.searchPath = searchPath;
        this.origins = origins;
        this.salts = salts;
        this.environment = environment;
        this.probe = probe;
        this.contexts = contexts;
        this.key = Content.keyOf(open(), parts());
    }

    private static Bundle of(String mainClass, ClassPath.Found found, @Nullable ContextLoaders contexts)
            throws IOException {
        List<Library> libraries = found.path().withPayload();
        Catalog catalog = MADE.get(
                List.of(
                        mainClass,
                        libraries.stream().map(library -> library.id().entry()).toList()),
                _ -> new Catalog(new Classes(mainClass, libraries)));
        Classes classes = catalog.classes;
        JvmFlags.requireNoRewriting(classes.listedIn(StaticChecks.VOUCHED));
        EnvironmentProbe probe = EnvironmentProbe.of(classes);
        return new Bundle(found.path(), catalog, found.origins(), Salts.NONE, probe.read(), probe, contexts);
    }

    /** What {@code java} would run, given only a jar, or else a folder of classes or a source file. */
    public static Bundle ofJar(Path jar) {
        return of(Launch.of(jar, null, ""));
    }

    public static Bundle of(Launch launch) {
        try {
            Launch.Read read = launch.read();
            return of(read.mainClass(), read.found(), read.contexts());
        } catch (IOException | IllegalArgumentException e) {
            throw ClassPath.unreadable(launch.program(), e);
        }
    }

    /**
     * Everything that a loader of this process can see beyond the JDK, with a note of what else this thread's context loader
     * has. It reads every folder, so keep the result.
     */
    public static Bundle ofClassPath(ClassLoader loader) {
        if (loader instanceof BundleLoader program && program.weaves()) {
            return program.bundle();
        }
        try {
            return of("", ClassPath.of(loader, Thread.currentThread().getContextClassLoader()), null);
        } catch (IOException | IllegalArgumentException e) {
            throw ClassPath.unreadable("the class path", e);
        }
    }

    public static Bundle fetch(Key key, ChunkStore chunks) {
        try (DataInputStream in = new DataInputStream(Content.read(chunks, key))) {
            int version = in.readInt();
            Library.checkVersion(version, version == PLAIN_VERSION ? PLAIN_VERSION : VERSION);
            String mainClass = in.readUTF();
            SearchPath path = SearchPath.fetch(in, version == PLAIN_VERSION, chunks);
            // An entry lingers after its value has gone, and the very key that was read would keep the bundle stored.
            Key copy = new Key(key.high(), key.low());
            Catalog catalog = FETCHED.get(copy, _ -> new Catalog(new Classes(mainClass, path.withPayload())));
            return new Bundle(path, catalog, Map.of(), Salts.read(in), Environment.read(in), null, null);
        } catch (IOException e) {
            throw ClassPath.unreadable("bundle " + key, e);
        }
    }

    /** The same, for a {@code main} that must encode values as its cluster does. It asks for the salts only if they can matter. */
    public Bundle encodingFor(Supplier<Salts> cluster) {
        return classes.functions().stream().anyMatch(Classes::acceptsFirstAnswer)
                        && cluster.get().isUpgraded()
                ? with(Salts.UPGRADED)
                : this;
    }

    /** The same code in the present environment, with those of a cluster's salts that name any of its functions. */
    public Bundle with(Salts all) {
        Salts own = all.lines().isEmpty() ? all : all.of(classes.functions(), catalog);
        Environment now = probe == null ? environment : probe.read();
        SearchPath path = pathNow();
        return path == searchPath && own.equals(salts) && now.equals(environment)
                ? this
                : new Bundle(path, catalog, origins, own, now, probe, contexts);
    }

    /** The name of a function that has been dropped since it got its salts, and that one of these methods might call. */
    public Optional<String> droppedAmong(Collection<Symbol> called, Salts now) {
        return now.of(classes.functions(), catalog)
                .dropsSince(salts)
                .filter(drop -> called.stream()
                        .map(classes::resolve)
                        .anyMatch(method -> method != null && drop.mayAffect(method, catalog)))
                .map(Drop::name)
                .findFirst();
    }

    /** The same code, whose calls each fail after so much time of their own. Zero changes nothing. */
    public Bundle withCallLimit(Duration limit) {
        return limit.isZero()
                ? this
                : new Bundle(
                        searchPath,
                        catalog,
                        origins,
                        salts,
                        environment.withCallLimit(limit),
                        probe == null ? null : probe.withCallLimit(limit),
                        contexts);
    }

    /** Whether the process that made it still has the environment and the context loaders that it had then. */
    public boolean isCurrent() {
        return (probe == null || probe.read().equals(environment)) && pathNow() == searchPath;
    }

    private SearchPath pathNow() {
        return contexts == null ? searchPath.edits.over(searchPath) : contexts.now();
    }

    /** Whether {@link #isCurrent} can miss a recent edit, unless that is expected. */
    public boolean mayMissEdits() {
        return searchPath.edits.mayRest();
    }

    /** Has the next {@link #isCurrent} look at every resource, however many there are. */
    public void expectEdits() {
        searchPath.edits.endRest();
    }

    /** That of the process that made it, which is the same object until something in it changes. */
    public Environment environmentNow() {
        return probe == null ? environment : probe.read();
    }

    public Environment environment() {
        return environment;
    }

    public Salts salts() {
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
            Library.publish(searchPath.all(), chunks);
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
        return new StaticChecks(catalog, loader);
    }

    /** Does now what the first call of each of a few functions would otherwise wait for. It loads no class. */
    public void analyseAhead() {
        classes.functions().stream()
                .filter(function -> function.code().isPresent())
                .limit(MOST_ANALYSED_AHEAD)
                .forEach(function -> StaticReads.of(catalog, Symbol.of(function)));
    }

    public FirstAnswerCallers firstAnswerCallers() {
        return catalog.analysis(FirstAnswerCallers.class, FirstAnswerCallers::new);
    }

    /** Refuses a class of this process whose file has been rebuilt since the snapshot, so that workers have another. */
    public void requireSame(Class<?> type) {
        String file = type.getName().replace('.', '/') + Library.CLASS;
        for (Library library : libraries()) {
            byte[] sent = library.read(file);
            if (sent != null) {
                URL folder = type.getClassLoader() instanceof BundleLoader loader && loader.weaves()
                        ? null
                        : ownFolder(library);
                if (folder != null && !Arrays.equals(sent, contentOf(folder, file))) {
                    throw Rebuilds.replaced(file);
                }
                return;
            }
        }
    }

    private static byte[] contentOf(URL folder, String file) {
        try {
            return Files.readAllBytes(Path.of(folder.toURI()).resolve(file));
        } catch (IOException | URISyntaxException e) {
            throw ClassPath.unreadable(folder, e);
        }
    }

    public SearchPath searchPath() {
        return searchPath;
    }

    /** Those that have classes or resources, in the order in which they are searched. */
    public List<Library> libraries() {
        return classes.libraries();
    }

    /** What the classes of a library give as their code source: the user's own file, or else its copy. */
    URL locationOf(Library library) throws IOException {
        URL origin = origins.get(library);
        return origin != null ? origin : library.location();
    }

    /** The user's own folder that a library was read from, if that was in this process. */
    @Nullable
    URL ownFolder(Library library) {
        URL origin = origins.get(library);
        return library.id().isFolder() && origin != null && origin.getPath().endsWith("/") ? origin : null;
    }

    public ViewReading viewReading() {
        return new ViewReading(catalog);
    }

    public Catalog catalog() {
        return catalog;
    }

    public Classes classes() {
        return classes;
    }

    /** Naming these keeps them stored for as long as an accepted call names the bundle. */
    private List<Key> parts() {
        return searchPath.all().stream()
                .flatMap(library -> library.parts().stream())
                .toList();
    }

    private InputStream open() {
        return new ByteArrayInputStream(Stored.bytes(out -> {
            out.writeInt(searchPath.isPlain() ? PLAIN_VERSION : VERSION);
            out.writeUTF(mainClass);
            searchPath.write(out);
            salts.write(out);
            environment.write(out);
        }));
    }
}
