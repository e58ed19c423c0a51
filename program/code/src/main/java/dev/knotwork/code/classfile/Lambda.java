package dev.knotwork.code.classfile;

import java.lang.classfile.Instruction;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandleInfo;
import org.jspecify.annotations.Nullable;

/** An instruction that makes a lambda or a method reference. */
public record Lambda(InvokeDynamicInstruction site, Symbol target, int kind) {
    public static @Nullable Lambda of(Instruction instruction) {
        if (instruction instanceof InvokeDynamicInstruction site
                && site.invokedynamic()
                        .bootstrap()
                        .bootstrapMethod()
                        .reference()
                        .owner()
                        .name()
                        .equalsString("java/lang/invoke/LambdaMetafactory")
                && site.invokedynamic().bootstrap().arguments().get(1) instanceof MethodHandleEntry handle) {
            return new Lambda(site, Symbol.of(handle.reference()), handle.kind());
        }
        return null;
    }

    /** The serial form of the other sort names its target, which must then stay as it is. */
    public boolean isPlain() {
        return site.bootstrapMethod().methodName().equals("metafactory");
    }

    /** Whether its target stands for this method of its interface, which otherwise has code of its own. */
    public boolean implementsMethod(String selector) {
        return selector.equals(site.name().stringValue()
                + ((MethodTypeDesc) site.bootstrapArgs().getFirst()).descriptorString());
    }

    /** Whether it stands for a {@code get} with no parameters, which may have a narrower result than a supplier's. */
    public boolean maySupply() {
        return site.name().equalsString("get") && instantiated().parameterCount() == 0;
    }

    public boolean isStatic() {
        return kind == MethodHandleInfo.REF_invokeStatic;
    }

    /** The type of the interface's method, with the type arguments filled in. */
    public MethodTypeDesc instantiated() {
        return (MethodTypeDesc) site.bootstrapArgs().get(2);
    }

    public DynamicCallSiteDesc retargeted(
            MethodTypeDesc factory, DirectMethodHandleDesc to, MethodTypeDesc instantiated) {
        ConstantDesc erased = site.bootstrapArgs().getFirst();
        return DynamicCallSiteDesc.of(
                site.bootstrapMethod(), site.name().stringValue(), factory, erased, to, instantiated);
    }
}
