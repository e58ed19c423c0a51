package dev.knotwork.code.hooks;

import dev.knotwork.code.branch.ItemScope;
import dev.knotwork.values.Pinned;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MutableCallSite;

/**
 * The check that is woven into a program's loops and recursions, by which a worker stops a call that nobody wants.
 *
 * <p>The JIT takes a call site's target for a constant, so while checks are off, compiled code contains nothing of
 * them. Turning them on discards that code, even in the middle of a loop. The target is only compared, and never
 * called: a call would be as free in optimized code, but makes a tight loop ten times slower until it is optimized.
 */
public final class StopCheck implements WovenCheck {
    private static final MethodHandle OFF = MethodHandles.constant(boolean.class, false);
    private static final MethodHandle ON = MethodHandles.constant(boolean.class, true);
    private static final MutableCallSite SITE = new MutableCallSite(OFF);

    private static volatile Runnable action = () -> {};

    private static boolean isEnabled;
    private static int trials;

    private StopCheck() {}

    /** Sets what a check does while checks are on. It throws an {@code Error} to stop its thread's call. */
    public static void onCheck(Runnable check) {
        action = check;
    }

    /** Turns the checks on or off for a worker's calls. */
    public static void enable(boolean on) {
        Pinned.run(StopCheck.class, () -> {
            isEnabled = on;
            needed(0);
        });
    }

    /** Changes how many trials have withdrawn items that still run, or time limits have passed. */
    static void needed(int change) {
        Pinned.run(StopCheck.class, () -> {
            trials += change;
            MethodHandle target = isEnabled || trials > 0 ? ON : OFF;
            if (SITE.getTarget() != target) {
                SITE.setTarget(target);
            }
        });
    }

    /** Woven code calls this. */
    public static void check() {
        if (SITE.getTarget() != OFF) {
            ItemScope.stopIfWithdrawn();
            TimeLimit.stopIfPast();
            action.run();
        }
    }
}
