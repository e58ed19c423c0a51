package dev.knotwork.code.state;

import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells where the authors' code may wait for a {@code @Knot} call or a branch. */
public final class Waits {
    private final Catalog catalog;
    private final Map<Symbol, Boolean> known = new HashMap<>();

    public Waits(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Making a lambda counts as calling it. */
    public boolean at(Instruction instruction) {
        Lambda lambda = Lambda.of(instruction);
        return lambda != null
                ? in(lambda.target())
                : instruction instanceof InvokeInstruction call && in(Symbol.of(call.method()));
    }

    public boolean in(Symbol method) {
        return known.computeIfAbsent(
                method,
                _ -> waits(method)
                        || helpers(method)
                                .flatMap(helper -> ownCode(helper).stream())
                                .flatMap(this::callsOf)
                                .anyMatch(this::waits));
    }

    /** A method, and the authors' helpers and lambdas that it reaches short of another function. */
    private Set<MethodModel> ownCode(MethodModel start) {
        Map<Symbol, MethodModel> found = new HashMap<>(Map.of(Symbol.of(start), start));
        for (Deque<MethodModel> open = new ArrayDeque<>(List.of(start)); !open.isEmpty(); ) {
            callsOf(open.remove()).flatMap(this::helpers).forEach(helper -> {
                if (found.putIfAbsent(Symbol.of(helper), helper) == null) {
                    open.add(helper);
                }
            });
        }
        return Set.copyOf(found.values());
    }

    /** The methods that a call of one of the authors' types can run, overrides included, unless it calls a function. */
    private Stream<MethodModel> helpers(Symbol call) {
        MethodModel declared = authored(call);
        if (declared == null || Classes.isKnot(declared)) {
            return Stream.empty();
        }
        if (declared.flags().has(AccessFlag.STATIC) || call.name().equals(ConstantDescs.INIT_NAME)) {
            return Stream.of(declared);
        }
        return catalog.subtypes(call.owner()).stream()
                .flatMap(type -> Stream.ofNullable(authored(new Symbol(type, call.name(), call.descriptor()))));
    }

    private boolean waits(Symbol method) {
        MethodModel target = authored(method);
        return target == null ? method.owner().matches("dev/knotwork/(Knotwork|Fork)") : Classes.isKnot(target);
    }

    private Stream<Symbol> callsOf(MethodModel method) {
        return catalog.facts(method).calls();
    }

    private @Nullable MethodModel authored(Symbol method) {
        return catalog.authored.contains(method.owner()) ? catalog.classes.resolve(method) : null;
    }
}
