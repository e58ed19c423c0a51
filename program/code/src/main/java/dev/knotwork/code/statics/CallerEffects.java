package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.OwnCalls;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a client's own code, outside its functions, can do to static state. It goes by class files alone, so a client and
 * a worker agree on it.
 *
 * <p>A call is made for its effect if it returns nothing or its result is dropped, whatever its name. Such calls are
 * followed through the libraries to any depth, along with those whose result is handed straight back. So is a public
 * static method that is named as a change, even if its result is used.
 */
final class CallerEffects {
    /** A command that is further than this from the caller's code is more likely to be the library setting itself up. */
    private static final int COMMAND_DEPTH = 3;

    private final Catalog catalog;
    private final Classes classes;
    private final LibraryCalls library;

    /** The static fields that the code names, outside their own classes' initializers, or gets at through a library. */
    private final Set<Symbol> touched = new HashSet<>();

    /** The static fields that it assigns itself. */
    final Set<Symbol> assigned = new HashSet<>();

    /** The libraries' static fields that the calls assign or change. */
    final Set<Symbol> changedStatics = new HashSet<>();

    /** The fields that those calls and their helpers use, such as {@code org/lib/Edge.weight}. */
    private final Set<String> used = new HashSet<>();

    /** The calls that the code itself makes for their effect. */
    private final Set<Symbol> commands = new HashSet<>();

    CallerEffects(Catalog catalog, LibraryCalls library) {
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.library = library;
        Collection<MethodModel> own = new OwnCalls(catalog).outsideFunctions();
        for (MethodModel method : own) {
            Set<Symbol> named = new HashSet<>();
            StaticReads.addNamedBy(catalog, method, named);
            Symbol self = Symbol.of(method);
            if (self.name().equals(ConstantDescs.CLASS_INIT_NAME)) {
                named.removeIf(field -> field.owner().equals(self.owner()));
            } else {
                List<Instruction> steps = stepsOf(method);
                commands.addAll(effects(steps, false));
                steps.stream()
                        .filter(step -> step.opcode() == Opcode.PUTSTATIC)
                        .map(step -> classes.resolveField(Symbol.of(((FieldInstruction) step).field())))
                        .filter(Objects::nonNull)
                        .forEach(field -> assigned.add(Symbol.of(field)));
            }
            touched.addAll(named);
        }
        follow(globalCommands(own));
        own.stream()
                .flatMap(method -> catalog.facts(method).direct.stream())
                .distinct()
                .forEach(this::addSingleton);
        touched.addAll(changedStatics);
    }

    /** Whether the code can get at what a static field holds, if only through another name for it in the same class. */
    boolean touches(Symbol field) {
        return touched.contains(field)
                || touched.stream()
                        .anyMatch(other -> other.owner().equals(field.owner())
                                && Classes.namedIn(other.descriptor()).stream().anyMatch(library::isFollowed));
    }

    boolean uses(Field field) {
        return used.contains(LibraryCalls.nameOf(field));
    }

    /** Whether the code itself stores entries in a library's cache of this class. */
    boolean storesIn(Class<?> type) {
        String name = type.getName().replace('.', '/');
        return classes.isBundled(name)
                && commands.stream()
                        .anyMatch(call -> call.name().startsWith("put")
                                && classes.isBundled(call.owner())
                                && classes.ancestors(name).contains(call.owner()));
    }

    /** The public static methods that are named as changes, and that the code calls itself or through a few others. */
    private List<Symbol> globalCommands(Collection<MethodModel> own) {
        Set<MethodModel> reached = new HashSet<>();
        Collection<MethodModel> callers = own;
        for (int step = 0; step < COMMAND_DEPTH; step++) {
            callers = callers.stream()
                    .flatMap(library::callsIn)
                    .distinct()
                    .flatMap(library::implementations)
                    .filter(reached::add)
                    .toList();
        }
        return reached.stream()
                .filter(method ->
                        method.flags().has(AccessFlag.PUBLIC) && method.flags().has(AccessFlag.STATIC))
                .map(Symbol::of)
                .filter(DelegatedChanges::isNamedAsChange)
                .toList();
    }

    private void follow(List<Symbol> globalCommands) {
        Set<Symbol> seen = new HashSet<>();
        Queue<Symbol> open = new ArrayDeque<>(commands);
        open.addAll(globalCommands);
        while (!open.isEmpty()) {
            Symbol call = open.remove();
            if (!seen.add(call)) {
                continue;
            }
            for (MethodModel method : library.implementations(call).toList()) {
                List<Instruction> steps = stepsOf(method);
                List<Symbol> effects = effects(steps, true);
                open.addAll(effects);
                addStatics(
                        method,
                        steps,
                        Stream.concat(
                                        effects.stream(),
                                        library.callsIn(method).filter(DelegatedChanges::isNamedAsChange))
                                .toList());
                Stream.concat(
                                Stream.of(method),
                                library.callsIn(method)
                                        .filter(helper -> helper.descriptor().startsWith("()"))
                                        .flatMap(library::implementations))
                        .forEach(each -> used.addAll(library.fieldsIn(each)));
            }
        }
    }

    private void addStatics(MethodModel method, List<Instruction> steps, List<Symbol> effects) {
        boolean fills = !LazyFills.filledBy(method).isEmpty();
        for (Instruction step : steps) {
            if (step instanceof FieldInstruction access && !fills) {
                Symbol field = Symbol.of(access.field());
                if (access.opcode() == Opcode.PUTSTATIC
                        || (access.opcode() == Opcode.GETSTATIC && isTargetOf(effects, field))) {
                    addStatic(field);
                }
            }
        }
    }

    /** A static method such as {@code getInstance} hands out what a field holds, and the code then gives that a command. */
    private void addSingleton(Symbol call) {
        MethodModel getter =
                library.isFollowed(call.owner()) && call.descriptor().startsWith("()L") ? classes.resolve(call) : null;
        if (getter != null && getter.flags().has(AccessFlag.STATIC)) {
            String returned = Symbol.typeOf(call.type().returnType());
            if (commands.stream().anyMatch(command -> command.owner().equals(returned))) {
                catalog.facts(getter).fields.forEach(this::addStatic);
            }
        }
    }

    private static boolean isTargetOf(List<Symbol> effects, Symbol field) {
        return effects.stream().anyMatch(call -> field.descriptor().equals("L" + call.owner() + ";"));
    }

    private void addStatic(Symbol named) {
        if (library.isFollowed(named.owner())
                && !LibraryCalls.isNamedAsCache(named.name())
                && catalog.mayBeState(named)) {
            FieldModel field = Objects.requireNonNull(classes.resolveField(named));
            if (field.flags().has(AccessFlag.STATIC)) {
                changedStatics.add(Symbol.of(field));
            }
        }
    }

    private static List<Instruction> stepsOf(MethodModel method) {
        return method.code().map(code -> new Listing(code).instructions).orElse(List.of());
    }

    /** @param isDropped whether the method's own result is of no interest */
    private static List<Symbol> effects(List<Instruction> steps, boolean isDropped) {
        List<Symbol> found = new ArrayList<>();
        for (int i = 0; i + 1 < steps.size(); i++) {
            if (steps.get(i) instanceof InvokeInstruction call) {
                Instruction next = steps.get(i + 1);
                if (call.type().stringValue().endsWith(")V")
                        || next.opcode() == Opcode.POP
                        || next.opcode() == Opcode.POP2
                        || (isDropped && next instanceof ReturnInstruction)) {
                    found.add(Symbol.of(call.method()));
                }
            }
        }
        return found;
    }
}
