package dev.knotwork.code.inputs;

import dev.knotwork.guard.runtime.TableHooks;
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

    /** The JDK's collections, streams and printing. Its other classes, such as those of files and dates, have tables of their own. */
    private static final Pattern FOR_CALLER = Pattern.compile("java\\.util\\.stream\\..*"
            + "|java\\.util\\.(concurrent\\.)?\\w*(Map|Set|List|Collections?|Queue|Deque|[iI]terators?|Hashtable|Vector)"
            + "|java\\.util\\.(Objects|Arrays|Optional|Formatter|concurrent\\.(ForkJoinTask|CountedCompleter))"
            + "|java\\.lang\\.(\\w*String\\w*|Iterable)|java\\.io\\.Print(Stream|Writer)|java\\.text\\.MessageFormat");

    private static final ClassValue<Boolean> WORKS_FOR_CALLER = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return type == TableHooks.class
                    || FOR_CALLER.matcher(type.getNestHost().getName()).matches();
        }
    };

    /** Null if the order cannot show, or if Knotwork or the JDK goes through a table for itself. */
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
            } else if (!WORKS_FOR_CALLER.get(frame.getDeclaringClass())
                    || frame.getMethodName().equals("<clinit>")) {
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
