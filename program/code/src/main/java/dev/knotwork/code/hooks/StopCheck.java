package dev.knotwork.code.hooks;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.MutableCallSite;

/**
 * The check that is woven into a program's loops and recursions, by which a worker stops a call that nobody wants.
 *
 * <p>The JIT takes a call site's target for a constant, so while checks are off, compiled code contains nothing of
 * them. Turning them on discards that code, even in the middle of a loop.
 */
public final class StopCheck {
    private static final MethodHandle NOTHING = MethodHandles.empty(MethodType.methodType(void.class));
    private static final MutableCallSite SITE = new MutableCallSite(NOTHING);
    private static final MethodHandle INVOKER = SITE.dynamicInvoker();

    private static MethodHandle action = NOTHING;

    private StopCheck() {}

    /** Sets what a check does while checks are on. It throws an {@code Error} to stop its thread's call. */
    public static synchronized void onCheck(Runnable check) {
        try {
            action = MethodHandles.publicLookup()
                    .findVirtual(Runnable.class, "run", NOTHING.type())
                    .bindTo(check);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Runnable has no such method", e);
        }
    }

    public static synchronized void enable(boolean on) {
        MethodHandle target = on ? action : NOTHING;
        if (SITE.getTarget() != target) {
            SITE.setTarget(target);
        }
    }

    /** Woven code calls this. */
    public static void check() throws Throwable {
        INVOKER.invokeExact();
    }
}
