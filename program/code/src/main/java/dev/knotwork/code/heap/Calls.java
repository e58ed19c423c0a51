package dev.knotwork.code.heap;

import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.Operands;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.invoke.MethodHandleInfo;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Follows the calls of one {@link Pass} into the authors' methods and lambdas. */
final class Calls {
    private static final Set<String> ON_ANY_VALUE = Set.of("toString", "equals", "hashCode", "compareTo");

    private final Pass pass;
    private final Heap heap;
    private final Visit visit;

    /** The callbacks that are being run. One can lead to itself with none of the authors' methods in between. */
    private final Set<Thing> running = new HashSet<>();

    private int callbacks;

    Calls(Pass pass) {
        this.pass = pass;
        this.heap = pass.heap;
        this.visit = pass.visit;
    }

    Set<Thing> link(InvokeDynamicInstruction site, List<Set<Thing>> captured) {
        Lambda lambda = Lambda.of(site);
        if (lambda == null) {
            // It joins strings, or is a record's own method.
            for (Set<Thing> things : captured) {
                pass.note(things, Site.ELEMENTS, Visit.Use.READ);
                callBack(things, Set.of(), false);
            }
            return Set.of();
        }
        Site made = visit.site(pass.at, lambda.target(), false, lambda);
        for (int i = 0; i < captured.size(); i++) {
            heap.add(made.cell(i), captured.get(i));
        }
        return Set.of(new Thing(made, Symbol.typeOf(site.typeSymbol().returnType()), false, null));
    }

    Set<Thing> call(Symbol method, Opcode opcode, List<Set<Thing>> arguments) {
        MethodModel declared = heap.resolve(method);
        if (opcode == Opcode.INVOKESTATIC
                || opcode == Opcode.INVOKESPECIAL
                || (declared != null && declared.flags().has(AccessFlag.PRIVATE))) {
            return run(method, opcode, arguments);
        }
        Set<Thing> receivers = arguments.getFirst();
        Set<Thing> result = new LinkedHashSet<>();
        Map<String, Set<Thing>> byClass = new LinkedHashMap<>();
        for (Thing receiver : receivers) {
            Lambda lambda = receiver.site().lambda;
            if (lambda != null
                    && lambda.site().name().equalsString(method.name())
                    && lambda.instantiated().parameterCount() == arguments.size() - 1) {
                result.addAll(apply(receiver, lambda, arguments.subList(1, arguments.size())));
            } else {
                classesOf(receiver, method)
                        .forEach(type -> byClass.computeIfAbsent(type, _ -> new LinkedHashSet<>())
                                .add(receiver));
            }
        }
        if (receivers.isEmpty() && !heap.catalog.authored.contains(method.owner())) {
            return run(method, opcode, arguments);
        }
        byClass.forEach((type, some) -> {
            List<Set<Thing>> passed = new ArrayList<>(arguments);
            passed.set(0, some);
            result.addAll(run(new Symbol(type, method.name(), method.descriptor()), opcode, passed));
        });
        return result;
    }

    /** The classes in which to look for the method. The JDK's are all judged by the one that the call names. */
    private List<String> classesOf(Thing receiver, Symbol method) {
        String type = receiver.type();
        boolean bundled = heap.classes.isBundled(type);
        Set<String> found = new LinkedHashSet<>(List.of(heap.catalog.authored.contains(type) ? type : method.owner()));
        if (!receiver.exact()
                && receiver.site().lambda == null
                && (bundled
                        || (Thing.isVariable(receiver.root()) && !type.matches(".*Iterator|java/lang/Object"))
                        || (receiver.isShared()
                                && receiver.site().foreign
                                && type.startsWith("java/util/function/")))) {
            found.addAll(heap.kindsOf(type));
        }
        return List.copyOf(found);
    }

    private Set<Thing> run(Symbol method, Opcode opcode, List<Set<Thing>> arguments) {
        MethodModel target = heap.resolve(method);
        if (target == null || !heap.isAuthored(target)) {
            Symbol called =
                    target != null && heap.catalog.authored.contains(method.owner()) ? Symbol.of(target) : method;
            return new OutsideCall(pass, this, called, opcode, arguments).run();
        }
        if (Classes.isKnot(target)) {
            pass.waits();
            arguments.forEach(things -> pass.note(things, Site.ELEMENTS, Visit.Use.READ));
            return heap.unknown(
                    visit.site(pass.at, method, true, null),
                    Symbol.typeOf(method.type().returnType()));
        }
        return target.code().isEmpty() ? Set.of() : enter(target, arguments);
    }

