package dev.knotwork.code.weave;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.values.form.EqualValues;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.MethodTypeDesc;
import java.util.List;

/** Puts the check of {@link EqualValues} where the authors' code compares two objects by {@code ==}. */
final class IdentityChecks {
    private static final MethodTypeDesc HOOK = MethodTypeDesc.of(CD_void, CD_Object, CD_Object, CD_boolean);

    private IdentityChecks() {}

    static boolean belongIn(Symbol method, Classes classes) {
        return classes.authored().contains(method.owner()) && !method.name().equals("equals");
    }

    static boolean compares(Instruction step) {
        return step.opcode() == Opcode.IF_ACMPEQ || step.opcode() == Opcode.IF_ACMPNE;
    }

    /** What to write before such an instruction. */
    static Interceptor.Edit before(List<Instruction> code, int position) {
        Instruction last = code.get(position - 1);
        boolean withConstant = last.opcode() == Opcode.GETSTATIC
                || (last instanceof LoadInstruction && code.get(position - 2).opcode() == Opcode.GETSTATIC);
        return out -> out.dup2().loadConstant(withConstant ? 1 : 0).invokestatic(Emit.HOOKS, "comparing", HOOK);
    }
}
