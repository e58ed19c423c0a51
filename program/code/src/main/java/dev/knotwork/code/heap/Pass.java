package dev.knotwork.code.heap;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.Operands;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One run through a {@link Visit}'s instructions, on all that its cells hold so far. */
final class Pass {
    final Heap heap;
    final Visit visit;

    /** The instruction that is being run. */
    int at;

    private final Calls calls;

    Pass(Heap heap, Visit visit) {
        this.heap = heap;
        this.visit = visit;
        this.calls = new Calls(this);
    }

    void run() {
        visit.accesses.clear();
        visit.calls.clear();
        List<Instruction> instructions = visit.body.code.instructions;
        for (at = 0; at < instructions.size(); at++) {
            List<Set<Integer>> sources = visit.body.operands.at(at);
            if (sources != null) {
                Set<Thing> result = execute(
                        instructions.get(at),
                        sources.stream().map(this::operand).toList());
                if (!result.isEmpty()) {
                    heap.add(visit.value(at), result);
                }
            }
        }
    }

    private Set<Thing> operand(Set<Integer> sources) {
        Set<Thing> things = new LinkedHashSet<>();
        for (int source : sources) {
            Symbol root = visit.published.getOrDefault(source, Map.of()).values().stream()
                    .filter(publication -> publication.after().contains(at))
                    .map(Visit.Publication::root)
                    .findFirst()
                    .orElse(null);
            // What an earlier instruction gives is complete by now, short of a change that runs this again anyway.
            Cell cell = visit.value(source);
            (source < 0 || source >= at ? watch(cell) : cell.things)
                    .forEach(thing -> things.add(thing.reachedFrom(root)));
        }
        heap.work += 1 + things.size();
        return things;
    }

    private Set<Thing> execute(Instruction instruction, List<Set<Thing>> operands) {
        return switch (instruction) {
            case FieldInstruction field -> access(field, operands);
            case ArrayLoadInstruction load -> {
                note(operands.getFirst(), Site.ELEMENTS, Visit.Use.READ);
                yield load.opcode() == Opcode.AALOAD ? elements(operands.getFirst()) : Set.of();
            }
            case ArrayStoreInstruction _ -> {
                note(operands.getFirst(), Site.ELEMENTS, Visit.Use.WRITE);
                store(operands.getFirst(), Site.ELEMENTS, operands.getLast());
                publish(operands.getFirst());
                yield Set.of();
            }
            case InvokeInstruction call -> calls.call(Symbol.of(call.method()), call.opcode(), operands);
            case InvokeDynamicInstruction site -> calls.link(site, operands);
            case NewObjectInstruction object -> Set.of(make(object.className().asInternalName()));
            // An empty array cannot change, and is often the shared start of one that grows.
            case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _
            when visit.body.followsZero(at) -> Set.of();
            case NewPrimitiveArrayInstruction array ->
                Set.of(make(array.typeKind().upperBound().arrayType().descriptorString()));
            case NewReferenceArrayInstruction array ->
                Set.of(make(array.componentType().asSymbol().arrayType().descriptorString()));
            case NewMultiArrayInstruction array ->
                Set.of(makeRows(array.arrayType().asInternalName(), array.dimensions()));
            case TypeCheckInstruction check
            when check.opcode() == Opcode.CHECKCAST ->
                heap.cast(operands.getFirst(), check.type().asInternalName());
            case ReturnInstruction _ -> {
                heap.add(visit.result, operands.getFirst());
                yield Set.of();
            }
            case ThrowInstruction _ -> {
                mayThrow(operands.getFirst());
                yield Set.of();
            }
            default -> Set.of();
        };
    }

    /** Any handler from here up may get these. */
    void mayThrow(Collection<Thing> things) {
        List<Thing> exceptions = things.stream()
                .filter(thing -> heap.classes.isBundled(thing.type()) || Thing.isVariable(thing.root()))
                .toList();
        if (!exceptions.isEmpty()) {
            heap.add(visit.thrown, exceptions);
            heap.add(visit.value(Operands.CAUGHT), exceptions);
        }
    }

    Thing make(String type) {
        boolean librarys = heap.classes.isBundled(type) && !heap.catalog.authored.contains(type);
        Thing made = new Thing(
                visit.site(at, new Symbol(type, ConstantDescs.INIT_NAME, "()V"), librarys, null), type, true, null);
        if (heap.catalog.authored.contains(type) && heap.isA(type, Thing.THROWABLE)) {
            mayThrow(Set.of(made)); // Others' code may throw it, or make it a cause.
        }
        return made;
    }

    private Thing makeRows(String type, int dimensions) {
        Thing array = make(type);
        if (dimensions > 1) {
            store(Set.of(array), Site.ELEMENTS, Set.of(makeRows(type.substring(1), dimensions - 1)));
        }
        return array;
    }

