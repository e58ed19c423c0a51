package dev.knotwork.code.bundle;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.CalledMethods;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.PossibleCalls;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.MethodModel;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/**
 * What one line of the {@link Salts} means for a function.
 *
 * @param rules how many signs the line begins with. A drop is in first answers' keys, so it must keep the rules of the
 *     release that made it.
 */
record Drop(String name, int rules) {
    /** It ends a first answer that can reach the function without reflection. */
    private static final int BY_REACH = 1;

    /** It ends one whose code calls the function on some path, and leaves others to the operator. */
    private static final int BY_CODE = 2;

    /** It ends one that calls the function on every path. */
    private static final int BY_EVERY_PATH = 3;

    static Drop in(String line) {
        return new Drop(
                line.substring(line.lastIndexOf('=') + 1, line.indexOf(' ')),
                line.startsWith("=") ? line.lastIndexOf('=') + 1 : 0);
    }

    boolean asksOperator() {
        return rules >= BY_CODE;
    }

    boolean isSinceNoting() {
        return rules >= BY_EVERY_PATH;
    }

    boolean concernsAny(Collection<MethodModel> methods, Catalog catalog) {
        return methods.stream().anyMatch(method -> concerns(method, catalog));
    }

    /** Whether it names a method, or a function by a class that inherits it or by a method that it overrides. */
    private boolean concerns(MethodModel method, Catalog catalog) {
        Symbol declared = Symbol.of(method);
        if (Salts.names(name, declared)) {
            return true;
        }
        if (rules < BY_EVERY_PATH || !name.endsWith("." + declared.name()) || !Classes.isKnot(method)) {
            return false;
        }
        return namedAmong(catalog.subtypes(declared.owner()), declared, catalog).contains(declared)
                || !namedAmong(catalog.classes.ancestors(declared.owner()), declared, catalog)
                        .isEmpty();
    }

    /** What a call of this method comes to in those of some types that it names. */
    private List<Symbol> namedAmong(Collection<String> types, Symbol method, Catalog catalog) {
        return types.stream()
                .map(type -> new Symbol(type, method.name(), method.descriptor()))
                .filter(call -> Salts.names(name, call))
                .map(catalog.classes::resolve)
                .filter(Objects::nonNull)
                .map(Symbol::of)
                .toList();
    }

    /** Whether it ends a first answer, given that it would end an ordinary function with the same reach. */
    boolean ends(MethodModel firstAnswer, Catalog catalog) {
        return switch (rules) {
            case BY_REACH -> namesAny(new Reach(catalog, List.of(firstAnswer), false).methods.keySet());
            case BY_CODE -> namesAny(CalledMethods.by(firstAnswer, catalog));
            case BY_EVERY_PATH -> namesAny(CalledMethods.functionsOnEveryPathOf(firstAnswer, catalog));
            default -> true;
        };
    }

    /** Whether a result of this method might have come of one that it drops. */
    boolean mayAffect(MethodModel method, Catalog catalog) {
        return rules < BY_EVERY_PATH
                ? namesAny(PossibleCalls.of(method, catalog))
                : concernsAny(PossibleCalls.functionsOf(method, catalog), catalog);
    }

    private boolean namesAny(Collection<Symbol> methods) {
        return methods.stream().anyMatch(method -> Salts.names(name, method));
    }
}
