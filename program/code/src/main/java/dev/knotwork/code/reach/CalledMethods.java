package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The methods that a function's code certainly calls: by calls that have one possible target, and in lambdas that it hands
 * straight to Knotwork or to a stream. It may leave out too much, since {@link PossibleCalls} has the rest.
 */
public final class CalledMethods {
    private CalledMethods() {}

    /** Those on any path. */
    public static Set<Symbol> by(MethodModel function, Catalog catalog) {
        return search(function, catalog, false);
    }

    /** The functions that each of its calls comes to, itself included. A lambda may be given no item, so none counts. */
    public static List<Symbol> functionsOnEveryPathOf(MethodModel function, Catalog catalog) {
        return search(function, catalog, true).stream()
                .filter(called -> Classes.isKnot(Objects.requireNonNull(catalog.classes.resolve(called))))
                .toList();
    }

    private static boolean isOnEveryPath(Listing code, int position) {
        return code.instructions.get(position) instanceof InvokeInstruction
                && code.following(-1, position).stream()
                        .map(code.instructions::get)
                        .noneMatch(step -> step instanceof ReturnInstruction || step instanceof ThrowInstruction);
    }

    private static Set<Symbol> search(MethodModel function, Catalog catalog, boolean onEveryPath) {
        Map<Symbol, MethodModel> reachable = new Reach(catalog, List.of(function), false).methods;
        Set<Symbol> called = new HashSet<>(Set.of(Symbol.of(function)));
        Deque<MethodModel> open = new ArrayDeque<>(List.of(function));
        while (!open.isEmpty()) {
            MethodModel caller = open.remove();
            Listing code = caller.code().map(Listing::new).orElse(null);
            for (int i = 0; code != null && i < code.instructions.size(); i++) {
                Symbol call = callAt(code.instructions, i);
                if (call == null || !catalog.isRead(call.owner())) {
                    continue;
                }
                MethodModel target = catalog.classes.resolve(call);
                if (target != null
                        && reachable.containsKey(Symbol.of(target))
                        && !called.contains(Symbol.of(target))
                        && (!onEveryPath || isOnEveryPath(code, i))
                        && !(catalog.facts(caller).virtual.contains(call)
                                && mayGoElsewhere(call, Symbol.of(target), reachable.keySet(), catalog))) {
                    called.add(Symbol.of(target));
                    open.add(target);
                }
            }
        }
        return called;
    }

    static List<Instruction> codeOf(MethodModel method) {
        return method.code().map(code -> new Listing(code).instructions).orElse(List.of());
    }

    private static @Nullable Symbol callAt(List<Instruction> code, int position) {
        if (code.get(position) instanceof InvokeInstruction call) {
            return Symbol.of(call.method());
        }
        Lambda lambda = Lambda.of(code.get(position));
        return lambda != null
                        && code.get(position + 1) instanceof InvokeInstruction taker
                        && taker.owner().asInternalName().matches("dev/knotwork/Knotwork|java/util/stream/\\w*Stream")
                        && taker.typeSymbol()
                                .parameterList()
                                .contains(lambda.site().typeSymbol().returnType())
                ? lambda.target()
                : null;
    }

    private static boolean mayGoElsewhere(Symbol call, Symbol target, Set<Symbol> reachable, Catalog catalog) {
        return catalog.subtypes(call.owner()).stream()
                .flatMap(type -> catalog.classes.declarations(type, call).stream())
                .map(Symbol::of)
                .anyMatch(other -> !other.equals(target) && reachable.contains(other));
    }
}
