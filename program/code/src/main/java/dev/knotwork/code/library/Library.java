package dev.knotwork.code.library;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Digest;
import dev.knotwork.values.Key;
import dev.knotwork.values.Parking;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import java.io.ByteArrayInputStream;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.Cleaner;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of one jar or folder, as a real file in the {@link CodeCache}, so that its resources have the URLs that
 * plain Java gives them. The programs of a process share it, and only its index is on the heap.
 */
public final class Library {
    public static final String CLASS = ".class";

    private static final String INDEX = "index";
    private static final Cleaner CLEANER = Cleaner.create();
    private static final Cache<Id, Library> IN_USE =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    /**
     * Which library it is.
     *
     * @param name the name of its file or folder
     * @param isFolder whether it was a folder, which travels as an archive
     * @param archive the key of the jar's bytes
     */
    public record Id(String name, boolean isFolder, Key archive) {
        public Id {
            if (name.isEmpty() || name.equals("..") || name.contains("/")) {
                throw new KnotworkException("'" + name + "' cannot be the name of a jar.");
            }
        }

        /** The JVM takes versioned files only from a jar, whatever a folder's manifest says. */
        Runtime.Version version() {
            return isFolder ? JarFile.baseVersion() : Runtime.version();
        }

        public Key entry() {
            return new Digest()
                    .add("library", LibraryIndex.VERSION, version().feature(), name, isFolder, archive)
                    .finish();
        }

        Path archiveIn(Path entry) {
            return entry.resolve("archive").resolve(name);
        }
    }

    /** Where a library comes from when the cache lacks it, or has it damaged. */
    interface Source {
        void copyTo(Path archive) throws IOException;

        byte[] index(Library library) throws IOException;
    }

    private record OpenJar(JarFile file, CheckedFile.Stamp stamp) {}

    private final Id id;
    private final Path entry;
    private final CheckedFile archive;
    private final WovenCache indexes;
    private final LibraryIndex index;

    /** The user's jars of which it is a snapshot. */
    final Set<Path> origins = ConcurrentHashMap.newKeySet();

    private volatile Source source;
    private volatile @Nullable Key indexKey;
    private volatile @Nullable OpenJar jar;
    private volatile @Nullable URL location;
    private volatile @Nullable UnpackedFolder unpacked;

    private Library(Id id, Source source) throws IOException {
        this.id = id;
        this.source = source;
        entry = CodeCache.shared().hold(id.entry(), this);
        indexes = new WovenCache(id.entry());
        archive = new CheckedFile(id.archiveIn(entry), this::isItsArchive, this::copyTo);
        archive.mend();
        index = LibraryIndex.parse(indexBytes());
    }

    private boolean isItsArchive(File file) throws IOException {
        try (InputStream in = new FileInputStream(file)) {
            return Content.keyOf(in).equals(id.archive);
        }
    }

    /** The library from this process, or else from the cache, or else from its source. */
    static Library open(Id id, Source source) throws IOException {
        Library library = IN_USE.getIfPresent(id);
        if (library != null) {
            library.source = source;
            library.archive.mend();
            return library;
        }
        Library made = new Library(id, source);
        return IN_USE.get(id, _ -> made);
    }

    /** Reads what {@link #write} wrote, and downloads the library if this machine lacks it. */
    public static Library fetch(DataInput in, ChunkStore chunks) throws IOException {
        Id id = new Id(in.readUTF(), in.readBoolean(), Stored.readKey(in));
        Key indexKey = Stored.readKey(in);
        return open(id, new Source() {
            @Override
            public void copyTo(Path archive) throws IOException {
                save(Content.read(chunks, id.archive), archive);
            }

            @Override
            public byte[] index(Library library) throws IOException {
                return Content.read(chunks, indexKey).readAllBytes();
            }
        });
    }

    /** Mends a file or folder of the cache that a program is about to read, by a path that it may have had for long. */
    public static void mend(Path path) throws IOException {
        for (Library library : IN_USE.asMap().values()) {
            UnpackedFolder folder = library.unpacked;
            if (path.equals(library.archive.path)) {
                library.jar();
            } else if (folder != null) {
                folder.mend(path);
            }
        }
    }

    /** The same for a file whose content is about to be read, which a disk can damage and leave the attributes alone. */
    public static void recheck(Path path) throws IOException {
        for (Library library : IN_USE.asMap().values()) {
            UnpackedFolder folder = library.unpacked;
            if (path.equals(library.archive.path)) {
                library.archive.distrust();
            } else if (folder != null) {
                folder.distrust(path);
            }
        }
        mend(path);
    }

    /** Whether a path in the cache is a library, or a name within one. */
    public static boolean isInAny(Path path) {
        return IN_USE.asMap().values().stream().anyMatch(library -> {
            UnpackedFolder folder = library.unpacked;
            return path.equals(library.archive.path) || (folder != null && path.startsWith(folder.root));
        });
    }

