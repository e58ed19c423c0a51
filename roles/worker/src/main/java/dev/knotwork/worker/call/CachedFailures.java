package dev.knotwork.worker.call;

import dev.knotwork.code.inputs.CallInputs;
import dev.knotwork.code.inputs.Circumstances;
import dev.knotwork.code.inputs.Footnote;
import dev.knotwork.code.inputs.Footnotes;
import dev.knotwork.values.Key;
import dev.knotwork.values.PinnedMap;
import dev.knotwork.worker.core.Attempt;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The contained failures of which something may be in the caches of one copy of a program. Nothing says which entry came of
 * which, so each later user of a cache lists them as possible.
 */
final class CachedFailures {
    /** Each is saved with every such user's result. */
    private static final int MOST = 16;

    private final Set<Key> keys = PinnedMap.newSet();
    private final AtomicReference<Circumstances> circumstances = new AtomicReference<>(Circumstances.NONE);

    /** An attempt may put what it has been given into a cache. */
    void takeFrom(Attempt filler) {
        CallInputs inputs = filler.inputsIfAny();
        if (inputs != null && inputs.circumstances() != Circumstances.NONE) {
            circumstances.accumulateAndGet(inputs.circumstances(), Circumstances::and);
        }
        if (inputs != null && keys.size() < MOST) {
            inputs.contained().stream()
                    .filter(key -> !key.equals(Footnote.THROUGH_CACHE))
                    .limit(MOST)
                    .forEach(keys::add);
        }
    }

    /** An attempt may have read what another has put there. */
    void giveTo(Attempt reader, Footnotes footnotes) {
        if (!keys.isEmpty()) {
            keys.forEach(reader.inputs()::mayComeOf);
            footnotes.restsOn(Objects.requireNonNull(circumstances.get()), reader.inputs());
        }
    }

    boolean isEmpty() {
        return keys.isEmpty();
    }
}
