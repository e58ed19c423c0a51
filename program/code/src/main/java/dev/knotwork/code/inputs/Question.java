package dev.knotwork.code.inputs;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.security.Security;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Something that a function asks of its machine, and that the caller's process cannot have told beforehand. */
record Question(Kind kind, String subject) implements Comparable<Question> {
    /** Begins the name of a file in the home folder of whoever answers. No path can have a zero in it. */
    static final String HOME = "\0~";

    /** The order is part of the saved format. */
    enum Kind {
        EXISTS,
        IS_FILE,
        IS_FOLDER,
        IS_LINK,
        IS_READABLE,
        IS_WRITABLE,
        IS_EXECUTABLE,
        SECURITY_PROPERTY,
        THREAD_NAME,
        JAR_IS_OPEN,
        /** These two only note a deed, so their answer is always the same. See {@link JarFileSystems}. */
        OPENS_JAR,
        MISSES_JAR,
        /** So does this. See {@link NullMessages}. */
        NAMES_VARIABLE
    }

    boolean isAboutFile() {
        return kind.compareTo(Kind.IS_EXECUTABLE) <= 0;
    }

    /** Whether it is about a file in the working or home folder, and so about another file in each process. */
    boolean isRelative() {
        return isAboutFile() && !subject.startsWith(File.separator);
    }

    /** What this process says, for a call that is made on a thread with this name. */
    String answerHere(String thread) {
        return switch (kind) {
            case EXISTS -> test(Files::exists);
            case IS_FILE -> test(Files::isRegularFile);
            case IS_FOLDER -> test(Files::isDirectory);
            case IS_LINK -> test(Files::isSymbolicLink);
            case IS_READABLE -> test(Files::isReadable);
            case IS_WRITABLE -> test(Files::isWritable);
            case IS_EXECUTABLE -> test(Files::isExecutable);
            case SECURITY_PROPERTY -> {
                String value = Security.getProperty(subject);
                yield value == null ? "" : Environment.digest(subject, value);
            }
            case THREAD_NAME -> thread;
            case JAR_IS_OPEN -> String.valueOf(JarFileSystems.isOpenHere(subject));
            case OPENS_JAR, MISSES_JAR, NAMES_VARIABLE -> "";
        };
    }

    Path path() {
        return subject.startsWith(HOME)
                ? new File(System.getProperty("user.home"), subject.substring(HOME.length())).toPath()
                : Path.of(subject);
    }

    private String test(Predicate<Path> test) {
        try {
            return String.valueOf(test.test(path()));
        } catch (InvalidPathException _) {
            return "false"; // This process has no way to write the name.
        }
    }

    /** Its name in an {@link Environment}, which has it only once the caller has corrected a worker's answer. */
    String entry() {
        return Environment.CORRECTED + kind + " " + subject;
    }

    /** The question that has this {@link #entry}, or null if it is another kind of entry. */
    static @Nullable Question ofEntry(String entry) {
        if (!entry.startsWith(Environment.CORRECTED)) {
            return null;
        }
        String[] parts = entry.substring(Environment.CORRECTED.length()).split(" ", 2);
        return new Question(Kind.valueOf(parts[0]), parts[1]);
    }

    @Override
    public int compareTo(Question other) {
        return kind == other.kind ? subject.compareTo(other.subject) : kind.compareTo(other.kind);
    }

    @Override
    public String toString() {
        return switch (kind) {
            case SECURITY_PROPERTY -> "the security property " + subject;
            case THREAD_NAME -> "the name of the calling thread";
            case JAR_IS_OPEN, OPENS_JAR, MISSES_JAR -> "the file system of " + subject;
            default -> "the file " + subject.replace(HOME, "~/");
        };
    }
}
