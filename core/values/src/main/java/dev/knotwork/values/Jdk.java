package dev.knotwork.values;

/**
 * Names a JDK by its vendor and full version. Updates change what the JDK computes, and vendors put one change in
 * different updates, so a call runs only on its caller's JDK.
 */
public final class Jdk {
    /** This process's. */
    public static final String HERE = System.getProperty("java.vendor") + " " + Runtime.version();

    /** That of a caller whose calls an earlier release accepted. Any worker may run those. */
    public static final String UNKNOWN = "";

    private Jdk() {}

    /** Whether a worker with one JDK may run the calls of a caller with another. */
    public static boolean suits(String workers, String callers) {
        return workers.equals(callers) || callers.equals(UNKNOWN);
    }
}
