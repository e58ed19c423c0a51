package dev.knotwork.code.weave;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.MethodTypeDesc;
import java.util.List;

/**
 * The JVM words a {@code NullPointerException} from the instruction that throws it, and from the one that gave the null.
 * So in both roles that must be the program's own call, and not a hook.
 */
final class SameMessages {
    private SameMessages() {}

    /** Comes before what stands in for a call. It makes the call itself if the object is null, and else changes nothing. */
    static void throwIfNull(CodeBuilder code, InvokeInstruction call) {
        if (call.opcode() == Opcode.INVOKESTATIC) {
            return;
        }
        Runnable reload = setArgumentsAside(code, call);
        Label present = code.newLabel();
        code.dup().ifnonnull(present);
        reload.run();
        code.with(call).aconst_null().athrow().labelBinding(present);
        reload.run();
    }

    /** Has a hook stand in for a try of a lock that other calls may hold, and makes any other in its place. */
    static void hookIfContested(CodeBuilder code, InvokeInstruction call, MethodTypeDesc hook) {
        Runnable reload = setArgumentsAside(code, call);
        Label contested = code.newLabel();
        Label done = code.newLabel();
        code.dup()
                .invokestatic(Emit.HOOKS, "isContested", MethodTypeDesc.of(CD_boolean, CD_Object))
                .ifne(contested);
        reload.run();
        code.with(call).goto_(done).labelBinding(contested);
        reload.run();
        code.invokestatic(Emit.HOOKS, call.name().stringValue(), hook).labelBinding(done);
    }

    /** Returns what puts them back on the stack. */
    private static Runnable setArgumentsAside(CodeBuilder code, InvokeInstruction call) {
        List<TypeKind> kinds =
                call.typeSymbol().parameterList().stream().map(TypeKind::from).toList();
        List<Integer> slots = kinds.stream().map(code::allocateLocal).toList();
        Runnable reload = () -> {
            for (int i = 0; i < kinds.size(); i++) {
                code.loadLocal(kinds.get(i), slots.get(i));
            }
        };
        for (int i = kinds.size() - 1; i >= 0; i--) {
            code.storeLocal(kinds.get(i), slots.get(i));
        }
        return reload;
    }

    /** Makes a call in its place, counted as a lock. Its handler must come before the method's own in their table. */
    static void callAsLock(CodeBuilder code, InvokeInstruction call) {
        Label done = code.newLabel();
        Emit.count(code, "locking", 1);
        Label start = code.newBoundLabel();
        code.with(call).goto_(done);
        Label handler = code.newBoundLabel();
        code.exceptionCatchAll(start, handler, handler);
        Emit.count(code, "locking", -1);
        code.athrow().labelBinding(done);
        Emit.count(code, "locking", -1);
    }
}
