package dev.knotwork.values.form;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.reflect.Method;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A field that one getter fills at its first call.
 *
 * <p>It looks like a cache, but need not be one. The getter may hand out a list that its callers then fill, or draw a
 * random number, or have summed an array that has since changed. So the getter is run again, on a twin of the object
 * whose field is empty. If that gives the same value, the field tells nothing and is written as empty. Otherwise it is
 * state. A library's getter is trusted without that, if what it made is immutable.
 */
final class LazyField {
    final Member member;
    private final Method getter;
    private final boolean trusted;
    private final @Nullable Object empty;

    /** The immutable objects that have passed, and so need not be computed again each time that they are encoded. */
    private final Cache<Object, Boolean> passed =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    LazyField(Member member, String getter, boolean trusted) {
        this.member = member;
        this.getter = RawObjects.reflect(() -> member.field.getDeclaringClass().getDeclaredMethod(getter));
        this.getter.setAccessible(true);
        this.trusted = trusted;
        this.empty = member.zero();
    }

    /** Whether a caller might change what the getter gives it. */
    boolean mayHoldState() {
        Class<?> type = member.field.getType();
        return !type.isPrimitive() && !Forms.isLeaf(type);
    }

    /** What to write for the field. */
    @Nullable
    Object state(Object owner, ObjectForm form, Encoder out) {
        Object held = member.get(owner);
        if (held == null || (empty != null && empty.equals(held))) {
            return held;
        }
        if (trusted ? Immutability.isFixed(held, out.values.forms) : passed.getIfPresent(owner) != null) {
            return empty;
        }
        if (!isComputedAgain(owner, form.twin(owner), held, out)) {
            return held;
        }
        if (Immutability.isFixed(owner, out.values.forms) && Immutability.isFixed(held, out.values.forms)) {
            passed.put(owner, true);
        }
        return empty;
    }

    private boolean isComputedAgain(Object owner, Object twin, Object held, Encoder out) {
        member.set(twin, empty);
        try {
            Object returned = RawObjects.call(getter, twin);
            Object again = member.get(twin);
            return (returned == again || (getter.getReturnType().isPrimitive() && Objects.equals(returned, again)))
                    && out.areAlike(held, owner, again, twin);
        } catch (RuntimeException _) {
            return false;
        }
    }
}
