package dev.knotwork.code.explain;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.identity.Identities;
import dev.knotwork.code.load.CheckedMethods;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.statics.StaticReads;
import dev.knotwork.values.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a function's identity covers, or why the function is refused.
 *
 * @param identity null if it is refused
 * @param statics the authors' static fields that it reads, and that can change or hold what can
 * @param unsupported a sentence for each declared type that cannot be passed or returned
 */
public record Explanation(
        String function, @Nullable Key identity, String text, List<String> statics, List<String> unsupported) {
    /** Explains each function of a bundle, without running any of its code. */
    public static List<Explanation> of(Bundle bundle) {
        Catalog catalog = bundle.catalog();
        Identities identities = new Identities(bundle, catalog, new CheckedMethods(catalog)::coverOf, false);
        TypeCheck types = new TypeCheck(bundle);
        return identities.functions().stream()
                .map(function -> of(function, identities, catalog, types.unsupportedIn(function)))
                .toList();
    }

    /** The error for each line of the authors' code that is seen to end any call which comes to it. */
    public static List<String> refusalsOf(Bundle bundle) {
        return Refusals.of(bundle.catalog());
    }

    private static Explanation of(Symbol function, Identities identities, Catalog catalog, List<String> unsupported) {
        try {
            List<String> statics = StaticReads.of(catalog, function).stream()
                    .filter(field -> catalog.authored.contains(field.owner()))
                    .map(Symbol::label)
                    .toList();
            return new Explanation(
                    function.label(), identities.of(function), identities.explain(function), statics, unsupported);
        } catch (KnotworkException refusal) {
            return new Explanation(
                    function.label(), null, String.valueOf(refusal.getMessage()), List.of(), unsupported);
        }
    }
}
