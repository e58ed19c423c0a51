package dev.knotwork.code.inputs;

import static org.objectweb.asm.Opcodes.*;

import dev.knotwork.guard.runtime.Readings;
import dev.knotwork.guard.runtime.Trust;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Makes generators that are not the JDK's tell {@link Readings} when they seed themselves, are given a seed, and draw. */
final class GeneratorSites {
    private static final String SET_SEED = "setSeed";

    private GeneratorSites() {}

    /** For a class that is listed as {@link Trust.Outside#GENERATOR}. Returns true. */
    static boolean weaveListed(ClassNode type) {
        for (MethodNode method : type.methods) {
            weaveSeedFromClock(method);
            if (!extendsRandom(type)) { // That tells for itself.
                weaveEntry(method);
            }
        }
        return true;
    }

    /**
     * {@code new Random()} hands its seed to a subclass's {@code setSeed}. If that keeps a state of its own, the subclass is
     * unseeded until it writes that again. Returns whether this is such a class.
     */
    static boolean weaveSubclass(ClassNode type) {
        Set<String> state = type.methods.stream()
                .filter(method -> extendsRandom(type) && method.name.equals(SET_SEED))
                .flatMap(method -> fieldsIn(type, method))
                .filter(field -> field.desc.matches("\\[?[IJ]"))
                .map(field -> field.name)
                .collect(Collectors.toSet());
        if (state.isEmpty()) {
            return false;
        }
        for (MethodNode method : type.methods) {
            if (method.name.equals("<init>")) {
                fieldsIn(type, method)
                        .filter(field -> field.getOpcode() == PUTFIELD && state.contains(field.name))
                        .forEach(write -> method.instructions.insert(write, tellOfThis("seeding")));
            }
            weaveEntry(method);
        }
        return true;
    }

    private static boolean extendsRandom(ClassNode type) {
        return "java/util/Random".equals(type.superName);
    }

    private static Stream<FieldInsnNode> fieldsIn(ClassNode type, MethodNode method) {
        return Stream.of(method.instructions.toArray())
                .flatMap(each ->
                        each instanceof FieldInsnNode field && field.owner.equals(type.name) ? Stream.of(field) : null);
    }

    private static void weaveEntry(MethodNode method) {
        method.maxStack++;
        if ((method.access & (ACC_STATIC | ACC_ABSTRACT | ACC_NATIVE)) != 0) {
            return;
        }
        if (method.name.equals(SET_SEED)) {
            method.instructions.insert(tellOfThis("seeding"));
        } else if (method.name.startsWith("next") || method.name.equals("clone")) {
            method.instructions.insert(tellOfThis("drawing"));
            extendFirstLine(method);
        }
    }

    /** Lets an error name the method's first line for the code that has been put before it. */
    private static void extendFirstLine(MethodNode method) {
        for (AbstractInsnNode step : method.instructions) {
            if (step instanceof LineNumberNode first) {
                LabelNode start = new LabelNode();
                method.instructions.insert(new LineNumberNode(first.line, start));
                method.instructions.insert(start);
                return;
            }
        }
    }

    /** The generator is the one that is next made or seeded after a reading. */
    private static void weaveSeedFromClock(MethodNode method) {
        boolean hasReading = false;
        for (MethodInsnNode call : ReadingSites.calls(method).toList()) {
            if (ClockFlow.isReading(call) || (call.owner.equals("java/util/Date") && call.desc.equals("()V"))) {
                hasReading = true;
            } else if (hasReading
                    && (call.name.equals(SET_SEED) || call.name.equals("<init>"))
                    && Type.getArgumentCount(call.desc) == 1) {
                keepReceiver(method, call);
                method.instructions.insert(call, tell("unseeded"));
                hasReading = false;
            }
        }
    }

    /** Leaves the receiver of a call with one argument on the stack. */
    private static void keepReceiver(MethodNode method, MethodInsnNode call) {
        Type seed = Type.getArgumentTypes(call.desc)[0];
        InsnList code = new InsnList();
        code.add(new VarInsnNode(seed.getOpcode(ISTORE), method.maxLocals));
        code.add(new InsnNode(DUP));
        code.add(new VarInsnNode(seed.getOpcode(ILOAD), method.maxLocals));
        method.maxLocals += seed.getSize();
        method.maxStack++;
        method.instructions.insertBefore(call, code);
    }

    private static InsnList tellOfThis(String hook) {
        InsnList code = new InsnList();
        code.add(new VarInsnNode(ALOAD, 0));
        code.add(tell(hook));
        return code;
    }

    private static MethodInsnNode tell(String hook) {
        return new MethodInsnNode(INVOKESTATIC, ReadingSites.READINGS, hook, "(Ljava/lang/Object;)V");
    }
}
