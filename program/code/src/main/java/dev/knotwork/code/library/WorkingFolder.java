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

    private WorkingFolder() {}

    /** @param names all the files in it */
    static Library snapshot(Path folder, List<String> names, Collection<Path> classPath) throws IOException {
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
                // The folders above it count too, since a listing of one would lack it.
                String path = name;
                while (withheld.add(digest(path))) {
                    path = Classes.packageOf(path);
                }
            }
        }
        ByteArrayOutputStream list = new ByteArrayOutputStream();
        if (!withheld.isEmpty()) {
            Stored.writeKey(new DataOutputStream(list), LibraryIndex.resourcesOf(folder, names));
            list.writeBytes(String.join("\n", withheld).getBytes(US_ASCII));
            sent.add(WITHHELD);
        }
        return Snapshots.ofFiles(
                folder,
                sent,
                name -> name.equals(WITHHELD)
                        ? new ByteArrayInputStream(list.toByteArray())
                        : Files.newInputStream(folder.resolve(name)));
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

    /** What to tell a user whose function has asked for a file that stayed behind. */
    public static String refusal(Object name) {
        return "The resource \"" + name + "\" was not sent to the cluster. A class path of `.` sends only the resources"
                + " that the code names literally, since it may hold private files. Move the program's resources to a"
                + " folder of their own, and put that on the class path.";
    }

    /** Whether a library's folder has a file or folder of this name, which was not sent whole. */
    public static boolean withholds(Library library, String name) {
        byte[] list = library.id().isFolder() ? library.read(WITHHELD) : null;
        return list != null
                && new String(list, US_ASCII)
                        .contains(digest(Path.of(name).normalize().toString()));
    }

    private static String digest(String name) {
        return new Digest().add(name).finish().toString();
    }
}
