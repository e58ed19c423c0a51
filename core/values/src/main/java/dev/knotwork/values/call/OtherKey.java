package dev.knotwork.values.call;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a call's arguments may have been in the key of a first answer, before an upgrade or under another list of caches.
 *
 * @param isReleased whether it is an earlier release's key, and not a lasting one
 * @param objects the arguments' objects, by the numbers that an outcome which is saved there has for them
 */
public record OtherKey(byte[] keyed, boolean isReleased, List<@Nullable Object> objects) {
    boolean isSameAs(OtherKey other) {
        return isReleased == other.isReleased && Arrays.equals(keyed, other.keyed);
    }
}
