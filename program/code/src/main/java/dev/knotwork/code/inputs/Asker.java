package dev.knotwork.code.inputs;

import dev.knotwork.code.settings.Stamps;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.guard.runtime.Trust;
import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The code of a program that has led the JDK to an input, as the stack shows it.
 *
 * @param jdk the JDK's frames, from the input down to the program's
 * @param frame the program's nearest frame
 * @param own whether the program's authors wrote that, and not a third party
 * @param inLogger whether a logger asks for itself. What it reads ends up in the log, and in no result.
 * @param isListed whether a listed class asks, with none of the authors' other code in between
 * @param inInitializer whether it works for a class initializer of the same party
 * @param ownFrame the authors' nearest frame, which is the line to show them
 */
record Asker(
        Machine machine,
        List<StackFrame> jdk,
        StackFrame frame,
        boolean own,
        boolean inLogger,
        boolean isListed,
        boolean inInitializer,
        @Nullable StackFrame ownFrame) {
    private static final StackWalker STACK =
            StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES));

    /** A name only has to contain one, since fat jars move libraries under a prefix. */
    private static final List<String> LOGGERS = List.of(
            "ch.qos.logback.",
            "org.slf4j.",
            "org.apache.logging.",
            "org.apache.log4j.",
            "org.apache.commons.logging.",
            "org.jboss.logging.",
            "org.tinylog.",
            "com.google.common.flogger.",
            "java.util.logging.",
            "jdk.internal.logger.");

    private static final String WOVEN_HOOKS = "dev.knotwork.code.hooks.Hooks";

    static final String TURN_CHECK = "dev.knotwork.code.hooks.TurnCheck";

    private static final List<String> REFLECTION =
            List.of("java.lang.invoke.", "java.lang.reflect.", "jdk.internal.reflect.");

    /** Returns null if the JDK asks for one of its own initializers, or Knotwork asks for itself. */
    static @Nullable Asker find() {
        return STACK.walk(Asker::among);
    }

    private static @Nullable Asker among(Stream<StackFrame> stack) {
        Iterator<StackFrame> frames = stack.dropWhile(Asker::isHandler).iterator();
        List<StackFrame> jdk = new ArrayList<>();
        while (frames.hasNext()) {
            StackFrame frame = frames.next();
            Class<?> type = frame.getDeclaringClass();
            if (type.getNestHost() == Settings.class) {
                continue; // The program is looking into one of the views that it was given.
            }
            Machine machine = Machine.of(type.getClassLoader());
            if (machine != null) {
                return in(machine, jdk, frame, frames);
            }
            if (type.getModule().isNamed()
                    ? isInitializer(frame)
                    : type.getClassLoader() == Asker.class.getClassLoader()) {
                return null;
            }
            jdk.add(frame);
        }
        return null;
    }

    private static Asker in(Machine machine, List<StackFrame> jdk, StackFrame nearest, Iterator<StackFrame> rest) {
        boolean own = machine.isOwn(nearest.getClassName());
        boolean inLogger = jdk.stream().anyMatch(Asker::isLogger);
        boolean isListed = false;
        boolean hasPassedOwn = false;
        boolean inInitializer = false;
        StackFrame ownFrame = null;
        for (StackFrame frame = nearest; frame != null && !inLogger; frame = rest.hasNext() ? rest.next() : null) {
            boolean isOwn = machine.isOwn(frame.getClassName());
            if (isOwn && ownFrame == null && !frame.getDeclaringClass().isHidden() && !isNative(machine, frame)) {
                ownFrame = frame;
            }
            isListed |= !hasPassedOwn && machine.isListed(frame.getClassName());
            hasPassedOwn |= isOwn;
            inLogger = !hasPassedOwn && isLogger(frame);
            inInitializer |= isInitializer(frame) && (own || (!isOwn && ownFrame == null));
        }
        return new Asker(machine, jdk, nearest, own, inLogger, isListed, inInitializer, ownFrame);
    }

    /** That includes the body which {@link NativeMethods} has given to such a method. */
    private static boolean isNative(Machine machine, StackFrame frame) {
        return frame.isNativeMethod() || (frame.getLineNumber() < 0 && machine.isNative(frame));
    }

    /** The same asker, where a logger's classes work for it and not for a log. */
    Asker outsideLogger() {
        return Objects.requireNonNullElse(STACK.walk(frames -> among(frames.filter(each -> !isLogger(each)))), this);
    }

    Party party() {
        if (isExempt()) {
            return inLogger ? Party.LOGGER : Party.LISTED;
        }
        if (Scope.initializing() != null) {
            return Party.INITIALIZER;
        }
        if (machine.call.inputs() == null) {
            return Party.THREAD;
        }
        return machine.call.acceptsFirstAnswer() ? Party.DOOR : Party.FUNCTION;
    }

    /** Whether nothing that it finds outside changes an answer. */
    boolean isExempt() {
        return inLogger || isListed;
    }

    /** Whether the program itself made the call, with only such classes of the JDK and reflection in between. */
    boolean isDirect(Predicate<String> classes) {
        return jdk.stream()
                .map(StackFrame::getClassName)
                .allMatch(name -> classes.test(name) || REFLECTION.stream().anyMatch(name::startsWith));
    }

    /** Whether the JDK is at work for it in a class whose name begins with one of these. */
    boolean isThrough(List<String> names) {
        return jdk.stream().anyMatch(each -> names.stream().anyMatch(each.getClassName()::startsWith));
    }

    /** Whether {@link Trust} permits this to a library's method that is at work, with none of the authors' code in between. */
    boolean isTrustedWith(Use use) {
        List<Trust.Outside> kinds = switch (use) {
            case FILE_READ -> List.of(Trust.Outside.FILE_READ, Trust.Outside.UNPACKER);
            case MACHINE -> List.of(Trust.Outside.MACHINE, Trust.Outside.UNPACKER);
            case NATIVE_CODE -> List.of(Trust.Outside.NATIVE_CODE, Trust.Outside.UNPACKER);
            case FILE_CHANGE, TEMPORARY_FILE, PROCESS -> List.of(Trust.Outside.UNPACKER);
            case NETWORK, PIPE, CLOCK, CHANCE -> List.of();
        };
        return !own
                && !kinds.isEmpty()
                && STACK.walk(frames -> frames.takeWhile(each -> !machine.isOwn(each.getClassName()))
                        .anyMatch(each -> kinds.stream()
                                .anyMatch(kind -> Trust.lists(kind, each.getClassName(), each.getMethodName()))));
    }

    /** Whether it works for a class initializer of any party. */
    boolean inAnyInitializer() {
        Scope scope = Scope.current();
        return inInitializer || (scope != null && scope.kind() == Scope.Kind.INITIALIZER);
    }

    /** The name of the JDK's method that the program has called. */
    String jdkMethod() {
        return jdk.reversed().stream()
                .filter(each -> REFLECTION.stream().noneMatch(each.getClassName()::startsWith))
                .map(StackFrame::getMethodName)
                .findFirst()
                .orElse("");
    }

    /** Where it is, as in {@code "at Model.rate(Model.java:12)"}. */
    String place() {
        StackFrame shown = ownFrame == null ? frame : ownFrame;
        return "at " + shown.toStackTraceElement() + (own || shown == frame ? "" : ", through " + frame.getClassName());
    }

    /** The top-level class that asks, as {@code META-INF/knotwork/caches} would list it. */
    String className() {
        return frame.getDeclaringClass().getNestHost().getName().replaceFirst("\\$\\d.*", "");
    }

    /** Whether a library asks, and is at work in a class whose name contains one of these. */
    boolean isWithin(List<String> names) {
        return STACK.walk(frames -> frames.map(StackFrame::getClassName)
                .takeWhile(name -> !machine.isOwn(name))
                .anyMatch(name -> names.stream().anyMatch(name::contains)));
    }

    /** The name and descriptor of the library's method that the authors' code has called. */
    String libraryMethod() {
        return STACK.walk(frames -> frames.takeWhile(each -> !machine.isOwn(each.getClassName()))
                .filter(each ->
                        machine.equals(Machine.of(each.getDeclaringClass().getClassLoader())))
                .map(each -> each.getMethodName() + each.getDescriptor())
                .reduce("", (_, outer) -> outer));
    }

    private static boolean isHandler(StackFrame frame) {
        String name = frame.getClassName();
        return name.startsWith(Asker.class.getPackageName())
                || name.startsWith(Stamps.class.getPackageName())
                || name.startsWith(InputHandler.HOOKS.getName())
                || name.equals(TURN_CHECK)
                || (name.equals(WOVEN_HOOKS) && frame.getMethodName().equals("caught"));
    }

    private static boolean isInitializer(StackFrame frame) {
        return frame.getMethodName().equals("<clinit>");
    }

    static boolean isLogger(StackFrame frame) {
        return isLogger(frame.getClassName());
    }

    static boolean isLogger(String className) {
        return LOGGERS.stream().anyMatch(className::contains);
    }
}
