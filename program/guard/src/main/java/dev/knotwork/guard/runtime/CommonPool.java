package dev.knotwork.guard.runtime;

import java.lang.reflect.Method;
import java.util.concurrent.ForkJoinPool;

/** Sizes the common pool by its property as that is at the program's own first use, since Knotwork's came before {@code main}. */
public final class CommonPool {
    /** The private method of the pool that sets its size, even if a property has. */
    private static final String RESIZE = "getAndSetParallelism";

    private static final String PROPERTY = "java.util.concurrent.ForkJoinPool.common.parallelism";
    private static final int LARGEST = 0x7fff;

    /** The JDK cuts a parallel stream into this many parts for each thread of the pool. */
    public static final int PARTS_PER_THREAD = 4;

    /** What was asked for at the launch and at the first possible use, and the size for good. Each is 0 until then. */
    private static volatile int atLaunch;

    private static volatile int perhapsUsed;
    private static volatile int settled;

    private CommonPool() {}

    /** The size that the program would get now. Asking a patched pool would build it. */
    public static int size() {
        return settledSize() != 0
                ? settledSize()
                : Math.clamp(Integer.getInteger(PROPERTY, Runtime.getRuntime().availableProcessors() - 1), 1, LARGEST);
    }

    /** The same, or 0 for as long as the property decides. */
    public static int settledSize() {
        return Guard.isInstalled() ? settled : ForkJoinPool.getCommonPoolParallelism();
    }

    /** The patched JDK calls it when any pool has been given a size. Streams are cut by the size at the first of them. */
    @SuppressWarnings("ReferenceEquality")
    public static void resized(Object pool, int size) {
        if (atLaunch == 0 || pool != ForkJoinPool.commonPool() || size == size()) {
            return;
        }
        if (perhapsUsed != 0) {
            throw LateSettings.refusal(
                    "The program has resized the common pool after a @Knot call, a map or a use of the pool. For parallel streams the JDK reads it only once, and may have done so there. Set its size at the start of main.");
        }
        perhapsUsed = size;
        settled = size;
    }

    static void beforeMain() {
        atLaunch = asked();
    }

    static void mayBeUsed() {
        if (settled == 0) {
            int now = asked();
            if (perhapsUsed == 0) {
                perhapsUsed = now;
            } else if (perhapsUsed != now) {
                throw LateSettings.tooLate(PROPERTY, "");
            }
        }
    }

    /** What the property asks for, or -1 if nothing. */
    private static int asked() {
        Integer size = Integer.getInteger(PROPERTY);
        return size == null ? -1 : Math.clamp(size, 1, LARGEST);
    }

    /** The patched JDK calls it before any pool tells its size, or takes work from outside. */
    @SuppressWarnings("ReferenceEquality")
    public static void beforeUsing(ForkJoinPool pool) throws ReflectiveOperationException {
        if (atLaunch == 0 || settled != 0 || pool != ForkJoinPool.commonPool() || ProgramLoaders.ofCaller() == null) {
            return;
        }
        mayBeUsed();
        if (asked() != atLaunch) {
            Method resize = ForkJoinPool.class.getDeclaredMethod(RESIZE, int.class);
            resize.setAccessible(true);
            resize.invoke(pool, size());
        }
        if (!LateSettings.isTrial()) {
            settled = size();
        }
    }

    /** Into how many parts a parallel stream is cut, given the number that the JDK has kept since Knotwork's first. */
    public static int streamParts(int kept) throws ReflectiveOperationException {
        beforeUsing(ForkJoinPool.commonPool());
        return perhapsUsed == 0 || perhapsUsed == atLaunch ? kept : size() * PARTS_PER_THREAD;
    }
}
