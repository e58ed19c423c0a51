package dev.knotwork.code.library;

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
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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

    public final ClosedEntries closed = new ClosedEntries(this);

    private final Id id;
    private final Path entry;
    final CheckedFile archive;
    private final WovenCache indexes;
    private final LibraryIndex index;

    private volatile Source source;
    private volatile @Nullable Key indexKey;
    private volatile @Nullable OpenJar jar;
    private volatile @Nullable URL location;
    volatile @Nullable UnpackedFolder unpacked;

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
        Library library = Libraries.IN_USE.getIfPresent(id);
        if (library != null) {
            library.source = source;
            library.archive.mend();
            return library;
        }
        Library made = new Library(id, source);
        return Libraries.IN_USE.get(id, _ -> made);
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

    /** A resource's name without {@code .}, {@code ..} or needless slashes. */
    public static String plainName(String name) {
        return Unsent.plain(name);
    }

    /** The JDK may have a damaged file open, for the URLs in it. One that has only been removed still reads well. */
    private void copyTo(Path draft) throws IOException {
        source.copyTo(draft);
        URL known = location;
        if (known != null && !id.isFolder && Files.exists(archive.path)) {
            Libraries.closeCachedJar(rootOf(known));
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
                CLEANER.register(this, () -> Libraries.closeUnusedJar(root));
            }
        }
        return known;
    }

    private static URL urlOf(Path file, boolean withSlash) throws IOException {
        String text = file.toFile().toURI().toASCIIString();
        return URI.create(withSlash ? text : text.replaceFirst("/$", "")).toURL();
    }

    private static URL rootOf(URL jar) throws IOException {
        return URI.create("jar:" + jar + "!/").toURL();
    }

    boolean isAt(URL root) {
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
