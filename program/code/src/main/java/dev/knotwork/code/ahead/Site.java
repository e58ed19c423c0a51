package dev.knotwork.code.ahead;

import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;

/** A method as an instruction or a lambda names it. */
final class Site {
    final Shape owner;
    final String name;
    final String selector;
    final MethodTypeDesc type;
    final boolean isStatic;
    final char[] parameters;
    final char result;

    /** The method that the name resolves to. It is null for one of Knotwork's, which are never read. */
    final @Nullable Code declared;

    /** Whether the receiver's class decides which method runs. */
    final boolean isVirtual;

    /** Interpreting it once took too long, so it is skipped. */
    volatile boolean isSlow;

    Site(Shape caller, ClassDesc named, String name, MethodTypeDesc type, int opcode) {
        this.owner = Shape.of(caller.resolve(named));
        this.name = name;
        this.type = type;
        selector = name + type.descriptorString();
        isStatic = opcode == Opcodes.INVOKESTATIC;
        parameters = Kinds.ofParameters(type, !isStatic);
        result = Kinds.of(type.returnType());
        declared = owner.author == Shape.Author.KNOTWORK ? null : owner.find(selector);
        isVirtual = opcode != Opcodes.INVOKESPECIAL && !isStatic && (declared == null || !declared.isBound());
    }

    static Site of(Code caller, Op op) {
        if (op.link instanceof Site known) {
            return known;
        }
        InvokeInstruction call = (InvokeInstruction) op.source;
        Site site = new Site(
                caller.owner, call.owner().asSymbol(), call.name().stringValue(), call.typeSymbol(), op.opcode);
        op.link = site;
        return site;
    }

    boolean isConstructor() {
        return name.equals("<init>");
    }
}
