import dev.knotwork.*;
import java.net.*;
import java.net.spi.URLStreamHandlerProvider;
import java.nio.channels.SeekableByteChannel;
import java.nio.charset.*;
import java.nio.charset.spi.CharsetProvider;
import java.nio.file.*;
import java.nio.file.attribute.*;
import java.nio.file.spi.FileSystemProvider;
import java.time.*;
import java.time.zone.*;
import java.util.*;

/** Has providers of the kinds that the JDK loads once for the whole JVM. */
public class Providers {
    public static class Charsets extends CharsetProvider {
        public Iterator<Charset> charsets() { return Collections.emptyIterator(); }
        public Charset charsetForName(String name) { return name.equals("desk") ? StandardCharsets.UTF_16 : null; }
    }

    public static class Zones extends ZoneRulesProvider {
        protected Set<String> provideZoneIds() { return Set.of("Desk/Close"); }
        protected ZoneRules provideRules(String id, boolean caching) { return ZoneOffset.ofHours(3).getRules(); }
        protected NavigableMap<String, ZoneRules> provideVersions(String id) { return new TreeMap<>(); }
    }

    public static class Protocols extends URLStreamHandlerProvider {
        public URLStreamHandler createURLStreamHandler(String protocol) {
            return !protocol.equals("vault") ? null : new URLStreamHandler() {
                protected URLConnection openConnection(URL url) { return null; }
            };
        }
    }

    public static class Vault extends FileSystemProvider {
        public String getScheme() { return "vault"; }
        public Path getPath(URI uri) { return Path.of(uri.getPath()); }
        public FileSystem newFileSystem(URI uri, Map<String, ?> env) { return null; }
        public FileSystem getFileSystem(URI uri) { return null; }
        public SeekableByteChannel newByteChannel(Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes) { return null; }
        public DirectoryStream<Path> newDirectoryStream(Path dir, DirectoryStream.Filter<? super Path> filter) { return null; }
        public void createDirectory(Path dir, FileAttribute<?>... attributes) {}
        public void delete(Path path) {}
        public void copy(Path from, Path to, CopyOption... options) {}
        public void move(Path from, Path to, CopyOption... options) {}
        public boolean isSameFile(Path one, Path other) { return false; }
        public boolean isHidden(Path path) { return false; }
        public FileStore getFileStore(Path path) { return null; }
        public void checkAccess(Path path, AccessMode... modes) {}
        public <V extends FileAttributeView> V getFileAttributeView(Path path, Class<V> type, LinkOption... options) { return null; }
        public <A extends BasicFileAttributes> A readAttributes(Path path, Class<A> type, LinkOption... options) { return null; }
        public Map<String, Object> readAttributes(Path path, String names, LinkOption... options) { return null; }
        public void setAttribute(Path path, String name, Object value, LinkOption... options) {}
    }

    static String search(int which) {
        try {
            return "" + switch (which) {
                case 0 -> Charset.isSupported("desk");
                case 1 -> ZoneId.of("Desk/Close");
                case 2 -> ZoneId.getAvailableZoneIds().contains("Desk/Close");
                case 3 -> Path.of(URI.create("vault:/a"));
                case 4 -> FileSystems.getFileSystem(URI.create("vault:/a"));
                case 5 -> FileSystemProvider.installedProviders().size();
                default -> URI.create("vault:/a").toURL();
            };
        } catch (Exception e) {
            return e.toString();
        }
    }

    @Knot
    static String onWorker(int which) { return search(which); }

    @Knot
    static String usual() { return Charset.forName("IBM037") + " " + ZoneId.of("Asia/Tokyo") + " " + Path.of(URI.create("jrt:/java.base")); }

    public static void main(String[] args) {
        for (int which = 0; which < 7; which++) System.out.print(search(which) + " ");
        System.out.println();
        System.out.println(usual());
        for (int which = 0; which < 7; which++) {
            try { System.out.println(onWorker(which)); } catch (KnotworkException e) { System.out.println("refused " + e.getMessage()); }
        }
    }
}
