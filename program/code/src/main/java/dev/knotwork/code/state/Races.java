package dev.knotwork.code.state;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.Origin;
import dev.knotwork.code.heap.Hazards;
import dev.knotwork.code.hooks.Scratch;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.MethodModel;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Says which functions must run one at a time for their static scratch state, and why. */
public final class Races {
    private final Catalog catalog;
    private @Nullable Hazards hazards;

    public Races(Catalog catalog) {
        this.catalog = catalog;
    }

    public Scratch scratchOf(MethodModel function, Reach reach) {
        return hazardOf(function, reach)
                .map(hazard -> hazard.kept() ? Scratch.KEPT : Scratch.BRIEF)
                .orElse(Scratch.NONE);
    }

    /** Tells a function's authors what its scratch state costs them, if it has any. */
    public Optional<String> hint(MethodModel function, Reach reach) {
        return hazardOf(function, reach)
                .map(hazard -> Symbol.of(function).label() + " runs one at a time on each worker"
                        + (hazard.kept() ? ", and so does all that it calls" : "")
                        + ", because " + cause(hazard.field()));
    }

    private static String cause(@Nullable Symbol field) {
        return field == null
                ? "it reaches too much of your own code to tell whether its static state is safe for threads."
                        + " Call the largest part from main, and pass its result."
                : Wording.describe(new Origin.Field(field)) + " is changed and is not safe for threads."
                        + " Use a local variable, or for a cache a ConcurrentHashMap.";
    }

    private Optional<Hazards.Hazard> hazardOf(MethodModel function, Reach reach) {
        if (reach.afterInitialization().stream()
                .filter(method -> catalog.authored.contains(method.owner()))
                .map(reach.methods::get)
                .noneMatch(this::namesState)) {
            return Optional.empty();
        }
        if (hazards == null) {
            hazards = new Hazards(catalog);
        }
        return hazards.of(function);
    }

    /** A quick test, which spares most functions the rest. */
    private boolean namesState(MethodModel method) {
        return catalog.facts(method).fields.stream().anyMatch(catalog::mayBeState);
    }
}
