package dev.knotwork.guard.weave;

import static dev.knotwork.guard.weave.WriteChecks.OBJECT;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.BIPUSH;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.NOP;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.RETURN;

import dev.knotwork.guard.runtime.CacheUse;
import dev.knotwork.guard.runtime.SharedCaches;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Has a method of a library's cache tell {@link SharedCaches} when it begins and ends, and take its answer from there. */
final class CacheHooks {
    private static final String ANY = "java/lang/Object";

    /** How the type of Guava's and of Caffeine's ends. */
    private static final String CONTAINER = "LocalCache;";

    private CacheHooks() {}

    static void weave(WriteChecks owner, MethodNode method, CacheUse use) {
        Type[] parameters = Type.getArgumentTypes(method.desc);
        InsnList start = new InsnList();
        start.add(new VarInsnNode(ALOAD, 0));
        for (int i = 0; i < 2; i++) {
            if (i >= parameters.length) {
                start.add(new InsnNode(ACONST_NULL));
            } else if (parameters[i].getSort() == Type.BOOLEAN) {
                start.add(new VarInsnNode(ILOAD, i + 1));
                start.add(new MethodInsnNode(INVOKESTATIC, "java/lang/Boolean", "valueOf", "(Z)Ljava/lang/Boolean;"));
            } else {
                start.add(new VarInsnNode(ALOAD, i + 1));
            }
        }
        start.add(new IntInsnNode(BIPUSH, use.ordinal()));
        start.add(hook("begin", "(" + OBJECT + OBJECT + OBJECT + "I)" + OBJECT));
        method.maxStack += 4;
        if (use == CacheUse.UPDATE) {
            start.add(new InsnNode(POP)); // It either goes on or is refused.
            method.instructions.insert(start);
            return;
        }
        int turn = method.maxLocals++;
        Type result = Type.getReturnType(method.desc);
        for (AbstractInsnNode instruction : method.instructions.toArray()) {
            if (instruction.getOpcode() == ARETURN) {
                method.instructions.insertBefore(instruction, new VarInsnNode(ALOAD, turn));
                method.instructions.insertBefore(instruction, hook("end", "(" + OBJECT + OBJECT + ")" + OBJECT));
                method.instructions.insertBefore(instruction, new TypeInsnNode(CHECKCAST, result.getInternalName()));
            }
        }
        LabelNode goOn = new LabelNode();
        start.add(new VarInsnNode(ASTORE, turn));
        start.add(new VarInsnNode(ALOAD, turn));
        start.add(hook("isAnswered", "(" + OBJECT + ")Z"));
        start.add(new JumpInsnNode(IFEQ, goOn));
        if (result.getSort() == Type.VOID) {
            start.add(new InsnNode(RETURN));
        } else if (result.getSort() == Type.INT) {
            start.add(new VarInsnNode(ALOAD, turn));
            start.add(hook("countOf", "(" + OBJECT + ")I"));
            start.add(new InsnNode(IRETURN));
        } else {
            start.add(new VarInsnNode(ALOAD, turn));
            start.add(hook("answerOf", "(" + OBJECT + ")" + OBJECT));
            start.add(new TypeInsnNode(CHECKCAST, result.getInternalName()));
            start.add(new InsnNode(ARETURN));
        }
        start.add(goOn);
        List<Object> locals = new ArrayList<>(List.of(owner.type.name));
        for (Type parameter : parameters) {
            locals.add(parameter.getSort() == Type.OBJECT ? parameter.getInternalName() : Opcodes.INTEGER);
        }
        owner.addFrame(start, locals.toArray());
        start.add(new InsnNode(NOP)); // The method may begin with a frame of its own.
        method.instructions.insert(start);

        LabelNode handler = new LabelNode();
        method.instructions.add(handler);
        owner.addFrame(method.instructions, new Object[0], "java/lang/Throwable");
        method.instructions.add(new VarInsnNode(ALOAD, turn));
        method.instructions.add(hook("failed", "(" + OBJECT + ")V"));
        method.instructions.add(new InsnNode(ATHROW));
        method.tryCatchBlocks.add(new TryCatchBlockNode(goOn, handler, handler, null));
        MethodChecks.declare(method, turn, List.of(ANY));
    }

    /** Returns false if this version of the method takes no key. */
    static boolean weaveKeyCheck(MethodNode method) {
        int key = List.of(Type.getArgumentTypes(method.desc)).indexOf(Type.getObjectType(ANY));
        if (key < 0 || (method.access & (Opcodes.ACC_STATIC | Opcodes.ACC_ABSTRACT)) != 0) {
            return false;
        }
        method.instructions.insert(hook("checkKey", "(" + OBJECT + OBJECT + ")V"));
        method.instructions.insert(new VarInsnNode(ALOAD, key + 1));
        method.instructions.insert(new VarInsnNode(ALOAD, 0));
        method.maxStack += 2;
        return true;
    }

    /** Makes a look at a container of the first step that fetches it. Returns false if there is none. */
    static boolean weaveLookAtContainer(MethodNode method) {
        for (AbstractInsnNode step : method.instructions) {
            if ((step instanceof FieldInsnNode field && field.desc.endsWith(CONTAINER))
                    || (step instanceof MethodInsnNode call && call.desc.endsWith(CONTAINER))) {
                method.instructions.insert(step, WriteChecks.barrier("cacheLook", "(" + OBJECT + ")V"));
                method.instructions.insert(step, new InsnNode(Opcodes.DUP));
                method.maxStack++;
                return true;
            }
        }
        return false;
    }

    private static MethodInsnNode hook(String name, String descriptor) {
        return new MethodInsnNode(INVOKESTATIC, Type.getInternalName(SharedCaches.class), name, descriptor);
    }
}
