package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import dev.knotwork.guard.inputs.Source;
import java.io.File;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells libraries the caller's system and folders, and notes that. One that then acts on the worker by what it was told is
 * refused, and gets the worker's own once the program vouches for it.
 */
final class MachineDescription {
    private static final String WORKING_FOLDER = "user.dir";
    private static final Set<String> FOLDERS = Set.of(WORKING_FOLDER, "user.home", "java.io.tmpdir");
    private static final Set<String> PLATFORM = Set.of("os.name", "os.arch");
    private static final Pattern SYSTEM =
            Pattern.compile("os\\.(name|arch|version)|(file|path)\\.separator|sun\\.(arch|cpu|os)\\..*"
                    + "|(native|std(in|out|err)|sun\\.(jnu|io\\.unicode))\\.encoding");
    private static final Pattern MAKES_ABSOLUTE = Pattern.compile("(to|get)(Absolute|Canonical|Real|Uri|URI).*");

    private final Machine machine;

    /** By property, what a library's class has been told that does not fit the worker. */
    private final Map<String, Told> unfit = new ConcurrentHashMap<>();

    private record Told(String reader, String value) {}

    MachineDescription(Machine machine) {
        this.machine = machine;
    }

    static boolean includes(String property) {
        return FOLDERS.contains(property) || SYSTEM.matcher(property).matches();
    }

    /** A property that it {@link #includes}, for a library or for a list of all properties. */
    @Nullable
    String property(Asker asker, String name) {
        String here = System.getProperty(name);
        // An earlier release sent no description with the calls that it had accepted.
        if (asker.inLogger()
                || machine.givesWorkersOwn()
                || machine.isVouchedFor(asker)
                || !machine.environment.has(Environment.JDK)) {
            return here;
        }
        machine.note(Environment.DESCRIPTION + name);
        String value = machine.environment.entries().get(Environment.DESCRIPTION + name);
        if (value != null
                && !value.equals(here)
                && (FOLDERS.contains(name) ? !new File(value).canWrite() : PLATFORM.contains(name))) {
            unfit.put(
                    name,
                    new Told(asker.frame().getDeclaringClass().getNestHost().getName(), value));
        }
        return value;
    }

    /**
     * The JDK may use the worker's folder to write a file, but the authors' code may not learn its name. A library learns
     * the caller's, except for a file that a function has made in the worker's.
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
        if (FileTests.lastChange(new Question(Question.Kind.EXISTS, relative.toString())) != null) {
            return PROCEED;
        }
        File absolute = new File(property(asker, WORKING_FOLDER), relative.toString());
        return relative instanceof Path ? absolute.toPath() : absolute.getPath();
    }

    void beforeFile(Asker asker, Source source, Object file, @Nullable Object mode) {
        if (source == Source.CREATE_FILE
                || source == Source.WRITE_FILE
                || (mode instanceof Set<?> options && options.contains(StandardOpenOption.WRITE))) {
            for (String name : FOLDERS) {
                Told told = unfit.get(name);
                File target = new File(file.toString());
                if (told != null
                        && !asker.own()
                        && target.getPath().startsWith(new File(told.value) + File.separator)
                        && !target.getParentFile().canWrite()) {
                    refuse(asker, "writes to " + file, name, told);
                }
            }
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
                    told.reader + " was told your " + property + ", " + told.value
                            + ", which does not fit the worker. If that never changes an answer, list that class in"
                            + " META-INF/knotwork/caches, and it gets the worker's.");
        }
    }
}
