package dev.knotwork.code.library;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Digest;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import java.io.ByteArrayInputStream;
import java.io.DataInput;
import java.io.DataOutput;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.ZipFile;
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

        /** The JDK's version picks among the files of a multi-release jar. */
        Key entry() {
            return new Digest()
                    .add(LibraryIndex.VERSION, Runtime.version().feature(), name, isFolder, archive)
                    .finish();
        }

        Path archiveIn(Path entry) {
            return entry.resolve("archive").resolve(name);
        }
    }

    /** Puts a library's archive at a path, and returns its index. */
    interface Source {
        byte[] copyTo(Path archive) throws IOException;
    }

    private final Id id;
    private final Path entry;
    private final LibraryIndex index;
    private volatile @Nullable Key indexKey;
    private volatile @Nullable JarFile jar;
    private volatile @Nullable URL location;

    private Library(Id id, Source source) throws IOException {
        this.id = id;
        CodeCache cache = CodeCache.shared();
        entry = cache.hold(id.entry(), this);
        cache.create(entry, draft -> {
            Files.createDirectory(id.archiveIn(draft).getParent());
            save(new ByteArrayInputStream(source.copyTo(id.archiveIn(draft))), draft.resolve(INDEX));
        });
        index = LibraryIndex.parse(indexBytes());
    }

    /** The library from this process, or else from the cache, or else from its source. */
    static Library open(Id id, Source source) throws IOException {
        Library library = IN_USE.getIfPresent(id);
        if (library != null) {
            return library;
        }
        Library made = new Library(id, source);
        return IN_USE.get(id, _ -> made);
    }

    /** Reads what {@link #write} wrote, and downloads the library if this machine lacks it. */
    public static Library fetch(DataInput in, ChunkStore chunks) throws IOException {
        Id id = new Id(in.readUTF(), in.readBoolean(), Stored.readKey(in));
        Key indexKey = Stored.readKey(in);
        return open(id, archive -> {
            save(Content.read(chunks, id.archive), archive);
            return Content.read(chunks, indexKey).readAllBytes();
        });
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
            if (!stored.get(i).join()) {
                libraries.get(i).upload(chunks);
            }
        }
    }

    private void upload(ChunkStore chunks) throws IOException {
        try (InputStream in = new FileInputStream(archive().toFile())) {
            if (!Content.write(chunks, in).equals(id.archive)) {
                throw new IOException(entry + " is damaged. Delete it, and run again");
            }
        }
        Content.write(chunks, new ByteArrayInputStream(indexBytes()));
    }

    /** The file is synced, so that a power cut cannot leave an entry of the cache with a part missing. */
    static void save(InputStream bytes, Path file) throws IOException {
        try (FileOutputStream out = new FileOutputStream(file.toFile())) {
            bytes.transferTo(out);
            out.getFD().sync();
        }
    }

    private byte[] indexBytes() {
        try (InputStream in = new FileInputStream(entry.resolve(INDEX).toFile())) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw ClassPath.unreadable(entry, e);
        }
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

    /** The bytes of a file, or null if it has none of that name. */
    public byte @Nullable [] read(String name) {
        try (InputStream in = open(name)) {
            return in == null ? null : in.readAllBytes();
        } catch (IOException e) {
            throw ClassPath.unreadable(id.name, e);
        }
    }

    public @Nullable InputStream open(String name) throws IOException {
        JarEntry found = find(name);
        return found == null ? null : jar().getInputStream(found);
    }

    /** The URL that plain Java would give a file or folder in it, or null if it has none of that name. */
    public @Nullable URL url(String name) throws IOException {
        if (id.isFolder) {
            Path file = unpacked().resolve(name).normalize();
            return file.startsWith(unpacked()) && Files.exists(file)
                    ? urlOf(file, name.isEmpty() || name.endsWith("/"))
                    : null;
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
            location = known = urlOf(id.isFolder ? unpacked() : archive(), id.isFolder);
            if (!id.isFolder) {
                URL root = URI.create("jar:" + known + "!/").toURL();
                CLEANER.register(this, () -> closeCachedJar(root));
            }
        }
        return known;
    }

    private static URL urlOf(Path file, boolean withSlash) throws IOException {
        String text = file.toFile().toURI().toASCIIString();
        return URI.create(withSlash ? text : text.replaceFirst("/$", "")).toURL();
    }

    /** The JDK keeps a jar open for ever once a URL in it has been read, which would be one for each version. */
    private static void closeCachedJar(URL root) {
        try {
            if (IN_USE.asMap().values().stream().noneMatch(library -> library.isAt(root))) {
                ((JarURLConnection) root.openConnection()).getJarFile().close();
            }
        } catch (IOException _) {
            // It is not open, and has been removed.
        }
    }

    private boolean isAt(URL root) {
        return root.getPath().equals(location + "!/");
    }

    private @Nullable JarEntry find(String name) {
        boolean possible =
                index.folders().contains(Classes.packageOf(name)) && !(index.hasKnotwork() && OwnFiles.isOwn(name));
        return possible ? jar().getJarEntry(name) : null;
    }

    private Path archive() {
        return id.archiveIn(entry);
    }

    /** It is opened when first needed, since most programs use few of their jars, and closes when unreachable. */
    private JarFile jar() {
        JarFile known = jar;
        if (known == null) {
            try {
                jar = known = openJar(archive());
            } catch (IOException e) {
                throw ClassPath.unreadable(entry, e);
            }
        }
        return known;
    }

    static JarFile openJar(Path file) throws IOException {
        return new JarFile(file.toFile(), false, ZipFile.OPEN_READ, Runtime.version());
    }

    /** One thread unpacks it. Otherwise each of thousands of calls that begin together would make a copy. */
    private synchronized Path unpacked() throws IOException {
        Path parent = entry.resolve("unpacked");
        CodeCache.shared().create(parent, draft -> {
            Path folder = Files.createDirectory(draft.resolve(id.name));
            for (String name : files()) {
                Path file = folder.resolve(name).normalize();
                if (!file.startsWith(folder)) {
                    throw new IOException(name + " is outside its folder");
                }
                Files.createDirectories(file.getParent());
                try (InputStream in = jar().getInputStream(jar().getJarEntry(name))) {
                    save(in, file);
                }
            }
        });
        return parent.resolve(id.name);
    }
}
