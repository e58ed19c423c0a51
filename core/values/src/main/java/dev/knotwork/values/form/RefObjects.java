package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Refusal;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The program's objects with no {@code equals} in one {@code Ref}'s content. Each content is copied by itself, and once for each
 * digest, so a value is refused if that would make two of one such object, or one of two.
 */
final class RefObjects {
    /** Above this, comparing each pair of a value's {@code Ref}s would cost more than going through their objects. */
    private static final int MOST_PAIRED = 16;

    private final Key key;
    final Set<Object> objects = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<RefObjects> checked = Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    private RefObjects(Key key) {
        this.key = new Key(key.high(), key.low()); // The original would keep the content from being forgotten.
    }

    /** Null if there are none among these. */
    static @Nullable RefObjects among(@Nullable Collection<? extends @Nullable Object> numbered, Key key, Forms forms) {
        RefObjects found = new RefObjects(key);
        for (Object each : numbered == null ? List.of() : numbered) {
            if (each != null
                    && !Member.isJdk(each.getClass())
                    && forms.bind(each.getClass()).form() instanceof ObjectForm form
                    && form.hasIdentity
                    && !form.isLibrary()) {
                found.objects.add(each);
            }
        }
        return found.objects.isEmpty() ? null : found;
    }

    /** @param beside the value's other objects */
    static void check(Collection<RefObjects> contents, Set<Object> beside) {
        IdentityHashMap<Object, Key> homes = new IdentityHashMap<>();
        for (RefObjects content : contents) {
            content.checkApartFrom(beside);
            if (contents.size() <= MOST_PAIRED) {
                contents.forEach(content::checkAgainst);
            } else {
                for (Object each : content.objects) {
                    if (!homes.computeIfAbsent(each, _ -> content.key).equals(content.key)) {
                        throw refuseShared(each);
                    }
                }
            }
        }
    }

    private void checkAgainst(RefObjects other) {
        if (other == this || checked.contains(other)) {
            return;
        }
        if (!key.equals(other.key)) {
            checkApartFrom(other.objects);
        } else if (!other.objects.containsAll(objects)) {
            throw new Refusal("two Refs in it have like contents, so their objects of "
                    + objects.iterator().next().getClass().getTypeName() + " would arrive as the same ones. Give that"
                    + " class equals and hashCode, or put both contents in one Ref");
        }
        checked.add(other);
    }

    void checkApartFrom(Set<Object> others) {
        Set<Object> fewer = others.size() < objects.size() ? others : objects;
        for (Object each : fewer) {
            if (others.contains(each) && objects.contains(each)) {
                throw refuseShared(each);
            }
        }
    }

    private static Refusal refuseShared(Object object) {
        return new Refusal("a " + object.getClass().getTypeName() + " is both in a Ref and elsewhere in the value, and"
                + " would arrive as two objects. Pass its index instead, or give its class equals and hashCode");
    }
}
