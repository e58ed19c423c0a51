package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.MethodModel;
import java.lang.constant.ConstantDescs;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The calls among the authors' methods, up to the next {@code @Knot} function. Unlike a {@link Reach}, it tells what one
 * function runs itself from what its callees run.
 */
public final class OwnCalls {
    private final Catalog catalog;
    private final Classes classes;
    private final Map<String, List<MethodModel>> bySelector;

    public OwnCalls(Catalog catalog) {
        this.catalog = catalog;
        this.classes = catalog.classes;
        bySelector =
                all().collect(Collectors.groupingBy(method -> Symbol.of(method).selector()));
    }

    private Stream<MethodModel> all() {
        return catalog.authored.stream().flatMap(type -> classes.methods(type).stream());
    }

    /** The methods and initializers that one can run next, apart from functions. */
    public Stream<MethodModel> calledBy(MethodModel method) {
        Facts facts = catalog.facts(method);
        return Stream.of(
                        facts.calls().flatMap(this::targets),
                        facts.made.stream().flatMap(this::callbacks),
                        Stream.concat(facts.fields.stream(), Stream.of(Symbol.of(method)))
                                .flatMap(this::initializer))
                .flatMap(some -> some)
                .filter(next -> !Classes.isKnot(next));
    }

    private Stream<MethodModel> targets(Symbol call) {
        return bySelector.getOrDefault(call.selector(), List.of()).stream().filter(method -> {
            String owner = Symbol.of(method).owner();
            return call.name().equals(ConstantDescs.INIT_NAME)
                    ? owner.equals(call.owner())
                    : classes.ancestors(owner).contains(call.owner())
                            || (catalog.authored.contains(call.owner())
                                    && classes.ancestors(call.owner()).contains(owner));
        });
    }

    /** The JDK or a library may call any method of a new object that overrides one of its own. */
    private Stream<MethodModel> callbacks(String type) {
        if (!catalog.authored.contains(type)) {
            return Stream.empty();
        }
        List<String> others = classes.ancestors(type).stream()
                .filter(each -> !catalog.authored.contains(each))
                .toList();
        return classes.methods(type).stream().filter(method -> {
            Symbol own = Symbol.of(method);
            return !own.name().startsWith("<")
                    && others.stream().anyMatch(other -> classes.declared(other, own.name(), own.descriptor()) != null);
        });
    }

    private Stream<MethodModel> initializer(Symbol member) {
        return catalog.authored.contains(member.owner())
                ? Stream.ofNullable(classes.declared(member.owner(), ConstantDescs.CLASS_INIT_NAME, "()V"))
                : Stream.empty();
    }
}
