package dev.knotwork.values.fields;

import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The declared types of what one method hashes. A type that its code does not show is {@code Object}. */
record HashedTypes(MethodModel method, List<Instruction> steps) {
    /** @param at the position of a call that gives a hash code */
    Set<ClassDesc> givenTo(int at) {
        InvokeInstruction call = (InvokeInstruction) steps.get(at);
        Set<ClassDesc> types = new HashSet<>(call.typeSymbol().parameterList());
        boolean isStatic = call.opcode() == Opcode.INVOKESTATIC;
        if (!isStatic) {
            types.add(call.owner().asSymbol());
        }
        if (call.typeSymbol().parameterCount() != (isStatic ? 1 : 0)) {
            return types;
        }
        if (steps.get(at - 1).opcode() == Opcode.AASTORE) {
            return ofVarargs(at);
        }
        return types.contains(ConstantDescs.CD_Object) ? Set.of(resultOf(at - 1)) : types;
    }

    private Set<ClassDesc> ofVarargs(int call) {
        Set<ClassDesc> types = new HashSet<>();
        for (int at = call - 1; at > 0 && steps.get(at).opcode() != Opcode.ANEWARRAY; at--) {
            if (steps.get(at).opcode() == Opcode.AASTORE) {
                types.add(resultOf(at - 1));
            }
        }
        return types;
    }

    private ClassDesc resultOf(int at) {
        return switch (steps.get(at)) {
            case InvokeInstruction call ->
                call.name().equalsString(ConstantDescs.INIT_NAME)
                        ? call.owner().asSymbol()
                        : call.typeSymbol().returnType();
            case InvokeDynamicInstruction call -> call.typeSymbol().returnType();
            case FieldInstruction field -> field.typeSymbol();
            case TypeCheckInstruction cast -> cast.type().asSymbol();
            case ConstantInstruction constant
            when constant.constantValue() instanceof String -> ConstantDescs.CD_String;
            case LoadInstruction load -> ofLocal(load.slot(), at);
            default -> ConstantDescs.CD_Object;
        };
    }

    private ClassDesc ofLocal(int slot, int load) {
        for (int at = load - 1; at > 0; at--) {
            if (steps.get(at) instanceof StoreInstruction store && store.slot() == slot) {
                return resultOf(at - 1);
            }
        }
        int next = method.flags().has(AccessFlag.STATIC) ? 0 : 1;
        for (ClassDesc parameter : method.methodTypeSymbol().parameterList()) {
            if (next == slot) {
                return parameter;
            }
            next += TypeKind.from(parameter).slotSize();
        }
        return ConstantDescs.CD_Object;
    }
}
