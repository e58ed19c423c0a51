package dev.knotwork.guard.runtime;

import org.jspecify.annotations.Nullable;

/** The write barrier, as the rest of Knotwork sees it. */
public final class Guard {
    private Guard() {}

    /** Whether this JVM runs on the patched JDK. If not, nothing is checked. */
    public static boolean isInstalled() {
        return Vm.isPatched();
    }

    /**
     * Marks all that an object reaches as shared for good, so that no function can change it.
     *
     * @param what how errors name it, such as "the content of a Ref"
     */
    public static void share(@Nullable Object root, String what) {}
}