    /** Whether a path in the cache is a library's jar. */
    public static boolean isArchive(Path path) {
        return IN_USE.asMap().values().stream().anyMatch(library -> path.equals(library.archive.path));
    }

    /** The name of the library whose jar has this real path. */
    public static Optional<String> nameOfArchive(Path real) {
        return IN_USE.asMap().values().stream()
                .filter(library -> real.endsWith(CodeCache.shared().root().relativize(library.archive.path)))
                .map(library -> library.id.name)
                .findAny();
    }

    /** Where this process has the jars of this name: in the cache, and where it took them from. */
    public static Stream<Path> placesOf(String name) {
        return IN_USE.asMap().values().stream()
                .filter(library -> library.id.name.equals(name))
                .flatMap(library -> Stream.concat(Stream.of(library.archive.path), library.origins.stream()));
    }

    /** The resource that a path in the cache stands for, if it lies in a library's folder. */
    public static Optional<String> nameOf(Path path) {
        return IN_USE.asMap().values().stream()
                .flatMap(library -> Stream.ofNullable(library.unpacked))
                .filter(folder -> path.startsWith(folder.root))
                .map(folder -> folder.root.relativize(path).toString())
                .findAny();
    }

    /** A resource's name without {@code .}, {@code ..} or needless slashes. */
    public static String plainName(String name) {
        return Unsent.plain(name);
    }

    /** The {@link #refusal} for a path in the cache. */
    public static Optional<String> refusalAt(Path path) {
        for (Library library : IN_USE.asMap().values()) {
            UnpackedFolder folder = library.unpacked;
            if (folder != null && path.startsWith(folder.root)) {
                return library.refusal(folder.root.relativize(path).toString());
            }
        }
        return Optional.empty();
    }

    /** What to tell a user who asks for this name, if the folder that this was may have more there than was sent. */
    public Optional<String> refusal(String name) {
        if (!id.isFolder) {
            boolean isDotted = ("/" + name).contains("/./") || ("/" + name).contains("/../");
            return isDotted && has(name)
                    ? Optional.of(id.name + " has an entry named \"" + name
                            + "\", which Java finds and cannot open. Pack it under a plain name.")
                    : Optional.empty();
        }
        String plain = Unsent.plain(name);
        JarFile file = jar();
        for (String above = plain; !above.isEmpty(); above = Classes.packageOf(above)) {
            if (isClosed(file.getJarEntry(above + "/"))) {
                return Optional.of("The resource \"" + name + "\" was not sent to the cluster, because \"" + above
                        + "\" is hidden, private or unreadable, or is a cluster's. Keep the program's"
                        + " resources in plain folders that others may read, or in a jar.");
            }
        }
        return WorkingFolder.refusal(this, name);
    }

    private static boolean isClosed(@Nullable JarEntry entry) {
        return entry != null && Objects.toString(entry.getComment()).startsWith(Snapshots.CLOSED);
    }

    /** If one of the {@link #folderEntries} stands for a file that stayed behind, its length. */
    OptionalLong closedLength(String entry) {
        String comment = Objects.toString(jar().getJarEntry(entry).getComment());
        return comment.startsWith(Snapshots.CLOSED_FILE)
                ? OptionalLong.of(Long.parseLong(comment.substring(Snapshots.CLOSED_FILE.length())))
                : OptionalLong.empty();
    }

    /** The folders that have an entry of their own. */
    List<String> folderEntries() {
        return jar().stream()
                .filter(JarEntry::isDirectory)
                .map(JarEntry::getName)
                .toList();
    }

    /** Stands for the empty and closed folders of one that was a folder, which {@link #resources} leaves out. */
    List<Object> bareFolders() {
        return id.isFolder
                ? List.of(
                        folderEntries().stream()
                                .map(name -> name + isClosed(jar().getJarEntry(name)))
                                .toList(),
                        WorkingFolder.bareFolders(this))
                : List.of();
    }

    /** The JDK may have a damaged file open, for the URLs in it. One that has only been removed still reads well. */
    private void copyTo(Path draft) throws IOException {
        source.copyTo(draft);
        URL known = location;
        if (known != null && !id.isFolder && Files.exists(archive.path)) {
            closeCachedJar(rootOf(known));
        }
    }

    public void write(DataOutput out) throws IOException {
        out.writeUTF(id.name);
        out.writeBoolean(id.isFolder);
        Stored.writeKey(out, id.archive);
        Stored.writeKey(out, indexKey());
    }

    /** The content that a bundle must name, so that it stays stored. */
    public List<Key> parts() {
        return List.of(id.archive, indexKey());
    }

