package dev.knotwork.code.weave;

import static java.lang.constant.ConstantDescs.CD_CallSite;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.Hooks;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.TailCall;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;

/** Pieces of the bytecode that weaving adds. */
public final class Emit {
    static final ClassDesc HOOKS = desc(Hooks.class);
    static final ClassDesc ROUTINE = desc(Routine.class);
    static final ClassDesc TAIL_CALL = desc(TailCall.class);
    public static final ClassDesc ARGUMENTS = CD_Object.arrayType();

    private static final DirectMethodHandleDesc LINK_ROUTINE =
            ConstantDescs.ofCallsiteBootstrap(HOOKS, "routine", CD_CallSite, CD_String);

    private Emit() {}

    public static ClassDesc desc(Class<?> type) {
        return ClassDesc.ofDescriptor(type.descriptorString());
    }

    /** The type of an overload that keeps a method's name in stack traces. The added argument is always null. */
    static MethodTypeDesc marked(MethodTypeDesc type, ClassDesc mark) {
        return type.insertParameterTypes(type.parameterCount(), mark);
    }

    /** A function's type as the dispatcher sees it, with the object of an instance method as the first parameter. */
    static MethodTypeDesc passedTo(MethodModel function) {
        MethodTypeDesc type = function.methodTypeSymbol();
        return function.flags().has(AccessFlag.STATIC)
                ? type
                : type.insertParameterTypes(
                        0, function.parent().orElseThrow().thisClass().asSymbol());
    }

    static void count(CodeBuilder code, String hook, int change) {
        code.loadConstant(change).invokestatic(HOOKS, hook, MethodTypeDesc.of(CD_void, CD_int));
    }

    static void routine(CodeBuilder code, Symbol function) {
        code.invokedynamic(
                DynamicCallSiteDesc.of(LINK_ROUTINE, "routine", MethodTypeDesc.of(ROUTINE), function.toString()));
    }

    /** Pushes an array of the arguments, which are in consecutive locals. */
    static void arguments(CodeBuilder code, MethodTypeDesc type, int firstSlot) {
        code.loadConstant(type.parameterCount()).anewarray(CD_Object);
        int slot = firstSlot;
        for (int i = 0; i < type.parameterCount(); i++) {
            TypeKind kind = TypeKind.from(type.parameterType(i));
            code.dup().loadConstant(i).loadLocal(kind, slot);
            box(code, type.parameterType(i));
            code.aastore();
            slot += kind.slotSize();
        }
    }

    static ClassDesc boxed(ClassDesc type) {
        return type.isPrimitive()
                ? desc(MethodType.fromMethodDescriptorString("()" + type.descriptorString(), null)
                        .wrap()
                        .returnType())
                : type;
    }

    /** Turns the value on the stack into an object; {@code void} into null. */
    public static void box(CodeBuilder code, ClassDesc type) {
        if (type.equals(CD_void)) {
            code.aconst_null();
        } else if (type.isPrimitive()) {
            code.invokestatic(boxed(type), "valueOf", MethodTypeDesc.of(boxed(type), type));
        }
    }

    public static void unbox(CodeBuilder code, ClassDesc type) {
        if (type.equals(CD_void)) {
            code.pop();
        } else if (type.isPrimitive()) {
            code.checkcast(boxed(type))
                    .invokevirtual(boxed(type), type.displayName() + "Value", MethodTypeDesc.of(type));
        } else {
            code.checkcast(type);
        }
    }
}
