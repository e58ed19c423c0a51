package dev.knotwork.code;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Reach;
import dev.knotwork.code.state.Races;
import dev.knotwork.code.state.SideEffects;
import dev.knotwork.code.weave.Bottlenecks;
import dev.knotwork.values.Key;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a function's identity covers, or why the function is refused.
 *
 * @param identity null if it is refused
 */
public record Explanation(String function, @Nullable Key identity, String text) {
    /** Explains each function of a bundle, without running any of its code. */
    public static List<Explanation> of(Bundle bundle) {
        Catalog catalog = new Catalog(bundle.classes());
        Identities identities = new Identities(bundle, catalog);
        return identities.functions().stream()
                .map(function -> of(function, identities))
                .toList();
    }

    /** A sentence for each function and branch of a bundle that is kept from running in parallel, with the cause. */
    public static List<String> hints(Bundle bundle) {
        Catalog catalog = new Catalog(bundle.classes());
        SideEffects effects = new SideEffects(catalog);
        Races races = new Races(catalog);
        return Stream.concat(
                        catalog.functions().stream()
                                .flatMap(function ->
                                        races.hint(function, new Reach(catalog, List.of(function))).stream()),
                        catalog.authored.stream().flatMap(type -> Bottlenecks.in(catalog, effects, type).stream()))
                .toList();
    }

    private static Explanation of(Symbol function, Identities identities) {
        try {
            return new Explanation(function.label(), identities.of(function), identities.explain(function));
        } catch (KnotworkException refusal) {
            return new Explanation(function.label(), null, String.valueOf(refusal.getMessage()));
        }
    }
}