    /** Uploads those that the store lacks. Asking about all of them takes one round trip, and reads no jar. */
    public static void publish(List<Library> libraries, ChunkStore chunks) throws IOException {
        List<CompletableFuture<Boolean>> stored = libraries.stream()
                .map(library -> chunks.has(library.id.archive)
                        .thenCombine(chunks.has(library.indexKey()), Boolean::logicalAnd)
                        .exceptionally(_ -> false)) // The upload then meets the same failure, and reports it.
                .toList();
        for (int i = 0; i < libraries.size(); i++) {
            if (!Parking.join(stored.get(i))) {
                libraries.get(i).upload(chunks);
            }
        }
    }

    private void upload(ChunkStore chunks) throws IOException {
        archive.mend();
        try (InputStream in = new FileInputStream(archive.path.toFile())) {
            if (!Content.write(chunks, in).equals(id.archive)) {
                throw damaged();
            }
        }
        Content.write(chunks, new ByteArrayInputStream(indexBytes()));
    }

    private IOException damaged() {
        archive.distrust();
        return new CodeCache.DamagedException(archive.path);
    }

    /** It uses no channel, which an interrupt would close. */
    static void save(InputStream bytes, Path file) throws IOException {
        try (FileOutputStream out = new FileOutputStream(file.toFile())) {
            bytes.transferTo(out);
        }
    }

    private byte[] indexBytes() {
        return indexes.get(INDEX, () -> {
            try {
                return source.index(this);
            } catch (IOException e) {
                throw ClassPath.unreadable(id.name, e);
            }
        });
    }

    private Key indexKey() {
        Key known = indexKey;
        if (known == null) {
            indexKey = known = Content.keyOf(new ByteArrayInputStream(indexBytes()));
        }
        return known;
    }

    public static String className(String file) {
        return file.substring(0, file.length() - CLASS.length());
    }

    /** Whether a file only describes its jar. */
    public static boolean isPackaging(String file) {
        return file.equals(JarFile.MANIFEST_NAME) || file.startsWith("META-INF/maven/");
    }

    public static void checkVersion(int found, int known) {
        if (found != known) {
            throw new KnotworkException("The code was uploaded in format " + found + " and this node reads format "
                    + known + ". Use the same version of Knotwork on clients and workers.");
        }
    }

    public Id id() {
        return id;
    }

    LibraryIndex index() {
        return index;
    }

    /** Its classes, in order of domain. */
    public Collection<Domain> domains() {
        return index.domains().values();
    }

    /** A digest of all its files that are not classes. */
    public Key resources() {
        return index.resources();
    }

    /** The digest of each of those, by name. */
    public Map<String, String> resourceDigests() {
        List<String> texts = indexes.texts(
                "digests of resources",
                () -> LibraryIndex.resourcesIn(this).entrySet().stream()
                        .flatMap(
                                file -> Stream.of(file.getKey(), file.getValue().toString()))
                        .toList());
        Map<String, String> digests = new LinkedHashMap<>();
        for (int at = 0; at < texts.size(); at += 2) {
            digests.put(texts.get(at), texts.get(at + 1));
        }
        return digests;
    }

    /** Every folder that has an entry, and every folder above one. */
    public Set<String> folders() {
        return index.folders();
    }

    /** The folders that have entries of their own, which are those that a loader finds in a jar. */
    public List<String> listedFolders() {
        return indexes.texts(
                "listed folders",
                () -> jar().stream()
                        .filter(JarEntry::isDirectory)
                        .map(JarEntry::getName)
                        .sorted()
                        .toList());
    }

    /** Whether it has any {@link #refusal}. */
    boolean isIncomplete() {
        return id.isFolder && (jar().stream().anyMatch(Library::isClosed) || WorkingFolder.withholdsAny(this));
    }

    /**
     * Why no process may start beside it, if none may. Nothing sees what a process reads, and a worker's copy of a folder has
     * neither what stayed behind nor the right to execute a file.
     */
    public Optional<String> barToProcesses() {
        if (!id.isFolder) {
            return Optional.empty();
        }
        String folder = "The class path's folder " + id.name;
        if (isIncomplete()) {
            String example = jar().stream()
                    .filter(Library::isClosed)
                    .map(closed -> ", such as " + Unsent.plain(closed.getName()))
                    .findFirst()
                    .orElse("");
            return Optional.of(folder + " holds files that were not sent to the cluster" + example
                    + ". A process would not find them. Keep only the program's classes and resources in such a folder, with"
                    + " none hidden or private, or start the process in main.");
        }
        return jar().stream()
                .filter(file -> Snapshots.EXECUTABLE.equals(file.getComment()))
                .findFirst()
                .map(file -> folder + " holds " + file.getName()
                        + ", which is executable here and not on a worker. Clear that mode with `chmod -x` and start the"
                        + " file through its interpreter, as in `sh FILE`, or start the process in main.");
    }

