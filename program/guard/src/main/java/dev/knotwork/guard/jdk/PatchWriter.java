package dev.knotwork.guard.jdk;

import dev.knotwork.guard.weave.JdkWritingCalls;
import dev.knotwork.guard.weave.WriteChecks;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.reflect.Method;
import java.net.URI;
import java.nio.ByteOrder;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Writes the JDK's file of modules again, with the guard in it. It runs on the plain JDK, whose classes it reads. */
final class PatchWriter {
    /** The package of jlink that knows the file's format. This process must have it exported. */
    static final String JLINK = "jdk.tools.jlink.internal";

    private static final String CLASS = ".class";

    /** The barrier's own foundations, whose objects are never marked, and the parts of the desktop that draw. */
    private static final Pattern UNCHECKED = Pattern.compile(PatchedJdk.RUNTIME
            + "|jdk/internal/(misc/Unsafe|vm/|classfile/|org/|module/|jimage/)|java/lang/(ref/|invoke/(?!VarHandle))"
            + "|java/lang/(Object|Class|Thread|VirtualThread)($|\\$)"
            + "|(javax|sun|com/sun)/(swing|java/swing|awt|java2d|font|print|sound|media|imageio|accessibility)/");

    private final List<JdkPatch> patches = new ArrayList<>(JdkPatch.all());
    private final Map<String, byte[]> originals = new HashMap<>();
    private final JdkWritingCalls calls = new JdkWritingCalls(originals::get);

    private PatchWriter() {}

    /** Takes the file to write. */
    public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
        NavigableMap<String, byte[]> files =
                filesIn(FileSystems.getFileSystem(URI.create("jrt:/")).getPath("/modules"));
        PatchedJdk.ownFiles().forEach((path, bytes) -> {
            if (path.startsWith("/" + PatchedJdk.RUNTIME)) {
                files.put("/java.base" + path, bytes);
            }
        });
        PatchWriter writer = new PatchWriter();
        List<Map.Entry<String, byte[]>> classes = files.entrySet().stream()
                .filter(file -> file.getKey().endsWith(CLASS) && !file.getKey().endsWith("-info" + CLASS))
                .toList();
        classes.forEach(file -> writer.originals.put(className(file.getKey()), file.getValue()));
        writer.patches.add(new NativesPatch(writer.originals));
        writer.patches.forEach(patch -> requireClasses(patch, writer.originals.keySet()));
        classes.parallelStream().forEach(file -> file.setValue(writer.patch(file.getKey(), file.getValue())));
        write(Path.of(arguments[0]), files);
    }

    static void requireClasses(JdkPatch patch, Set<String> present) {
        for (String name : patch.internalClasses()) {
            if (!present.contains(name)) {
                throw MethodHooks.missing("class " + name);
            }
        }
    }

    private static String className(String path) {
        return path.substring(path.indexOf('/', 1) + 1, path.length() - CLASS.length());
    }

    private byte[] patch(String path, byte[] original) {
        String name = className(path);
        byte[] bytes = original;
        for (JdkPatch patch : JdkPatch.MODULES.contains(path.split("/", 3)[1]) ? patches : List.<JdkPatch>of()) {
            ClassTransform transform = patch.transformOf(name);
            if (transform != null) {
                bytes = ClassFile.of().transformClass(ClassFile.of().parse(bytes), transform);
            }
        }
        return UNCHECKED.matcher(name).lookingAt() ? bytes : WriteChecks.weave(bytes, calls);
    }

    /** The files under a folder, by paths such as {@code /java.base/java/lang/Object.class}. */
    static NavigableMap<String, byte[]> filesIn(Path root) throws IOException {
        NavigableMap<String, byte[]> found = new TreeMap<>();
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                found.put("/" + root.relativize(file), Files.readAllBytes(file));
            }
        }
        return found;
    }

    /** The file is an index, the contents in the same order, and a tree of the folders. */
    private static void write(Path image, Map<String, byte[]> files) throws IOException, ReflectiveOperationException {
        Class<?> indexType = Class.forName(JLINK + ".BasicImageWriter");
        Class<?> treeType = Class.forName(JLINK + ".ImageResourcesTree");
        Object index = indexType.getConstructor(ByteOrder.class).newInstance(ByteOrder.nativeOrder());
        Method add = indexType.getMethod("addLocation", String.class, long.class, long.class, long.class);
        long offset = 0;
        for (Map.Entry<String, byte[]> file : files.entrySet()) {
            add.invoke(index, file.getKey(), offset, 0L, (long) file.getValue().length);
            offset += file.getValue().length;
        }
        Object tree = treeType.getConstructor(long.class, indexType, List.class)
                .newInstance(offset, index, List.copyOf(files.keySet()));
        try (DataOutputStream out =
                new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(image), 1 << 20))) {
            out.write((byte[]) indexType.getMethod("getBytes").invoke(index));
            for (byte[] contents : files.values()) {
                out.write(contents);
            }
            treeType.getMethod("addContent", DataOutputStream.class).invoke(tree, out);
        }
    }
}
