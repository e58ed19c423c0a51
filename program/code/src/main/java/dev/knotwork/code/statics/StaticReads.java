package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** Finds the static fields that a function's code names, of those that can change or hold what can. */
public final class StaticReads {
    private StaticReads() {}

    /** They are in order of name. An enum's constants count if one of its changeable fields is read. */
    public static List<Symbol> of(Catalog catalog, Symbol function) {
        Reach reach = new Reach(catalog, List.of(Objects.requireNonNull(catalog.classes.resolve(function))));
        Set<Symbol> afterInitialization = reach.afterInitialization();
        SortedSet<Symbol> found = new TreeSet<>(Comparator.comparing(Symbol::toString));
        reach.methods.forEach((member, method) -> {
            for (Symbol named : catalog.facts(method).fields) {
                // An initializer is done with its own class's fields before anything else can change them.
                if (catalog.mayBeState(named)
                        && (afterInitialization.contains(member)
                                || !named.owner().equals(member.owner()))) {
                    add(catalog, named, found);
                }
            }
        });
        return List.copyOf(found);
    }

    /** Those that one method names. */
    static void addNamedBy(Catalog catalog, MethodModel method, Set<Symbol> found) {
        catalog.facts(method).fields.stream().filter(catalog::mayBeState).forEach(named -> add(catalog, named, found));
    }

    private static void add(Catalog catalog, Symbol named, Set<Symbol> found) {
        FieldModel field = Objects.requireNonNull(catalog.classes.resolveField(named));
        if (field.flags().has(AccessFlag.STATIC)) {
            found.add(Symbol.of(field));
            return;
        }
        for (String type : catalog.classes.ancestors(Symbol.of(field).owner())) {
            if (catalog.classes.isBundled(type)) {
                Objects.requireNonNull(catalog.classes.model(type)).fields().stream()
                        .filter(constant -> constant.flags().has(AccessFlag.ENUM))
                        .forEach(constant -> found.add(Symbol.of(constant)));
            }
        }
    }
}
