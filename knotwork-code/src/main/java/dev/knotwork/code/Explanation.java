package dev.knotwork.code;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.state.SideEffects;
import dev.knotwork.values.Key;
import java.util.List;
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
        Identities identities = new Identities(bundle, catalog, new SideEffects(catalog));
        return identities.functions().stream()
                .map(function -> of(function, identities))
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
