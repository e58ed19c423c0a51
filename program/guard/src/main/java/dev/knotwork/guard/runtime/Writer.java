package dev.knotwork.guard.runtime;

import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ForkJoinWorkerThread;
import org.jspecify.annotations.Nullable;

/**
 * Who is making the present write, read from the stack. From the top, that holds frames of the JDK, then those of
 * libraries, and then the program's line that led here. Either of the first two may be absent.
 */
final class Writer {
    private static final Set<Option> OPTIONS = EnumSet.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES);
    private static final StackWalker WALKER = StackWalker.getInstance(OPTIONS);

    /** The JDK's frames above the first other one, innermost first. */
    private final List<StackFrame> jdk = new ArrayList<>();

    private final List<StackFrame> library = new ArrayList<>();
    private @Nullable StackFrame programLine;
    private boolean isKnotwork;

    private Writer() {}

    static Writer find() {
        return WALKER.walk(frames -> new Writer().read(frames.iterator()));
    }

    private Writer read(Iterator<StackFrame> frames) {
        while (frames.hasNext()) {
            StackFrame frame = frames.next();
            Layout layout = Layout.of(frame.getDeclaringClass());
            if (layout.author != Layout.Author.JDK
                    && library.isEmpty()
                    && frame.getMethodName().startsWith(Barrier.FIELD_CHECK)) {
                continue;
            }
            switch (layout.author) {
                case JDK -> {
                    if (library.isEmpty()
                            && !isKnotwork
                            && !frame.getClassName().startsWith("dev.knotwork.")) {
                        jdk.add(frame);
                    }
                }
                case LIBRARY -> library.add(frame);
                case KNOTWORK -> isKnotwork |= library.isEmpty();
                case PROGRAM -> {
                    programLine = frame;
                    return this;
                }
            }
        }
        return this;
    }

    /** Whether it is the code of a program or a library, and not only the JDK's or Knotwork's. */
    boolean isPrograms() {
        return !isKnotwork && (programLine != null || isLibrary());
    }

    boolean isLibrary() {
        return !library.isEmpty();
    }

    /**
     * Whether the JDK writes on a thread of its own, as a cleaner does, or keeps up its part of an object whose class
     * extends one that is not watched.
     */
    boolean isJdksOwnWork(Object target) {
        Thread thread = Thread.currentThread();
        if (programLine == null
                && library.isEmpty()
                && !isKnotwork
                && !(thread instanceof ForkJoinWorkerThread)
                && !(thread.getContextClassLoader() instanceof GuardedLoader)) {
            return true;
        }
        for (StackFrame frame : jdk) {
            Class<?> type = frame.getDeclaringClass();
            if (type != Object.class && type.isInstance(target) && Layout.of(type).isOpaque) {
                return true;
            }
        }
        return false;
    }

    /** The JDK may pass a question on, as {@code String.valueOf} does to {@code Date.toString}. */
    boolean isQuestion() {
        return isAny(jdk, Trust.Kind.QUESTION) || isAny(library, Trust.Kind.QUESTION);
    }

    boolean isUsingPermits() {
        return isAny(jdk, Trust.Kind.PERMITS);
    }

    boolean isInSetter() {
        return isAny(library, Trust.Kind.SETTER)
                || library.stream()
                        .anyMatch(frame -> ShownCaches.isChange(frame.getDeclaringClass(), frame.getMethodName()));
    }

    private static boolean isAny(List<StackFrame> frames, Trust.Kind kind) {
        for (StackFrame frame : frames) {
            if (Trust.has(kind, nameOf(frame))) {
                return true;
            }
        }
        return false;
    }

    /** The class that makes the write, itself or through the JDK, if it is listed as keeping a cache and is no setter. */
    @Nullable
    Layout keeper() {
        Layout nearest = library.isEmpty() ? null : Layout.of(library.getFirst().getDeclaringClass());
        return nearest == null || nearest.cachesOf == null || isInSetter() ? null : nearest;
    }

    /** Whether a cache's library is passing on somebody else's look at its entries, and not doing its own work. */
    boolean isLookingInto(Layout cache) {
        return !isKnotwork
                && library.stream()
                        .takeWhile(frame -> cache.isKeptBy(Layout.of(frame.getDeclaringClass())))
                        .allMatch(frame -> Trust.LOOKS.contains(frame.getMethodName()));
    }

    /** The name of the method by which somebody else has entered a cache's library. */
    String entryInto(Layout cache) {
        return entryFrame(cache).map(StackFrame::getMethodName).orElse("");
    }

    /** Whether that method gives only what is there already. */
    boolean isAskingOf(Layout cache) {
        return entryFrame(cache)
                .filter(frame -> frame.getMethodName().endsWith("Present")
                        || Map.class.isAssignableFrom(frame.getDeclaringClass()))
                .isPresent();
    }

    /** Whether that method takes a value or a loader, where others use the cache's own. */
    boolean bringsValueTo(Layout cache) {
        return entryFrame(cache)
                .filter(frame -> frame.getMethodName().startsWith("put")
                        || frame.getDescriptor().contains("Function;)")
                        || frame.getDescriptor().contains("Callable;)"))
                .isPresent();
    }

    /** The caller of that method. */
    @Nullable
    StackFrame userOf(Layout cache) {
        return library.stream()
                .filter(frame -> !cache.isKeptBy(Layout.of(frame.getDeclaringClass())))
                .findFirst()
                .orElse(programLine);
    }

    private Optional<StackFrame> entryFrame(Layout cache) {
        return library.stream()
                .takeWhile(frame -> cache.isKeptBy(Layout.of(frame.getDeclaringClass())))
                .reduce((_, outer) -> outer);
    }

    /** The program's and the libraries' methods on the stack, as far out as the body of the running call. */
    static List<String> methodsUnderWay() {
        return WALKER.walk(frames -> frames.takeWhile(frame -> authorOf(frame) != Layout.Author.KNOTWORK
                        || !frame.getMethodName().equals("runBody"))
                .filter(frame -> authorOf(frame) == Layout.Author.LIBRARY || authorOf(frame) == Layout.Author.PROGRAM)
                .map(Writer::nameOf)
                .toList());
    }

    private static Layout.Author authorOf(StackFrame frame) {
        return Layout.of(frame.getDeclaringClass()).author;
    }

    /** Whether one of these methods makes the write itself, or is part of a cache that does. */
    boolean isStoringFor(Set<String> methods) {
        StackFrame writing = isLibrary() ? library.getFirst() : programLine;
        return (writing != null && methods.contains(nameOf(writing)))
                || library.stream()
                        .anyMatch(frame -> Layout.of(frame.getDeclaringClass()).cachesOf != null
                                && methods.contains(nameOf(frame))
                                && !Trust.has(Trust.Kind.READER, nameOf(frame)));
    }

    private static String nameOf(StackFrame frame) {
        return frame.getClassName() + "." + frame.getMethodName();
    }

    /** The program whose code this is. A pool's thread may have none on its stack, as in {@code Arrays.parallelSetAll}. */
    @Nullable
    StaticState program() {
        if (programLine != null) {
            return Layout.of(programLine.getDeclaringClass()).program;
        }
        for (StackFrame frame : library) {
            StaticState program = Layout.of(frame.getDeclaringClass()).program;
            if (program != null) {
                return program;
            }
        }
        return Thread.currentThread().getContextClassLoader() instanceof GuardedLoader loader
                ? loader.staticState()
                : StaticState.ofMain();
    }

    /** The program's line, and the library's if it is one that writes. */
    String place() {
        String own = programLine == null ? "" : describe(programLine);
        String other = library.isEmpty() ? "" : describe(library.getFirst());
        return own.isEmpty()
                ? (other.isEmpty() ? "an unknown line" : other)
                : other.isEmpty() ? own : own + ", by way of " + other;
    }

    private static String describe(StackFrame frame) {
        Class<?> type = frame.getDeclaringClass();
        return type.isHidden()
                ? "a method reference in " + type.getNestHost().getName()
                : type.getName() + "." + frame.getMethodName() + "(" + frame.getFileName() + ":" + frame.getLineNumber()
                        + ")";
    }
}
