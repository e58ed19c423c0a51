package dev.knotwork.values.form;

import dev.knotwork.values.fields.ScratchFields;
import dev.knotwork.values.form.FieldLayout.Entry;
import dev.knotwork.values.form.FieldLayout.Role;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What is written for each field of an ordinary object: its value, or nothing if that is a cache, a view or unseen. */
final class FieldContents {
    private static final int MAX_VIEW_DEPTH = 3;

    private final ObjectForm form;
    private final Values values;
    private final FieldLayout layout;

    FieldContents(ObjectForm form, Values values, FieldLayout layout) {
        this.form = form;
        this.values = values;
        this.layout = layout;
    }

    @Nullable
    Object contentOf(Entry entry, Object owner, Encoder out) {
        Member member = entry.member();
        return switch (entry.role()) {
            case STATE, NOTE ->
                (out.comparison != null && isLeftOut(entry, out.comparison)) || leavesOutHash(member, owner, out)
                        ? entry.empty()
                        : member.get(owner);
            case BLANK, DERIVED -> entry.empty();
            case EMPTIED -> ignoresCaches(out) ? null : copyOfCache(FieldLayout.emptied(member.get(owner)), out);
            case SERIAL -> ignoresCaches(out) ? null : copyOfCache(member.get(owner), out);
            case THREAD_LOCAL -> member.get(owner);
            case LAZY -> contentOf(Objects.requireNonNull(entry.lazy()), owner, out);
            case FILLED -> Objects.requireNonNull(entry.lazy()).stateUnlessFilled(owner, form, out);
            case VIEW -> isView(member.get(owner), owner, out) ? null : member.get(owner);
        };
    }

    private @Nullable Object contentOf(LazyField lazy, Object owner, Encoder out) {
        if (out.constant != null) {
            return out.constant.contentOf(lazy, owner, form, out);
        }
        return isView(lazy.member.get(owner), owner, out) ? null : lazy.state(owner, out);
    }

    private boolean leavesOutHash(Member member, Object owner, Encoder out) {
        return out.isPortable()
                && form.hashes.isKeptIn(member.field)
                && (out.constant == null || out.constant.leavesOutHash(member, owner, form));
    }

    private @Nullable Object copyOfCache(@Nullable Object cache, Encoder out) {
        boolean isEmpty = cache == null
                || (Member.isJdk(cache.getClass())
                        && switch (cache) {
                            case Map<?, ?> map -> map.isEmpty();
                            case Collection<?> all -> all.isEmpty();
                            case AtomicReference<?> one -> one.get() == null;
                            default -> false;
                        });
        if (!isEmpty && (out.isOutcome || out.isContent)) {
            Object empty = out.isOutcome && values.statics.mustEmptyCaches() ? emptyWrapperLike(cache) : null;
            if (empty != null) {
                return empty;
            }
            values.statics.copyingFilledCache();
        }
        return cache;
    }

    /** Null unless it is a synchronized wrapper of a collection that can be emptied. Keys have such wrappers' entries, so only results may lose them. */
    private static @Nullable Object emptyWrapperLike(@Nullable Object cache) {
        if (cache == null || !cache.getClass().getName().startsWith("java.util.Collections$Synchronized")) {
            return null;
        }
        Object inner = Views.backing(cache);
        Object empty = FieldLayout.emptied(inner);
        Object wrapper = switch (empty == inner ? null : empty) {
            case NavigableMap<?, ?> map when cache instanceof NavigableMap -> Collections.synchronizedNavigableMap(map);
            case SortedMap<?, ?> map when cache instanceof SortedMap -> Collections.synchronizedSortedMap(map);
            case Map<?, ?> map -> Collections.synchronizedMap(map);
            case Set<?> set -> Collections.synchronizedSet(set);
            case List<?> list -> Collections.synchronizedList(list);
            case null, default -> null;
        };
        return wrapper != null && wrapper.getClass() == cache.getClass() ? wrapper : null;
    }

    /** A cache that cannot be emptied is copied whole, but a function may fill it all the same. */
    private static boolean ignoresCaches(Encoder out) {
        return out.constant != null || (out.comparison != null && out.namesConstants());
    }

    /** Anything but a collection may be compared by identity, so only a comparison leaves that out. */
    boolean isView(@Nullable Object held, Object owner, Encoder out) {
        return (held instanceof Iterable || held instanceof Map || out.comparison != null)
                && held != null
                && held != owner
                && !ObjectForm.isSimple(held)
                && layout.library
                && isBareView(held, owner, 0);
    }

    /** Whether it holds nothing but its owner, what the owner holds, and other such views. */
    private boolean isBareView(@Nullable Object view, Object owner, int depth) {
        if (view == null
                || view == owner
                || (depth > 0
                        && !ObjectForm.isSimple(view)
                        && Arrays.stream(form.parts(owner)).anyMatch(own -> own == view))) {
            return true;
        }
        if (depth > MAX_VIEW_DEPTH) {
            return false;
        }
        if (Views.kindOf(view.getClass()) != Views.Kind.NONE) {
            Object backing = Views.backing(view);
            return backing != null && isBareView(backing, owner, depth + 1);
        }
        return values.program.isLibrary(view.getClass())
                && values.forms.bind(view.getClass()).form() instanceof ObjectForm its
                && Arrays.stream(its.parts(view)).allMatch(part -> isBareView(part, owner, depth + 1));
    }

    private boolean isLeftOut(Entry entry, Comparison comparison) {
        if (entry.role() == Role.NOTE) {
            return !comparison.keepsNotes;
        }
        return !comparison.keepsScratch && isUnaskedScratch(entry.member());
    }

    /** Whether it is one of its {@link ScratchFields}, and no code names a getter of it. */
    private boolean isUnaskedScratch(Member member) {
        Set<String> getters = layout.scratch.get(member);
        return getters != null && getters.stream().noneMatch(values.program::isCalled);
    }

    /** Whether a {@link Comparison} may leave this field out. */
    boolean isUnseen(Member member) {
        return form.isNote(member) || isUnaskedScratch(member);
    }
}
