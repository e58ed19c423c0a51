package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the immutable parts of one value that encode alike, so that its encoding does not show which of them are one
 * object. Parts are compared by their outlines, in which each part of their own is only a number, so each is walked once.
 */
final class EqualParts {
    private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();
    private final Map<Key, Integer> byOutline = new HashMap<>();
    private final List<Object> firsts = new ArrayList<>();

    /** Whether the encoding has referred back to a part in place of one like it, or of itself. */
    boolean hasRepeats;

    /** The first part that was seen to be like this one. */
    Object firstLike(Object part, Forms.Binding binding, Encoder out) {
        return firsts.get(numberOf(part, binding, out));
    }

    /** Parts that are alike have one number. */
    int numberOf(Object part, Forms.Binding binding, Encoder out) {
        int own = firsts.size();
        Integer known = numbers.putIfAbsent(part, own);
        if (known != null) {
            return known;
        }
        firsts.add(part); // In a cycle, it stands for itself meanwhile.
        Integer first = hasIdentity(binding) && !Identities.isMerged(out, binding)
                ? null
                : byOutline.putIfAbsent(Branches.outlineOf(out, part), own);
        if (first == null) {
            return own;
        }
        numbers.put(part, first);
        return first;
    }

    private static boolean hasIdentity(Forms.Binding binding) {
        Form form = binding.form();
        return form.nature == Form.Nature.MUTABLE || form instanceof LambdaForm || binding.view() != Views.Kind.NONE;
    }
}
