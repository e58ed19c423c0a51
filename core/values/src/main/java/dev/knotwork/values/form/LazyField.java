package dev.knotwork.values.form;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.fields.Repeatability;
import dev.knotwork.values.program.ProgramStatics.Print;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A field that one getter fills at its first call.
 *
 * <p>It looks like a cache, but need not be one. The getter may hand out a list that its callers then fill, or draw a
 * random number, or have summed an array that has since changed. So the getter is run again, on a twin of the object
 * whose field is empty, and the field is state unless that gives the same value.
 *
 * <p>Even then it is left out of a copy only if neither the object nor that value can change, since the copy might fill
 * it otherwise later. A comparison leaves it out in any case, so that a function may fill it.
 */
final class LazyField {
    final Member member;
    final Method getter;
    private final @Nullable Object empty;
    private final boolean repeatable;

    /** Whether the released encoding leaves an immutable value out with no check. */
    private final boolean trusted;

    /** The immutable objects that have passed, and so need not be computed again each time that they are encoded. */
    private final Cache<Object, Boolean> passed =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    LazyField(Member member, String getter, boolean trusted) {
        this.member = member;
        this.getter = RawObjects.reflect(() -> member.field.getDeclaringClass().getDeclaredMethod(getter));
        this.getter.setAccessible(true);
        this.trusted = trusted;
        this.empty = member.zero();
        this.repeatable = isHashCode() || Repeatability.keepsToItsObjects(this.getter);
    }

    static Form.Filling fillingOf(List<LazyField> fields, Values values) {
        if (fields.isEmpty()) {
            return Form.Filling.NONE;
        }
        return fields.stream().allMatch(lazy -> values.statics.fillerOf(lazy.member.field) != null)
                ? Form.Filling.AT_ONCE
                : Form.Filling.IN_PLACE;
    }

    /** Whether a caller might change what the getter gives it. */
    boolean mayHoldState() {
        Class<?> type = member.field.getType();
        return !type.isPrimitive() && !Forms.isLeaf(type);
    }

    /** Whether filling it may be a change, even in an object that is otherwise immutable. */
    boolean mayBecomeState() {
        return mayHoldState() || !repeatable;
    }

    boolean isEmptyIn(Object owner) {
        return Objects.equals(member.get(owner), empty);
    }

    /** Whether it is filled, with what the getter gives in a copy of its owner. */
    boolean holdsWhatItGivesIn(Object owner, Object copy, Values values) {
        Object held = member.get(owner);
        return repeatable
                && held != null
                && !held.equals(empty)
                && isComputedAgain(owner, copy, held, SideWalks.forCopies(values), new Copies(values));
    }

    /** Whether the getter gives one copy what it would give an earlier one, if it can fill that at all. */
    boolean givesAlike(Object now, Object earlier, Values values) {
        return repeatable
                ? (refill(now) && holdsWhatItGivesIn(now, earlier, values))
                        || !canFill(earlier)
                        || wrapsSamePart(now, earlier, values)
                        || UnfilledFields.areAlike(values, now, earlier)
                : UnfilledFields.areAlike(values, now, earlier);
    }

    /** A wrapper of a final field shows each later change, whenever it was made. */
    private boolean wrapsSamePart(Object now, Object earlier, Values values) {
        List<Object> path = pathToPart(now, values);
        return !path.isEmpty() && path.equals(pathToPart(earlier, values));
    }

    /** The classes of the wrappers that the getter gives, and then the final field that they wrap. Empty for any other value. */
    private List<Object> pathToPart(Object copy, Values values) {
        Object inner = refill(copy) ? member.get(copy) : null;
        member.set(copy, empty);
        ObjectForm form = (ObjectForm) values.forms.bind(copy.getClass()).form();
        List<Object> path = new ArrayList<>();
        while (inner != null && Views.kindOf(inner.getClass()) == Views.Kind.WHOLE) {
            path.add(inner.getClass());
            inner = Views.backing(inner);
            for (Member part : form.layout.state) {
                if (inner != null && Modifier.isFinal(part.field.getModifiers()) && part.get(copy) == inner) {
                    path.add(part);
                    return path;
                }
            }
        }
        return List.of();
    }

    private boolean canFill(Object copy) {
        boolean can = refill(copy);
        member.set(copy, empty);
        return can;
    }

    private boolean refill(Object copy) {
        member.set(copy, empty);
        try {
            var _ = RawObjects.call(getter, copy);
            return !isEmptyIn(copy);
        } catch (RuntimeException _) {
            return false;
        }
    }

    boolean isHashCode() {
        return getter.getName().equals("hashCode");
    }

