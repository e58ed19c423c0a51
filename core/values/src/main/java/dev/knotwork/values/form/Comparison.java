package dev.knotwork.values.form;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** What a walk and its branches share when their encoding is only compared, and so leaves out what getters have filled. */
final class Comparison {
    private final IdentityHashMap<Object, Map<LazyField, Boolean>> verdicts = new IdentityHashMap<>(0);
    private final Copies copies;

    /** Whether the walk is inside what a twin's getter made, where no original can come to harm. */
    private boolean isAmongCopies;

    Comparison(Values values) {
        copies = new Copies(values.current());
    }

    /** Whether the field holds just what its getter would give it now. */
    boolean isFill(LazyField field, Object owner, Object held, ObjectForm form, Encoder out) {
        Map<LazyField, Boolean> known = verdicts.computeIfAbsent(owner, _ -> new HashMap<>());
        Boolean verdict = known.putIfAbsent(field, false);
        if (verdict == null) {
            Object twin = isAmongCopies ? form.twin(owner, true) : copies.of(owner);
            verdict = twin != null && field.isComputedAgain(owner, twin, held, out, copies);
            known.put(field, verdict);
        }
        return verdict;
    }

    boolean amongCopies(BooleanSupplier walk) {
        boolean before = isAmongCopies;
        isAmongCopies = true;
        try {
            return walk.getAsBoolean();
        } finally {
            isAmongCopies = before;
        }
    }
}
