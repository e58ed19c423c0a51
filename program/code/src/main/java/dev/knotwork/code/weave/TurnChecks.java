package dev.knotwork.code.weave;

import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.TurnCheck;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;

/** Puts a {@link TurnCheck} before each call of native code or JDBC. */
final class TurnChecks implements CodeTransform {
    private static final ClassDesc CHECK = Emit.desc(TurnCheck.class);

    private final Classes classes;
    private final ClassModel owner;
    private final boolean isAuthored;

    private TurnChecks(Classes classes, ClassModel owner) {
        this.classes = classes;
        this.owner = owner;
        isAuthored = classes.authored().contains(owner.thisClass().asInternalName());
    }

    static ClassTransform in(Classes classes, ClassModel owner) {
        TurnChecks checks = new TurnChecks(classes, owner);
        return ClassTransform.transformingMethodBodies(checks::changes, checks);
    }

    /** No initializer is ever stopped. */
    private boolean changes(MethodModel method) {
        return !method.methodName().equalsString(CLASS_INIT_NAME)
                && method.code().stream().flatMap(code -> code.elementStream()).anyMatch(this::leaves);
    }

    private boolean leaves(CodeElement element) {
        return callsDatabase(element) || callsNative(element);
    }

    private boolean callsDatabase(CodeElement element) {
        return element instanceof InvokeInstruction call
                && call.opcode() == Opcode.INVOKEINTERFACE
                && !classes.isBundled(call.owner().asInternalName())
                && call.owner().asInternalName().matches("javax?/sql/.*");
    }

    /** Whether a native method of the program is called here, or is made a lambda. */
    private boolean callsNative(CodeElement element) {
        Lambda lambda = element instanceof InvokeDynamicInstruction site ? Lambda.of(site) : null;
        Symbol called = lambda != null
                ? lambda.target()
                : element instanceof InvokeInstruction call ? Symbol.of(call.method()) : null;
        if (called == null || !classes.isBundled(called.owner())) {
            return false;
        }
        // A library's natives are mostly called by their own class. Reading every other would slow each start.
        boolean isNear = isAuthored
                || Classes.packageOf(called.owner())
                        .equals(Classes.packageOf(owner.thisClass().asInternalName()));
        MethodModel method = isNear ? classes.resolve(called) : null;
        return method != null
                && method.flags().has(AccessFlag.NATIVE)
                && classes.isBundled(Symbol.of(method).owner());
    }

    static void emit(CodeBuilder code) {
        code.invokestatic(CHECK, "leaving", MTD_void);
    }

    /** Makes a whole method wait for its turn. */
    static CodeTransform atStart() {
        return new CodeTransform() {
            @Override
            public void atStart(CodeBuilder code) {
                emit(code);
            }

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                code.with(element);
            }
        };
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
        if (leaves(element)) {
            emit(code);
        }
        code.with(element);
    }
}
