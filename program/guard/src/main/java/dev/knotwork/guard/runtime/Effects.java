package dev.knotwork.guard.runtime;

import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Changes that are not writes to the heap, such as writing a file, or handing work to another thread, which could change
 * anything. A lambda that runs ahead of its turn must stop before these too. {@code jdk.EffectsPatch} lists the places.
 */
public final class Effects {
    /** What the {@link Guard#listen listener} is given in place of an object. */
    public static final Object ANY = new Object();

    private Effects() {}

    public static void before() {
        Guard.tell(ANY);
    }

    public static void beforeOpening(Set<?> options) {
        if (options.contains(StandardOpenOption.WRITE) || options.contains(StandardOpenOption.APPEND)) {
            before();
        }
    }

    /** An open file keeps its position outside the heap, so even a read changes it. */
    public static void beforeUsing(Object file) {
        if (Loan.isLent(file)) {
            Guard.beforeWrite(file);
        }
    }

    /** Whether the effect under way is the program's, and not Knotwork's, a logger's or the JVM's. It walks the stack. */
    public static boolean isPrograms() {
        return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .walk(Effects::isPrograms);
    }

    private static boolean isPrograms(Stream<StackWalker.StackFrame> frames) {
        boolean pastTheHook = false;
        for (Iterator<StackWalker.StackFrame> each = frames.iterator(); each.hasNext(); ) {
            StackWalker.StackFrame frame = each.next();
            Class<?> type = frame.getDeclaringClass();
            Layout layout = Layout.of(type);
            if (!pastTheHook) {
                pastTheHook = type == Effects.class && frame.getMethodName().equals("before");
            } else if (layout.author != Layout.Author.JDK) {
                return layout.author != Layout.Author.KNOTWORK && !Trust.isLogging(type);
            } else if (Trust.isLogging(type)
                    || frame.getMethodName().equals("<clinit>")
                    || (type.getName().equals("java.lang.VirtualThread")
                            && !frame.getMethodName().equals("start"))) {
                return false;
            }
        }
        return false;
    }
}
