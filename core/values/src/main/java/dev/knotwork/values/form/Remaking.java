package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.fields.Repeatability;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a library's {@code writeReplace} and {@code readResolve} make an object's copy.
 *
 * <p>Serialization is allowed to lose state, so in general they do not. They are used where they are shown to give back
 * the very same object, which is then one that the library keeps in a registry. They are also used for Guava's immutable
 * collections, Strata's values and Joda's immutable beans, which are known to lose nothing.
 */
final class Remaking {
    /** Their order is part of the format. */
    enum Way {
        BY_FIELDS,
        /** Its transient fields are written as empty, and {@code readResolve} is called on the copy. */
        RESOLVED,
        /** The same with all its fields, for one that can change. The receiver's own must be in the same state. */
        LOOKED_UP,
        /** What {@code writeReplace} gave is written, and {@code readResolve} is called on the copy of that. */
        REPLACED
    }

    private final ObjectForm form;
    private final Values values;
    private final @Nullable Method replacer;
    private final @Nullable Method resolver;
    private final boolean derives;
    private final boolean looksUp;
    private final boolean isGuavas;
    private final boolean mayBeReplaced;

    /** Whether the hook is known to change nothing, and so may be given the object itself. */
    private final boolean onlyReads;

    Remaking(ObjectForm form, Values values) {
        this.form = form;
        this.values = values;
        replacer = form.isLibrary() ? SerialHooks.inherited(form.type, "writeReplace") : null;
        resolver = form.isLibrary() ? SerialHooks.inherited(form.type, "readResolve") : null;
        derives = form.isLibrary() && derivesTransients(form.type);
        isGuavas = replacer != null
                && !GuavaForms.mayBeSorted(form.type)
                && FieldLayout.hierarchy(form.type).stream()
                        .anyMatch(owner -> owner.getName().startsWith("com.google.common.collect.Immutable"));
        mayBeReplaced = replacer != null && (isGuavas || SerialHooks.mayBeResolved(replacer, values));
        onlyReads = replacer != null && mayBeRegistered() && onlyReads(replacer, values);
        looksUp = resolver != null && !derives && mayLookUp(resolver, values);
    }

    private static boolean mayLookUp(Method resolver, Values values) {
        return values.program
                .findings()
                .holds(
                        resolver.getDeclaringClass(),
                        "looks up " + resolver,
                        files -> Repeatability.mayLookUp(resolver, files));
    }

    private static boolean onlyReads(Method replacer, Values values) {
        return values.program
                .findings()
                .holds(
                        replacer.getDeclaringClass(),
                        "only reads " + replacer,
                        files -> Repeatability.onlyReads(replacer, files));
    }

    /** Whether it is a Joda bean that promises never to change. */
    static boolean isImmutableBean(Class<?> type) {
        return Arrays.stream(type.getInterfaces())
                .anyMatch(each -> each.getName().equals("org.joda.beans.ImmutableBean"));
    }

    /** Whether a library's class is known to work out all its transient fields in {@code readResolve}. */
    static boolean derivesTransients(Class<?> type) {
        return (isImmutableBean(type) || type.getName().startsWith("com.opengamma.strata."))
                && SerialHooks.inherited(type, "readResolve") != null;
    }

    /** Whether every object of the class is written by its fields. */
    boolean hasNoHooks() {
        return replacer == null && resolver == null;
    }

    /** Whether the object is never written by its fields. */
    boolean isGuavas() {
        return isGuavas;
    }

    /** Whether it is a Guava cache with no entries, whose serial form keeps its settings. Nobody may ask a shared one. */
    boolean isEmptyCache(Object value) {
        if (!form.type.getName().startsWith("com.google.common.cache.LocalCache$Local")
                || values.statics.isShared(value)) {
            return false;
        }
        Method size = RawObjects.reflect(
                () -> values.forms.load("com.google.common.cache.Cache").getMethod("size"));
        return Long.valueOf(0).equals(RawObjects.call(size, value));
    }

    /** Whether one of its objects that can change may be written as what {@code writeReplace} gives. */
    boolean mayBeRegistered() {
        return mayBeReplaced && !isGuavas;
    }

    /** Whether its hook cannot be run, which the releases up to commit c6f78b27 ran on the object itself. */
    boolean isHookSkipped(Object value) {
        return mayBeRegistered() && standFor(value) == null;
    }

    /** A hook may change its object, so it is given a copy of one that can change. That is null if none can be made. */
    private @Nullable Object standFor(Object value) {
        boolean isHarmless = onlyReads && !values.keying.runsHooksOnCopiesOnly();
        return isGuavas || isHarmless || Immutability.isUnchanging(value, values) ? value : form.deepTwin(value, true);
    }

    /** The object to write in its place, if any. */
    @Nullable
    Object replacement(Object value) {
        return mayBeReplaced ? proxyOf(standFor(value), value) : null;
    }

    /** What a key shows of an object that is written by its fields. In commit 6d27e7b0 a registered one had become a copy by then. */
    Object asKeyed(Object value) {
        boolean wasCopied =
                values.keying == Keying.WITH_REGISTERED_COPIES && onlyReads && proxyOf(value, value) != null;
        return wasCopied
                ? Objects.requireNonNullElse(new Copies(values, Constants.Naming.ALL).of(value), value)
                : value;
    }

    private @Nullable Object proxyOf(@Nullable Object stand, Object value) {
        Object proxy = stand == null || replacer == null ? null : RawObjects.call(replacer, stand);
        if (proxy == null
                || proxy == stand
                || Member.isJdk(proxy.getClass())
                || !(values.forms.bind(proxy.getClass()).form() instanceof ObjectForm other)
                || other.remaking.resolver == null
                || Arrays.stream(other.parts(proxy)).anyMatch(part -> part == stand)) {
            return null;
        }
        return isGuavas() || (other.remaking.looksUp && other.remaking.resolvesTo(proxy, value)) ? proxy : null;
    }

    Way wayOf(Object value) {
        if (derives) {
            return Way.RESOLVED;
        }
        if (!looksUp) {
            return Way.BY_FIELDS;
        }
        if (Immutability.isUnchanging(value, values)) {
            return resolvesTo(form.twin(value, false), value) ? Way.RESOLVED : Way.BY_FIELDS;
        }
        return resolvesTo(form.deepTwin(value, false), value) ? Way.LOOKED_UP : Way.BY_FIELDS;
    }

    private boolean resolvesTo(@Nullable Object stand, Object value) {
        try {
            return stand != null && resolve(stand) == value;
        } catch (Refusal _) {
            return false;
        }
    }

    /** Turns what was read into the object that it stands for. */
    Object finish(Decoder in, Object copy, Way way) {
        Key sent = way == Way.LOOKED_UP ? SideWalks.tryDigest(values, form.parts(copy)) : null;
        Object made = resolve(copy);
        if (sent != null
                && (made.getClass() != form.type || !sent.equals(SideWalks.tryDigest(values, form.parts(made))))) {
            throw new Refusal("it holds a " + form.type.getTypeName() + " from its library's registry, which has"
                    + " another value on this JVM. Pass a copy, or make its value the same everywhere");
        }
        if (in.hasCycles() && (made instanceof Collection || made instanceof Map)) {
            in.whenComplete(() -> HashTables.checkLookups(made));
        }
        return made;
    }

    private Object resolve(Object copy) {
        if (resolver == null) {
            throw new Refusal("it was made with a different version of " + form.type.getTypeName());
        }
        return Objects.requireNonNull(RawObjects.call(resolver, copy));
    }
}
