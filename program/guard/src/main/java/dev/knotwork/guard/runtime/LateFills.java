package dev.knotwork.guard.runtime;

import java.util.Map;

/**
 * A call fills a static memoized supplier or cache only on its worker. If {@code main} fills its own later, from static state
 * that it has changed meanwhile, it gets another value than plain Java would have kept.
 */
final class LateFills {
    private LateFills() {}

    /** Comes before a library stores to a listed field of a shared object. */
    static void beforeStore(Object owner) {
        StaticState program = StaticState.ofMain();
        ValueRules rules = program == null ? null : program.valueRules;
        if (program != null && rules != null && program.isMainWriting() && Scope.asRuntime(() -> rules.isMemo(owner))) {
            beforeFilling(owner, program);
        }
    }

    static void beforeFilling(Object memo, StaticState program) {
        Map<String, String> changed = Scope.asRuntime(program::changedUnderCalls);
        ValueRules rules = program.valueRules;
        if (changed.isEmpty() || rules == null) {
            return;
        }
        for (String holder : Scope.asRuntime(() -> program.fieldsHolding(memo))) {
            if (program.isOwn.test(holder.substring(0, holder.lastIndexOf('.')))
                    && (program.passedMemos.contains(holder)
                            || Scope.asRuntime(() -> program.isReadByCalls.test(holder)))) {
                throw rules.errorInMain(
                        Wording.ofLateFill(holder, changed.entrySet().iterator().next(), Writer.find()));
            }
        }
    }
}
