package dev.knotwork.client;

/** Notes that an exception has ended this JVM's {@code main}, which Java tells no shutdown hook, and passes it on. */
public final class MainFailure implements Thread.UncaughtExceptionHandler {
    private static volatile boolean hasHappened;

    private final Thread.UncaughtExceptionHandler next;

    private MainFailure(Thread.UncaughtExceptionHandler next) {
        this.next = next;
    }

    /** It does nothing on any other thread. */
    public static void watch() {
        Thread thread = Thread.currentThread();
        Thread.UncaughtExceptionHandler handler = thread.getUncaughtExceptionHandler();
        if (thread.getName().equals("main") && !(handler instanceof MainFailure)) {
            thread.setUncaughtExceptionHandler(new MainFailure(handler));
        }
    }

    public static boolean hasHappened() {
        return hasHappened;
    }

    private static void note() {
        hasHappened = true;
    }

    @Override
    public void uncaughtException(Thread thread, Throwable thrown) {
        note();
        next.uncaughtException(thread, thrown);
    }
}
