package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Facts;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the static fields that a function's code names, of those that can change or hold what can. */
public final class StaticReads {
    /** The JDK's ways to find a field, and those of libraries' helpers such as {@code FieldUtils}. */
    private static final Pattern FIELD_LOOKUP = Pattern.compile("java/lang/Class\\.get(Declared)?Fields?"
            + "|java/lang/invoke/.*\\.findStatic(Getter|VarHandle)|.*/(Field|Reflect)\\w*Utils?\\..*Field.*");

    private StaticReads() {}

    /** They are in order of name. An enum's constants count if one of its changeable fields is read. */
    public static List<Symbol> of(Catalog catalog, Symbol function) {
        return of(catalog, reachOf(catalog, function));
    }

    /**
     * The same, with those that large libraries name too. That takes seconds, so it is done only if one of the fields in
     * question could be among them.
     *
     * @param fields such as {@code org.lib.Config.rate}
     */
    static List<Symbol> including(Collection<String> fields, Catalog catalog, Symbol function) {
        Reach reach = reachOf(catalog, function);
        List<Symbol> named = of(catalog, reach);
        List<String> known = named.stream().map(StaticReads::nameOf).toList();
        boolean hidden = fields.stream()
                .filter(field -> !known.contains(field))
                .map(field -> field.substring(0, field.lastIndexOf('.')).replace('.', '/'))
                .anyMatch(owner -> catalog.isOpaque(owner)
                        && catalog.classes.ancestors(owner).stream().anyMatch(reach::enters));
        return hidden
                ? Stream.concat(named.stream(), of(catalog.readingLibraries(), function).stream())
                        .distinct()
                        .toList()
                : named;
    }

    static String nameOf(Symbol field) {
        return field.owner().replace('/', '.') + "." + field.name();
    }

    private static Reach reachOf(Catalog catalog, Symbol function) {
        return new Reach(catalog, List.of(Objects.requireNonNull(catalog.classes.resolve(function))), false);
    }

    private static List<Symbol> of(Catalog catalog, Reach reach) {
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
        addReflected(catalog, reach, found);
        return List.copyOf(found);
    }

    /** If the authors' code looks up fields by name, it may read any of a class that it names or loads. */
    private static void addReflected(Catalog catalog, Reach reach, Set<Symbol> found) {
        List<Facts> own = reach.methods.entrySet().stream()
                .filter(method -> catalog.authored.contains(method.getKey().owner()))
                .map(method -> catalog.facts(method.getValue()))
                .toList();
        List<String> calls = own.stream()
                .flatMap(facts -> Stream.concat(facts.direct.stream(), facts.virtual.stream()))
                .map(call -> call.owner() + "." + call.name())
                .toList();
        if (calls.stream().noneMatch(FIELD_LOOKUP.asMatchPredicate())) {
            return;
        }
        Stream<String> owners = calls.contains("java/lang/Class.forName")
                ? catalog.authored.stream()
                : own.stream().flatMap(facts -> facts.literals.stream()).filter(catalog.authored::contains);
        owners.flatMap(owner -> Objects.requireNonNull(catalog.classes.model(owner)).fields().stream())
                .filter(field -> field.flags().has(AccessFlag.STATIC))
                .map(Symbol::of)
                .filter(catalog::mayBeState)
                .forEach(found::add);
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
