package dev.knotwork.guard.runtime;

import java.io.FileWriter;
import java.io.PrintStream;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes that the write barrier cannot see: those outside the heap, those to objects that are never marked, and work
 * for another thread, which could change anything. A lambda that runs ahead of its turn must stop before these too.
 * {@code jdk.EffectsPatch} and {@code jdk.NativesPatch} say where they are.
 */
public final class Effects {
    /** What the {@link Guard#listen listener} is given in place of an object. */
    public static final Object ANY = new Object();

    private static volatile @Nullable List<PrintStream> ordered;

    private static volatile @Nullable Runnable onHandingOver;

    private Effects() {}

    /** The action runs on a program's thread that is about to give work to another. */
    public static void onHandingOver(Runnable action) {
        onHandingOver = action;
    }

    /** Names the streams that hold back what is printed early. Any other is an effect. */
    public static void printsInOrder(PrintStream out, PrintStream err) {
        ordered = List.of(out, err);
    }

    public static void before() {
        if (Marks.isStarted()) {
            Guard.tell(ANY);
        }
    }

    /** Another thread is about to be given work. */
    public static void beforeHandingOver() {
        before();
        Scope scope = Marks.isStarted() ? Scope.current() : null;
        while (scope != null && scope.kind() == Scope.Kind.INITIALIZER) {
            scope = scope.outer();
        }
        if (scope != null) {
            scope.hasUsedThreads = true;
            Runnable action = onHandingOver;
            if (action != null && !Scope.isRuntime()) {
                action.run();
            }
        }
    }

    /** Makes each call of a foreign function an effect, and a report of that source to {@link Inputs}. */
    public static MethodHandle reporting(MethodHandle downcall, int source) throws ReflectiveOperationException {
        MethodHandle hook = MethodHandles.lookup()
                .findStatic(Effects.class, "beforeForeign", MethodType.methodType(void.class, int.class));
        return MethodHandles.foldArguments(downcall, MethodHandles.insertArguments(hook, 0, source));
    }

    static void beforeForeign(int source) {
        before();
        var _ = Inputs.report(source, null, null);
    }

    public static void beforeOpening(Set<?> options) {
        if (options.contains(StandardOpenOption.WRITE) || options.contains(StandardOpenOption.APPEND)) {
            before();
        }
    }

    /** An object whose state is hidden from the barrier has been made, so its maker may use it. */
    public static void made(Object object) {
        Scope trial = trial();
        if (trial != null) {
            trial.noteMade(object);
        }
    }

    /** Such an object is about to change, as an open file does when it is read. */
    public static void beforeUsing(Object object) {
        Scope trial = trial();
        if (trial != null && !trial.hasMade(object)) {
            before();
        }
    }

    public static void beforePrinting(Object stream) {
        List<PrintStream> held = ordered;
        if (held != null && stream != held.get(0) && stream != held.get(1)) {
            Scope trial = trial();
            if (trial == null || !trial.hasMade(stream)) {
                before();
            }
        }
    }

    public static void beforeWriting(Object writer) {
        if (Marks.isStarted() && writer instanceof FileWriter) {
            before();
        }
    }

    /** The program's own locks are changes, since a stopped lambda could leave one held. A library gives its own back. */
    public static void beforeLocking() {
        if (trial() != null && walker().walk(Effects::isProgramsLock)) {
            before();
        }
    }

    private static @Nullable Scope trial() {
        Scope scope = Marks.isStarted() ? Scope.current() : null;
        return scope != null && scope.kind() == Scope.Kind.TRIAL ? scope : null;
    }

    private static StackWalker walker() {
        return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);
    }

    private static boolean isProgramsLock(Stream<StackWalker.StackFrame> frames) {
        return frames.map(StackWalker.StackFrame::getDeclaringClass)
                .filter(type -> type != Effects.class
                        && !type.getPackageName().equals("java.util.concurrent.locks")
                        && !isHook(type))
                .findFirst()
                .filter(type -> Layout.of(type).author == Layout.Author.PROGRAM)
                .isPresent();
    }

    /** Such a class stands in for a method that the program called. */
    private static boolean isHook(Class<?> type) {
        return type.getPackageName().equals("dev.knotwork.code.hooks");
    }

    /** Whether the effect under way is the program's, and not Knotwork's or the JVM's. It walks the stack. */
    public static boolean isPrograms() {
        return walker().walk(Effects::isPrograms);
    }

    private static boolean isPrograms(Stream<StackWalker.StackFrame> frames) {
        boolean pastTheHook = false;
        for (Iterator<StackWalker.StackFrame> each = frames.iterator(); each.hasNext(); ) {
            StackWalker.StackFrame frame = each.next();
            Class<?> type = frame.getDeclaringClass();
            Layout layout = Layout.of(type);
            if (!pastTheHook) {
                pastTheHook = type == Effects.class && frame.getMethodName().startsWith("before");
            } else if (layout.author != Layout.Author.JDK && !isHook(type)) {
                return layout.author != Layout.Author.KNOTWORK;
            } else if (frame.getMethodName().equals("<clinit>")
                    || ClassLoader.class.isAssignableFrom(type)
                    || (type.getName().equals("java.lang.VirtualThread")
                            && !frame.getMethodName().matches("start|interrupt"))) {
                return false;
            }
        }
        return false;
    }
}
