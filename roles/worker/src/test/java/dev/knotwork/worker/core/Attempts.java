package dev.knotwork.worker.core;

/** Attempts for the tests of other packages. */
public final class Attempts {
    private Attempts() {}

    public static Attempt ofTask() {
        return new TestWorker().parent();
    }
}
