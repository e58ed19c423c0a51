package dev.knotwork.guard.weave;

import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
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
    private final Frame<SourceValue>[] frames;

    /** It must come before the method is changed. */
    Sources(String owner, MethodNode method) {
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

    private static final class Tracer extends SourceInterpreter {
        Tracer() {
            super(Opcodes.ASM9);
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
            return instruction.getOpcode() == Opcodes.CHECKCAST ? value : super.unaryOperation(instruction, value);
        }
    }
}
