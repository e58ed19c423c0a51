package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Symbol;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The methods that a client's code may call in its own process, which is anywhere but in the lambdas that it sends. */
public final class ClientCalls {
    private final Catalog catalog;
    private @Nullable Set<Symbol> called;

    public ClientCalls(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Calls that the JDK or a large library makes are not seen. */
    public synchronized boolean mayInclude(Symbol method) {
        if (called == null) {
            called = search();
        }
        return called.contains(method);
    }

    private Set<Symbol> search() {
        List<MethodModel> authored = catalog.authored.stream()
                .flatMap(type -> catalog.classes.methods(type).stream())
                .toList();
        Set<Symbol> named = new HashSet<>();
        authored.forEach(method -> callsOf(method, true)
                .map(Symbol::of)
                .filter(callee -> !callee.equals(Symbol.of(method)))
                .forEach(named::add));
        // Whatever their own code does not name is called from outside, as main, a test or a toString is.
        Deque<MethodModel> open = new ArrayDeque<>(authored.stream()
                .filter(method -> !named.contains(Symbol.of(method)) || overridesJdk(Symbol.of(method)))
                .toList());
        Set<Symbol> found = new HashSet<>();
        while (!open.isEmpty()) {
            callsOf(open.remove(), false)
                    .filter(callee -> found.add(Symbol.of(callee))
                            && catalog.isRead(Symbol.of(callee).owner()))
                    .forEach(open::add);
        }
        return found;
    }

    private boolean overridesJdk(Symbol method) {
        return !method.name().startsWith("<")
                && catalog.classes.ancestors(method.owner()).stream()
                        .anyMatch(type -> !catalog.classes.isBundled(type)
                                && catalog.classes.declared(type, method.name(), method.descriptor()) != null);
    }

    private Stream<MethodModel> callsOf(MethodModel method, boolean withSent) {
        return CalledMethods.codeOf(method).stream()
                .flatMap(step -> Stream.ofNullable(targetOf(step, withSent)))
                .filter(call -> !call.owner().startsWith("["))
                .distinct()
                .flatMap(call -> Stream.concat(
                        Stream.ofNullable(catalog.classes.resolve(call)),
                        call.name().startsWith("<")
                                ? Stream.empty()
                                : catalog.subtypes(call.owner()).stream()
                                        .flatMap(type -> catalog.classes.declarations(type, call).stream())))
                .filter(callee -> catalog.classes.isBundled(Symbol.of(callee).owner()));
    }

    private static @Nullable Symbol targetOf(Instruction step, boolean withSent) {
        Lambda lambda = Lambda.of(step);
        if (lambda == null) {
            return step instanceof InvokeInstruction call ? Symbol.of(call.method()) : null;
        }
        boolean isSent =
                lambda.site().typeSymbol().returnType().descriptorString().startsWith("Ldev/knotwork/Cluster$");
        return withSent || !isSent ? lambda.target() : null;
    }
}
