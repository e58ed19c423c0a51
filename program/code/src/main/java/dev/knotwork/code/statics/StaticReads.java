package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.IdentityScope;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Facts;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.Attributes;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the static fields that a function's code can read. */
public final class StaticReads {
    /** The JDK's ways to find a field, and those of libraries' helpers such as {@code FieldUtils}. */
    private static final Pattern FIELD_LOOKUP = Pattern.compile("java/lang/Class\\.get(Declared)?Fields?"
            + "|java/lang/invoke/.*\\.findStatic(Getter|VarHandle)|.*/(Field|Reflect)\\w*Utils?\\..*Field.*");

    private static final Pattern UNBOXING =
            Pattern.compile("java/lang/(Boolean|Character|Byte|Short|Integer|Long|Float|Double)\\.\\w+Value");

    private StaticReads() {}

    /** Those that can change or hold what can, in order of name. */
    public static List<Symbol> of(Catalog catalog, Symbol function) {
        return namedBy(catalog, function).stream()
                .filter(field -> catalog.mayBeState(field) || isConstantOfChangeableEnum(catalog, field))
                .toList();
    }

    private static boolean isConstantOfChangeableEnum(Catalog catalog, Symbol field) {
        return Objects.requireNonNull(catalog.classes.resolveField(field))
                        .flags()
                        .has(AccessFlag.ENUM)
                && Objects.requireNonNull(catalog.classes.model(field.owner())).fields().stream()
                        .anyMatch(
                                other -> !other.flags().has(AccessFlag.STATIC) && catalog.mayBeState(Symbol.of(other)));
    }

    /**
     * All but compile-time constants, in order of name. An enum's constants count if one of their fields is read.
     *
     * @param inLibraries whether to add those that large libraries name, which takes seconds
     */
    static List<Symbol> all(Catalog catalog, Symbol function, boolean inLibraries) {
        return inLibraries
                ? catalog.kept("statics in libraries of " + function, () -> withLibraries(catalog, function))
                : namedBy(catalog, function);
    }

    private static List<Symbol> withLibraries(Catalog catalog, Symbol function) {
        Reach reach = reachOf(catalog, function);
        List<Symbol> named = Stream.concat(namedBy(catalog, function).stream(), StrataTables.lookedUpBy(catalog, reach))
                .distinct()
                .toList();
        if (!reach.callsLibraries() || !leadsToLibrary(catalog, function)) {
            return named;
        }
        Catalog reading = catalog.readingLibraries();
        List<Symbol> hidden = all(reading, new Reach(reading, rootsOf(catalog, function, reach), false));
        return Stream.concat(named.stream(), hidden.stream()).distinct().toList();
    }

    private static List<Symbol> namedBy(Catalog catalog, Symbol function) {
        return catalog.staticsOf(
                function, _ -> catalog.kept("statics of " + function, () -> all(catalog, reachOf(catalog, function))));
    }

    /** Those that some methods lead to, with no guess at what reflection may run. */
    static Set<Symbol> from(Catalog catalog, List<MethodModel> methods, boolean takesAnything, boolean inLibraries) {
        Reach reach = Foresight.from(catalog, methods, takesAnything);
        Set<Symbol> found = new LinkedHashSet<>(all(catalog, reach));
        if (inLibraries) {
            StrataTables.lookedUpBy(catalog, reach).forEach(found::add);
        }
        if (inLibraries && reach.callsLibraries()) {
            Catalog reading = catalog.readingLibraries();
            found.addAll(all(reading, Foresight.from(reading, methods, takesAnything)));
        }
        return found;
    }

