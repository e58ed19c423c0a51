package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import java.lang.classfile.Attributes;
import java.lang.classfile.FieldModel;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Tells whether a function's static fields can lead to a declared cache, which other calls of its run fill too. */
final class StaticCaches {
    private final Catalog catalog;
    private final Map<String, Boolean> verdicts = new ConcurrentHashMap<>();

    StaticCaches(Catalog catalog) {
        this.catalog = catalog;
    }

    boolean areReachedBy(String routine) {
        return verdicts.computeIfAbsent(routine, _ -> search(Symbol.parse(routine)));
    }

    private boolean search(Symbol function) {
        if (catalog.classes.resolve(function) == null) {
            return false;
        }
        Queue<FieldModel> open = new ArrayDeque<>();
        StaticReads.all(catalog, function, false)
                .forEach(read -> open.add(Objects.requireNonNull(catalog.classes.resolveField(read))));
        Set<String> seen = new HashSet<>();
        while (!open.isEmpty()) {
            FieldModel field = open.remove();
            if (catalog.classes.isCache(Symbol.of(field))) {
                return true;
            }
            typesIn(field)
                    .filter(seen::add)
                    .flatMap(type -> Objects.requireNonNull(catalog.classes.model(type)).fields().stream())
                    .filter(held -> !held.flags().has(AccessFlag.STATIC))
                    .forEach(open::add);
        }
        return false;
    }

    /** The program's classes whose fields the objects in this one may have. */
    private Stream<String> typesIn(FieldModel field) {
        String declared = field.findAttribute(Attributes.signature())
                .map(generic -> generic.signature())
                .orElse(field.fieldType())
                .stringValue();
        return Classes.namedIn(declared.replace('<', ';')).stream()
                .flatMap(type -> catalog.subtypes(type).stream())
                .flatMap(type -> catalog.classes.ancestors(type).stream())
                .filter(catalog.classes::isBundled);
    }
}
