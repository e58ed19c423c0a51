package dev.knotwork.cli.node;

import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;

/** Acts on the signals that end a JVM before it begins to shut down, which is too early for a shutdown hook. */
final class StopSignals {
    /** A process that a signal has ended exits with this, plus the signal's number. */
    private static final int SIGNALLED = 128;

    private StopSignals() {}

    /** Has each such signal run the action and then exit. It uses reflection, since javac warns of {@code sun.misc}. */
    static void beforeShutdown(Runnable action) {
        try {
            Class<?> signalType = Class.forName("sun.misc.Signal");
            Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
            Method handle = signalType.getMethod("handle", signalType, handlerType);
            for (String name : List.of("TERM", "INT", "HUP")) {
                Object signal = signalType.getConstructor(String.class).newInstance(name);
                int status = SIGNALLED + (int) signalType.getMethod("getNumber").invoke(signal);
                Object handler = Proxy.newProxyInstance(
                        StopSignals.class.getClassLoader(), new Class<?>[] {handlerType}, (_, _, _) -> {
                            try {
                                action.run();
                            } finally {
                                System.exit(status);
                            }
                            return null;
                        });
                handle.invoke(null, signal, handler);
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Cannot handle signals", e);
        }
    }
}
