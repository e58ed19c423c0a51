package dev.knotwork.cli.node;

import dev.knotwork.KnotworkException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.IntConsumer;

/** Acts on signals. It uses reflection, since javac warns of {@code sun.misc}. */
final class Signals {
    /** A process that a signal has ended exits with this, plus the signal's number. */
    private static final int SIGNALLED = 128;

    private Signals() {}

    /** Has each signal that ends a JVM run the action first, which is too early for a shutdown hook. */
    static void beforeShutdown(Runnable action) {
        for (String name : List.of("TERM", "INT", "HUP")) {
            on(name, number -> {
                try {
                    action.run();
                } finally {
                    System.exit(SIGNALLED + number);
                }
            });
        }
    }

    /** @param action is given the signal's number, on a new thread each time */
    static void on(String name, IntConsumer action) {
        try {
            Class<?> signalType = Class.forName("sun.misc.Signal");
            Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
            Object signal = signalType.getConstructor(String.class).newInstance(name);
            int number = (int) signalType.getMethod("getNumber").invoke(signal);
            Object handler =
                    Proxy.newProxyInstance(Signals.class.getClassLoader(), new Class<?>[] {handlerType}, (_, _, _) -> {
                        action.accept(number);
                        return null;
                    });
            signalType.getMethod("handle", signalType, handlerType).invoke(null, signal, handler);
        } catch (InvocationTargetException e) {
            throw new KnotworkException(
                    "The JVM does not let this node handle SIG" + name + ". Take -Xrs out of its options.", e);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Cannot handle signals", e);
        }
    }
}
