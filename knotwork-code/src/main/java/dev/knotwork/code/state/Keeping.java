package dev.knotwork.code.state;

import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.Effects;
import dev.knotwork.code.flow.Origin;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.reflect.AccessFlag;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** One search for code that changes some state, then waits for a call, and then reads what it changed. */
final class Keeping {
    private record Visit(Symbol method, Origin.Root root, boolean filled) {}

    private final Catalog catalog;
    private final Classes classes;
    private final SideEffects effects;
    private final Waits waits;
    private final Set<Visit> visited = new HashSet<>();

    Keeping(Catalog catalog, SideEffects effects, Waits waits) {
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.effects = effects;
        this.waits = waits;
    }

    /** @param filled whether its caller may have changed the state already */
    boolean isIn(MethodModel method, Origin.Root root, boolean filled) {
        if (method.code().isEmpty() || !visited.add(new Visit(Symbol.of(method), root, filled))) {
            return false;
        }
        Listing code = new Listing(method.code().orElseThrow());
        Set<Integer> changes = effects.changesOf(method, root);
        Set<Integer> reads = effects.readsOf(method, root);
        Set<Integer> afterChange = new HashSet<>();
        changes.forEach(at -> afterChange.addAll(code.following(at, -1)));
        for (int at = 0; at < code.instructions.size(); at++) {
            Instruction instruction = code.instructions.get(at);
            boolean full = filled || afterChange.contains(at);
            if ((full || changes.contains(at))
                    && waits.at(instruction)
                    && !Collections.disjoint(code.following(at, -1), reads)) {
                return true;
            }
            if (reads.contains(at)
                    && instruction instanceof InvokeInstruction call
                    && waits.at(call)
                    && waits.helpers(Symbol.of(call.method())).anyMatch(helper -> isBeneath(helper, root, full))) {
                return true;
            }
            // One call can do all three, as a solver does with a function that waits.
            if (!changes.isEmpty()
                    && makesCallback(code, at)
                    && code.following(at, -1).stream()
                            .filter(later -> isBundledCall(code.instructions.get(later)))
                            .anyMatch(later -> changes.contains(later) && reads.contains(later))) {
                return true;
            }
        }
        return false;
    }

    /** A helper that does not name the state was given it, as any of its parameters. */
    private boolean isBeneath(MethodModel helper, Origin.Root root, boolean filled) {
        Effects own = effects.of(helper);
        Stream<Origin.Root> names = root instanceof Origin.Field && own.reads.contains(root)
                ? Stream.of(root)
                : own.reads.stream().filter(Origin.Parameter.class::isInstance);
        return names.anyMatch(name -> isIn(helper, name, filled));
    }

    /** Whether it makes a lambda or an object whose code may wait, other than for the JDK or a branch to run. */
    private boolean makesCallback(Listing code, int at) {
        if (code.instructions.get(at) instanceof NewObjectInstruction object) {
            return classes.ancestors(object.className().asInternalName()).stream()
                    .filter(catalog.authored::contains)
                    .flatMap(type -> classes.methods(type).stream())
                    .anyMatch(member -> !member.flags().has(AccessFlag.STATIC) && waits.in(Symbol.of(member)));
        }
        Lambda lambda = Lambda.of(code.instructions.get(at));
        if (lambda == null || !waits.in(lambda.target())) {
            return false;
        }
        Instruction next = code.instructions.get(code.after(at));
        return !(next instanceof InvokeInstruction) || isBundledCall(next);
    }

    private boolean isBundledCall(Instruction instruction) {
        return instruction instanceof InvokeInstruction call
                && classes.isBundled(call.owner().asInternalName());
    }
}
