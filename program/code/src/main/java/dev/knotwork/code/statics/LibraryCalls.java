package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Domain;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Facts;
import java.lang.classfile.MethodModel;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Follows calls through a program's libraries, into every implementation, and stops at their caches and loggers. */
final class LibraryCalls {
    private static final Pattern CACHE = Pattern.compile(
            "(?i)cache|memo|lazy|pool|recycler|canonicalizer|interner|slf4j|logback|log4j|logging|logger");

    private final Catalog catalog;
    private final Classes classes;

    /** For each domain, the classes in it that extend each type. */
    private final Map<String, Map<String, List<String>>> subtypes = new HashMap<>();

    LibraryCalls(Catalog catalog) {
        this.catalog = catalog;
        this.classes = catalog.classes;
    }

    static boolean isNamedAsCache(String name) {
        return CACHE.matcher(name).find();
    }

    /** Such as {@code org/lib/Edge.weight}. */
    static String nameOf(Field field) {
        return field.getDeclaringClass().getName().replace('.', '/') + "." + field.getName();
    }

    boolean isFollowed(String type) {
        return classes.isBundled(type) && !catalog.authored.contains(type) && !isNamedAsCache(type);
    }

    Stream<Symbol> callsIn(MethodModel method) {
        Facts facts = catalog.facts(method);
        return Stream.concat(facts.direct.stream(), facts.virtual.stream());
    }

    /** None for a constructor, which changes nothing but its new object. */
    Stream<MethodModel> implementations(Symbol call) {
        if (!isFollowed(call.owner()) || call.name().equals(ConstantDescs.INIT_NAME)) {
            return Stream.empty();
        }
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

    List<String> fieldsIn(MethodModel method) {
        return catalog.facts(method).fields.stream()
                .filter(named -> isFollowed(named.owner()))
                .map(classes::resolveField)
                .filter(Objects::nonNull)
                .map(field -> Symbol.of(field).owner() + "." + field.fieldName())
                .toList();
    }
}
