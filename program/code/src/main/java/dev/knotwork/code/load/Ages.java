package dev.knotwork.code.load;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.Step;
import dev.knotwork.code.hooks.Watch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The number by which a routine's name tells its {@link Step}. It is 0 for what callers ask for, and counts the released steps from one. */
final class Ages {
    /** In a name, this comes before the age, unless that is zero. */
    static final String AGE = Symbol.AGE;

    static final int CONTAINING = Integer.MAX_VALUE;

    static final int LASTING = -1;
    static final int COPYING = -2;
    static final int NOTE = -3;
    static final int SIBLING = Integer.MIN_VALUE;

    /** From each of these up, there is one for each of the {@code Identities.Former} identities. */
    static final int FORMER = SIBLING + 1;

    static final int FORMER_NOTES = FORMER + (1 << 20);
    static final int END_OF_FORMER = FORMER_NOTES + (1 << 20);

    /** From this age down, each series of drafts has one for each of these steps. */
    static final int DRAFTS = -4;

    private static final List<Step> DRAFT_STEPS = List.of(Step.DRAFTING, Step.DRAFT, Step.ADOPTING);

    private Ages() {}

    /** At zero it is that of an ordinary function. */
    static Step stepAt(int age) {
        return switch (age) {
            case 0 -> Step.ONLY;
            case LASTING -> Step.LASTING;
            case COPYING -> Step.COPYING;
            case NOTE -> Step.NOTE;
            case SIBLING -> Step.SIBLING;
            case CONTAINING -> Step.CONTAINING;
            default -> {
                if (age < END_OF_FORMER) {
                    yield age < FORMER_NOTES ? Step.FORMER : Step.NOTE;
                }
                yield age > 0 ? Step.RELEASED : DRAFT_STEPS.get((DRAFTS - age) % DRAFT_STEPS.size());
            }
        };
    }

    static int of(Step step) {
        return switch (step) {
            case ONLY, ENTRY -> 0;
            case LASTING -> LASTING;
            case COPYING -> COPYING;
            case NOTE -> NOTE;
            case SIBLING -> SIBLING;
            case RELEASED, FORMER, DRAFTING, DRAFT, ADOPTING, CONTAINING -> throw new IllegalArgumentException();
        };
    }

    static int ofDraft(Step step, int series) {
        return DRAFTS - series * DRAFT_STEPS.size() - DRAFT_STEPS.indexOf(step);
    }

    static int seriesAt(int age) {
        return (DRAFTS - age) / DRAFT_STEPS.size();
    }

    static String nameOf(Symbol method, int age, @Nullable Watch watch) {
        if (watch == null) {
            return age == 0 ? method.toString() : method + AGE + age;
        }
        return method + Symbol.WATCH + watch + (age == 0 ? "" : AGE + age);
    }
}
