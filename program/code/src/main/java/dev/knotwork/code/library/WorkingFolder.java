package dev.knotwork.code.library;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.values.Key;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;

/**
 * A folder on the class path, less what is to stay on its client: {@link PrivateFiles}, and in a user's own folder, such as
 * {@code .}, all but classes, {@code META-INF} and the resources that the classes name. The rest leave a digest of their names, so that asking for one can be an error,
 * and never looks as if the file were absent. Identities cover all the files, so what is sent decides no key.
 */
public final class WorkingFolder {
    public static final String WITHHELD = "META-INF/knotwork/withheld";

    /** These begin the lines of that list which stand for an empty folder, and for one that was not opened. */
    private static final String EMPTY = "=";

    private static final String CLOSED = "/";

    private WorkingFolder() {}

    /** @param mixed whether it holds a user's own files beside the program */
    static Library snapshot(Path folder, FolderListing listing, Collection<Path> classPath, boolean mixed)
            throws IOException {
        Set<String> names = new TreeSet<>(listing.files());
        Set<String> sent = new TreeSet<>();
        List<String> others = new ArrayList<>();
        List<ClassModel> classes = new ArrayList<>();
        for (String name : listing.files()) {
            Path file = folder.resolve(name);
            try {
                if (isClass(name, file, classes)) {
                    sent.add(name);
                } else if (!PrivateFiles.neverLeaves(file)) {
                    boolean plain = (!mixed || name.startsWith("META-INF/")) && !PrivateFiles.needsNaming(folder, file);
                    (plain ? sent : others).add(name);
                }
            } catch (NoSuchFileException _) {
                names.remove(name);
            }
        }
        for (Path jar : classPath) {
            if (!others.isEmpty() && !Files.isDirectory(jar)) {
                classes.addAll(ResourceNames.classesThatMayName(others, jar));
            } else if (!others.isEmpty() && !jar.equals(folder)) {
                addClassesIn(jar, classes);
            }
        }
        if (!others.isEmpty()) {
            others.stream().filter(new ResourceNames(classes)).forEach(sent::add);
        }
        List<String> left = names.stream().filter(name -> !sent.contains(name)).toList();
        if (left.isEmpty()) {
            return Snapshots.ofFiles(
                    folder,
                    new FolderListing(List.copyOf(sent), listing.empty(), listing.closed()),
                    name -> Files.newInputStream(folder.resolve(name)));
        }
        // A folder of the program's alone can still be listed, as libraries that scan a package do.
        Set<String> withheld = mixed ? digestsOf(left, listing) : Set.of();
        List<String> closed =
                Stream.concat(listing.closed().stream(), left.stream()).toList();
        ByteArrayOutputStream list = new ByteArrayOutputStream();
        Stored.writeKey(new DataOutputStream(list), LibraryIndex.resourcesOf(folder, names));
        list.writeBytes(String.join("\n", withheld).getBytes(US_ASCII));
        sent.add(WITHHELD);
        return Snapshots.ofFiles(
                folder,
                mixed
                        ? FolderListing.ofFiles(List.copyOf(sent))
                        : new FolderListing(List.copyOf(sent), listing.empty(), closed),
                name -> name.equals(WITHHELD)
                        ? new ByteArrayInputStream(list.toByteArray())
                        : Files.newInputStream(folder.resolve(name)));
    }

    /** Whether a loader would take the file for a class. If it is a sound one, it is added to those. */
    private static boolean isClass(String name, Path file, List<ClassModel> classes) throws IOException {
        if (!name.endsWith(Library.CLASS)) {
            return false;
        }
        try {
            ClassModel model = ClassFile.of().parse(file);
            return name.equals(model.thisClass().asInternalName() + Library.CLASS) && classes.add(model);
        } catch (IllegalArgumentException damaged) {
            return true; // The JVM says what is wrong with it, if it is ever loaded.
        }
    }

    private static void addClassesIn(Path folder, List<ClassModel> classes) throws IOException {
        for (String name : FolderListing.of(folder, Set.of()).withoutKnotwork().files()) {
            try {
                isClass(name, folder.resolve(name), classes);
            } catch (NoSuchFileException _) {
                // A class that has gone names nothing.
            }
        }
    }

    private static Set<String> digestsOf(List<String> files, FolderListing listing) {
        Set<String> withheld = new TreeSet<>();
        files.forEach(name -> withhold(name, withheld));
        for (String name : listing.empty()) {
            withhold(name, withheld);
            withheld.add(EMPTY + digest(name));
        }
        for (String name : listing.closed()) {
            withhold(name, withheld);
            withheld.add(CLOSED + digest(name));
        }
        return withheld;
    }

    /** The folders above it count too, since a listing of one would lack it. */
    private static void withhold(String name, Set<String> withheld) {
        String path = name;
        while (withheld.add(digest(path))) {
            path = Classes.packageOf(path);
        }
    }

    /** The digest of all the folder's resources, if this archive of it lacks some. */
    static Optional<Key> resourcesIn(JarFile archive) throws IOException {
        JarEntry list = archive.getJarEntry(WITHHELD);
        if (list == null) {
            return Optional.empty();
        }
        try (DataInputStream in = new DataInputStream(archive.getInputStream(list))) {
            return Optional.of(Stored.readKey(in));
        }
    }

    private static String refusal(Object name) {
        return "The resource \"" + name + "\" was not sent to the cluster. A class path of `.` sends only the resources"
                + " that the code names literally, since it may hold private files. Move the program's resources to a"
                + " folder of their own, and put that on the class path.";
    }

    /** What to tell a user whose function asks for this name, if the library's folder has it and it was not sent whole. */
    static Optional<String> refusal(Library library, String name) {
        String list = listIn(library);
        if (list.isEmpty()) {
            return Optional.empty();
        }
        String plain = Unsent.plain(name);
        boolean withheld = list.contains(digest(plain));
        for (String above = plain; !withheld && !above.isEmpty(); above = Classes.packageOf(above)) {
            withheld = list.contains(CLOSED + digest(above));
        }
        return withheld ? Optional.of(refusal(name)) : Optional.empty();
    }

    /** Stands for the empty and closed folders that stayed behind. */
    static List<String> bareFolders(Library library) {
        return listIn(library)
                .lines()
                .filter(line -> line.startsWith(EMPTY) || line.startsWith(CLOSED))
                .toList();
    }

    static boolean withholdsAny(Library library) {
        return library.has(WITHHELD);
    }

    private static String listIn(Library library) {
        byte[] list = library.read(WITHHELD);
        return list == null ? "" : new String(list, 2 * Long.BYTES, list.length - 2 * Long.BYTES, US_ASCII);
    }

    private static String digest(String name) {
        return new Digest().add(name).finish().toString();
    }
}
