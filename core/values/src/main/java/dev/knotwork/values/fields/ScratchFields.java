package dev.knotwork.values.fields;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the fields in which a class notes how its last computation went. No answer of the class depends on what such a
 * field held before, because each method that uses it either assigns it first or is a getter that only returns it. So a
 * change to it can be seen only by someone who calls one of those getters.
 */
public final class ScratchFields {
    private ScratchFields() {}

    /** The names of the field's getters, or nothing if it is not such a field. */
    public static Optional<Set<String>> gettersOf(Field field, FieldUse use) {
        if (!Modifier.isPrivate(field.getModifiers()) || use.isFixed(field)) {
            return Optional.empty();
        }
        Set<String> getters = new HashSet<>();
        for (MethodModel method : use.users(field)) {
            String name = method.methodName().stringValue();
            CodeModel code = method.code().orElseThrow();
            Predicate<Instruction> touches = step -> use.touches(step, field);
            List<Instruction> steps = FieldUse.instructions(code);
            if (steps.size() == 3 && steps.get(1).opcode() == Opcode.GETFIELD && !isJdks(name, field)) {
                getters.add(name);
            } else if (!name.equals(ConstantDescs.INIT_NAME)
                    && !(isOnItsOwnObject(method, steps, field) && assignsFirst(method, code, touches))) {
                return Optional.empty();
            }
        }
        return Optional.of(getters);
    }

    /** The JDK may call a method that it declares, such as {@code Supplier.get}, and its code is not searched. */
    private static boolean isJdks(String getter, Field field) {
        return supertypes(field.getDeclaringClass())
                .filter(type -> type.getModule().isNamed())
                .flatMap(type -> Arrays.stream(type.getMethods()))
                .anyMatch(method -> method.getName().equals(getter));
    }

    private static Stream<Class<?>> supertypes(Class<?> type) {
        return Stream.concat(
                Stream.of(type),
                Stream.<Class<?>>concat(Stream.ofNullable(type.getSuperclass()), Arrays.stream(type.getInterfaces()))
                        .flatMap(ScratchFields::supertypes));
    }

    /** A method that has two objects of the class could assign the field of one and then read that of the other. */
    private static boolean isOnItsOwnObject(MethodModel method, List<Instruction> steps, Field field) {
        String owner = field.getDeclaringClass().descriptorString();
        return !method.flags().has(AccessFlag.STATIC)
                && !method.methodType().stringValue().contains(owner)
                && steps.stream()
                        .noneMatch(step -> step instanceof NewObjectInstruction made
                                && made.className()
                                        .asSymbol()
                                        .descriptorString()
                                        .equals(owner));
    }

    private static void addTargets(Label otherwise, List<SwitchCase> cases, Set<Label> targets) {
        targets.add(otherwise);
        cases.forEach(each -> targets.add(each.target()));
    }

    /** Whether the first use is an assignment that no jump passes over. A setter's field is a property, and is state. */
    private static boolean assignsFirst(MethodModel method, CodeModel code, Predicate<Instruction> touches) {
        if (method.methodName().stringValue().startsWith("set")) {
            return false;
        }
        Set<Label> ahead = new HashSet<>();
        Set<Label> passed = new HashSet<>();
        for (CodeElement element : code) {
            switch (element) {
                case LabelTarget target -> passed.add(target.label());
                case BranchInstruction branch -> ahead.add(branch.target());
                case TableSwitchInstruction table -> addTargets(table.defaultTarget(), table.cases(), ahead);
                case LookupSwitchInstruction lookup -> addTargets(lookup.defaultTarget(), lookup.cases(), ahead);
                case Instruction step
                when touches.test(step) -> {
                    code.exceptionHandlers().stream()
                            .filter(handler -> passed.contains(handler.tryStart()))
                            .forEach(handler -> ahead.add(handler.handler()));
                    return step.opcode() == Opcode.PUTFIELD && passed.containsAll(ahead);
                }
                default -> {}
            }
        }
        return false;
    }
}
