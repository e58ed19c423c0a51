package dev.knotwork.guard.weave;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * The very instructions that made each operand in one method, whatever variables it went through. That is more exact than
 * a {@link Flow}, and dearer, so few methods need it. A parameter's source is a load that is not in the code.
 */
final class Sources {
    private final AbstractInsnNode[] code;
    private final Frame<SourceValue>[] frames;
    private final boolean hasReceiver;

    /** What each value was computed from, constructed with or filled with. */
    private final Map<AbstractInsnNode, Set<AbstractInsnNode>> inputs = new HashMap<>();

    /** It must come before the method is changed. */
    Sources(String owner, MethodNode method) {
        code = method.instructions.toArray();
        hasReceiver = (method.access & Opcodes.ACC_STATIC) == 0;
        try {
            frames = new Analyzer<>(new Tracer()).analyze(owner, method);
        } catch (AnalyzerException e) {
            throw new IllegalArgumentException(owner + "." + method.name + " is malformed: " + e.getMessage(), e);
        }
    }

    /** The sources of the operand that lies so many below the top of the stack before an instruction. */
    Set<AbstractInsnNode> of(int at, int depth) {
        return frames[at].getStack(frames[at].getStackSize() - 1 - depth).insns;
    }

    /** Whether a call such as {@code cache.get(key, loader)} gets at the method's parameters only through its key. */
    boolean isKeyed(int at) {
        int count = Type.getArgumentCount(((MethodInsnNode) code[at]).desc);
        Set<AbstractInsnNode> key = behind(of(at, count - 1), source -> !takesPart(source));
        // An object's own cache need not have that object in its keys.
        boolean isReceivers = hasReceiver
                && behind(of(at, count), _ -> true).stream()
                        .anyMatch(source -> source instanceof VarInsnNode load && load.var == 0);
        return behind(of(at, count - 2), source -> !key.contains(source)).stream()
                .noneMatch(source ->
                        source instanceof VarInsnNode load && !key.contains(load) && !(isReceivers && load.var == 0));
    }

    /** As {@code market.currency()} does, which says nothing of the rest of the market. */
    private static boolean takesPart(AbstractInsnNode source) {
        return source instanceof FieldInsnNode
                || (source.getOpcode() >= Opcodes.IALOAD && source.getOpcode() <= Opcodes.SALOAD)
                || (source instanceof MethodInsnNode call
                        && call.getOpcode() != Opcodes.INVOKESTATIC
                        && call.desc.startsWith("()")
                        && !call.name.equals("toString")
                        && !(call.owner.startsWith("java/lang/") && call.name.endsWith("Value")));
    }

    private Set<AbstractInsnNode> behind(Set<AbstractInsnNode> values, Predicate<AbstractInsnNode> goesOn) {
        Set<AbstractInsnNode> found = new HashSet<>();
        ArrayDeque<AbstractInsnNode> open = new ArrayDeque<>(values);
        while (!open.isEmpty()) {
            AbstractInsnNode source = open.removeLast();
            if (found.add(source) && goesOn.test(source)) {
                open.addAll(inputs.getOrDefault(source, Set.of()));
            }
        }
        return found;
    }

    private final class Tracer extends SourceInterpreter {
        Tracer() {
            super(Opcodes.ASM9);
        }

        private void note(AbstractInsnNode made, SourceValue from) {
            inputs.computeIfAbsent(made, _ -> new HashSet<>()).addAll(from.insns);
        }

        @Override
        public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
            return new SourceValue(type.getSize(), new VarInsnNode(type.getOpcode(Opcodes.ILOAD), local));
        }

        @Override
        public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
            return value;
        }

        @Override
        public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
            note(instruction, value);
            return instruction.getOpcode() == Opcodes.CHECKCAST ? value : super.unaryOperation(instruction, value);
        }

        @Override
        public SourceValue binaryOperation(AbstractInsnNode instruction, SourceValue first, SourceValue second) {
            note(instruction, first);
            note(instruction, second);
            return super.binaryOperation(instruction, first, second);
        }

        @Override
        public SourceValue ternaryOperation(
                AbstractInsnNode instruction, SourceValue array, SourceValue index, SourceValue value) {
            array.insns.forEach(made -> note(made, value));
            return super.ternaryOperation(instruction, array, index, value);
        }

        @Override
        public SourceValue naryOperation(AbstractInsnNode instruction, List<? extends SourceValue> values) {
            boolean constructs = instruction instanceof MethodInsnNode call && call.name.equals("<init>");
            for (AbstractInsnNode made : constructs ? values.getFirst().insns : Set.of(instruction)) {
                values.forEach(value -> note(made, value));
            }
            return super.naryOperation(instruction, values);
        }
    }
}
