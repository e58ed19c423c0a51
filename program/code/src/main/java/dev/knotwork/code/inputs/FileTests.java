package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import dev.knotwork.code.inputs.Question.Kind;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers whether a file is there, and of what kind, as one of the call's {@link Assumptions}. */
final class FileTests {
    private static final Map<String, Kind> METHODS = Map.ofEntries(
            Map.entry("exists", Kind.EXISTS),
            Map.entry("notExists", Kind.EXISTS),
            Map.entry("isFile", Kind.IS_FILE),
            Map.entry("isRegularFile", Kind.IS_FILE),
            Map.entry("isDirectory", Kind.IS_FOLDER),
            Map.entry("isSymbolicLink", Kind.IS_LINK),
            Map.entry("canRead", Kind.IS_READABLE),
            Map.entry("isReadable", Kind.IS_READABLE),
            Map.entry("canWrite", Kind.IS_WRITABLE),
            Map.entry("isWritable", Kind.IS_WRITABLE),
            Map.entry("canExecute", Kind.IS_EXECUTABLE),
            Map.entry("isExecutable", Kind.IS_EXECUTABLE));

    private static final Path HOME = Path.of(System.getProperty("user.home"));
    private static final Path WORKING_FOLDER = Path.of("").toAbsolutePath();

    private final Machine machine;

    FileTests(Machine machine) {
        this.machine = machine;
    }

    /** The JDK also tests files for ends of its own, such as making a folder. Those tell the program nothing. */
    Object answer(Asker asker, Path given, @Nullable Object options) {
        String method = asker.jdkMethod();
        Kind kind = METHODS.get(method);
        if (kind == null) {
            return PROCEED;
        }
        boolean isLink = options instanceof LinkOption[] all
                && Arrays.asList(all).contains(LinkOption.NOFOLLOW_LINKS)
                && holds(asker, Kind.IS_LINK, given);
        return (isLink ? kind == Kind.EXISTS : holds(asker, kind, given)) != method.equals("notExists");
    }

    static boolean isQuestion(Asker asker) {
        return METHODS.containsKey(asker.jdkMethod());
    }

    boolean holds(Asker asker, Kind kind, Path given) {
        Question question = new Question(kind, given.toString());
        // The authors' code may be waiting for the file, which it would do for ever if it were told a fixed answer.
        boolean holds = Boolean.parseBoolean(machine.ask(asker, question, asker.own() && given.isAbsolute()));
        if (holds || asker.own()) {
            return holds;
        }
        // A library is told the worker's folders, and in plain Java would look in the caller's.
        return (given.startsWith(WORKING_FOLDER)
                        && holdsAt(asker, kind, WORKING_FOLDER.relativize(given).toString()))
                || (given.startsWith(HOME) && holdsAt(asker, kind, Question.HOME + HOME.relativize(given)));
    }

    private boolean holdsAt(Asker asker, Kind kind, String name) {
        return Boolean.parseBoolean(machine.ask(asker, new Question(kind, name), false));
    }

    /** A file that the caller is said to have, and the worker has not, cannot be removed or written into. */
    void requireOnWorker(Asker asker, Path absolute) {
        overruled("true").filter(absolute::startsWith).findFirst().ifPresent(missing -> {
            throw machine.refuse(
                    asker,
                    "changes " + absolute + " and so depends on " + missing.getFileName()
                            + ", which your process and the worker see differently",
                    "A relative name means the worker's folder for a change. Use an absolute path that both have.");
        });
    }

    /**
     * A call that was told of no such file cannot make it if the worker has one. That is taken for the work of an earlier
     * call, and this one runs again.
     */
    void beforeMaking(Path absolute) {
        if (overruled("false").anyMatch(absolute::equals)) {
            FileChanges.note(absolute, false);
            machine.call.mishap(new PassingFault(
                    "the file " + absolute + ", which the worker has and your process has not",
                    "Use an absolute path that both have."));
        }
    }

    /** The files of whose presence the caller has said this, and the worker says the opposite. */
    private Stream<Path> overruled(String answer) {
        return machine.environment.entries().entrySet().stream()
                .filter(entry -> entry.getValue().equals(answer))
                .flatMap(entry -> Stream.ofNullable(Question.ofEntry(entry.getKey())))
                .filter(question -> question.isAboutFile()
                        && !question.answerHere("").equals(answer)
                        && isThere(question) != Boolean.parseBoolean(answer))
                .map(FileTests::fileOf);
    }

    /** Whether a question is about this file, by any of the names under which it is asked. */
    static boolean isAbout(Question question, Path absolute) {
        return question.isAboutFile() && fileOf(question).equals(absolute);
    }

    static FileChanges.@Nullable Change lastChange(Question question) {
        return question.isAboutFile() ? FileChanges.last(fileOf(question)) : null;
    }

    /** Whether a function on this machine has made the file and it is there, or has removed it and it is not. */
    static boolean isAsLeft(Question question) {
        FileChanges.Change change = lastChange(question);
        return change != null && change.isRemoval() != isThere(question);
    }

    static boolean isThere(Question question) {
        return Files.exists(fileOf(question), LinkOption.NOFOLLOW_LINKS);
    }

    static Path fileOf(Question question) {
        String name = question.subject();
        return (name.startsWith(Question.HOME)
                        ? HOME.resolve(name.substring(Question.HOME.length()))
                        : WORKING_FOLDER.resolve(name))
                .normalize();
    }
}
