package dev.knotwork.values.fields;

import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** Follows the hash codes that a class takes of other objects, to see whether its own objects keep a trace of them. */
final class HashUse {
    private static final int MAX_DEPTH = 5;
    private static final String LOOKUP = "(Ljava/lang/Object;)Z";
    private static final Pattern NUMBER = Pattern.compile("[IJSB]|Ljava/lang/(Integer|Long);");
    private static final Pattern ALWAYS_THE_SAME =
            Pattern.compile("java/lang/(String|Integer|Long|Double|Float|Boolean|Character|Short|Byte)|java/math/.*");

    /** What one method does with hash codes. */
    private static final class Flow {
        boolean takes;
        boolean returns;
        boolean places;
        final Set<ClassDesc> given = new HashSet<>();
        final Set<String> fields = new HashSet<>();
        final Set<String> constructed = new HashSet<>();
        final List<InvokeInstruction> ownCalls = new ArrayList<>();
    }

    private final String type;
    private final MethodCode code;
    private final Set<String> line = new HashSet<>();
    private final Map<MethodModel, Flow> flows = new HashMap<>();
    private final Set<String> fields = new HashSet<>();
    private final Set<String> lookups = new TreeSet<>();
    private final Set<ClassDesc> given = new HashSet<>();
    private boolean keepsElsewhere;

    /** @param outsiders classes beyond its nest whose code may give its objects a hash code */
    HashUse(Class<?> examined, List<String> outsiders, ClassFiles files) {
        type = MethodCode.nameOf(examined);
        code = new MethodCode(files);
        List<ClassModel> models = code.lineOf(type).distinct().toList();
        models.forEach(model -> line.add(model.thisClass().asInternalName()));
        for (ClassModel model : models) {
            model.methods().forEach(this::addOwn);
        }
        for (Class<?> neighbour : examined.getNestMembers()) {
            code.file(MethodCode.nameOf(neighbour))
                    .ifPresent(model -> model.methods().forEach(this::addMaker));
        }
        outsiders.stream()
                .flatMap(name -> code.file(name).stream())
                .flatMap(model -> model.methods().stream())
                .filter(method -> MethodCode.stepsOf(method).stream().anyMatch(this::givesNumber))
                .forEach(method -> given.addAll(flowOf(method, 0).given));
    }

    /** The declared types of the objects from whose hash codes the outsiders make a number for it. */
    Set<ClassDesc> hashedByOutsiders() {
        return given;
    }

    /** Whether it hands a number to one of the class's constructors, factories or setters, or stores one in a field. */
    private boolean givesNumber(Instruction step) {
        return switch (step) {
            case FieldInstruction store ->
                store.opcode() == Opcode.PUTFIELD
                        && line.contains(store.owner().asInternalName())
                        && isNumber(store.typeSymbol());
            case InvokeInstruction call ->
                line.contains(call.owner().asInternalName())
                        && call.typeSymbol().parameterList().stream().anyMatch(HashUse::isNumber)
                        && (call.typeSymbol().returnType().equals(ConstantDescs.CD_void)
                                || call.typeSymbol()
                                        .returnType()
                                        .equals(call.owner().asSymbol()));
            default -> false;
        };
    }

    /** The fields in which one is stored, such as {@code com/acme/Trade.hash}. */
    Set<String> keptIn() {
        return fields;
    }

    /** Whether a hash code is given to a constructor, or decides where something is put. */
    boolean keepsElsewhere() {
        return keepsElsewhere;
    }

    /** The names of its methods like {@code containsKey} that hash the object which they are asked about. */
    Set<String> lookups() {
        return lookups;
    }

    private void addOwn(MethodModel method) {
        String name = method.methodName().stringValue();
        addMaker(method);
        keepsElsewhere |= flowOf(method, 0).places;
        if (name.startsWith("contains")
                && method.methodType().equalsString(LOOKUP)
                && takesAny(method, new HashSet<>())) {
            lookups.add(name);
        }
    }

    private void addMaker(MethodModel method) {
        Flow flow = flowOf(method, 0);
        fields.addAll(flow.fields);
        keepsElsewhere |= flow.constructed.stream().anyMatch(line::contains);
    }

    private boolean takesAny(MethodModel method, Set<MethodModel> seen) {
        Flow flow = flowOf(method, 0);
        return seen.add(method)
                && (flow.takes
                        || flow.ownCalls.stream()
                                .flatMap(call -> target(call).stream())
                                .anyMatch(callee -> takesAny(callee, seen)));
    }

    private Optional<MethodModel> target(InvokeInstruction call) {
        boolean dispatches = call.opcode() == Opcode.INVOKEVIRTUAL || call.opcode() == Opcode.INVOKEINTERFACE;
        return dispatches && line.contains(call.owner().asInternalName())
                ? code.find(type, call.name().stringValue(), call.type().stringValue())
                : code.target(call);
    }

