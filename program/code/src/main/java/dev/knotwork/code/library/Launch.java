package dev.knotwork.code.library;

import dev.knotwork.KnotworkException;
import java.io.File;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A program as a command line names it.
 *
 * @param program a jar, a Spring Boot jar, a folder of classes or a source file
 * @param classPath further jars and folders, as {@code java -cp} takes them
 * @param mainClass empty to take the program's own
 */
public record Launch(Path program, String classPath, String mainClass) {
    public static final String VARIABLE = "CLASSPATH";

    private static final Set<String> MAIN_TYPES = Set.of("()V", "([Ljava/lang/String;)V");

    /** The program's snapshot, and its main class, which is empty if it has none or several. */
    public record Read(ClassPath.Found found, ContextLoaders contexts, String mainClass) {}

    /** Without a class path it takes the variable, as {@code java} does for anything but a jar. */
    public static Launch of(Path program, @Nullable String classPath, String mainClass) {
        if (classPath != null && isJar(program)) {
            throw new KnotworkException(
                    "A jar names its libraries in its manifest's Class-Path. Give --class-path with a folder of classes or a .java file.");
        }
        String implied = isJar(program) ? "" : Objects.requireNonNullElse(System.getenv(VARIABLE), "");
        return new Launch(program, Objects.requireNonNullElse(classPath, implied), mainClass);
    }

    private static boolean isJar(Path program) {
        return !Files.isDirectory(program) && !program.toString().endsWith(".java");
    }

    public Read read() throws IOException {
        if (!Files.isRegularFile(program) && !Files.isDirectory(program)) {
            throw new KnotworkException("There is no " + (isJar(program) ? "jar" : "file") + " at " + program);
        }
        ClassPath path = new ClassPath();
        List<Path> libraries = libraries();
        String own = "";
        if (Files.isDirectory(program)) {
            path.add(program);
            List<String> mains = mainClass.isEmpty() ? mainClassesInFolder() : List.of();
            own = mains.size() == 1 ? mains.getFirst() : "";
        } else if (!isJar(program)) {
            SourceProgram source = SourceProgram.compile(program, libraries);
            addAll(libraries, path); // One of them may be the source's own folder, whose resources then go too.
            path.addCompiled(source.files(), source.root());
            own = source.candidates().stream()
                    .filter(name -> hasMain(source.files().get(name.replace('.', '/') + Library.CLASS)))
                    .findFirst()
                    .orElse(source.candidates().getFirst());
        } else if (BootJar.is(program)) {
            path.addPacked(BootJar.unpack(program));
            own = ClassPath.attribute(program, BootJar.START_CLASS);
        } else {
            path.add(program);
            own = ClassPath.attribute(program, Attributes.Name.MAIN_CLASS);
        }
        addAll(libraries, path);
        ClassPath.Found found = path.read();
        if (!Files.isDirectory(program)
                && (!isJar(program) || BootJar.is(program))
                && !found.path().libraries().isEmpty()) {
            found.origins()
                    .put(
                            found.path().libraries().getFirst(),
                            program.toAbsolutePath().toUri().toURL());
        }
        return new Read(found, path.contextsOver(found), (mainClass.isEmpty() ? own : mainClass).replace('/', '.'));
    }

    private static void addAll(List<Path> libraries, ClassPath path) throws IOException {
        for (Path library : libraries) {
            path.add(library);
        }
    }

    /** What to do about a program that has no one main class. */
    public String explainMissingMain() {
        if (!Files.isDirectory(program)) {
            return program + " names no Main-Class. Build it with `jar --main-class NAME`, or give --main-class.";
        }
        List<String> mains;
        try {
            mains = mainClassesInFolder();
        } catch (IOException e) {
            throw ClassPath.unreadable(program, e);
        }
        return mains.isEmpty()
                ? "No class in " + program + " has a main method. Give the folder that the compiler wrote to, such as"
                        + " target/classes, or give --main-class."
                : "Several classes in " + program + " have a main method. Choose one with --main-class: "
                        + String.join(", ", mains) + ".";
    }

    /** The value that {@code java} would give to {@code java.class.path}. */
    public String javaClassPath() {
        try {
            return Stream.concat(
                            Stream.of(program).filter(path -> isJar(path) || Files.isDirectory(path)),
                            libraries().stream())
                    .map(Path::toString)
                    .collect(Collectors.joining(File.pathSeparator));
        } catch (IOException e) {
            throw ClassPath.unreadable(classPath, e);
        }
    }

    /** A last part of {@code *} stands for a folder's jars. They are sorted, where {@code java} promises no order. */
    private List<Path> libraries() throws IOException {
        List<Path> libraries = new ArrayList<>();
        for (String entry : classPath.isEmpty() ? new String[0] : classPath.split(File.pathSeparator, -1)) {
            Path path = Path.of(entry);
            if (!path.endsWith("*")) {
                libraries.add(path);
            } else if (Files.isDirectory(path.resolveSibling(""))) {
                try (Stream<Path> files = Files.list(path.resolveSibling(""))) {
                    files.filter(file -> file.toString().matches(".*\\.(jar|JAR)"))
                            .sorted()
                            .forEach(libraries::add);
                }
            }
        }
        return libraries;
    }

    private List<String> mainClassesInFolder() throws IOException {
        List<String> mains = new ArrayList<>();
        for (String name : FolderListing.of(program, Set.of()).withoutKnotwork().files()) {
            if (name.endsWith(Library.CLASS)) {
                byte[] bytes;
                try {
                    bytes = Files.readAllBytes(program.resolve(name));
                } catch (NoSuchFileException _) {
                    continue;
                }
                String className = Library.className(name);
                if (ClassFile.of().parse(bytes).thisClass().name().equalsString(className) && hasMain(bytes)) {
                    mains.add(className.replace('/', '.'));
                }
            }
        }
        return mains.stream().sorted().toList();
    }

    private static boolean hasMain(byte @Nullable [] classFile) {
        return classFile != null
                && ClassFile.of().parse(classFile).methods().stream().anyMatch(Launch::isMain);
    }

    private static boolean isMain(MethodModel method) {
        return method.methodName().equalsString("main")
                && MAIN_TYPES.contains(method.methodType().stringValue())
                && !method.flags().has(AccessFlag.PRIVATE);
    }
}