    /** The names of its files. */
    public List<String> files() {
        return OwnFiles.without(jar().versionedStream()
                .map(JarEntry::getName)
                .filter(name -> !name.endsWith("/"))
                .toList());
    }

    public @Nullable Manifest manifest() {
        try {
            return jar().getManifest();
        } catch (IOException e) {
            throw ClassPath.unreadable(id.name, e);
        }
    }

    /** Whether {@link #read} finds a file. For a class, the index tells. */
    public boolean has(String name) {
        return index.hasClass(name) || find(name) != null;
    }

    /** The bytes of a file, or null if it has none of that name. */
    public byte @Nullable [] read(String name) {
        try {
            try {
                return readChecked(name);
            } catch (IOException damage) {
                archive.distrust();
                return readChecked(name);
            }
        } catch (IOException e) {
            throw ClassPath.unreadable(id.name, e);
        }
    }

    private byte @Nullable [] readChecked(String name) throws IOException {
        JarEntry found = find(name);
        if (found == null) {
            return null;
        }
        try (CheckedInputStream in = new CheckedInputStream(jar().getInputStream(found), new CRC32())) {
            byte[] bytes = in.readAllBytes();
            if (in.getChecksum().getValue() != found.getCrc() && !archive.isSound()) {
                throw damaged();
            }
            return bytes;
        }
    }

    public @Nullable InputStream open(String name) throws IOException {
        JarEntry found = find(name);
        return found == null ? null : jar().getInputStream(found);
    }

    /** The URL that plain Java would give a file or folder in it, or null if it has none of that name. */
    public @Nullable URL url(String name) throws IOException {
        if (id.isFolder) {
            UnpackedFolder folder = unpacked();
            Path file = folder.root.resolve(name).normalize();
            return folder.mend(file) ? urlOf(file, name.isEmpty() || name.endsWith("/")) : null;
        }
        JarEntry found = find(name);
        if (found == null) {
            return null;
        }
        try {
            String path = found.isDirectory() ? name : found.getRealName();
            return new URI("jar:" + location() + "!" + new URI(null, null, "/" + path, null).toASCIIString()).toURL();
        } catch (URISyntaxException e) {
            throw new IOException(e);
        }
    }

    /** The URL of the jar or folder. */
    public URL location() throws IOException {
        URL known = location;
        if (known == null) {
            location = known = urlOf(id.isFolder ? unpacked().root : archive.path, id.isFolder);
            if (!id.isFolder) {
                URL root = rootOf(known);
                CLEANER.register(this, () -> closeUnusedJar(root));
            }
        }
        return known;
    }

    private static URL urlOf(Path file, boolean withSlash) throws IOException {
        String text = file.toFile().toURI().toASCIIString();
        return URI.create(withSlash ? text : text.replaceFirst("/$", "")).toURL();
    }

    /** The JDK keeps a jar open for ever once a URL in it has been read, which would be one for each version. */
    private static void closeUnusedJar(URL root) {
        if (IN_USE.asMap().values().stream().noneMatch(library -> library.isAt(root))) {
            closeCachedJar(root);
        }
    }

    private static void closeCachedJar(URL root) {
        try {
            ((JarURLConnection) root.openConnection()).getJarFile().close();
        } catch (IOException _) {
            // It is not open, and has been removed.
        }
    }

    private static URL rootOf(URL jar) throws IOException {
        return URI.create("jar:" + jar + "!/").toURL();
    }

    private boolean isAt(URL root) {
        return root.getPath().equals(location + "!/");
    }

    private @Nullable JarEntry find(String name) {
        boolean possible =
                index.folders().contains(Classes.packageOf(name)) && !(index.hasKnotwork() && OwnFiles.isOwn(name));
        return possible ? jar().getJarEntry(name) : null;
    }

    /** It is opened when first needed, since most programs use few of their jars, and closes when unreachable. */
    JarFile jar() {
        try {
            CheckedFile.Stamp stamp = archive.mend();
            OpenJar known = jar;
            if (known == null || !known.stamp.equals(stamp)) {
                jar = known = new OpenJar(new CheckedEntries.OwnJar(archive.path, id.version()), stamp);
            }
            return known.file;
        } catch (IOException e) {
            throw ClassPath.unreadable(id.name, e);
        }
    }

    /** One thread unpacks it. Otherwise each of thousands of calls that begin together would make a copy. */
    private synchronized UnpackedFolder unpacked() throws IOException {
        UnpackedFolder known = unpacked;
        if (known == null) {
            unpacked = known = new UnpackedFolder(entry.resolve("unpacked").resolve(id.name), this);
        }
        return known;
    }
}
