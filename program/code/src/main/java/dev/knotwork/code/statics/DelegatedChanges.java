package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Domain;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Facts;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The fields of a library that lie on the way of a change that the authors' code asks for. A graph's {@code
 * setEdgeWeight}, for example, passes through two private helpers before it assigns a field of an edge.
 *
 * <p>It starts at the methods whose names say that they change something, and follows their calls through the library,
 * into every implementation. It goes by class files alone, so a client and a worker find the same fields.
 */
final class DelegatedChanges {
    private static final Pattern CHANGE =
            Pattern.compile("(set|put|add|remove|clear|insert|update|register|increment)([A-Z].*)?");

    /** Much further than this, the calls reach most of a library, and the caches that are not named as such. */
    private static final int MOST_STEPS = 6;

    private final Catalog catalog;
    private final Classes classes;
    private final Predicate<String> isNamedAsCache;

    /** For each domain, the classes in it that extend each type. */
    private final Map<String, Map<String, List<String>>> subtypes = new HashMap<>();

    /** Such as {@code org/lib/Edge.weight}. */
    private final Set<String> fields = new HashSet<>();

    DelegatedChanges(Catalog catalog, Predicate<String> isNamedAsCache) {
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.isNamedAsCache = isNamedAsCache;
        List<Symbol> calls = catalog.authored.stream()
                .flatMap(type -> classes.methods(type).stream())
                .flatMap(this::callsIn)
                .filter(call -> CHANGE.matcher(call.name()).matches())
                .toList();
        Set<Symbol> seen = new HashSet<>();
        for (int step = 0; step < MOST_STEPS; step++) {
            List<MethodModel> reached = calls.stream()
                    .filter(call -> isFollowed(call.owner()) && !call.name().equals("<init>") && seen.add(call))
                    .flatMap(this::implementations)
                    .toList();
            reached.forEach(this::addFields);
            calls = reached.stream().flatMap(this::callsIn).toList();
        }
    }

    boolean uses(Field field) {
        return fields.contains(field.getDeclaringClass().getName().replace('.', '/') + "." + field.getName());
    }

    private boolean isFollowed(String type) {
        return classes.isBundled(type) && !catalog.authored.contains(type) && !isNamedAsCache.test(type);
    }

    private Stream<Symbol> callsIn(MethodModel method) {
        Facts facts = catalog.facts(method);
        return Stream.concat(facts.direct.stream(), facts.virtual.stream());
    }

    private Stream<MethodModel> implementations(Symbol call) {
        return subtypes
                .computeIfAbsent(Domain.of(call.owner()), this::subtypesIn)
                .getOrDefault(call.owner(), List.of())
                .stream()
                .map(type -> classes.resolve(new Symbol(type, call.name(), call.descriptor())))
                .filter(Objects::nonNull)
                .filter(method -> isFollowed(Symbol.of(method).owner()))
                .distinct();
    }

    private Map<String, List<String>> subtypesIn(String domain) {
        Map<String, List<String>> found = new HashMap<>();
        for (String type : classes.inDomains(Set.of(domain))) {
            classes.ancestors(type)
                    .forEach(above ->
                            found.computeIfAbsent(above, _ -> new ArrayList<>()).add(type));
        }
        return found;
    }

    private void addFields(MethodModel method) {
        for (Symbol named : catalog.facts(method).fields) {
            FieldModel field = isFollowed(named.owner()) ? classes.resolveField(named) : null;
            if (field != null) {
                fields.add(Symbol.of(field).owner() + "." + named.name());
            }
        }
    }
}
