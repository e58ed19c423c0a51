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
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/**
 * A class path of {@code .}, which holds a user's own files beside the program. Only classes, {@code META-INF} and the
 * resources that the classes name are sent. The rest leave a digest of their names, so that asking for one can be an error,
 * and never looks as if the file were absent. Identities cover all the files, so what is sent decides no key.
 */
public final class WorkingFolder {
    private static final String WITHHELD = "META-INF/knotwork/withheld";

    /** These begin the lines of that list which stand for an empty folder, and for one that was not opened. */
    private static final String EMPTY = "=";

    private static final String CLOSED = "/";

    private WorkingFolder() {}

    static Library snapshot(Path folder, FolderListing listing, Collection<Path> classPath) throws IOException {
        List<String> names = listing.files();
        Set<String> sent = new TreeSet<>();
        List<ClassModel> classes = new ArrayList<>();
        for (String name : names) {
            if (name.endsWith(Library.CLASS)) {
                try {
                    ClassModel model = ClassFile.of().parse(folder.resolve(name));
                    if (name.equals(model.thisClass().asInternalName() + Library.CLASS)) {
                        classes.add(model);
                        sent.add(name);
                    }
                } catch (IllegalArgumentException damaged) {
                    sent.add(name); // The JVM says what is wrong with it, if it is ever loaded.
                }
            }
        }
        List<String> others =
                names.stream().filter(name -> !sent.contains(name)).toList();
        for (Path jar : classPath) {
            if (!others.isEmpty() && !Files.isDirectory(jar)) {
                classes.addAll(ResourceNames.classesThatMayName(others, jar));
            }
        }
        Predicate<String> named = new ResourceNames(classes);
        Set<String> withheld = new TreeSet<>();
        for (String name : names) {
            if (name.startsWith("META-INF/") || named.test(name)) {
                sent.add(name);
            } else if (!sent.contains(name)) {
                withhold(name, withheld);
            }
        }
        if (withheld.isEmpty()) {
            return Snapshots.ofFiles(folder, listing, name -> Files.newInputStream(folder.resolve(name)));
        }
        for (String name : listing.empty()) {
            withhold(name, withheld);
            withheld.add(EMPTY + digest(name));
        }
        for (String name : listing.closed()) {
            withhold(name, withheld);
            withheld.add(CLOSED + digest(name));
        }
        ByteArrayOutputStream list = new ByteArrayOutputStream();
        Stored.writeKey(new DataOutputStream(list), LibraryIndex.resourcesOf(folder, names));
        list.writeBytes(String.join("\n", withheld).getBytes(US_ASCII));
        sent.add(WITHHELD);
        return Snapshots.ofFiles(
                folder,
                FolderListing.ofFiles(List.copyOf(sent)),
                name -> name.equals(WITHHELD)
                        ? new ByteArrayInputStream(list.toByteArray())
                        : Files.newInputStream(folder.resolve(name)));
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
