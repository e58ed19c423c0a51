package dev.knotwork.values.check;

import dev.knotwork.KnotworkException;
import dev.knotwork.Ref;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.form.Form;
import dev.knotwork.values.form.Forms;
import dev.knotwork.values.form.ObjectClasses;
import dev.knotwork.values.form.RefPlaces;
import dev.knotwork.values.form.Values;
import java.nio.charset.Charset;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Refuses {@code ==} between equal values whose identity does not travel. One may be a copy of the other, and two may have
 * become one, so the answer need not be plain Java's. It runs none of the program's code.
 */
public final class EqualValues {
    /** What the code around a comparison shows. */
    public enum Site {
        PLAIN,
        /** One operand has just been read from a static field. */
        WITH_CONSTANT,
        /** It is all that an {@code equals} does with a field or two variables, and so no shortcut. */
        DECISIVE
    }

    private record Pair(Object one, Object other) {}

    private static final ClassValue<Boolean> HAS_EQUALS = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            try {
                return ObjectClasses.ownerOfEquals(type) != Object.class;
            } catch (LinkageError _) {
                return false; // A method names a class that is missing, so it can have no copy.
            }
        }
    };

    private EqualValues() {}

    /** The error for code that is about to compare two objects of one class, or null if all is well. */
    @SuppressWarnings("ReferenceEquality") // That is the comparison in question.
    public static @Nullable KnotworkException refusalOf(Object one, Object other, Site site, Values values) {
        // No copy is ever the very object that a static field holds.
        if ((site == Site.WITH_CONSTANT && one == other)
                || !mayMislead(one, other, values.forms)
                || (site != Site.DECISIVE && isInEquals())) {
            return null;
        }
        StackWalker.StackFrame line = StackWalker.getInstance()
                .walk(frames -> frames.skip(1)
                        .filter(frame -> !frame.getClassName().startsWith("dev.knotwork.code."))
                        .findFirst())
                .orElseThrow();
        return new KnotworkException("Your code compares two equal values of "
                + one.getClass().getTypeName()
                + " by == or != at " + line.toStackTraceElement() + ". Calls copy such values and share equal ones, so"
                + " the answer could differ from plain Java's. Compare them by equals, or by an index or an id.");
    }

    /** There {@code ==} is only a shortcut. */
    private static boolean isInEquals() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("equals")));
    }

    private static boolean mayMislead(Object one, Object other, Forms forms) {
        Form form = HAS_EQUALS.get(one.getClass()) ? forms.formIfAny(one.getClass()) : null;
        if (form == null || form.nature == Form.Nature.MUTABLE) {
            return false;
        }
        if (form.nature == Form.Nature.LEAF) {
            return !(one instanceof Ref) && one.equals(other) && !isSettledLeaf(one, other, forms);
        }
        try {
            return areAlike(one, other, forms)
                    && !RefPlaces.hasIdentity(one, forms)
                    && !form.isConstant(one)
                    && !form.isConstant(other);
        } catch (Refusal _) {
            return false; // It holds what can have no copy.
        }
    }

    /** Whether their copies compare as they do. */
    @SuppressWarnings("ReferenceEquality") // That is the comparison in question.
    private static boolean isSettledLeaf(Object one, Object other, Forms forms) {
        return switch (one) {
            case String text ->
                forms.isCompared(String.class)
                        ? Forms.isInterned(text) || Forms.isInterned((String) other)
                        : one == other && Forms.isInterned(text);
            case Boolean _, Byte _, Charset _ -> one == other;
            case Character letter -> one == other && letter <= Byte.MAX_VALUE;
            case Short _, Integer _, Long _ -> {
                long number = ((Number) one).longValue();
                yield one == other && number == (byte) number;
            }
            default -> false;
        };
    }

    /** Whether one could be a copy of the other. */
    @SuppressWarnings("ReferenceEquality") // A part that has an identity keeps it.
    private static boolean areAlike(Object one, Object other, Forms forms) {
        Deque<Pair> open = new ArrayDeque<>(2);
        Map<Object, Object> seen = null;
        for (Pair next = new Pair(one, other); next != null; next = open.poll()) {
            Form form = forms.bind(next.one.getClass()).form();
            @Nullable Object[] ones = form.parts(next.one);
            @Nullable Object[] others = form.parts(next.other);
            if (ones.length != others.length) {
                return false;
            }
            for (int i = 0; i < ones.length; i++) {
                Object part = ones[i];
                Object otherPart = others[i];
                if (part == otherPart) {
                    continue;
                }
                if (part == null || otherPart == null || part.getClass() != otherPart.getClass()) {
                    return false;
                }
                Form.Nature nature = forms.bind(part.getClass()).form().nature;
                if (nature == Form.Nature.FIXED) {
                    seen = seen == null ? new IdentityHashMap<>() : seen;
                    if (seen.put(part, otherPart) != otherPart) {
                        open.add(new Pair(part, otherPart));
                    }
                } else if (nature == Form.Nature.MUTABLE || !(part instanceof Ref || part.equals(otherPart))) {
                    return false;
                }
            }
        }
        return true;
    }
}
