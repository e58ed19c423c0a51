package dev.knotwork.code.hooks;

import dev.knotwork.code.inputs.OutsideUse;
import dev.knotwork.code.inputs.TurnRule;
import dev.knotwork.guard.inputs.Source;
import dev.knotwork.guard.runtime.Effects;
import dev.knotwork.guard.runtime.Inputs;

/** The check that is woven in before what a lambda may do only in its turn, and could not be stopped in the middle of. */
public final class TurnCheck implements WovenCheck {
    private TurnCheck() {}

    /** Comes before a call of native code or of a database. */
    public static void leaving() {
        Effects.before();
        OutsideUse.report();
        TurnRule.beforeUnseenCode();
    }

    /** Begins the body that a worker gives to a native method of the class with this binary name. */
    public static void callingNative(String owner) {
        leaving();
        var _ = Inputs.report(Source.NATIVE_CALL.ordinal(), owner, null);
    }
}
