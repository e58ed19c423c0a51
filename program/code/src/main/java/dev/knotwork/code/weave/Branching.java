package dev.knotwork.code.weave;

import dev.knotwork.code.classfile.Header;
import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Facts;
import dev.knotwork.code.state.SideEffects;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the hook for each {@code map} and {@code fork} of one class, and where its lambdas wait their turn. */
final class Branching {
    private static final String FUNCTION = "java/util/function/Function";
    private static final Set<String> BRANCHES = Set.of(FUNCTION, "java/util/function/Supplier");

    /** The end of a hook's name. Each suits the lambdas of those before it too. */
    enum Style {
        PLAIN(""),
        DEFERRING("Deferring"),
        IN_TURNS("InTurns"),
        IN_ORDER("InOrder"),
        HERE("Here");

        final String suffix;

        Style(String suffix) {
            this.suffix = suffix;
        }

        Style or(Style other) {
            return compareTo(other) >= 0 ? this : other;
        }
    }

    private final Classes classes;
    private final SideEffects effects;
    private final Map<Symbol, Set<Integer>> turns = new HashMap<>();

    /** Where each of the class's lambdas is made. */
    private final Map<Symbol, Site> sites = new HashMap<>();

    private record Site(MethodModel maker, int at, Lambda lambda) {}

    Branching(Classes classes, SideEffects effects, ClassModel owner) {
        this.classes = classes;
        this.effects = effects;
        String name = owner.thisClass().asInternalName();
        for (MethodModel method : classes.authored().contains(name) ? owner.methods() : List.<MethodModel>of()) {
            if (method.code().isEmpty()) {
                continue;
            }
            if (method.methodName().equalsString("apply")
                    && !method.flags().has(AccessFlag.BRIDGE)
                    && !method.flags().has(AccessFlag.STATIC)
                    && classes.ancestors(name).contains(FUNCTION)) {
                turns.put(Symbol.of(method), effects.turns(method, 1));
            }
            Listing code = new Listing(method.code().orElseThrow());
            for (int at = 0; at < code.instructions.size(); at++) {
                Lambda lambda = Lambda.of(code.instructions.get(at));
                MethodModel body = lambda == null ? null : bodyOf(lambda);
                if (lambda != null) {
                    sites.put(lambda.target(), new Site(method, at, lambda));
                }
                if (lambda != null && body != null && mayBecomeItem(lambda, code, at)) {
                    turns.put(
                            lambda.target(),
                            effects.turns(body, lambda.site().typeSymbol().parameterCount()));
                }
            }
        }
    }

    /** A lambda that is kept or passed on may reach a {@code map} elsewhere. */
    private static boolean mayBecomeItem(Lambda lambda, Listing code, int at) {
        return BRANCHES.stream()
                        .map(ClassDesc::ofInternalName)
                        .anyMatch(lambda.site().typeSymbol().returnType()::equals)
                && !(code.instructions.get(code.after(at)) instanceof InvokeInstruction call
                        && (call.owner().asInternalName().startsWith("java/")
                                || (call.owner().name().equalsString(Header.KNOTWORK)
                                        && call.name().equalsString("fork"))));
    }

    private @Nullable MethodModel bodyOf(Lambda lambda) {
        Symbol target = lambda.target();
        MethodModel body = classes.isBundled(target.owner()) ? classes.resolve(target) : null;
        return body != null && Facts.isLambda(body) ? body : null;
    }

    /** The instructions of a method that must wait for their item's turn. */
    Set<Integer> turnsIn(MethodModel method) {
        return turns.getOrDefault(Symbol.of(method), Set.of());
    }

    /**
     * How a lambda that is made right at a branch must run.
     *
     * @param branch {@code map} or {@code fork}
     */
    Style styleOf(String branch, MethodModel maker, int at, Lambda lambda, boolean deferring) {
        MethodModel body = bodyOf(lambda);
        if (effects.readsThreadsState(maker, at)) {
            return branch.equals("fork") ? Style.IN_ORDER : Style.HERE;
        }
        if (branch.equals("fork")) {
            if (effects.changes(maker, at) || isOvertaken(maker, at, lambda)) {
                return Style.IN_ORDER;
            }
        } else if (body == null) {
            if (effects.changes(maker, at)) {
                return Style.IN_ORDER;
            }
        } else if (!turnsIn(body).isEmpty() || calls(body, BRANCHES)) {
            return Style.IN_TURNS;
        }
        return deferring ? Style.DEFERRING : Style.PLAIN;
    }

    /** Through what a lambda with turns makes its changes: see {@link SideEffects#changedCaptures}. */
    long changedBy(Lambda lambda) {
        MethodModel body = bodyOf(lambda);
        return body == null || turnsIn(body).isEmpty()
                ? 0
                : effects.changedCaptures(body, lambda.site().typeSymbol().parameterCount());
    }

    /** The slots of the parameters that a method changes after it forks, and that the lambda's captures may lead to. */
    List<Integer> changedBehind(MethodModel maker, int at, Lambda lambda) {
        if (lambda.site().typeSymbol().parameterList().stream().allMatch(ClassDesc::isPrimitive)
                || maker.methodName().equalsString(ConstantDescs.INIT_NAME)) {
            return List.of();
        }
        List<String> types = Symbol.of(maker).parameters(maker.flags().has(AccessFlag.STATIC));
        return effects.parametersChangedAfter(maker, at).stream()
                .filter(index -> !types.get(index).matches("[ZBCSIJFD]"))
                .map(index -> types.stream()
                        .limit(index)
                        .mapToInt(type -> type.matches("[JD]") ? 2 : 1)
                        .sum())
                .toList();
    }

    /** A fork that a lambda returns, as in a stream, is judged by what the method around that lambda does next. */
    private boolean isOvertaken(MethodModel maker, int at, Lambda lambda) {
        Facts facts = new Facts(classes, maker);
        if (Stream.concat(facts.virtual.stream(), facts.handles.stream())
                .anyMatch(call -> call.owner().equals("dev/knotwork/Fork"))) {
            return effects.isOvertaken(maker, at, lambda, true);
        }
        Site site = Facts.isLambda(maker) ? sites.get(Symbol.of(maker)) : null;
        if (site == null || SideEffects.takesContainer(site.lambda.instantiated())) {
            return effects.isOvertaken(maker, at, lambda, false);
        }
        return effects.isOvertaken(maker, at, lambda, true)
                || effects.changes(site.maker, site.at)
                || isOvertaken(site.maker, site.at, site.lambda);
    }

    /** Whether a lambda that may reach a branch elsewhere must be marked, as it has no turns that would keep order. */
    boolean needsMark(MethodModel maker, Listing code, int at, Lambda lambda) {
        if (!classes.authored().contains(Symbol.of(maker).owner())
                || !lambda.isPlain()
                || !mayBecomeItem(lambda, code, at)) {
            return false;
        }
        return lambda.site().typeSymbol().returnType().equals(ClassDesc.ofInternalName(FUNCTION))
                ? bodyOf(lambda) == null && effects.changes(maker, at)
                : effects.changes(maker, at) || effects.isOvertaken(maker, at, lambda, true);
    }

    private boolean calls(MethodModel method, Set<String> types) {
        return new Facts(classes, method).virtual.stream().anyMatch(call -> types.contains(call.owner()));
    }
}
