package dev.knotwork.code.flow;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** What each instruction of one method does with state, the objects that the method itself makes included. */
public final class Trace {
    /**
     * @param loads what it takes out of a field, and may use later
     * @param reads what it can learn something from
     */
    public record Step(Set<Origin.Part> loads, Set<Origin.Part> reads, Set<Effects.Write> writes) {}

    public final Map<Integer, Step> steps = new HashMap<>();

    /** The instruction that is being run. */
    int at;

    Step step() {
        return step(at);
    }

    public Step step(int position) {
        return steps.computeIfAbsent(
                position, _ -> new Step(new LinkedHashSet<>(), new LinkedHashSet<>(), new LinkedHashSet<>()));
    }
}
