package dev.knotwork.code.load;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.knotwork.guard.runtime.Barrier;
import dev.knotwork.guard.runtime.MethodTable;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapFrameInfo;
import java.lang.classfile.attribute.StackMapFrameInfo.ObjectVerificationTypeInfo;
import java.lang.classfile.attribute.StackMapFrameInfo.SimpleVerificationTypeInfo;
import java.lang.classfile.attribute.StackMapFrameInfo.VerificationTypeInfo;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.List;

/**
 * The code that begins a method: a look at the thread's {@link MethodTable}, and {@link CodeCheck}'s full check if that
 * does not settle it. The branch is in the method itself, so that it has a profile of its own, and the JIT leaves the
 * full check out wherever it has not been needed.
 */
final class EntryCheck {
    private static final ClassDesc BARRIER = ClassDesc.of(Barrier.class.getName());
    private static final MethodTypeDesc IS_WATCHED = MethodTypeDesc.of(CD_boolean, CD_Class, CD_int, CD_int);
    private static final ClassDesc CHECK = ClassDesc.of(CodeCheck.class.getName());
    private static final MethodTypeDesc ENTERING = MethodTypeDesc.of(CD_void, CD_Class, CD_int);

    private EntryCheck() {}

    /** Writes the check and then the method's code, with its stack map. */
    static void emit(CodeBuilder code, CodeAttribute body, int number, boolean readsStatics) {
        MethodModel method = body.parent().orElseThrow();
        ClassModel owner = method.parent().orElseThrow();
        Label checked = code.newLabel();
        code.ldc(owner.thisClass())
                .loadConstant(number)
                .loadConstant(readsStatics ? MethodTable.COVERED | MethodTable.FORESEEN : MethodTable.COVERED)
                .invokestatic(BARRIER, "isWatched", IS_WATCHED)
                .ifeq(checked)
                .ldc(owner.thisClass())
                .loadConstant(number)
                .invokestatic(CHECK, readsStatics ? "reading" : "entering", ENTERING)
                .labelBinding(checked);
        List<StackMapFrameInfo> frames = new ArrayList<>();
        body.findAttribute(Attributes.stackMapTable()).ifPresent(own -> frames.addAll(own.entries()));
        // A method that begins with a loop has a frame there already.
        if (frames.isEmpty() || body.labelToBci(frames.getFirst().target()) > 0) {
            frames.addFirst(StackMapFrameInfo.of(checked, localsAtStart(owner, method), List.of()));
        }
        body.forEach(code);
        if (owner.majorVersion() >= ClassFile.JAVA_6_VERSION) {
            code.with(StackMapTableAttribute.of(frames));
        }
    }

    private static List<VerificationTypeInfo> localsAtStart(ClassModel owner, MethodModel method) {
        List<VerificationTypeInfo> locals = new ArrayList<>();
        if (method.methodName().equalsString(INIT_NAME)) {
            locals.add(SimpleVerificationTypeInfo.UNINITIALIZED_THIS);
        } else if (!method.flags().has(AccessFlag.STATIC)) {
            locals.add(ObjectVerificationTypeInfo.of(owner.thisClass()));
        }
        for (ClassDesc type : method.methodTypeSymbol().parameterList()) {
            locals.add(
                    switch (TypeKind.from(type).asLoadable()) {
                        case INT -> SimpleVerificationTypeInfo.INTEGER;
                        case LONG -> SimpleVerificationTypeInfo.LONG;
                        case FLOAT -> SimpleVerificationTypeInfo.FLOAT;
                        case DOUBLE -> SimpleVerificationTypeInfo.DOUBLE;
                        default -> ObjectVerificationTypeInfo.of(type);
                    });
        }
        return locals;
    }
}
