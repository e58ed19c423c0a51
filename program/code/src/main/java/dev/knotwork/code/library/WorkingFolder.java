package dev.knotwork.code.library;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.knotwork.code.classfile.Digest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * A class path of {@code .}, which holds a user's own files beside the program. Only classes, {@code META-INF} and the
 * resources that the classes name are sent. The rest leave a digest of their names, so that asking for one can be an error,
 * and never looks as if the file were absent.
 */
public final class WorkingFolder {
    private static final String WITHHELD = "META-INF/knotwork/withheld";

    private WorkingFolder() {}

    /** @param names all the files in it */
    static Library snapshot(Path folder, List<String> names) throws IOException {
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
        if (!withheld.isEmpty()) {
            sent.add(WITHHELD);
        }
        byte[] list = String.join("\n", withheld).getBytes(US_ASCII);
        return Snapshots.ofFiles(
                folder,
                sent,
                name -> name.equals(WITHHELD)
                        ? new ByteArrayInputStream(list)
                        : Files.newInputStream(folder.resolve(name)));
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
