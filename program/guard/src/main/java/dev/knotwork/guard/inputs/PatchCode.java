package dev.knotwork.guard.inputs;

import static java.lang.constant.ConstantDescs.CD_Boolean;
import static java.lang.constant.ConstantDescs.CD_Integer;
import static java.lang.constant.ConstantDescs.CD_Long;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;

import dev.knotwork.guard.runtime.Inputs;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.function.Consumer;

/** The pieces of bytecode that this package's patches share. */
public final class PatchCode {
    static final ClassDesc INPUTS = ClassDesc.of(Inputs.class.getName());

    private PatchCode() {}

    /** Leaves the handler's answer on the stack. */
    static CodeBuilder report(CodeBuilder code, Source source, Runnable twoValues) {
        code.loadConstant(source.ordinal());
        twoValues.run();
        return code.invokestatic(INPUTS, "report", MethodTypeDesc.of(CD_Object, CD_int, CD_Object, CD_Object));
    }

    /** Reports an event that has no particulars and needs no answer. */
    public static void report(CodeBuilder code, Source source) {
        report(code, source, () -> code.aconst_null().aconst_null()).pop();
    }

    /** Lets the handler replace the value on top of the stack. */
    static void replace(CodeBuilder code, Source source, ClassDesc type) {
        box(code, type);
        code.loadConstant(source.ordinal())
                .swap()
                .invokestatic(INPUTS, "replace", MethodTypeDesc.of(CD_Object, CD_int, CD_Object));
        unbox(code, type);
    }

    static boolean canBox(ClassDesc type) {
        return !type.isPrimitive() || type.equals(CD_int) || type.equals(CD_boolean);
    }

    static boolean canUnbox(ClassDesc type) {
        return canBox(type) || type.equals(CD_long);
    }

    static void box(CodeBuilder code, ClassDesc type) {
        if (type.isPrimitive()) {
            code.invokestatic(boxOf(type), "valueOf", MethodTypeDesc.of(boxOf(type), type));
        }
    }

    static void unbox(CodeBuilder code, ClassDesc type) {
        if (type.isPrimitive()) {
            code.checkcast(boxOf(type))
                    .invokevirtual(boxOf(type), type.displayName() + "Value", MethodTypeDesc.of(type));
        } else {
            code.checkcast(type);
        }
    }

    private static ClassDesc boxOf(ClassDesc primitive) {
        return primitive.equals(CD_int) ? CD_Integer : primitive.equals(CD_long) ? CD_Long : CD_Boolean;
    }

    static CodeTransform onEntry(Consumer<CodeBuilder> prologue) {
        return new CodeTransform() {
            @Override
            public void atStart(CodeBuilder code) {
                prologue.accept(code);
            }

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                code.with(element);
            }
        };
    }
}