    /** One pass in the order of the code. An expression is taken to hold a hash code from its first to its use. */
    private Flow flowOf(MethodModel method, int depth) {
        Flow flow = new Flow();
        Flow known = flows.putIfAbsent(method, flow);
        if (known != null) {
            return known;
        }
        Map<Integer, Set<ClassDesc>> locals = new HashMap<>();
        Set<ClassDesc> sources = new HashSet<>();
        boolean hashed = false;
        List<Instruction> steps = MethodCode.stepsOf(method);
        for (int at = 0; at < steps.size(); at++) {
            Instruction step = steps.get(at);
            Instruction before = at == 0 ? null : steps.get(at - 1);
            if (!hashed) {
                sources.clear();
            } else if (givesNumber(step)) {
                flow.given.addAll(sources);
            }
            switch (step) {
                case InvokeInstruction call
                when call.name().equalsString("hashCode")
                        && call.typeSymbol().parameterCount() == 0
                        && before != null
                        && givesText(before, 0) -> {}
                case InvokeInstruction call -> {
                    boolean takes = isNumber(call.typeSymbol().returnType()) && givesHash(call, depth);
                    if (takes) {
                        sources.addAll(new HashedTypes(method, steps).givenTo(at));
                    }
                    hashed = follow(call, hashed, takes, flow);
                }
                case LoadInstruction load
                when locals.containsKey(load.slot()) -> {
                    hashed = true;
                    sources.addAll(locals.getOrDefault(load.slot(), Set.of()));
                }
                case StoreInstruction store -> {
                    if (hashed && (store.typeKind() == TypeKind.INT || store.typeKind() == TypeKind.LONG)) {
                        locals.put(store.slot(), Set.copyOf(sources));
                    } else if (store.typeKind() == TypeKind.REFERENCE) {
                        locals.remove(store.slot());
                    }
                    hashed = false;
                }
                case FieldInstruction field
                when field.opcode() == Opcode.PUTFIELD -> {
                    if (hashed && isNumber(field.typeSymbol())) {
                        flow.fields.add(field.owner().asInternalName() + "." + field.name());
                    }
                    hashed = false;
                }
                case ArrayStoreInstruction store -> {
                    flow.places |= hashed && store.typeKind() != TypeKind.DOUBLE && !gathersInOwnArray(method);
                    hashed = false;
                }
                case ReturnInstruction _ -> {
                    flow.returns |= hashed;
                    hashed = false;
                }
                case InvokeDynamicInstruction _ -> hashed = false;
                default -> {}
            }
        }
        return flow;
    }

    /** Whether it is a {@code hashCode} that puts its parts' in an array of its own, which no field gets. */
    private static boolean gathersInOwnArray(MethodModel method) {
        List<Instruction> steps = MethodCode.stepsOf(method);
        return method.methodName().equalsString("hashCode")
                && steps.stream().anyMatch(step -> step.opcode() == Opcode.NEWARRAY)
                && steps.stream()
                        .noneMatch(step -> step instanceof FieldInstruction field
                                && field.type().stringValue().matches("\\[+[IJ]"));
    }

    /** Returns whether the expression holds a hash code after this call. */
    private boolean follow(InvokeInstruction call, boolean hashed, boolean takes, Flow flow) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        if (line.contains(owner)) {
            flow.ownCalls.add(call);
        }
        if (takes) {
            flow.takes = true;
            return true;
        }
        if (hashed && name.equals(ConstantDescs.INIT_NAME)) {
            if (call.typeSymbol().parameterList().stream().anyMatch(HashUse::isNumber)) {
                flow.constructed.add(owner);
            }
        } else if (hashed && owner.startsWith("java/util/")) {
            flow.places |= name.matches("put.*|add|set|merge|compute.*");
        }
        return hashed && !call.typeSymbol().returnType().equals(ConstantDescs.CD_void);
    }

    /** Whether it is a call that can only return a string, whatever it declares. */
    private boolean givesText(Instruction step, int depth) {
        if (!(step instanceof InvokeInstruction call) || depth > MAX_DEPTH) {
            return false;
        }
        if (call.typeSymbol().returnType().equals(ConstantDescs.CD_String)) {
            return true;
        }
        List<Instruction> steps = call.opcode() == Opcode.INVOKESTATIC
                ? code.target(call).map(MethodCode::stepsOf).orElse(List.of())
                : List.of();
        return steps.size() > 1
                && steps.stream().noneMatch(BranchInstruction.class::isInstance)
                && givesText(steps.get(steps.size() - 2), depth + 1);
    }

    private boolean givesHash(InvokeInstruction call, int depth) {
        String owner = call.owner().asInternalName();
        String name = call.name().stringValue();
        List<ClassDesc> parameters = call.typeSymbol().parameterList();
        boolean ofObjects = parameters.stream()
                .anyMatch(each -> each.isArray() ? !each.componentType().isPrimitive() : !each.isPrimitive());
        if (name.equals("hashCode") && parameters.isEmpty()) {
            return !ALWAYS_THE_SAME.matcher(owner).matches();
        }
        Optional<MethodModel> callee =
                depth < MAX_DEPTH && (ofObjects || line.contains(owner)) ? target(call) : Optional.empty();
        return callee.map(method -> flowOf(method, depth + 1).returns)
                .orElseGet(() -> ofObjects && name.matches("(?i).*hash(code)?"));
    }

    private static boolean isNumber(ClassDesc type) {
        return NUMBER.matcher(type.descriptorString()).matches();
    }
}
