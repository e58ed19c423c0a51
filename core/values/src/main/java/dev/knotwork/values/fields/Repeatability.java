package dev.knotwork.values.fields;

import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;

/** Whether a method may be run once more than plain Java would run it. */
public final class Repeatability {
    private static final int MOST_METHODS = 200;

    /** The JDK's classes whose static members give or keep nothing that changes. */
    private static final Pattern CONSTANT_TYPES = Pattern.compile(
            "Ljava/(math/\\w+|time/[\\w/]+|lang/(String|Boolean|Class)|util/(Locale|regex/Pattern));|\\w");

    private static final Pattern OUTSIDE = Pattern.compile(
            "java/(io|nio/file|net|security)/.*|java/util/(logging/.*|.*Random.*|UUID\\.randomUUID)|java/lang/(Thread.*"
                    + "|(Strict)?Math\\.random|System\\.(?!arraycopy).*)|java/time/.*\\.now");

    private static final Pattern READS = Pattern.compile(
            "java/lang/Object\\.<init>.*|java/util/Objects\\.requireNonNull.*|.*\\.(get|is)(?!And)[A-Z]\\w*\\(\\)[^V].*");

    private Repeatability() {}

    /**
     * Whether it, and all that it is seen to call, keeps to the objects that it is given: it uses no static state, and
     * draws nothing from a generator or a clock.
     */
    public static boolean keepsToItsObjects(Executable entry) {
        MethodCode code = new MethodCode(ClassFiles.seenFrom(entry.getDeclaringClass()));
        Optional<MethodModel> first = modelOf(entry, code);
        Queue<MethodModel> open = new ArrayDeque<>(first.stream().toList());
        Set<MethodModel> seen = new HashSet<>(open);
        while (!open.isEmpty()) {
            for (Instruction step : MethodCode.stepsOf(open.remove())) {
                if (reachesOut(step, code) || seen.size() > MOST_METHODS) {
                    return false;
                }
                if (step instanceof InvokeInstruction call) {
                    code.target(call).filter(seen::add).ifPresent(open::add);
                }
            }
        }
        return first.isPresent();
    }

    /**
     * Whether it, and all that it is seen to call, stores only into objects that it makes. A call that cannot be followed must
     * look like a getter.
     */
    public static boolean onlyReads(Method entry, ClassFiles files) {
        MethodCode code = new MethodCode(files);
        Optional<MethodModel> first = modelOf(entry, code);
        Queue<MethodModel> open = new ArrayDeque<>(first.stream().toList());
        Set<MethodModel> seen = new HashSet<>(open);
        while (!open.isEmpty()) {
            MethodModel method = open.remove();
            for (Instruction step : MethodCode.stepsOf(method)) {
                Optional<MethodModel> callee =
                        step instanceof InvokeInstruction call ? code.target(call) : Optional.empty();
                if (seen.size() > MOST_METHODS || (callee.isEmpty() && mayWrite(step, method))) {
                    return false;
                }
                callee.filter(seen::add).ifPresent(open::add);
            }
        }
        return first.isPresent();
    }

    private static boolean mayWrite(Instruction step, MethodModel within) {
        return switch (step) {
            case InvokeInstruction call ->
                !READS.matcher(call.owner().asInternalName() + "." + call.name() + call.type())
                        .matches();
            case FieldInstruction access
            when access.opcode() == Opcode.PUTFIELD ->
                !within.methodName().equalsString(ConstantDescs.INIT_NAME)
                        || !access.owner().equals(within.parent().orElseThrow().thisClass());
            case ArrayStoreInstruction _, InvokeDynamicInstruction _ -> true;
            default -> step.opcode() == Opcode.PUTSTATIC;
        };
    }

    /** Whether a method of the JDK, such as {@code java/lang/Math.random}, uses more than its operands. */
    public static boolean isOutside(String method) {
        return OUTSIDE.matcher(method).matches();
    }

    /** Whether it could find an object in a registry: it makes none of its own class, and it asks a static member. */
    public static boolean mayLookUp(Method method, ClassFiles files) {
        List<Instruction> steps =
                modelOf(method, new MethodCode(files)).map(MethodCode::stepsOf).orElse(List.of());
        return steps.stream()
                        .anyMatch(step -> step.opcode() == Opcode.GETSTATIC || step.opcode() == Opcode.INVOKESTATIC)
                && steps.stream()
                        .noneMatch(step -> step instanceof NewObjectInstruction made
                                && made.className().name().equalsString(MethodCode.nameOf(method.getDeclaringClass())));
    }

    /** The classes of the new objects that it returns. Empty if it may return anything else. */
    public static List<String> classesMadeBy(Method method, ClassFiles files) {
        MethodModel model = modelOf(method, new MethodCode(files)).orElse(null);
        List<Instruction> steps = model == null ? List.of() : MethodCode.stepsOf(model);
        List<String> made = new ArrayList<>();
        for (int at = 1; at < steps.size(); at++) {
            if (steps.get(at).opcode() == Opcode.ARETURN) {
                // Where branches join, the instruction before the return is not the only source of its value.
                if (!(steps.get(at - 1) instanceof InvokeInstruction call)
                        || !call.name().equalsString(ConstantDescs.INIT_NAME)
                        || steps.stream().anyMatch(step -> step.opcode() == Opcode.GOTO)) {
                    return List.of();
                }
                made.add(call.owner().asInternalName().replace('/', '.'));
            }
        }
        return made;
    }

    private static Optional<MethodModel> modelOf(Executable entry, MethodCode code) {
        Class<?> result = entry instanceof Method method ? method.getReturnType() : void.class;
        return code.find(
                MethodCode.nameOf(entry.getDeclaringClass()),
                entry instanceof Method ? entry.getName() : ConstantDescs.INIT_NAME,
                MethodType.methodType(result, entry.getParameterTypes()).descriptorString());
    }

    private static boolean reachesOut(Instruction step, MethodCode code) {
        return switch (step) {
            case InvokeInstruction call -> isOutside(call.owner().asInternalName() + "." + call.name());
            case FieldInstruction access when access.opcode() == Opcode.GETSTATIC -> !isConstant(access, code);
            default -> step.opcode() == Opcode.PUTSTATIC;
        };
    }

    private static boolean isConstant(FieldInstruction read, MethodCode code) {
        return CONSTANT_TYPES.matcher(read.type().stringValue()).matches()
                || read.name().stringValue().startsWith("$")
                || code.file(read.owner().asInternalName())
                        .map(ClassModel::flags)
                        .filter(flags -> flags.has(AccessFlag.ENUM))
                        .filter(_ -> read.typeSymbol().equals(read.owner().asSymbol()))
                        .isPresent();
    }
}