    private Set<Thing> enter(MethodModel target, List<Set<Thing>> arguments) {
        Symbol name = Symbol.of(target);
        List<String> types = Heap.parameters(target);
        List<Set<Thing>> passed = IntStream.range(0, types.size())
                .mapToObj(i -> heap.cast(arguments.get(i), types.get(i)))
                .toList();
        List<Optional<Symbol>> roots = passed.stream().map(Pass::rootOf).toList();
        Visit.Place lock = pass.lock();
        if (lock == null
                && target.flags().has(AccessFlag.SYNCHRONIZED)
                && (target.flags().has(AccessFlag.STATIC) || roots.getFirst().isPresent())) {
            lock = new Visit.Place(name, -1);
        }
        Visit.Place caller = new Visit.Place(visit.context.method(), pass.at);
        Visit callee = heap.visit(target, new Visit.Context(name, caller, visit.context.initializing(), lock, roots));
        for (int i = 0; i < passed.size(); i++) {
            heap.add(callee.value(Operands.parameter(i)), passed.get(i));
        }
        visit.calls.add(new Visit.Call(pass.at, callee, callbacks > 0));
        pass.mayThrow(List.copyOf(pass.watch(callee.thrown)));
        return new LinkedHashSet<>(pass.watch(callee.result));
    }

    /** Runs lambdas as the JDK would, on arguments that are known apart. */
    Set<Thing> apply(Set<Thing> functions, List<Set<Thing>> given) {
        Set<Thing> results = new LinkedHashSet<>();
        callbacks++;
        for (Thing function : functions) {
            Lambda lambda = function.site().lambda;
            if (lambda != null && lambda.instantiated().parameterCount() == given.size()) {
                results.addAll(apply(function, lambda, given));
            }
        }
        callbacks--;
        return results;
    }

    private Set<Thing> apply(Thing function, Lambda lambda, List<Set<Thing>> given) {
        visit.abandoned |= heap.isSpent();
        if (visit.abandoned || !running.add(function)) {
            return Set.of();
        }
        List<Set<Thing>> arguments = new ArrayList<>();
        for (int i = 0; i < lambda.site().typeSymbol().parameterCount(); i++) {
            arguments.add(pass.load(Set.of(function), i));
        }
        for (int i = 0; i < given.size(); i++) {
            arguments.add(
                    heap.cast(given.get(i), Symbol.typeOf(lambda.instantiated().parameterType(i))));
        }
        Set<Thing> result;
        if (lambda.kind() == MethodHandleInfo.REF_newInvokeSpecial) {
            result = Set.of(pass.make(lambda.target().owner()));
            arguments.addFirst(result);
            call(lambda.target(), Opcode.INVOKESPECIAL, arguments);
        } else {
            result = call(lambda.target(), lambda.isStatic() ? Opcode.INVOKESTATIC : Opcode.INVOKEVIRTUAL, arguments);
        }
        running.remove(function);
        return result;
    }

    /**
     * Runs what others' code can run of these objects, and returns the results.
     *
     * @param offered what it may pass to them
     * @param asCallbacks false if they are only values to it, which it may compare or print
     */
    Set<Thing> callBack(Set<Thing> things, Set<Thing> offered, boolean asCallbacks) {
        Set<Thing> results = new LinkedHashSet<>();
        callbacks++;
        for (Thing thing : things) {
            Lambda lambda = thing.site().lambda;
            if (lambda != null && asCallbacks) {
                results.addAll(apply(
                        thing, lambda, Collections.nCopies(lambda.instantiated().parameterCount(), offered)));
            } else if (lambda == null && heap.catalog.authored.contains(thing.type())) {
                for (MethodModel method : heap.overrides(thing.type(), thing.exact())) {
                    boolean onAnyValue =
                            ON_ANY_VALUE.contains(method.methodName().stringValue());
                    if (asCallbacks || onAnyValue) {
                        List<Set<Thing>> arguments = new ArrayList<>(Collections.nCopies(
                                method.methodTypeSymbol().parameterCount(), onAnyValue ? Set.of(thing) : offered));
                        arguments.addFirst(Set.of(thing));
                        results.addAll(enter(method, arguments));
                    }
                }
            }
        }
        callbacks--;
        return results;
    }
}
