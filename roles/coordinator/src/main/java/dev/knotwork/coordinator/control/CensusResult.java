package dev.knotwork.coordinator.control;

import dev.knotwork.values.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * @param names the content that is in use, or a page of it
 * @param obstacle why the census failed, or null if it succeeded
 */
public record CensusResult(List<Key> names, @Nullable String obstacle) {
    public static CensusResult failed(String obstacle) {
        return new CensusResult(List.of(), obstacle);
    }
}
