package dev.knotwork.values.fields;

import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/** Proves of simple code that it cannot tell an object from its copy. Whatever it does not follow counts as able to. */
public final class IdentityUse {
    /** The JDK's classes that can neither be nor hold an object of the program's. */
    private static final Pattern PLAIN =
            Pattern.compile("\\[*(.|Ljava/(lang/(String|StringBuilder|(Strict)?Math|Boolean"
                    + "|Character|Integer|Long|Float|Double)|math/\\w+|time/LocalDate|nio/file/(Path|Files));)");

    private final MethodCode code;
    private final Set<String> followed = new HashSet<>();

    private IdentityUse(Class<?> start) {
        code = new MethodCode(start);
    }

    public static boolean mayCompare(Method function) {
        IdentityUse use = new IdentityUse(function.getDeclaringClass());
        String descriptor = MethodType.methodType(function.getReturnType(), function.getParameterTypes())
                .descriptorString();
        return use.code
                .find(MethodCode.nameOf(function.getDeclaringClass()), function.getName(), descriptor)
                .filter(use::isBlind)
                .isEmpty();
    }

    private boolean isBlind(MethodModel method) {
        return MethodCode.stepsOf(method).stream().allMatch(this::isBlindStep);
    }

    /** A store into one object would show in the other. */
    private boolean isBlindStep(Instruction step) {
        return switch (step) {
            case InvokeDynamicInstruction link ->
                link.name().equalsString("makeConcatWithConstants") && takesPlain(link.typeSymbol());
            case InvokeInstruction call -> isBlindCall(call);
            default ->
                step.opcode() != Opcode.IF_ACMPEQ
                        && step.opcode() != Opcode.IF_ACMPNE
                        && step.opcode() != Opcode.PUTFIELD
                        && step.opcode().kind() != Opcode.Kind.ARRAY_STORE;
        };
    }

    private boolean isBlindCall(InvokeInstruction call) {
        if (isPlain(call.owner().asSymbol())) {
            return takesPlain(call.typeSymbol());
        }
        String owner = call.owner().asInternalName();
        boolean isExact = call.opcode() == Opcode.INVOKESTATIC
                || code.file(owner)
                        .filter(type -> type.flags().has(AccessFlag.FINAL))
                        .isPresent();
        return isExact
                && (!followed.add(owner + "." + call.name().stringValue()
                                + call.type().stringValue())
                        || code.target(call)
                                .filter(method -> method.parent().equals(code.file(owner)))
                                .filter(this::isBlind)
                                .isPresent());
    }

    private static boolean takesPlain(MethodTypeDesc type) {
        return type.parameterList().stream().allMatch(IdentityUse::isPlain);
    }

    private static boolean isPlain(ClassDesc type) {
        return PLAIN.matcher(type.descriptorString()).matches();
    }
}
