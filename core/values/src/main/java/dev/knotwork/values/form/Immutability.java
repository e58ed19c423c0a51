package dev.knotwork.values.form;

import dev.knotwork.Ref;
import dev.knotwork.values.content.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tells whether anything in a value can change. It settles for "it may" where the value is very large or deep. */
public final class Immutability {
    private static final int MAX_LOOKS = 8 << 20;
    private static final int MAX_DEPTH = 100;

    private final Forms forms;
    private final boolean identityMatters;
    private @Nullable List<Object> vouchedFor;
    private @Nullable List<Object> lazy;
    private @Nullable List<Ref<?>> refs;
    private int looks = MAX_LOOKS;

    private Immutability(Forms forms, boolean identityMatters) {
        this.forms = forms;
        this.identityMatters = identityMatters;
    }

    /** Whether callers may share one copy: nothing in it can change, or is compared by identity. */
    static boolean isShareable(@Nullable Object value, Forms forms) {
        return new Immutability(forms, true).holds(value);
    }

    /**
     * Like {@link #isShareable}, but it also takes a library's word that one of its classes is immutable. The arrays in
     * such objects are put under the write barrier, so that a caller who gets at one anyway is refused. So are objects
     * with lazy fields, so that the worker knows which calls have filled one.
     */
    public static boolean share(@Nullable Object value, Values values) {
        Immutability look = new Immutability(values.forms, true);
        List<Object> guarded = new ArrayList<>(0);
        look.vouchedFor = guarded;
        look.lazy = guarded;
        return look.holds(value) && guarded.stream().allMatch(values.store::protect);
    }

    /** Like {@link #share}, but it only asks, and protects nothing. */
    public static boolean isImmutable(@Nullable Object value, Values values) {
        Immutability look = new Immutability(values.forms, true);
        look.vouchedFor = new ArrayList<>(0);
        return look.holds(value);
    }

    /** Whether it has lately been encoded or decoded, and was found then to be immutable. This takes no walk. */
    public static boolean isKnownImmutable(Object value, Values values) {
        return values.pieces.of(value) != null;
    }

    /** Whether the program may still change the content, since it has made this {@code Ref} and has not passed it. */
    public static boolean isUnpassed(Ref<?> ref) {
        return RefReceipt.of(ref) == null;
    }

    static boolean isFixed(@Nullable Object value, Forms forms) {
        return new Immutability(forms, false).holds(value);
    }

    /** Like {@link #isFixed}, but it also takes a library's word. */
    static boolean isUnchanging(@Nullable Object value, Values values) {
        Immutability look = new Immutability(values.forms, false);
        look.vouchedFor = new ArrayList<>(0);
        return look.holds(value);
    }

    /** The {@code Ref}s in a value that {@link #isFixed}, or null if it is not. */
    static @Nullable List<Ref<?>> refsInFixed(@Nullable Object value, Forms forms) {
        Immutability look = new Immutability(forms, false);
        List<Ref<?>> refs = new ArrayList<>(0);
        look.refs = refs;
        return look.holds(value) ? refs : null;
    }

    private static boolean isNumbers(@Nullable Object part) {
        Class<?> element = part == null ? Object.class : part.getClass();
        while (element.isArray()) {
            element = element.componentType();
        }
        return element.isPrimitive();
    }

    private boolean holds(@Nullable Object value) {
        try {
            return holds(value, 0);
        } catch (Refusal _) {
            return false;
        }
    }

    private boolean holds(@Nullable Object value, int depth) {
        if (value == null) {
            return true;
        }
        Form form = forms.bind(value.getClass()).form();
        if (refs != null && value instanceof Ref<?> ref) {
            refs.add(ref);
        }
        Object trait = forms.isReleased() ? null : form.traitOf(value);
        if (trait != null && (depth > MAX_DEPTH || !holds(trait, depth + 1))) {
            return false;
        }
        if (form.nature == Form.Nature.LEAF || (identityMatters && form.isConstant(value))) {
            return true;
        }
        // The owner of a view can still change what it views, but nobody else has what a copy views.
        if (form instanceof ViewForm && !identityMatters) {
            return false;
        }
        boolean fixed = identityMatters
                ? form.nature == Form.Nature.FIXED && !form.equalsOnlyItself(value)
                : form.hasFixedFields();
        if (!fixed || depth > MAX_DEPTH || looks-- < 0) {
            return false;
        }
        if (lazy != null && form.filling() != Form.Filling.NONE) {
            if (form.filling() == Form.Filling.IN_PLACE) {
                return false;
            }
            lazy.add(value);
        }
        for (Object part : form.parts(value)) {
            if (vouchedFor != null && isNumbers(part) && form.isDeclaredImmutable()) {
                vouchedFor.add(Objects.requireNonNull(part));
            } else if (!holds(part, depth + 1)) {
                return false;
            }
        }
        return true;
    }
}
