package dev.knotwork.code.flow;

import dev.knotwork.code.classfile.Symbol;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a method does with state that outlives it. */
public final class Effects {
    /**
     * A change of state.
     *
     * @param assigns whether the target's last field is given a new value, as opposed to a change in what it holds
     * @param filler the innermost method that both reads the state and makes this change, as a lazy cache does
     */
    public record Write(
            Origin.Part target, boolean assigns, @Nullable Symbol filler) {
        /** Whatever else shares the root's old value does not see such a change. */
        public boolean replacesRoot() {
            return assigns && target.via() == null;
        }
    }

    /** A static field that is given a value from elsewhere. */
    public record Alias(Origin.Root field, Origin value) {}

    /** Its own changes and those of the methods that it calls, except {@code @Knot} functions. */
    public final Set<Write> writes = new LinkedHashSet<>();

    /** What its own code can learn something from. Adding to a counter or a log tells it nothing. */
    public final Set<Origin.Root> reads = new LinkedHashSet<>();

    /** For a constructor, what the new object holds. */
    final Set<Origin> returned = new LinkedHashSet<>();

    public final Set<Alias> aliases = new LinkedHashSet<>();
}
