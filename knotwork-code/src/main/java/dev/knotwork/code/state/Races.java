package dev.knotwork.code.state;

import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.Effects;
import dev.knotwork.code.flow.Generators;
import dev.knotwork.code.flow.Origin;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.reflect.AccessFlag;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the functions that use a static scratch buffer, format or cache that is safe on plain Java's one thread, but not
 * on a worker's many.
 */
public final class Races {
    /** Also what is only written to, and so is no part of an answer. */
    private static final Pattern THREAD_SAFE = Pattern.compile("java/(util/concurrent|net|nio/channels)/.*"
            + "|java/io/(?!String|ByteArray|CharArray)\\w*(Writer|OutputStream|PrintStream)"
            + "|java/lang/(\\w*ThreadLocal|ScopedValue).*|java/util/Collections\\.synchronized.*");

    private final Catalog catalog;
    private final Classes classes;
    private final SideEffects effects;
    private @Nullable Set<Origin.Root> unsafe;

    public Races(Catalog catalog, SideEffects effects) {
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.effects = effects;
    }

    /** Whether the bodies of this function must not run beside those of others for which it says so. */
    public boolean involve(MethodModel function, Reach reach) {
        List<MethodModel> authored = reach.afterInitialization().stream()
                .filter(method -> catalog.authored.contains(method.owner()))
                .map(reach.methods::get)
                .toList();
        // Authors who take locks have thought of threads, and one more lock could deadlock with theirs.
        if (authored.stream().noneMatch(this::namesState) || authored.stream().anyMatch(Races::locks)) {
            return false;
        }
        Effects own = effects.of(function);
        if (unsafe == null) {
            unsafe = new HashSet<>();
            for (MethodModel other : catalog.functions()) {
                unsafe.addAll(changedUnsafely(effects.of(other)));
            }
        }
        return !Collections.disjoint(own.reads, unsafe) || !changedUnsafely(own).isEmpty();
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
                    && !isThreadSafe(field)
                    && (via == null || !catalog.authored.contains(via.owner()) || !isThreadSafe(via))) {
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

    /** Goes by its declared type, and by the call that gives it its value. */
    private boolean isThreadSafe(Symbol field) {
        if (Classes.namedIn(field.descriptor()).stream().anyMatch(THREAD_SAFE.asMatchPredicate())) {
            return true;
        }
        for (MethodModel method : classes.methods(field.owner())) {
            var code = method.code().map(body -> new Listing(body).instructions).orElse(List.of());
            for (int at = 1; at < code.size(); at++) {
                if (code.get(at) instanceof FieldInstruction store
                        && store.opcode().name().startsWith("PUT")
                        && Symbol.of(store.field()).equals(field)
                        && code.get(at - 1) instanceof InvokeInstruction call
                        && THREAD_SAFE
                                .matcher(Symbol.of(call.method()).toString())
                                .matches()) {
                    return true;
                }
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
