package dev.knotwork.code.library;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.classfile.Header;
import dev.knotwork.code.classfile.IdentityScope;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.values.Key;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that takes a pass over a whole jar to know. The first client to see a jar makes it, and it travels with the jar.
 * Its digests leave out timestamps and the order of the entries.
 *
 * @param size the bytes of its files, before compression
 * @param hasPayload whether it has anything but a manifest and Knotwork's own files
 * @param hasKnotwork whether it has Knotwork's own files, which are hidden from the program
 * @param resources a digest of every file that is not a class
 * @param folders every folder that has an entry, and every folder above one
 */
public record LibraryIndex(
        long size,
        boolean hasPayload,
        boolean hasKnotwork,
        Key resources,
        Set<String> folders,
        Map<String, Domain> domains) {
    /** Changes with the stored form, and with anything that decides its content, such as what counts as reflective. */
    static final int VERSION = 3;

    /** What one file adds. It has a header if it is a class that can be loaded by its name. */
    private record Scanned(
            String file, Key digest, @Nullable Header header, boolean reflective, Set<String> refersTo) {}

    /** @param origin what to call the jar in an error */
    static LibraryIndex of(JarFile jar, Path origin) throws IOException {
        List<String> all = jar.versionedStream().map(JarEntry::getName).toList();
        List<String> visible = OwnFiles.without(all);
        Set<String> folders = new TreeSet<>();
        for (String name : visible) {
            String folder = Classes.packageOf(name);
            while (folders.add(folder)) {
                folder = Classes.packageOf(folder);
            }
        }
        AtomicLong size = new AtomicLong();
        List<Scanned> files = scan(jar, visible.parallelStream(), size, origin);
        Map<String, List<Scanned>> classes = new TreeMap<>();
        for (Scanned file : files) {
            if (file.header != null) {
                classes.computeIfAbsent(Domain.of(file.file), _ -> new ArrayList<>())
                        .add(file);
            }
        }
        Map<String, Domain> domains = new TreeMap<>();
        classes.forEach((name, members) -> domains.put(name, summarize(name, members)));
        return new LibraryIndex(
                size.get(),
                files.stream().anyMatch(file -> !Library.isPackaging(file.file)),
                visible.size() < all.size(),
                WorkingFolder.resourcesIn(jar).orElseGet(() -> resourcesOf(files)),
                folders,
                domains);
    }

    /** What {@link #resources} would be for an archive of those of these files that are still there. */
    static Key resourcesOf(Path folder, Collection<String> names) {
        AtomicLong size = new AtomicLong();
        List<Scanned> files = new ArrayList<>();
        for (String name : names) {
            try {
                files.add(scan(name, read(file -> Files.newInputStream(folder.resolve(file)), name, size, folder)));
            } catch (UncheckedIOException e) {
                if (!(e.getCause() instanceof NoSuchFileException)) {
                    throw e;
                }
            }
        }
        return resourcesOf(files);
    }

    private static Key resourcesOf(List<Scanned> files) {
        return digestOf(resourcesAmong(files));
    }

    /** The digest of each file that {@link #resources} stands for. */
    public static SortedMap<String, Key> resourcesIn(Library library) {
        JarFile jar = library.jar();
        Path origin = Path.of(library.id().name());
        return resourcesAmong(scan(
                jar,
                library.files().stream().filter(file -> !library.index().hasClass(file)),
                new AtomicLong(),
                origin));
    }

    boolean hasClass(String file) {
        Domain domain = file.endsWith(Library.CLASS) && folders.contains(Classes.packageOf(file))
                ? domains.get(Domain.of(file))
                : null;
        return domain != null && domain.classes().containsKey(Library.className(file));
    }

    private static SortedMap<String, Key> resourcesAmong(List<Scanned> files) {
        SortedMap<String, Key> resources = new TreeMap<>();
        files.stream().filter(file -> file.header == null).forEach(file -> resources.put(file.file, file.digest));
        return resources;
    }

    public static Key digestOf(SortedMap<String, Key> resources) {
        Digest digest = new Digest();
        resources.forEach(digest::add);
        return digest.finish();
    }

    private static List<Scanned> scan(JarFile jar, Stream<String> names, AtomicLong size, Path origin) {
        return names.filter(name -> !name.endsWith("/"))
                .sorted()
                .distinct()
                .map(name -> scan(name, read(file -> jar.getInputStream(jar.getJarEntry(file)), name, size, origin)))
                .toList();
    }

    private static byte[] read(Snapshots.Opener opener, String name, AtomicLong size, Path origin) {
        try (InputStream in = opener.open(name)) {
            byte[] bytes = in.readNBytes(ClassPath.MAX_FILE_BYTES + 1);
            ClassPath.checkSize(origin, size.addAndGet(bytes.length), bytes.length);
            // Maven notes the time of the build in a comment.
            return Library.isPackaging(name) && name.endsWith("/pom.properties")
                    ? new String(bytes, ISO_8859_1)
                            .replaceAll("(?m)^#.*\\R", "")
                            .getBytes(ISO_8859_1)
                    : bytes;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Scanned scan(String file, byte[] bytes) {
        Key digest = Key.ofContent(bytes);
        try {
            ClassModel model = file.endsWith(Library.CLASS) ? ClassFile.of().parse(bytes) : null;
            if (model != null
                    && !model.isModuleInfo()
                    && file.equals(model.thisClass().asInternalName() + Library.CLASS)) {
                return scan(file, digest, model);
            }
        } catch (IllegalArgumentException _) {
            // It is no class. As in plain Java, that is an error only for a program that loads it.
        }
        return new Scanned(file, digest, null, false, Set.of());
    }

    private static Scanned scan(String file, Key digest, ClassModel model) {
        Set<String> refersTo = new HashSet<>();
        boolean reflective = false;
        for (PoolEntry entry : model.constantPool()) {
            if (entry instanceof ClassEntry type) {
                String name = type.asInternalName();
                (name.startsWith("[") ? Classes.namedIn(name) : List.of(name))
                        .forEach(named -> refersTo.add(Domain.of(named)));
            } else if (!reflective && entry instanceof MemberRefEntry member && !(entry instanceof FieldRefEntry)) {
                reflective = member.owner().asInternalName().startsWith("java/")
                        && IdentityScope.isReflection(Symbol.of(member));
            }
        }
        return new Scanned(file, digest, Header.of(model), reflective, refersTo);
    }

    private static Domain summarize(String name, List<Scanned> members) {
        SortedMap<String, Header> headers = new TreeMap<>();
        Set<String> refersTo = new TreeSet<>();
        Digest digest = new Digest();
        for (Scanned member : members) {
            headers.put(Library.className(member.file), Objects.requireNonNull(member.header));
            refersTo.addAll(member.refersTo);
            digest.add(member.file, member.digest);
        }
        Domain.Summary summary = new Domain.Summary(
                headers.size(),
                headers.values().stream().anyMatch(Header::usesKnotwork),
                members.stream().anyMatch(Scanned::reflective),
                digest.finish(),
                List.copyOf(refersTo));
        return new Domain(name, summary, headers);
    }

    static LibraryIndex parse(byte[] bytes) throws IOException {
        DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes));
        Library.checkVersion(in.readInt(), VERSION);
        Map<String, Domain> domains = new TreeMap<>();
        for (int left = in.readInt(); left > 0; left--) {
            Domain domain = new Domain(in);
            domains.put(domain.name, domain);
        }
        return new LibraryIndex(
                in.readLong(),
                in.readBoolean(),
                in.readBoolean(),
                Stored.readKey(in),
                new HashSet<>(Stored.readTexts(in)),
                domains);
    }

    byte[] toBytes() {
        return Stored.bytes(out -> {
            out.writeInt(VERSION);
            out.writeInt(domains.size());
            for (Domain domain : domains.values()) {
                domain.write(out);
            }
            out.writeLong(size);
            out.writeBoolean(hasPayload);
            out.writeBoolean(hasKnotwork);
            Stored.writeKey(out, resources);
            Stored.writeTexts(out, folders);
        });
    }
}
