package dev.knotwork.guard.jdk;

import dev.knotwork.guard.weave.JdkWritingCalls;
import dev.knotwork.guard.weave.WriteChecks;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.net.URI;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Writes one jar of changed classes for each patched module. It must run on the plain JDK, whose classes it reads. */
final class PatchWriter {
    private static final String CLASS = ".class";

    /** The barrier's own foundations, whose objects are never marked, and the parts of the desktop that draw. */
    private static final Pattern UNCHECKED = Pattern.compile(PatchedJdk.RUNTIME
            + "|jdk/internal/(misc/Unsafe|vm/|classfile/|org/|module/|jimage/)|java/lang/(ref/|invoke/(?!VarHandle))"
            + "|java/lang/(Object|Class|Thread|VirtualThread)($|\\$)"
            + "|(javax|sun|com/sun)/(swing|java/swing|awt|java2d|font|print|sound|media|imageio|accessibility)/");

    private final List<JdkPatch> patches = JdkPatch.all();
    private final Map<String, byte[]> originals = new TreeMap<>();
    private final JdkWritingCalls calls = new JdkWritingCalls(originals::get);

    private PatchWriter() {}

    /** Takes the folder to fill. */
    public static void main(String[] arguments) throws IOException {
        PatchWriter writer = new PatchWriter();
        for (String module : JdkPatch.MODULES) {
            Path root = FileSystems.getFileSystem(URI.create("jrt:/")).getPath("/modules", module);
            SortedMap<String, byte[]> classes = Files.exists(root) ? classesIn(root) : new TreeMap<>();
            if (module.equals("java.base")) {
                PatchedJdk.ownClasses().forEach((name, bytes) -> {
                    if (name.startsWith(PatchedJdk.RUNTIME)) {
                        classes.put(name, bytes);
                    }
                });
            }
            writer.originals.putAll(classes);
            SortedMap<String, byte[]> changed = new ConcurrentSkipListMap<>();
            List.copyOf(classes.entrySet()).parallelStream().forEach(entry -> {
                byte[] patched = writer.patch(entry.getKey(), entry.getValue());
                if (patched != entry.getValue()) {
                    changed.put(entry.getKey(), patched);
                }
            });
            write(Path.of(arguments[0], module + ".jar"), changed);
        }
    }

    private byte[] patch(String name, byte[] original) {
        byte[] bytes = original;
        for (JdkPatch patch : patches) {
            ClassTransform transform = patch.transformOf(name);
            if (transform != null) {
                bytes = ClassFile.of().transformClass(ClassFile.of().parse(bytes), transform);
            }
        }
        return UNCHECKED.matcher(name).lookingAt() ? bytes : WriteChecks.weave(bytes, calls);
    }

    /** The classes under a folder, by their internal names. */
    static SortedMap<String, byte[]> classesIn(Path root) {
        SortedMap<String, byte[]> classes = new TreeMap<>();
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.toList()) {
                String name = root.relativize(file).toString();
                if (name.endsWith(CLASS) && !name.endsWith("-info.class")) {
                    classes.put(name.substring(0, name.length() - CLASS.length()), Files.readAllBytes(file));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return classes;
    }

    /** The entries are not compressed, so that a JVM starts sooner. */
    private static void write(Path jar, SortedMap<String, byte[]> classes) throws IOException {
        try (ZipOutputStream out = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(jar)))) {
            for (Map.Entry<String, byte[]> type : classes.entrySet()) {
                CRC32 sum = new CRC32();
                sum.update(type.getValue());
                ZipEntry entry = new ZipEntry(type.getKey() + CLASS);
                entry.setMethod(ZipEntry.STORED);
                entry.setSize(type.getValue().length);
                entry.setCrc(sum.getValue());
                out.putNextEntry(entry);
                out.write(type.getValue());
            }
        }
    }
}
