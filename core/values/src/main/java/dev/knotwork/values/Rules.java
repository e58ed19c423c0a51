package dev.knotwork.values;

/** The rules by which a call gets its key and its result. They have a number apart from the formats' level. */
public final class Rules {
    /**
     * A release raises this if it fixes a bug that may have saved a wrong result, or changes how a program is packed or a key
     * is made. All but first answers are then computed again, and a run keeps to the workers that have its client's edition.
     */
    private static final int EDITION = 3;

    /** The first that shared a cluster with others. Its platform is just its JDK, which keeps messages short until there are two. */
    private static final int UNNAMED_EDITION = 2;

    private static final String SEPARATOR = " with Knotwork's rules ";

    private Rules() {}

    public static int edition() {
        return EDITION;
    }

    /** What a worker must share with a caller to run its calls: this process's {@link Jdk}, and its edition. */
    public static String platform() {
        return platform(Jdk.HERE, EDITION);
    }

    public static String platform(String jdk, int edition) {
        return edition == UNNAMED_EDITION ? jdk : jdk + SEPARATOR + edition;
    }

    public static String jdkOf(String platform) {
        return platform.split(SEPARATOR, 2)[0];
    }
}
