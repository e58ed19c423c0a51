package dev.knotwork.code.statics;

import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.ClientCalls;
import dev.knotwork.code.reach.FieldInitializer;
import dev.knotwork.code.reach.VisibleChanges;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Refuses a client's call that may be the first to work out a static value, if the client's own code both uses that value and
 * changes what it comes of. No code of ours would run between that change and that use. Changes that one method does not show
 * are left to {@link LateValues}. Any thread may use it.
 */
final class LateUses {
    private final Catalog catalog;
    private final Map<List<Object>, Optional<Symbol>> sources = new ConcurrentHashMap<>();

    LateUses(Catalog catalog) {
        this.catalog = catalog;
    }

    /** @param isInitialized whether its class is, so that only a supplier or a cache in it is still to be filled */
    void check(Symbol routine, Symbol late, boolean isInitialized) {
        if (catalog.authored.contains(late.owner())) {
            sources.computeIfAbsent(List.of(late, isInitialized), _ -> changedSourceOf(late, isInitialized))
                    .ifPresent(source -> {
                        throw new KnotworkException(StaticRefusals.readerOf(routine) + " reads the field "
                                + source.label() + ", which your own code changes, and may be the first to work out "
                                + late.label() + " from it. Your process could then work out another value. Pass what"
                                + " changes as an argument, or use " + late.label() + " before the calls.");
                    });
        }
    }

    /** Changing a field initializes its class first. */
    private Optional<Symbol> changedSourceOf(Symbol late, boolean isInitialized) {
        return catalog.kept("statics that a client changes", this::changedByClient).stream()
                .filter(source -> !source.equals(late)
                        && (isInitialized || !source.owner().equals(late.owner())))
                .filter(source -> comesOf(late, source, isInitialized))
                .findFirst()
                .filter(_ -> clientCalls()
                        .includeAny(method -> !method.methodName().equalsString(CLASS_INIT_NAME)
                                && catalog.facts(method).fields.stream()
                                        .flatMap(this::declared)
                                        .anyMatch(late::equals)));
    }

    /** Once its class is initialized, only the lambdas in its declaration have yet to run. */
    private boolean comesOf(Symbol late, Symbol source, boolean isInitialized) {
        FieldInitializer declaration = FieldInitializer.of(catalog, late);
        Set<Symbol> seen = new HashSet<>();
        return declaration.lambdas().anyMatch(lambda -> reads(lambda, source, seen))
                || (!isInitialized
                        && (declaration.fields().flatMap(this::declared).anyMatch(source::equals)
                                || declaration.calls().anyMatch(call -> reads(call, source, seen))));
    }

    /** It follows only the calls and lambdas that the authors' code names, since a guess would refuse sound clients. */
    private boolean reads(Symbol named, Symbol field, Set<Symbol> seen) {
        MethodModel method =
                catalog.authored.contains(named.owner()) && seen.add(named) ? catalog.classes.resolve(named) : null;
        return method != null
                && (catalog.facts(method).fields.stream()
                                .flatMap(this::declared)
                                .anyMatch(field::equals)
                        || catalog.facts(method).calls().anyMatch(call -> reads(call, field, seen)));
    }

    private List<Symbol> changedByClient() {
        return catalog.authored.stream()
                .sorted()
                .flatMap(type -> methodsOf(type).stream()
                        .filter(method -> !method.name.equals(CLASS_INIT_NAME))
                        .flatMap(method -> changedBy(type, method)))
                .distinct()
                .toList();
    }

    private Stream<Symbol> changedBy(String type, MethodNode method) {
        List<Symbol> changed = VisibleChanges.in(type, method).stream()
                .flatMap(change -> Stream.ofNullable(change.field()))
                .flatMap(this::declared)
                .filter(field -> !catalog.classes.isCache(field))
                .toList();
        Symbol changer = new Symbol(type, method.name, method.desc);
        return !changed.isEmpty()
                        && clientCalls().includeAny(each -> Symbol.of(each).equals(changer))
                ? changed.stream()
                : Stream.empty();
    }

    private List<MethodNode> methodsOf(String type) {
        ClassNode node = new ClassNode();
        new ClassReader(Objects.requireNonNull(catalog.classes.bytes(type))).accept(node, ClassReader.SKIP_DEBUG);
        return node.methods;
    }

    private Stream<Symbol> declared(Symbol named) {
        FieldModel field = catalog.classes.isBundled(named.owner()) ? catalog.classes.resolveField(named) : null;
        return field == null ? Stream.empty() : Stream.of(Symbol.of(field));
    }

    private ClientCalls clientCalls() {
        return catalog.analysis(ClientCalls.class, ClientCalls::new);
    }
}
