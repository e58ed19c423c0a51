package dev.knotwork.values.form;

import dev.knotwork.values.fields.ScratchFields;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What a walk and its branches share when their encoding is only compared, and so leaves out what getters have filled. */
final class Comparison {
    private final IdentityHashMap<Object, Map<LazyField, Boolean>> verdicts = new IdentityHashMap<>(0);
    private final Copies copies;

    /** Whether the walk is inside what a twin's getter made, where no original can come to harm. */
    private boolean isAmongCopies;

    /** Whether it holds the fields whose changes are listed as harmless, such as a memoized supplier's. */
    boolean keepsNotes;

    /** Whether it holds a library's {@link ScratchFields}, which reflection can read although no code names their getters. */
    boolean keepsScratch;

    /** Whether it leaves every lazy field out, with no check. */
    boolean skipsLazy;

    Comparison(Values values) {
        copies = new Copies(values.current());
    }

    /** Whether the field holds just what its getter would give it now. */
    boolean isFill(LazyField field, Object owner, Object held, ObjectForm form, Encoder out) {
        Map<LazyField, Boolean> known = verdicts.computeIfAbsent(owner, _ -> new HashMap<>());
        Boolean verdict = known.putIfAbsent(field, false);
        if (verdict == null) {
            Object twin = isAmongCopies ? form.twin(owner, true) : copyOf(owner, form);
            verdict = twin != null && field.isComputedAgain(owner, twin, held, out, copies);
            known.put(field, verdict);
        }
        return verdict;
    }

    /** If what its getters have filled cannot be copied, the copy does without. */
    private @Nullable Object copyOf(Object owner, ObjectForm form) {
        Object copy = copies.of(owner);
        if (copy != null) {
            return copy;
        }
        Object bare = form.twin(owner, true);
        form.layout.lazyFields().forEach(lazy -> lazy.member.set(bare, lazy.member.zero()));
        return copies.of(bare);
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
