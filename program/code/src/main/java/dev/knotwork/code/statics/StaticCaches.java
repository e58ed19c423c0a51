package dev.knotwork.code.statics;

import static java.lang.constant.ConstantDescs.CD_String;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.CacheHolders;
import dev.knotwork.code.reach.Catalog;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells whether a function's static fields, or the constants that it may be given, can lead to a declared cache, which other calls of its run fill too. */
final class StaticCaches {
    private static final Set<String> COLLECTIONS = Set.of("java/util/Collection", "java/util/Map");

    private final Catalog catalog;
    private final Map<String, Boolean> verdicts = new ConcurrentHashMap<>();
    private final Map<String, Boolean> opening = new ConcurrentHashMap<>();

    StaticCaches(Catalog catalog) {
        this.catalog = catalog;
    }

    boolean areReachedBy(String routine) {
        return verdicts.computeIfAbsent(routine, _ -> search(Symbol.ofRoutine(routine)));
    }

    /** The calls on one worker share a {@code Ref}'s content, and so any cache in that. */
    boolean mayOpenRefs(String routine) {
        return opening.computeIfAbsent(routine, _ -> {
            Symbol function = Symbol.ofRoutine(routine);
            return catalog.classes.resolve(function) != null
                    && StaticReads.reachOf(catalog, function).methods.values().stream()
                            .flatMap(method -> catalog.facts(method).calls())
                            .anyMatch(call -> call.owner().equals("dev/knotwork/Ref")
                                    && call.name().equals("get"));
        });
    }

    private boolean search(Symbol function) {
        MethodModel method = catalog.classes.resolve(function);
        return method != null
                && (leadToCache(StaticReads.all(catalog, function, false).stream()
                                .map(read -> Objects.requireNonNull(catalog.classes.resolveField(read))))
                        || (takesObjects(method) && mayHaveConstantWithCache()));
    }

    private static boolean takesObjects(MethodModel function) {
        return !function.flags().has(AccessFlag.STATIC)
                || function.methodTypeSymbol().parameterList().stream()
                        .anyMatch(type -> !type.isPrimitive() && !type.equals(CD_String));
    }

    /** A constant is passed by its name, so the callee gets this worker's own object, with all that its cache holds. */
    private boolean mayHaveConstantWithCache() {
        Classes classes = catalog.classes;
        return CacheHolders.of(catalog).names().stream()
                        .filter(holder -> !catalog.isOwn(holder))
                        .flatMap(this::fieldsOf)
                        .anyMatch(field -> !field.flags().has(AccessFlag.STATIC) && classes.isCache(Symbol.of(field)))
                || leadToCache(classes.inDomains(catalog.libraries.readDomains()).stream()
                        .flatMap(this::fieldsOf)
                        .filter(field -> field.flags().has(AccessFlag.STATIC) && !classes.isCache(Symbol.of(field))));
    }

    private Stream<FieldModel> fieldsOf(String type) {
        return Objects.requireNonNull(catalog.classes.model(type)).fields().stream();
    }

    private boolean leadToCache(Stream<FieldModel> fields) {
        Queue<FieldModel> open = fields.collect(Collectors.toCollection(ArrayDeque::new));
        Set<String> seen = new HashSet<>();
        while (!open.isEmpty()) {
            FieldModel field = open.remove();
            if (catalog.classes.isCache(Symbol.of(field))
                    || typesIn(field).anyMatch(this::isListedCache)
                    || typesNamedBy(field).anyMatch(this::mayBeLambda)) {
                return true;
            }
            typesIn(field)
                    .filter(seen::add)
                    .flatMap(this::fieldsOf)
                    .filter(held -> !held.flags().has(AccessFlag.STATIC))
                    .forEach(open::add);
        }
        return false;
    }

    private boolean isListedCache(String type) {
        return catalog.classes.vouched().contains(type.replace('/', '.'))
                && CacheHolders.of(catalog).names().contains(type);
    }

    /** No type says what a lambda has captured. */
    private boolean mayBeLambda(String type) {
        ClassModel model = catalog.classes.model(type);
        return type.equals("java/lang/Object")
                || (model != null
                        && model.flags().has(AccessFlag.INTERFACE)
                        && Collections.disjoint(catalog.classes.ancestors(type), COLLECTIONS));
    }

    /** The program's classes whose fields the objects in this one may have. */
    private Stream<String> typesIn(FieldModel field) {
        return typesNamedBy(field)
                .flatMap(type -> catalog.subtypes(type).stream())
                .flatMap(type -> catalog.classes.ancestors(type).stream())
                .filter(catalog.classes::isBundled);
    }

    private static Stream<String> typesNamedBy(FieldModel field) {
        String declared = field.findAttribute(Attributes.signature())
                .map(generic -> generic.signature())
                .orElse(field.fieldType())
                .stringValue();
        return Classes.namedIn(declared.replace('<', ';')).stream();
    }
}