    /** What to write for the field. */
    @Nullable
    Object state(Object owner, Encoder out) {
        Object held = member.get(owner);
        if (held == null || (empty != null && empty.equals(held))) {
            return held;
        }
        if ((out.comparison != null && out.comparison.skipsLazy)
                || passed.getIfPresent(owner) != null
                || (trusted && Immutability.isFixed(held, out.values.forms))) {
            return empty;
        }
        Values values = out.values.current();
        ObjectForm form = (ObjectForm) values.forms.bind(owner.getClass()).form();
        boolean settled = repeatable
                && form.layout.fixed
                && Immutability.isShareable(held, values.forms)
                && form.isUnchanging(owner);
        if (settled || isHashCode()) {
            boolean same = isComputedAgain(owner, form.twin(owner, true), held, out, new Copies(values));
            if (same && settled) {
                passed.put(owner, true);
            }
            return same ? empty : held;
        }
        if (!repeatable && out.isPortable()) {
            return empty; // Each JVM fills its own constants, and this getter must not be run again in main.
        }
        Comparison comparison = out.values.isReleased() ? out.comparisonOfFills() : out.comparison;
        return comparison != null && comparison.isFill(this, owner, held, form, out) ? empty : held;
    }

    /** What a {@link ConstantDigest} holds of the field. */
    @Nullable
    Object stateInConstant(Object owner, ObjectForm form, Encoder out) {
        Object held = member.get(owner);
        Values values = out.values;
        if (held == null || (empty != null && empty.equals(held)) || form.contents.isView(held, owner, out)) {
            return empty;
        }
        if (repeatable) {
            return state(owner, out);
        }
        if (form.isLibrary() ? Immutability.isUnchanging(held, values) : !isUsedByFunctions(values)) {
            return empty;
        }
        // In main the getter may have effects. On a worker it can have none, and earlier calls decide if it has run.
        boolean isFill = values.statics.isWorker()
                && values.statics.fillerOf(member.field) != null
                && Objects.requireNonNull(out.comparison).isFill(this, owner, held, form, out);
        return isFill ? empty : held;
    }

    boolean mayBeFilledBy(Method function, Values values) {
        return values.statics.mayCall(function, getter);
    }

    boolean mayBeFilledByAny(Values values) {
        return isUsedByFunctions(values) || values.program.isLibrary(getter.getDeclaringClass());
    }

    /** If not, the write barrier refuses a function that fills it there. */
    boolean canBeFilledInConstant(Values values) {
        return values.statics.fillerOf(member.field) != null;
    }

    boolean isUsedByFunctions(Values values) {
        return values.program.isCalledByFunctions(getter.getName());
    }

    /** The value of a constant's field, which the sender had filled. It is empty if the getter fails here. */
    @Nullable
    Object filledIn(Object owner, ObjectForm form, Values values) {
        if (!Objects.equals(member.get(owner), empty)) {
            return member.get(owner);
        }
        Object filled = values.statics.fillerOf(member.field) != null ? owner : form.twin(owner, true);
        try {
            var _ = RawObjects.call(getter, filled);
        } catch (RuntimeException _) {
            return empty;
        }
        return member.get(filled);
    }

    /** What to write for a field that is state, although a function may fill it. */
    @Nullable
    Object stateUnlessFilled(Object owner, ObjectForm form, Encoder out) {
        Object held = member.get(owner);
        if (held != null && out.comparison != null && out.comparison.skipsLazy && UnfilledFields.isFill(this, owner)) {
            return null;
        }
        return held != null
                        && out.comparison != null
                        && (repeatable || !out.isPortable())
                        && out.comparison.isFill(this, owner, held, form, out)
                ? null
                : held;
    }

    /** @param copies has made the twin, or nothing */
    boolean isComputedAgain(Object owner, Object twin, Object held, Encoder out, Copies copies) {
        Object before = member.get(twin);
        member.set(twin, empty);
        try {
            Object returned = RawObjects.call(getter, twin);
            Object again = member.get(twin);
            return (returned == again
                            || getter.getReturnType() == void.class
                            || (getter.getReturnType().isPrimitive() && Objects.equals(returned, again)))
                    && areAlike(out, held, owner, again, twin, copies);
        } catch (RuntimeException _) {
            return false;
        } finally {
            member.set(twin, before);
        }
    }

    /** A value that cannot be passed, such as a {@code Pattern}, is compared as static state is. */
    private static boolean areAlike(
            Encoder out, Object held, Object owner, @Nullable Object again, Object twin, Copies copies) {
        try {
            return SideWalks.areAlike(out, held, owner, again, twin, copies);
        } catch (Refusal _) {
            Print print = out.values.statics.fingerprintOf(held);
            return print != null
                    && !print.hasMemos()
                    && again != null
                    && print.equals(out.values.statics.fingerprintOf(again));
        }
    }
}
