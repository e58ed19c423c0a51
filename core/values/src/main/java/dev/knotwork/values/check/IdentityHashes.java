package dev.knotwork.values.check;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.form.Depth;
import dev.knotwork.values.form.Forms;
import dev.knotwork.values.form.Member;
import dev.knotwork.values.form.StoredHashes;
import dev.knotwork.values.form.Values;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the identity hash codes that a function's own code takes. Each copy of an object has another, and no check of a value can
 * tell that a number in it was made from one.
 */
public final class IdentityHashes {
    /** In place of a number of levels: the code asks for the identity hash code, and not for the object's own. */
    public static final int BY_IDENTITY = -1;

    /** For code that hashes the elements of arrays at any depth. */
    public static final int DEEPLY = 2;

    /** What these take stays in a hash table, a log, or an object that {@link StoredHashes} checks. */
    private static final Set<String> EXEMPT = Set.of("hashCode", "toString", "doHash");

    private IdentityHashes() {}

    public static boolean isExempt(String method) {
        return EXEMPT.contains(method);
    }

    /**
     * The error for code that is about to hash an object, or null if all is well.
     *
     * @param levels how many levels of arrays it hashes by their elements
     */
    public static @Nullable KnotworkException refusalOf(Object hashed, int levels, Values values) {
        Object culprit = levels == BY_IDENTITY
                ? hashed
                : Forms.isLeaf(hashed.getClass()) ? null : culpritIn(hashed, levels, values);
        if (culprit == null || isTakenForExempt()) {
            return null;
        }
        return new KnotworkException("A function uses the identity hash code of a "
                + culprit.getClass().getTypeName()
                + " or of one of its parts. Each copy of the object has another, so a number that is made"
                + " from it would not fit elsewhere. Give that class a hashCode and use it, or hash a name or an id");
    }

    /** Whether this thread is in a method that may take any hash code. */
    public static boolean isTakenForExempt() {
        return StackWalker.getInstance().walk(frames -> frames.anyMatch(frame -> isExempt(frame.getMethodName())));
    }

    private static @Nullable Object culpritIn(Object hashed, int levels, Values values) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>(2));
        Deque<Object> open = new ArrayDeque<>(List.of(hashed));
        while (!open.isEmpty()) {
            Object next = open.remove();
            if (next.getClass().isArray() && levels != DEEPLY && (levels == 0 || next != hashed)) {
                return next;
            }
            Collection<?> parts = switch (next) {
                case Object[] array -> Arrays.asList(array);
                case Optional<?> optional -> optional.stream().toList();
                case List<?> list when Member.isJdk(list.getClass()) -> list;
                case Set<?> set when Member.isJdk(set.getClass()) -> set;
                case Map<?, ?> map when Member.isJdk(map.getClass()) -> map.entrySet();
                case Map.Entry<?, ?> entry -> Arrays.asList(entry.getKey(), entry.getValue());
                default -> null;
            };
            if (parts != null) {
                for (Object part : parts) {
                    if (part != null && !Forms.isLeaf(part.getClass()) && seen.add(part)) {
                        open.add(part);
                    }
                }
            } else if (!next.getClass().isArray() && !(next instanceof Class) && copyHashesOtherwise(next, values)) {
                return next;
            }
        }
        return null;
    }

    private static boolean copyHashesOtherwise(Object object, Values values) {
        try {
            return Depth.walk(() -> StoredHashes.copyHashesOtherwise(object, values.forms));
        } catch (Refusal _) {
            return false; // It can have no copy.
        }
    }
}
