package dev.knotwork.guard.runtime;

import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.Hashtable;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who is making the present write, read from the stack. From the top, that holds frames of the JDK, then those of
 * libraries, and then the program's line that led here. Either of the first two may be absent.
 */
final class Writer {
    /** A command that is further than this above a write only happens to fill a cache on its way. */
    private static final int COMMAND_DEPTH = 4;

    /** The same for a write that neither fills a field nor is made by a cache, and so is more likely to be meant. */
    private static final int EFFECT_DEPTH = 6;

    private static final Set<Option> OPTIONS = EnumSet.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES);
    private static final StackWalker WALKER = StackWalker.getInstance(OPTIONS);
    private static final Set<String> FILLS = Set.of("put", "putIfAbsent", "computeIfAbsent");
    private static final Set<String> TALLIES = Set.of("merge", "compute", "computeIfPresent", "replaceAll");

    /** Stack walks that also tell which monitors each frame holds, which the JDK does not export. */
    private static final class Monitors {
        static final StackWalker WALKER;
        static final Method HELD;

        static {
            try {
                Class<?> frame = Class.forName("java.lang.LiveStackFrame");
                Method walker = frame.getMethod("getStackWalker", Set.class);
                walker.setAccessible(true);
                WALKER = (StackWalker) walker.invoke(null, OPTIONS);
                HELD = frame.getMethod("getMonitors");
                HELD.setAccessible(true);
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    /** The JDK's frames above the first other one, innermost first. */
    private final List<StackFrame> jdk = new ArrayList<>();

    private final List<StackFrame> library = new ArrayList<>();
    private @Nullable StackFrame programLine;
    private boolean isKnotwork;
    private boolean inCache;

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
                case LIBRARY -> {
                    library.add(frame);
                    inCache |= layout.isCache || layout.isOpaque;
                }
                case KNOTWORK -> isKnotwork |= library.isEmpty();
                case PROGRAM -> {
                    programLine = frame;
                    return this;
                }
            }
        }
        return this;
    }

    boolean isLibrary() {
        return !library.isEmpty();
    }

    /** The JDK or a library at work for itself, as in a cleaner's thread or a shutdown hook. */
    boolean isHousekeeping() {
        return programLine == null && (library.isEmpty() ? !isKnotwork : Scope.current() == null);
    }

    /** The JDK may pass a question on, as {@code String.valueOf} does to {@code Date.toString}. */
    boolean isJdkQuestion() {
        for (StackFrame frame : jdk.reversed()) {
            if (Trust.takesQuestions(frame.getDeclaringClass())) {
                return Trust.isQuestion(frame.getDeclaringClass(), frame.getMethodName());
            }
        }
        return false;
    }

    /** Whether the write comes from within a class that is known as a cache or a logger. */
    boolean isInCache() {
        return inCache;
    }

    /** Whether one of a library's methods has called another of its own accord. */
    boolean isWithinLibrary() {
        return library.size() > 1 && !isCommanded();
    }

    /** Whether the program asked a library for this very change, as with {@code register} or {@code nextId}. */
    boolean isCommanded() {
        if (programLine == null || inCache || library.isEmpty()) {
            return false;
        }
        StackFrame asked = library.getLast();
        return (library.size() <= COMMAND_DEPTH
                        && (Trust.isCommand(asked.getMethodName())
                                || library.stream().anyMatch(Writer::isGlobalCommand)))
                || Trust.storesInCollection(asked.getDeclaringClass(), asked.getMethodName());
    }

    /** A library offers such a method for changing its static state, and a builder may call it on the program's behalf. */
    private static boolean isGlobalCommand(StackFrame frame) {
        return Trust.isCommand(frame.getMethodName()) && hasModifiers(frame, Modifier.PUBLIC | Modifier.STATIC);
    }

    /** Whether the program has handed a library something, and gets back nothing or the object that it called. */
    boolean isAskedForEffect() {
        return !inCache && isNearArguments() && givesNoAnswer(library.getLast());
    }

    private static boolean givesNoAnswer(StackFrame asked) {
        String descriptor = asked.getDescriptor();
        return !descriptor.startsWith("()")
                && !asked.getMethodName().startsWith("<")
                && (descriptor.endsWith(")V") || isFluent(asked));
    }

    /** A static method that returns its own class is a factory. */
    private static boolean isFluent(StackFrame frame) {
        String descriptor = frame.getDescriptor();
        Class<?> type = frame.getDeclaringClass();
        return Stream.concat(Stream.of(type), Stream.of(type.getInterfaces()))
                        .anyMatch(own -> descriptor.endsWith(")" + own.descriptorString()))
                && !hasModifiers(frame, Modifier.STATIC);
    }

    private static boolean hasModifiers(StackFrame frame, int modifiers) {
        try {
            Method method = frame.getDeclaringClass()
                    .getDeclaredMethod(
                            frame.getMethodName(), frame.getMethodType().parameterArray());
            return (method.getModifiers() & modifiers) == modifiers;
        } catch (NoSuchMethodException | LinkageError _) {
            return false;
        }
    }

    /**
     * Whether such a call changes what a container holds. Caches are seldom lists, but often maps, so for a map the
     * call must return nothing and be close to the write.
     */
    boolean isAskedToStoreIn(Object target) {
        boolean isMap = target instanceof Map || target instanceof Map.Entry[] || target instanceof AtomicReference;
        return isMap
                ? library.size() < COMMAND_DEPTH
                        && isAskedForEffect()
                        && library.getLast().getDescriptor().endsWith(")V")
                : target instanceof Collection && isAskedForEffect();
    }

    /**
     * Whether a library is storing an object, and not counting, either in a map or in a way that was built for many
     * threads. Code that does so in answer to a question is filling a cache.
     */
    boolean isFillingCache(int kind, boolean isVolatile) {
        if (!isLibrary() || isCommanded()) {
            return false;
        }
        StackFrame entry = jdk.isEmpty() ? null : jdk.getLast();
        Class<?> used = entry == null ? Object.class : entry.getDeclaringClass();
        if (Trust.isCounter(used)) {
            return isBookkeeping();
        }
        boolean isContainer = Map.class.isAssignableFrom(used) || Collection.class.isAssignableFrom(used);
        if (isContainer
                ? entry != null && TALLIES.contains(entry.getMethodName()) && !inCache
                : (kind & Store.REFERENCE) == 0) {
            return false;
        }
        return (entry != null && Map.class.isAssignableFrom(used) && FILLS.contains(entry.getMethodName()))
                || isThreadSafe(kind, isVolatile);
    }

    /** Whether the program has passed a library something, a few calls above this write. */
    boolean isNearArguments() {
        return programLine != null
                && isLibrary()
                && library.size() <= EFFECT_DEPTH
                && !library.getLast().getDescriptor().startsWith("()");
    }

    /**
     * Whether the program's call, however far above, is named as a command. One that merely gives no answer, as when it
     * prints, counts unless the write was built for many threads.
     */
    boolean isAskedForChange(int kind, boolean isVolatile) {
        if (programLine == null || !isLibrary()) {
            return false;
        }
        StackFrame asked = library.getLast();
        return Trust.isCommand(asked.getMethodName()) || (givesNoAnswer(asked) && !isThreadSafe(kind, isVolatile));
    }

    private boolean isThreadSafe(int kind, boolean isVolatile) {
        Class<?> used = jdk.isEmpty() ? Object.class : jdk.getLast().getDeclaringClass();
        return isVolatile
                || (kind & Store.ATOMIC) != 0
                || used.getName().startsWith("java.util.concurrent.")
                || used == Hashtable.class
                || holdsLock();
    }

    /** A counter of references, versions or hits lies deep in a library, and is not asked for a number to hand out. */
    private boolean isBookkeeping() {
        boolean constructs = library.getLast().getMethodName().equals("<init>");
        return library.size() > (constructs ? 2 : 1)
                && !Trust.handsOutNumbers(library.getFirst().getMethodName());
    }

    /** The JVM knows who holds a monitor. For other locks, it has to do that the class has one. */
    private boolean holdsLock() {
        for (StackFrame frame : library.subList(0, Math.min(library.size(), COMMAND_DEPTH))) {
            for (Layout.Slot field : Layout.of(frame.getDeclaringClass()).declared()) {
                if (field.name().toLowerCase(Locale.ROOT).endsWith("lock") && field.isReference()) {
                    return true;
                }
            }
        }
        return Monitors.WALKER.walk(frames -> frames.takeWhile(
                        frame -> Layout.of(frame.getDeclaringClass()).author != Layout.Author.PROGRAM)
                .anyMatch(Writer::holdsMonitor));
    }

    private static boolean holdsMonitor(StackFrame frame) {
        try {
            return ((Object[]) Monitors.HELD.invoke(frame)).length > 0;
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The libraries' methods on the stack. */
    List<String> libraryMethods() {
        return library.stream().map(Writer::nameOf).toList();
    }

    /** Whether one of these methods makes the write itself, or is part of a cache that does. */
    boolean isStoringFor(Set<String> methods) {
        return (isLibrary() && methods.contains(nameOf(library.getFirst())))
                || library.stream()
                        .anyMatch(frame ->
                                Layout.of(frame.getDeclaringClass()).isCache && methods.contains(nameOf(frame)));
    }

    private static String nameOf(StackFrame frame) {
        return frame.getClassName() + "." + frame.getMethodName();
    }

    /** The program whose code this is, if any is on the stack. */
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
        return null;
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
