package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import dev.knotwork.code.settings.Environment;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells libraries the caller's system, folders and JVM, and notes that. One that then acts on the worker by what it was told is
 * refused, and gets the worker's own once the program vouches for it.
 */
final class MachineDescription {
    private static final String WORKING_FOLDER = "user.dir";
    private static final Set<String> FOLDERS = Set.of(WORKING_FOLDER, "user.home", "java.io.tmpdir");
    private static final Set<String> PLATFORM = Set.of("os.name", "os.arch");
    private static final Pattern SYSTEM =
            Pattern.compile("os\\.(name|arch|version)|(file|path)\\.separator|sun\\.(arch|cpu|os)\\..*"
                    + "|(native|std(in|out|err)|sun\\.(jnu|io\\.unicode))\\.encoding");
    static final String CLASS_PATH = "java.class.path";
    static final String LACKS_PROGRAM =
            "A worker's class path does not hold your program. Pass the path of a jar that the workers have as an argument.";
    private static final Set<String> CODE_PATHS =
            Set.of(CLASS_PATH, "java.home", "java.library.path", "sun.boot.library.path");

    /** These are too many for a stamp, so they share one entry. */
    private static final Pattern TUNING = Pattern.compile("java\\.vm\\.(info|compressedOopsMode)|sun\\.java\\.launcher"
            + "|(jdk\\.module|sun\\.(management|std(in|out|err))|io\\.netty|picocli)\\..*|jdk\\.trackAllThreads");

    private static final String ALL_TUNING = Environment.DESCRIPTION + "tuning";

    /** Has a line for each jar on the class path, with its size and time. */
    private static final String JARS = Environment.DESCRIPTION + "jars";

    /** The entries that say where a build lies, when it was made and which process runs it, and not what is in it. */
    static final Set<String> OF_BUILD = Set.of(JARS, Environment.DESCRIPTION + CLASS_PATH, Environment.PROCESS);

    /** These find a program's code through its class loader, and take the class path only for what lies above that. */
    static final List<String> SCANNERS = List.of(
            "com.google.common.reflect.ClassPath",
            "io.github.classgraph.",
            "org.springframework.core.io.support.PathMatchingResourcePatternResolver");

    private static final Pattern MAKES_ABSOLUTE = Pattern.compile("(to|get)(Absolute|Canonical|Real|Uri|URI).*");

    private final Machine machine;

    /** By property, what a library's class has been told that does not fit the worker. */
    private final Map<String, Told> unfit = new ConcurrentHashMap<>();

    private volatile boolean hasToldOtherClassPath;
    private volatile boolean hasToldWorkersClassPath;

    private record Told(String reader, String value) {}

    MachineDescription(Machine machine) {
        this.machine = machine;
    }

    static boolean includes(String property) {
        return FOLDERS.contains(property)
                || CODE_PATHS.contains(property)
                || SYSTEM.matcher(property).matches()
                || (TUNING.matcher(property).matches()
                        && !EnvironmentProbe.SECRET.matcher(property).find());
    }

    /** Adds this process's to the entries of its environment. */
    static void capture(Map<String, String> entries) {
        Map<String, String> tuning = new TreeMap<>();
        for (String name : System.getProperties().stringPropertyNames()) {
            String value = System.getProperty(name);
            if (value != null && includes(name)) {
                entries.put(Environment.DESCRIPTION + name, value);
                if (TUNING.matcher(name).matches()) {
                    tuning.put(name, value);
                }
            }
        }
        entries.put(ALL_TUNING, tuning.toString());
        entries.put(
                JARS,
                filesIn(System.getProperty(CLASS_PATH, ""))
                        .filter(File::isFile)
                        .map(MachineDescription::versionOf)
                        .collect(Collectors.joining("\n")));
    }

    private static Stream<File> filesIn(String paths) {
        return Stream.of(paths.split(File.pathSeparator)).map(File::new);
    }

    private static String versionOf(File jar) {
        return jar + " " + jar.length() + " " + jar.lastModified();
    }

    static String remedyFor(String reader) {
        return "If that never changes an answer, list " + reader
                + " in META-INF/knotwork/caches, and it gets the worker's.";
    }

    /** A property that it {@link #includes}, for a library or for a list of all properties. */
    @Nullable
    String property(Asker asker, String name) {
        String here = System.getProperty(name);
        if (name.equals(CLASS_PATH) && machine.givesWorkersOwn() && !asker.inLogger()) {
            hasToldWorkersClassPath = true;
        }
        // An earlier release sent no description with the calls that it had accepted.
        if (asker.inLogger()
                || machine.givesWorkersOwn()
                || asker.isListed()
                || !machine.environment.has(ALL_TUNING)
                || (name.equals(CLASS_PATH) && asker.isWithin(SCANNERS))) {
            return here;
        }
        machine.note(TUNING.matcher(name).matches() ? ALL_TUNING : Environment.DESCRIPTION + name);
        String value = machine.environment.entries().get(Environment.DESCRIPTION + name);
        if (value != null && !value.equals(here)) {
            if (PLATFORM.contains(name)) {
                unfit.put(name, new Told(asker.className(), value));
            }
            if (name.equals(CLASS_PATH)) {
                hasToldOtherClassPath = true;
            }
        }
        return value;
    }

    /**
     * The JDK may use the worker's folder to open a file, but the authors' code may not learn its name. A library learns
     * the caller's.
     *
     * @param relative a {@code File} or a {@code Path}
     */
    Object absolute(Asker asker, Object relative) {
        if (!MAKES_ABSOLUTE.matcher(asker.jdkMethod()).matches()) {
            return PROCEED;
        }
        if (asker.own()) {
            return machine.differing(asker, "the working folder");
        }
        File absolute = new File(property(asker, WORKING_FOLDER), relative.toString());
        return relative instanceof Path ? absolute.toPath() : absolute.getPath();
    }

    /** Whether a library reads a jar of the caller's class path, which the worker has too. That is then noted. */
    boolean readsCallersJar(Asker asker, Path file) {
        if (asker.own()
                || !hasToldOtherClassPath
                || machine.environment.get(JARS).lines().noneMatch(versionOf(file.toFile())::equals)) {
            return false;
        }
        machine.note(JARS);
        machine.lookups.everything();
        return true;
    }

    /** A child JVM would find none of the program's classes on the path that a first answer's library was told. */
    void beforeProcess(Asker asker, ProcessBuilder plan) {
        String here = System.getProperty(CLASS_PATH, "");
        if (hasToldWorkersClassPath
                && !here.isEmpty()
                && !asker.isListed()
                && !here.equals(machine.environment.entries().get(Environment.DESCRIPTION + CLASS_PATH))
                && Stream.concat(
                                plan.command().stream(),
                                Stream.ofNullable(plan.environment().get("CLASSPATH")))
                        .anyMatch(word -> word.contains(here))) {
            throw machine.refuse(asker, "starts a process with the worker's " + CLASS_PATH, LACKS_PROGRAM);
        }
    }

    void beforeNativeLibrary(Asker asker, File file) {
        for (String name : PLATFORM) {
            Told told = unfit.get(name);
            if (told != null && !asker.own() && !file.toPath().startsWith(FileAccess.JDK)) {
                refuse(asker, "loads the native library " + file.getName(), name, told);
            }
        }
    }

    private void refuse(Asker asker, String deed, String property, Told told) {
        if (!asker.inLogger()) {
            throw machine.refuse(
                    asker,
                    deed,
                    told.reader + " was told your " + property + ", " + told.value + ", which does not fit the worker. "
                            + remedyFor(told.reader));
        }
    }
}
