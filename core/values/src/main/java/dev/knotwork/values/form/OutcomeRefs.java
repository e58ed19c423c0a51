package dev.knotwork.values.form;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@code Ref}s of one reading of an outcome, and those in their contents. Where no barrier guards the content, two
 * outcomes must not share it, since a change to one would show in the other.
 */
public final class OutcomeRefs {
    /** It keeps neither a content in memory nor a name from being forgotten. */
    @GuardedBy("this")
    private final Map<Key, WeakReference<Ref<?>>> byName = new HashMap<>();

    @GuardedBy("this")
    private final Set<Ref<?>> adopted = Collections.newSetFromMap(new IdentityHashMap<>(0));

    /** Null if the process has one {@code Ref} for each digest. */
    public static @Nullable OutcomeRefs ifNeeded(Values values) {
        return values.store.isUnguarded() && !values.program.hasStaticRefs() ? new OutcomeRefs() : null;
    }

    private OutcomeRefs() {}

    /** Returns the one that it has under this name, and keeps that, since the program may hold objects from it. */
    synchronized Ref<?> adopt(Ref<?> offered) {
        Ref<?> ref = get(Refs.nameOf(offered), () -> offered);
        adopted.add(ref);
        return ref;
    }

    synchronized Ref<?> get(Key name, Supplier<Ref<?>> first) {
        WeakReference<Ref<?>> known = byName.get(name);
        Ref<?> ref = known == null ? null : known.get();
        if (ref == null) {
            ref = first.get();
            byName.put(new Key(name.high(), name.low()), new WeakReference<>(ref));
        }
        return ref;
    }
}
