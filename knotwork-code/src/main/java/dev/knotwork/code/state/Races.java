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
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the functions that use a static scratch buffer, format or cache that is safe on plain Java's one thread, but not
 * on a worker's many.
 */
public final class Races {
    private static final Pattern STATELESS = Pattern.compile("L.*(Map|Format);");

    private final Catalog catalog;
    private final Classes classes;
    private final SideEffects effects;
    private final Waits waits;
    private @Nullable Set<Origin.Root> unsafe;

    public Races(Catalog catalog, SideEffects effects) {
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.effects = effects;
        this.waits = new Waits(catalog);
    }

    public Scratch scratchOf(MethodModel function, Reach reach) {
        if (sharedBy(function, reach).isEmpty()) {
            return Scratch.NONE;
        }
        Keeping keeping = new Keeping(catalog, effects, waits);
        Set<MethodModel> code = waits.ownCode(function);
        boolean kept = unsafeChanges(effects.of(function))
                .filter(changed -> !keepsNothingForLater(changed))
                .anyMatch(changed -> code.stream().anyMatch(method -> keeping.isIn(method, changed.root(), false)));
        return kept ? Scratch.KEPT : Scratch.BRIEF;
    }

    /** Tells a function's authors what its scratch state costs them, if it has any. */
    public Optional<String> hint(MethodModel function, Reach reach) {
        return sharedBy(function, reach).stream()
                .findFirst()
                .map(root -> Symbol.of(function).label() + " runs one at a time on each worker"
                        + (scratchOf(function, reach) == Scratch.KEPT ? ", and so does all that it calls" : "")
                        + ", because " + Wording.describe(root) + " is changed and is not safe for threads."
                        + " Use a local variable, or for a cache a ConcurrentHashMap.");
    }

    private Set<Origin.Root> sharedBy(MethodModel function, Reach reach) {
        List<MethodModel> authored = reach.afterInitialization().stream()
                .filter(method -> catalog.authored.contains(method.owner()))
                .map(reach.methods::get)
                .toList();
        // Authors who take locks have thought of threads, and one more lock could deadlock with theirs.
        if (authored.stream().noneMatch(this::namesState) || authored.stream().anyMatch(Races::locks)) {
            return Set.of();
        }
        Effects own = effects.of(function);
        if (unsafe == null) {
            unsafe = new HashSet<>();
            for (MethodModel other : catalog.functions()) {
                unsafe.addAll(changedUnsafely(effects.of(other)));
            }
        }
        Set<Origin.Root> shared = changedUnsafely(own);
        own.reads.stream().filter(unsafe::contains).forEach(shared::add);
        return shared;
    }

    /** A cache holds the same for every body, and a format starts afresh at each use. */
    private static boolean keepsNothingForLater(Origin.Part changed) {
        Symbol via = changed.via();
        return via != null
                ? STATELESS.matcher(via.descriptor()).matches()
                : changed.root() instanceof Origin.Field(Symbol field)
                        && STATELESS.matcher(field.descriptor()).matches();
    }

    private Set<Origin.Root> changedUnsafely(Effects function) {
        return unsafeChanges(function).map(Origin.Part::root).collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private Stream<Origin.Part> unsafeChanges(Effects function) {
        return function.writes.stream()
                .filter(write -> function.reads.contains(write.target().root()) && isUnsafe(write))
                .map(Effects.Write::target);
    }

    private boolean isUnsafe(Effects.Write write) {
        Symbol via = write.target().via();
        // Drawing matters only once a function has seeded the generator.
        if (!(write.target().root() instanceof Origin.Field(Symbol field)) || Generators.DRAWN.equals(via)) {
            return false;
        }
        if (via == null) {
            return (!write.assigns() || isScratchVariable(field)) && !ThreadSafety.of(classes, field);
        }
        // A concurrent map does not make the objects in it safe.
        return !(catalog.authored.contains(via.owner()) && ThreadSafety.of(classes, via))
                && (!ThreadSafety.of(classes, field) || field.descriptor().endsWith("Map;"));
    }

    /**
     * Whether a value is kept in it for one call. The other variables that functions assign are running totals, and lazy
     * constants, which come from methods with no parameters or are objects that are looked for first.
     */
    private boolean isScratchVariable(Symbol field) {
        return catalog.authored.stream()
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
                if (field.descriptor().length() > 1) {
                    return writes;
                }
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
