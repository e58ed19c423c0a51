package dev.knotwork.code.inputs;

import dev.knotwork.KnotworkException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Keeps a program's passing faults from lasting, as a saved fallback value or as a class that stays broken. */
public final class Faults {
    /** How the JVM's message begins when a class is used whose initializer failed before. */
    private static final String BROKEN_CLASS = "Could not initialize class ";

    private static final Pattern BROKEN_JDK_CLASS = Pattern.compile(BROKEN_CLASS + "(java|javax|jdk|sun)\\..*");
    private static final Pattern EXHAUSTION = Pattern.compile("(OutOfMemory|StackOverflow)Error");
    private static final int MOST_CAUSES = 20;

    private static final Set<Faults> ALL = Collections.newSetFromMap(new WeakHashMap<>());

    private final Machine machine;
    private volatile boolean spoiled;

    /** Why an initializer last failed. The JVM's message to later users of the class leaves that out. */
    private volatile @Nullable String lastReason;

    Faults(Machine machine) {
        this.machine = machine;
        synchronized (ALL) {
            ALL.add(this);
        }
    }

    /** Whether one of the program's initializers has failed. The JVM never runs it again in the same class loader. */
    public boolean isSpoiled() {
        return spoiled;
    }

    /** Its static state may hold what no call may rest on. */
    void spoil() {
        spoiled = true;
    }

    /** Whether a class of the JDK is broken for want of memory or stack, which only a new JVM can mend. */
    public static boolean hasBrokenJdk(Throwable thrown) {
        return thrown instanceof NoClassDefFoundError
                && BROKEN_JDK_CLASS.matcher(String.valueOf(thrown.getMessage())).matches()
                && EXHAUSTION.matcher(String.valueOf(thrown.getCause())).find();
    }

    /** Whether a full heap is behind a failure, perhaps on another thread, or in a class's initializer some time ago. */
    public static boolean comesOfFullHeap(@Nullable Throwable thrown) {
        // A stream would need memory.
        Throwable cause = thrown;
        for (int depth = 0; cause != null && depth < MOST_CAUSES; depth++, cause = cause.getCause()) {
            if (cause instanceof OutOfMemoryError
                    || (cause instanceof ExceptionInInitializerError
                            && String.valueOf(cause.getMessage()).contains(OutOfMemoryError.class.getName()))) {
                return true;
            }
        }
        return false;
    }

    /** Libraries try optional classes and do without them. The authors' code gets no fallback, as it would be saved. */
    void initializerFailed(@Nullable Asker asker, @Nullable Object reason) {
        if (reason instanceof String text) {
            lastReason = text;
        }
        fail(asker, reason);
    }

    private void fail(@Nullable Asker asker, @Nullable Object reason) {
        spoiled = true;
        if (asker != null && asker.own()) {
            machine.call.mishap(new KnotworkException("A class initializer failed, " + asker.place() + ": " + reason));
        }
    }

    void classNotFound(Asker asker, @Nullable Object message) {
        if (message instanceof String text && text.startsWith(BROKEN_CLASS)) {
            String earlier = lastReason;
            fail(asker, earlier == null ? text : text + ". The last initializer to fail ended in: " + earlier);
        }
    }

    /** A pool's thread no longer shows whose task it ran. The error's trace may, and if not, every program is told. */
    static void exhausted(@Nullable Machine machine, VirtualMachineError error) {
        if (machine != null) {
            machine.call.mishap(error);
            return;
        }
        List<Machine> named = namedIn(error);
        (named.isEmpty() ? all() : named).forEach(each -> each.call.mishap(error));
    }

    /** A pool's task has ended in a passing fault, and nobody need ever ask its future. */
    static void taskFailed(Throwable fault) {
        Machine likely = Machine.of(Thread.currentThread().getContextClassLoader());
        List<Machine> named = namedIn(fault);
        (likely != null && named.contains(likely) ? List.of(likely) : named)
                .forEach(each -> each.call.mishap(PassingFaults.of(fault, "")));
    }

    private static List<Machine> namedIn(Throwable thrown) {
        return all().stream()
                .filter(each ->
                        Arrays.stream(thrown.getStackTrace()).anyMatch(frame -> each.isOwn(frame.getClassName())))
                .toList();
    }

    private static List<Machine> all() {
        synchronized (ALL) {
            return ALL.stream().map(faults -> faults.machine).toList();
        }
    }
}
