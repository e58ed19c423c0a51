package dev.knotwork.code.inputs;

import static java.lang.classfile.ClassFile.ACC_NATIVE;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.classfile.ClassFile.ACC_SYNCHRONIZED;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.AccessFlags;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;

/**
 * Gives each native method of a class that is not listed a body, which reports the call and then makes it under the name with
 * the {@link NativePrefix}. So it does not matter who calls it, or through which type.
 */
final class NativeMethods {
    private static final ClassDesc CHECK = ClassDesc.of(Asker.TURN_CHECK);

    private NativeMethods() {}

    /** Returns the same array if the class needs no change. */
    static byte[] adapt(Machine machine, ClassFile files, ClassModel model, byte[] bytes) {
        String owner = model.thisClass().asInternalName().replace('/', '.');
        if (model.methods().stream().noneMatch(NativeMethods::isNative) || machine.isListed(owner)) {
            return bytes;
        }
        NativePrefix.install();
        return files.transformClass(files.parse(bytes), (out, element) -> {
            if (element instanceof MethodModel method && isNative(method)) {
                wrap(out, method, owner);
            } else {
                out.with(element);
            }
        });
    }

    private static boolean isNative(MethodModel method) {
        return method.flags().has(AccessFlag.NATIVE);
    }

    private static void wrap(ClassBuilder out, MethodModel method, String owner) {
        int flags = method.flags().flagsMask();
        String name = NativePrefix.TEXT + method.methodName().stringValue();
        out.withMethod(
                name,
                method.methodTypeSymbol(),
                ACC_PRIVATE | ACC_SYNTHETIC | (flags & (ACC_NATIVE | ACC_STATIC | ACC_SYNCHRONIZED)),
                _ -> {});
        MethodTransform plain = (wrapper, element) -> {
            if (element instanceof AccessFlags) {
                wrapper.withFlags(flags & ~(ACC_NATIVE | ACC_SYNCHRONIZED));
            } else {
                wrapper.with(element);
            }
        };
        out.transformMethod(
                method,
                plain.andThen(MethodTransform.endHandler(
                        wrapper -> wrapper.withCode(code -> forward(code, method, owner, name)))));
    }

    private static void forward(CodeBuilder code, MethodModel method, String owner, String name) {
        MethodTypeDesc type = method.methodTypeSymbol();
        boolean isStatic = method.flags().has(AccessFlag.STATIC);
        code.loadConstant(owner).invokestatic(CHECK, "callingNative", MethodTypeDesc.of(CD_void, CD_String));
        if (!isStatic) {
            code.aload(0);
        }
        for (int i = 0; i < type.parameterCount(); i++) {
            code.loadLocal(TypeKind.from(type.parameterType(i)), code.parameterSlot(i));
        }
        code.invoke(isStatic ? Opcode.INVOKESTATIC : Opcode.INVOKESPECIAL, ClassDesc.of(owner), name, type, false)
                .return_(TypeKind.from(type.returnType()));
    }
}