    /** Whether its code names a large library or reflects. A parameter such as a list, which may be a library's, does not count. */
    private static boolean leadsToLibrary(Catalog catalog, Symbol function) {
        MethodModel method = Objects.requireNonNull(catalog.classes.resolve(function));
        Facts own = catalog.facts(method);
        if (Classes.namedIn(function.descriptor()).stream().anyMatch(catalog::isOpaque) || namesLibrary(catalog, own)) {
            return true;
        }
        // A lambda's parameters are erased, and could bring anything. If it only unboxes them and hands them on, its
        // callees' types say what.
        List<Symbol> callees = own.calls()
                .filter(call -> catalog.classes.isBundled(call.owner()))
                .toList();
        if (Facts.isLambda(method)
                && own.virtual.stream()
                        .allMatch(call -> UNBOXING.matcher(call.owner() + "." + call.name())
                                .matches())
                && callees.stream().allMatch(call -> isKnot(catalog, call))) {
            return callees.stream().anyMatch(callee -> leadsToLibrary(catalog, callee));
        }
        return new Reach(catalog, List.of(method), false)
                .methods.values().stream().anyMatch(reached -> namesLibrary(catalog, catalog.facts(reached)));
    }

    static boolean namesLibrary(Catalog catalog, Facts facts) {
        return Stream.concat(facts.calls(), facts.fields.stream())
                .anyMatch(used -> catalog.isOpaque(used.owner()) || IdentityScope.isReflection(used));
    }

    static boolean isKnot(Catalog catalog, Symbol call) {
        MethodModel callee = catalog.classes.resolve(call);
        return callee != null && Classes.isKnot(callee);
    }

    /** Whether any of these fields, such as {@code org.lib.Config.rate}, is in a large library that the function calls. */
    static boolean entersLibraryOf(Collection<String> fields, Catalog catalog, Symbol function) {
        Reach reach = reachOf(catalog, function);
        return fields.stream()
                .map(field -> field.substring(0, field.lastIndexOf('.')).replace('.', '/'))
                .anyMatch(owner -> catalog.classes.ancestors(owner).stream().anyMatch(reach::enters));
    }

    static String nameOf(Symbol field) {
        return field.owner().replace('/', '.') + "." + field.name();
    }

    /** With the code that reflection can lead to. */
    static Reach reachOf(Catalog catalog, Symbol function) {
        return catalog.reachOf(function, _ -> search(catalog, function));
    }

    private static Reach search(Catalog catalog, Symbol function) {
        List<MethodModel> roots = List.of(Objects.requireNonNull(catalog.classes.resolve(function)));
        while (true) {
            Reach reach = new Reach(catalog, roots, false);
            Set<MethodModel> more = new LinkedHashSet<>(roots);
            if (!more.addAll(rootsOf(catalog, function, reach))) {
                return reach;
            }
            roots = List.copyOf(more);
        }
    }

    private static List<MethodModel> rootsOf(Catalog catalog, Symbol function, Reach reach) {
        return Stream.concat(
                        Stream.of(Objects.requireNonNull(catalog.classes.resolve(function))),
                        new ReflectedCode(catalog, reach).methods())
                .toList();
    }

    private static List<Symbol> all(Catalog catalog, Reach reach) {
        Set<Symbol> afterInitialization = reach.afterInitialization();
        SortedSet<Symbol> found = new TreeSet<>(Comparator.comparing(Symbol::toString));
        reach.methods.forEach((member, method) -> {
            for (Symbol named : catalog.facts(method).fields) {
                // An initializer is done with its own class's fields before anything else can change them.
                if (afterInitialization.contains(member) || !named.owner().equals(member.owner())) {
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
                .forEach(field -> add(catalog, field, found));
    }

    private static void add(Catalog catalog, Symbol named, Set<Symbol> found) {
        FieldModel field = catalog.classes.isBundled(named.owner()) ? catalog.classes.resolveField(named) : null;
        if (field == null
                || !catalog.classes.isBundled(Symbol.of(field).owner())
                || field.flags().has(AccessFlag.SYNTHETIC)
                || field.flags().has(AccessFlag.ENUM)) {
            return;
        }
        if (field.flags().has(AccessFlag.STATIC)) {
            if (!field.flags().has(AccessFlag.FINAL)
                    || field.findAttribute(Attributes.constantValue()).isEmpty()) {
                found.add(Symbol.of(field));
            }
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
