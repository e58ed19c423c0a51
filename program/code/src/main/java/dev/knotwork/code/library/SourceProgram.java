package dev.knotwork.code.library;

import com.sun.source.tree.ClassTree;
import com.sun.source.tree.CompilationUnitTree;
import com.sun.source.util.JavacTask;
import dev.knotwork.Knot;
import dev.knotwork.KnotworkException;
import dev.knotwork.guard.jdk.ClassLocation;
import dev.knotwork.values.UserText;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.StandardJavaFileManager;
import javax.tools.StandardLocation;
import javax.tools.ToolProvider;

/**
 * A source file, compiled in memory as {@code java Model.java} would, with the other source files that it needs.
 *
 * @param files the class files, by name
 * @param root the folder above the file's package
 * @param candidates where {@code main} is looked for: the file's first class, and then the one that it is named after
 */
record SourceProgram(Map<String, byte[]> files, Path root, List<String> candidates) {
    private static final List<String> OPTIONS = List.of("-proc:none", "-nowarn", "-Xprefer:source");

    static SourceProgram compile(Path file, List<Path> libraries) throws IOException {
        JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
        if (compiler == null) {
            throw new KnotworkException(
                    "This Java has no compiler. Compile " + file + " first, and run its folder of classes.");
        }
        List<JavaFileObject> source = List.of(read(file));
        StringWriter messages = new StringWriter();
        try (StandardJavaFileManager disk = compiler.getStandardFileManager(null, null, StandardCharsets.UTF_8)) {
            JavacTask parser = (JavacTask) compiler.getTask(new StringWriter(), disk, null, OPTIONS, null, source);
            CompilationUnitTree unit = parser.parse().iterator().next();
            String prefix = unit.getPackageName() == null ? "" : unit.getPackageName() + ".";
            Path root = rootOf(file, prefix);
            disk.setLocationFromPaths(StandardLocation.SOURCE_PATH, List.of(root));
            disk.setLocationFromPaths(StandardLocation.CLASS_PATH, withKnotwork(libraries));
            Map<String, byte[]> files = new TreeMap<>();
            if (!compiler.getTask(messages, writingTo(files, disk), null, OPTIONS, null, source)
                    .call()) {
                throw new KnotworkException(
                        file + " does not compile. If it needs libraries, give them with --class-path.\n"
                                + messages.toString().strip());
            }
            List<String> candidates = new ArrayList<>();
            unit.getTypeDecls().stream()
                    .filter(ClassTree.class::isInstance)
                    .findFirst()
                    .ifPresent(type -> candidates.add(prefix + ((ClassTree) type).getSimpleName()));
            candidates.add(prefix + String.valueOf(file.getFileName()).replaceFirst("\\.java$", ""));
            return new SourceProgram(files, root, candidates);
        }
    }

    private static JavaFileObject read(Path file) throws IOException {
        String text;
        try {
            text = UserText.of(Files.readString(file));
        } catch (CharacterCodingException e) {
            throw new KnotworkException(file + " is not in UTF-8.", e);
        }
        return new SimpleJavaFileObject(file.toUri(), JavaFileObject.Kind.SOURCE) {
            @Override
            public CharSequence getCharContent(boolean ignoreEncodingErrors) {
                return text;
            }

            /** The launched file need not be named after its public class. */
            @Override
            public boolean isNameCompatible(String simpleName, Kind kind) {
                return kind == Kind.SOURCE && !simpleName.endsWith("-info");
            }
        };
    }

    /** A file that does not lie in its package's folder still runs by itself. */
    private static Path rootOf(Path file, String packagePrefix) throws IOException {
        Path folder = Objects.requireNonNull(file.toAbsolutePath().normalize().getParent());
        Path below = Path.of(packagePrefix.replace('.', '/'));
        return (!packagePrefix.isEmpty() && folder.endsWith(below)
                        ? folder.resolve("../".repeat(below.getNameCount())).normalize()
                        : folder)
                .toRealPath();
    }

    private static List<Path> withKnotwork(List<Path> libraries) throws IOException {
        List<Path> all = new ArrayList<>(List.of(ClassLocation.of(Knot.class)));
        try {
            all.add(ClassLocation.of(Class.forName("dev.knotwork.Cluster", false, Knot.class.getClassLoader())));
        } catch (ClassNotFoundException _) {
            // The compiler will say so, if the program uses it.
        }
        all.addAll(libraries);
        return all;
    }

    private static JavaFileManager writingTo(Map<String, byte[]> files, StandardJavaFileManager disk) {
        return new ForwardingJavaFileManager<JavaFileManager>(disk) {
            @Override
            public JavaFileObject getJavaFileForOutput(
                    Location location, String className, JavaFileObject.Kind kind, FileObject sibling) {
                String name = className.replace('.', '/') + Library.CLASS;
                return new SimpleJavaFileObject(Path.of(name).toUri(), kind) {
                    @Override
                    public OutputStream openOutputStream() {
                        return new ByteArrayOutputStream() {
                            @Override
                            public void close() {
                                files.put(name, toByteArray());
                            }
                        };
                    }
                };
            }
        };
    }
}
