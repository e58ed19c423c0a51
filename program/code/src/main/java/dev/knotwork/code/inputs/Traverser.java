package dev.knotwork.code.inputs;

import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.util.Iterator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The program's code that goes through a table. It is far quicker to find than an {@link Asker}.
 *
 * @param entry the method of the JDK that it has called, such as {@code java.util.HashMap.forEach}
 */
record Traverser(StackFrame frame, String entry) {
    private static final StackWalker STACK = StackWalker.getInstance(Option.RETAIN_CLASS_REFERENCE);

    private static final Pattern IGNORES_ORDER = Pattern.compile(
            "java\\.util\\.((Tree|Enum|concurrent\\.ConcurrentSkipList)(Map|Set)\\.(<init>|putAll|addAll|copyOf)"
                    + "|(Map|Set)\\.copyOf|.*\\.(equals|hashCode|contains|containsAll|disjoint))");

    private static final Pattern COPIES = Pattern.compile("java\\.util\\.Hash(Map|Set)\\.<init>");

    /** Null if the order cannot show, or if Knotwork or an initializer of the JDK goes through the table for itself. */
    static @Nullable Traverser find() {
        Traverser found = STACK.walk(Traverser::among);
        return found == null || IGNORES_ORDER.matcher(found.entry).matches() ? null : found;
    }

    private static @Nullable Traverser among(Stream<StackFrame> stack) {
        String entry = "";
        Iterator<StackFrame> frames = stack.dropWhile(frame -> !isJdks(frame)).iterator();
        while (frames.hasNext()) {
            StackFrame frame = frames.next();
            if (!isJdks(frame)) {
                return Machine.of(frame.getDeclaringClass().getClassLoader()) == null
                        ? null
                        : new Traverser(frame, entry);
            } else if (frame.getMethodName().equals("<clinit>")) {
                break;
            }
            entry = frame.getClassName() + "." + frame.getMethodName();
        }
        return null;
    }

    private static boolean isJdks(StackFrame frame) {
        return frame.getDeclaringClass().getModule().isNamed();
    }

    /** Whether it only fills another hash table. */
    boolean copies() {
        return COPIES.matcher(entry).matches();
    }

    String place() {
        return "at " + frame.toStackTraceElement();
    }
}
