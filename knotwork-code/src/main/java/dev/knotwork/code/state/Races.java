package dev.knotwork.code.state;

import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.Effects;
import dev.knotwork.code.flow.Generators;
import dev.knotwork.code.flow.Origin;
import dev.knotwork.code.flow.ThreadSafety;
import dev.knotwork.code.hooks.Scratch;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the functions that use a static scratch buffer, format or cache that is safe on plain Java's one thread, but not
 * on a worker's many.
 */
public final class Races {
    private final Catalog catalog;
    private final Classes classes;
    private final SideEffects effects;
    private @Nullable Set<Origin.Root> unsafe;

    public Races(Catalog catalog, SideEffects effects) {
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.effects = effects;
    }

    public Scratch scratchOf(MethodModel function, Reach reach) {
        List<MethodModel> authored = reach.afterInitialization().stream()
                .filter(method -> catalog.authored.contains(method.owner()))
                .map(reach.methods::get)
                .toList();
        // Authors who take locks have thought of threads, and one more lock could deadlock with theirs.
        if (authored.stream().noneMatch(this::namesState) || authored.stream().anyMatch(Races::locks)) {
            return Scratch.NONE;
        }
        Effects own = effects.of(function);
        if (unsafe == null) {
            unsafe = new HashSet<>();
            for (MethodModel other : catalog.functions()) {
                unsafe.addAll(changedUnsafely(effects.of(other)));
            }
        }
        Set<Origin.Root> changed = changedUnsafely(own);
        if (changed.isEmpty() && Collections.disjoint(own.reads, unsafe)) {
            return Scratch.NONE;
        }
        changed.removeIf(Races::keepsNothingForLater);
        boolean kept =
                ownCode(function).stream().anyMatch(method -> effects.keepsAcross(method, changed, this::mayWait));
        return kept ? Scratch.KEPT : Scratch.BRIEF;
    }

    /** A cache holds the same for every body, and a format starts afresh at each use. */
    private static boolean keepsNothingForLater(Origin.Root root) {
        return root instanceof Origin.Field(Symbol field) && field.descriptor().matches("L.*(Map|Format);");
    }

    /** A method, and the authors' helpers and lambdas that it reaches short of another function. */
    private Set<MethodModel> ownCode(MethodModel start) {
        Map<Symbol, MethodModel> found = new HashMap<>(Map.of(Symbol.of(start), start));
        for (Deque<MethodModel> open = new ArrayDeque<>(List.of(start)); !open.isEmpty(); ) {
            callsOf(open.remove()).map(this::authored).forEach(callee -> {
                if (callee != null && !Classes.isKnot(callee) && found.putIfAbsent(Symbol.of(callee), callee) == null) {
                    open.add(callee);
                }
            });
        }
        return Set.copyOf(found.values());
    }

    private boolean mayWait(Symbol method) {
        MethodModel helper = authored(method);
        return waits(method)
                || (helper != null
                        && ownCode(helper).stream().flatMap(this::callsOf).anyMatch(this::waits));
    }

    private boolean waits(Symbol method) {
        MethodModel target = authored(method);
        return target == null ? method.owner().matches("dev/knotwork/(Knotwork|Fork)") : Classes.isKnot(target);
    }

    private Stream<Symbol> callsOf(MethodModel method) {
        return catalog.facts(method).calls();
    }

    private @Nullable MethodModel authored(Symbol method) {
        return catalog.authored.contains(method.owner()) ? classes.resolve(method) : null;
    }

    private Set<Origin.Root> changedUnsafely(Effects function) {
        Set<Origin.Root> roots = new HashSet<>();
        for (Effects.Write write : function.writes) {
            Symbol via = write.target().via();
            // Drawing matters only once a function has seeded the generator.
            if (write.target().root() instanceof Origin.Field(Symbol field)
                    && function.reads.contains(write.target().root())
                    && !Generators.DRAWN.equals(via)
                    && (!write.replacesRoot() || isScratchVariable(field))
                    && !ThreadSafety.of(classes, field)
                    && (via == null || !catalog.authored.contains(via.owner()) || !ThreadSafety.of(classes, via))) {
                roots.add(write.target().root());
            }
        }
        return roots;
    }

    /**
     * Whether a number is kept in it for one call. The other variables that functions assign are lazy constants, which
     * are objects or come from methods with no parameters, and running totals.
     */
    private boolean isScratchVariable(Symbol field) {
        return field.descriptor().length() == 1
                && catalog.authored.stream()
                        .flatMap(type -> classes.methods(type).stream())
                        .filter(method -> method.methodTypeSymbol().parameterCount() > 0
                                && catalog.facts(method).fields.contains(field))
                        .anyMatch(method -> overwrites(new Listing(method.code().orElseThrow()), field));
    }

    private static boolean overwrites(Listing code, Symbol field) {
        boolean read = false;
        for (int at = 0; at < code.instructions.size(); at++) {
            if (code.instructions.get(at) instanceof FieldInstruction access
                    && Symbol.of(access.field()).equals(field)) {
                boolean writes = access.opcode().name().startsWith("PUT");
                if (writes && !(read && code.instructions.get(at - 1) instanceof OperatorInstruction)) {
                    return true;
                }
                read = !writes;
            }
        }
        return false;
    }

    /** A quick test, which spares most functions the rest. */
    private boolean namesState(MethodModel method) {
        return catalog.facts(method).fields.stream().anyMatch(catalog::mayBeState);
    }

    private static boolean locks(MethodModel method) {
        return method.flags().has(AccessFlag.SYNCHRONIZED)
                || method.code().stream()
                        .flatMap(code -> new Listing(code).instructions.stream())
                        .anyMatch(SideEffects::takesLock);
    }
}
