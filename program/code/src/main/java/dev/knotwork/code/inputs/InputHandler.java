package dev.knotwork.code.inputs;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.code.library.CodeCache;
import dev.knotwork.guard.inputs.Source;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.guard.runtime.Inputs;
import dev.knotwork.guard.runtime.JarConnections;
import dev.knotwork.guard.runtime.Readings;
import dev.knotwork.guard.runtime.Scope;
import java.io.File;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** Takes the patched JDK's reports on a worker, and passes each to the machine of the program that caused it. */
public final class InputHandler implements Inputs.Handler {
    static final Class<?> HOOKS = Inputs.class;

    /** The answer that lets the JDK do what it always does. */
    static final Object PROCEED = Inputs.class;

    @GuardedBy("InputHandler.class")
    private static boolean installed;

    private final Source[] sources = Source.values();

    /** The names of programs' jars begin with this. */
    private final String cache = CodeCache.shared().root().toString();

    /** The threads that are in the middle of a report. Handling one uses the JDK, which may report again. */
    private final Set<Thread> busyVirtual = ConcurrentHashMap.newKeySet();

    /**
     * The same for platform threads, which must share no monitor with virtual ones. A slot that waited for one could be next
     * after the very thread that it has yet to queue. See journal/where-the-nights-time-goes.md.
     */
    private final Set<Thread> busyPlatform = ConcurrentHashMap.newKeySet();

    private InputHandler() {}

    /** From now on the programs that have a {@link Machine} see their users' environments, and not this JVM's. */
    static synchronized void install() {
        if (!installed && Guard.isInstalled()) {
            installed = true;
            InputHandler handler = new InputHandler();
            // Loading a class can cause a report, so those that come before the check for that are loaded now.
            handler.report(Source.CHARSET.ordinal(), null, null);
            handler.report(Source.TIMED_WAIT.ordinal(), true, null);
            handler.report(Source.OUTSIDE.ordinal(), null, null);
            System.setIn(new InputStream() {
                @Override
                public int read() {
                    handler.report(Source.STANDARD_INPUT.ordinal(), null, null);
                    return -1;
                }

                @Override
                public int read(byte[] into, int offset, int length) {
                    return length == 0 ? 0 : read();
                }
            });
            JarConnections.shareOnlyUnder(CodeCache.shared().root(), CodeCache.JARS);
            Inputs.install(handler);
            Readings.install(new Clocks());
            TableListener.install();
        }
    }

    /** One of a program's handlers has caught this. Only a worker takes notice. */
    public static void caught(Throwable thrown) {
        var _ = Inputs.report(Source.CAUGHT.ordinal(), thrown, null);
    }

    /** A program may read the name that it has given to a thread which it has made. */
    private static boolean isGivenName(@Nullable Object thread, @Nullable Object name) {
        return !Thread.currentThread().equals(thread) && !RunningCall.THREAD_NAME.equals(name);
    }

    @Override
    public @Nullable Object report(int ordinal, @Nullable Object first, @Nullable Object second) {
        Source source = sources[ordinal];
        if (source == Source.IO_ERROR) {
            return PROCEED; // Only a submitted main's guard needs it.
        }
        // This comes first, and loads no class, since loading one looks into jars.
        if (first instanceof ZipFile jar
                && (!jar.getName().startsWith(cache)
                        || jar.getClass().getClassLoader() == getClass().getClassLoader())) {
            return PROCEED;
        }
        if (source == Source.READ_FILE
                && first instanceof File jar
                && jar.getPath().startsWith(cache)) {
            return PROCEED; // The program's own jar is checked only if it has to be opened.
        }
        if (source == Source.NATIVE_CALL
                && first instanceof Class<?> type
                && Machine.of(type.getClassLoader()) == null) {
            return PROCEED;
        }
        Thread thread = Thread.currentThread();
        // A virtual thread serves one program, which saves a walk of the stack. A pool's thread may serve any.
        Machine likely = thread.isVirtual() ? Machine.of(thread.getContextClassLoader()) : null;
        if (source == Source.PARK) {
            if (likely != null && likely.call.mustStop() && Asker.find() != null) {
                likely.call.stop();
            }
            return PROCEED;
        }
        if (source == Source.CAUGHT && first instanceof VirtualMachineError error) {
            Faults.exhausted(likely, error);
            return PROCEED;
        }
        // A pricer is called millions of times, and a look at the stack costs more than such a call.
        if (source == Source.NATIVE_CALL && likely != null && first instanceof String owner && likely.isListed(owner)) {
            return PROCEED;
        }
        if (source == Source.OUTSIDE && !OutsideUse.mayBeNews(likely)) {
            return PROCEED;
        }
        // The JDK's own timers ask at each task, and a program may parse millions of dates.
        if ((source == Source.TIMER && Machine.of(thread.getContextClassLoader()) == null)
                || (source == Source.CENTURY && likely != null && likely.followsYear)) {
            return PROCEED;
        }
        if (source == Source.FUTURE_EXPIRES) {
            PassingFaults.expiring(Objects.requireNonNull(first));
            return PROCEED;
        }
        Throwable fault = source == Source.CAUGHT ? PassingFaults.in(first) : null;
        if (source == Source.CAUGHT ? fault == null : source == Source.TIMED_WAIT && !PassingFaults.hasRunOut(first)) {
            return PROCEED;
        }
        if (((source == Source.POOL_PARALLELISM || source == Source.SET_PARALLELISM)
                        && !ForkJoinPool.commonPool().equals(first))
                || (source == Source.WORKING_FOLDER
                        && (first instanceof Path path
                                ? path.isAbsolute()
                                : first instanceof File file && file.isAbsolute()))
                || (source == Source.THREAD_NAME && isGivenName(first, second))) {
            return PROCEED;
        }
        Object known = likely == null ? null : likely.defaults.known(source, first);
        if (known != null) {
            return known;
        }
        if (likely != null && source.isField()) {
            return likely.registries.field(source, first, second != null);
        }
        Set<Thread> busy = thread.isVirtual() ? busyVirtual : busyPlatform;
        if ((likely != null && source == Source.PROVIDER_ORDER && likely.registries.isOrderChecked)
                || !busy.add(thread)) {
            return PROCEED;
        }
        try {
            Asker asker = Asker.find();
            if (asker != null) {
                return asker.machine().answer(asker, source, fault == null ? first : fault, second);
            }
            if (fault != null && Scope.current() == null) {
                Faults.taskFailed(fault);
            }
            if (likely != null && source == Source.NULL_MESSAGE) {
                likely.nullMessages.reading(first); // It is being saved as a call's outcome.
            }
            if (likely != null && source == Source.FAILED_INITIALIZER) {
                likely.faults.initializerFailed(null, first);
            }
            return PROCEED;
        } finally {
            busy.remove(thread);
        }
    }
}