    private Set<Thing> access(FieldInstruction instruction, List<Set<Thing>> operands) {
        Symbol named = Symbol.of(instruction.field());
        FieldModel declared = heap.classes.resolveField(named);
        Symbol field = declared == null ? named : Symbol.of(declared);
        String type = Symbol.typeOf(instruction.typeSymbol());
        boolean isStatic = instruction.opcode() == Opcode.GETSTATIC || instruction.opcode() == Opcode.PUTSTATIC;
        boolean authored = heap.catalog.authored.contains(field.owner());
        heap.initialize(field.owner());
        Set<Thing> objects;
        if (isStatic && !authored) {
            return heap.unknown(visit.site(at, field, true, null), type);
        } else if (isStatic || (authored && heap.isA(field.owner(), "java/lang/Enum"))) {
            // An enum's constants are shared however they are come by, even as arguments.
            objects = Set.of(new Thing(heap.statics, field.owner(), true, visit.context.initializing() ? null : field));
        } else {
            objects = operands.getFirst();
        }
        boolean shared = objects.stream().anyMatch(Thing::isShared);
        if (!Body.isPut(instruction)) {
            if (shared && !visit.body.isTally(at)) {
                note(objects, field, Visit.Use.READ);
            }
            return loadField(objects, field, type);
        }
        if (shared && !visit.body.isLazy(at)) {
            note(objects, field, Visit.Use.WRITE);
        }
        noteChange(objects, field);
        store(objects, field, operands.getLast());
        publish(objects);
        return Set.of();
    }

    /** The instruction's last operand is put in these objects. If they are shared, so is it from now on. */
    void publish(Set<Thing> objects) {
        List<Set<Integer>> sources = Objects.requireNonNull(visit.body.operands.at(at));
        Symbol root = rootOf(objects).orElse(null);
        if (root == null || sources.isEmpty()) {
            return;
        }
        for (int source : sources.getLast()) {
            visit.published.computeIfAbsent(source, _ -> new LinkedHashMap<>()).computeIfAbsent(at, _ -> {
                heap.runAgain(visit);
                return new Visit.Publication(root, visit.body.code.following(at, source));
            });
        }
    }

    static Optional<Symbol> rootOf(Collection<Thing> things) {
        return things.stream().map(Thing::root).filter(Objects::nonNull).findFirst();
    }

    Set<Thing> watch(Cell cell) {
        heap.work += 1 + cell.things.size();
        cell.readers.add(visit);
        return cell.things;
    }

    /** What a shared object leads to is shared. */
    Set<Thing> load(Collection<Thing> objects, Object key) {
        Set<Thing> values = new LinkedHashSet<>();
        for (Thing object : objects) {
            watch(object.site().cell(key)).forEach(value -> values.add(value.reachedFrom(object.root())));
        }
        return values;
    }

    private Set<Thing> loadField(Set<Thing> objects, Symbol field, String type) {
        Set<Thing> values = load(objects, field);
        for (Thing object : objects) {
            if (object.site().foreign || !heap.catalog.authored.contains(field.owner())) {
                values.addAll(heap.cast(Set.of(object.seenAs(Thing.OBJECT)), type));
            }
        }
        return values;
    }

    /** What arrays and containers hold. What a library's object hides is for its own code to say. */
    Set<Thing> elements(Collection<Thing> containers) {
        Set<Thing> values = load(containers, Site.ELEMENTS);
        for (Thing container : containers) {
            if (container.site().foreign && !heap.classes.isBundled(container.type())) {
                boolean array = container.type().startsWith("[");
                String type = array
                        ? Symbol.typeOf(ClassDesc.ofDescriptor(container.type().substring(1)))
                        : Thing.OBJECT;
                values.addAll(heap.cast(Set.of(container.seenAs(Thing.OBJECT)), type));
            }
        }
        return values;
    }

    void store(Collection<Thing> objects, Object key, Set<Thing> values) {
        if (!values.isEmpty()) {
            objects.forEach(object -> heap.add(object.site().cell(key), values));
        }
    }

    void note(Collection<Thing> objects, Object key, Visit.Use use) {
        note(objects, key, use, objects.stream().allMatch(Thing::isShared));
    }

    void note(Collection<Thing> objects, Object key, Visit.Use use, boolean sure) {
        for (Thing object : objects) {
            Symbol root = object.root();
            if (root != null && !visit.context.initializing()) {
                visit.accesses.add(new Visit.Access(at, object.site().cell(key), key, use, sure, root, lock()));
            }
        }
        noteChange(use == Visit.Use.READ ? List.of() : objects, key);
    }

    void noteChange(Collection<Thing> objects, Object key) {
        for (Thing object : objects) {
            Symbol root = object.root();
            if (root != null) {
                visit.changes.add(new Footprints.Change(root, object.type(), key));
            }
        }
    }

    /** A lock on a body's own object keeps nobody out. */
    Visit.@Nullable Place lock() {
        Integer taken = visit.body.lockOver(at);
        if (visit.context.lock() != null || taken == null) {
            return visit.context.lock();
        }
        List<Set<Integer>> sources = Objects.requireNonNull(visit.body.operands.at(taken));
        Set<Thing> monitors = sources.isEmpty() ? Set.of() : operand(sources.getFirst());
        return monitors.isEmpty() || rootOf(monitors).isPresent()
                ? new Visit.Place(visit.context.method(), taken)
                : null;
    }

    void waits() {
        visit.waits.add(at);
        visit.waitsUnderLock |= lock() != null;
    }
}
