package dev.knotwork.code.inputs;

import dev.knotwork.guard.inputs.Source;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.guard.runtime.Inputs;
import java.io.InputStream;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Takes the patched JDK's reports on a worker, and passes each to the machine of the program that caused it. */
public final class InputHandler implements Inputs.Handler {
    static final Class<?> HOOKS = Inputs.class;

    /** The answer that lets the JDK do what it always does. */
    static final Object PROCEED = Inputs.class;

    private static boolean installed;

    private final Source[] sources = Source.values();

    /** The threads that are in the middle of a report. Handling one uses the JDK, which may report again. */
    private final Set<Thread> busy = ConcurrentHashMap.newKeySet();

    private InputHandler() {}

    /** From now on the programs that have a {@link Machine} see their users' environments, and not this JVM's. */
    static synchronized void install() {
        if (!installed && Guard.isInstalled()) {
            installed = true;
            InputHandler handler = new InputHandler();
            // Loading a class can cause a report, so those that come before the check for that are loaded now.
            handler.report(Source.CHARSET.ordinal(), null, null);
            handler.traversing(Source.CHARSET);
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
            Inputs.install(handler);
        }
    }

    @Override
    public boolean traversing(Object key) {
        Class<?> type = EnumKeys.enumIn(key);
        Machine machine =
                type == null ? null : Machine.of(Thread.currentThread().getContextClassLoader());
        return type != null && machine != null && machine.call.traversing(type);
    }

    @Override
    public @Nullable Object report(int ordinal, @Nullable Object first, @Nullable Object second) {
        Source source = sources[ordinal];
        Thread thread = Thread.currentThread();
        // A virtual thread serves one program, which saves a walk of the stack. A pool's thread may serve any.
        Machine likely = thread.isVirtual() ? Machine.of(thread.getContextClassLoader()) : null;
        if (source == Source.CAUGHT) {
            Faults.caughtByJdk(likely, first);
            return PROCEED;
        }
        Object known = likely == null ? null : likely.defaults.known(source, first);
        if (known != null) {
            return known;
        }
        if (likely != null && source.isField()) {
            return likely.registries.field(source, first, second != null);
        }
        if ((likely != null && source == Source.PROVIDER_ORDER && likely.registries.isOrderChecked)
                || !busy.add(thread)) {
            return PROCEED;
        }
        try {
            Asker asker = Asker.find();
            if (asker != null) {
                return asker.machine().answer(asker, source, first, second);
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
