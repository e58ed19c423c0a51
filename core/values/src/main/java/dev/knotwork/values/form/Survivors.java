package dev.knotwork.values.form;

import dev.knotwork.Ref;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the program may still hold of a {@code Ref}'s content once the collector has dropped that. The next copy takes those objects
 * again, so that each stays one.
 *
 * @param objects by their numbers
 * @param refs those in the content, which know their own survivors
 */
record Survivors(Map<Integer, WeakReference<Object>> objects, List<Ref<?>> refs) {
    // An entry takes about 100 bytes, which no collection frees. So a content may have this many, and one more for each
    // kilobyte.
    private static final int ALWAYS_KEPT = 256;
    private static final int BYTES_FOR_EACH = 1024;

    static @Nullable Survivors of(RefPlaces places, boolean isMutable, Forms forms) {
        Map<Integer, WeakReference<Object>> objects = new HashMap<>();
        List<@Nullable Object> all = places.inOrder();
        long most = ALWAYS_KEPT + places.bytes / BYTES_FOR_EACH;
        for (int number = 0; isMutable && number < all.size(); number++) {
            Object each = all.get(number);
            if (each != null && RefPlaces.hasIdentity(each, forms)) {
                objects.put(number, new WeakReference<>(each));
            }
            if (objects.size() > most) {
                return null; // With only some, a part that two objects share could become two.
            }
        }
        return objects.isEmpty() && places.refs.isEmpty() ? null : new Survivors(objects, places.refs);
    }

    @Nullable
    Object at(int number) {
        WeakReference<Object> known = objects.get(number);
        return known == null ? null : known.get();
    }

    boolean hasAny() {
        return objects.values().stream().anyMatch(known -> !known.refersTo(null));
    }
}
