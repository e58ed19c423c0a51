package dev.knotwork.code.reach;

import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.NOP;
import static org.objectweb.asm.Opcodes.PUTSTATIC;
import static org.objectweb.asm.Opcodes.SASTORE;

import dev.knotwork.code.classfile.Symbol;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/** Finds where one method assigns a static field, or changes the array or collection in such a field or in a parameter. */
public final class VisibleChanges extends SourceInterpreter {
    /** @param field null if it changes a parameter */
    public record Change(AbstractInsnNode step, @Nullable Symbol field) {
        public boolean isAssignment() {
            return step.getOpcode() == PUTSTATIC;
        }
    }

    /** Each changes its receiver, or else its first argument. */
    private static final Pattern MUTATORS = Pattern.compile(String.join(
            "|",
            "java/util/(concurrent/)?\\w*(Map|List|Set|Queue|Deque|Collection)"
                    + "\\.(put|add|remove|compute|merge|replace|clear|retain|sort$|set$|offer|poll|push|pop).*",
            "java/util/concurrent/atomic/\\w+\\.(set|add|increment|decrement|getAnd|update|accumulate|compareAnd).*",
            "java/lang/StringBu(ilder|ffer)\\.(append|insert|delete|set).*",
            "java/util/(Splittable)?Random\\.next.*",
            "java/util/(Arrays|Collections)\\.(sort|fill|reverse|shuffle|swap|addAll)"));

    private static final AbstractInsnNode PARAMETER = new InsnNode(NOP);

    private VisibleChanges() {
        super(ASM9);
    }

    public static List<Change> in(String owner, MethodNode method) {
        Frame<SourceValue>[] frames;
        try {
            frames = new Analyzer<>(new VisibleChanges()).analyze(owner, method);
        } catch (AnalyzerException malformed) {
            return List.of();
        }
        List<Change> changes = new ArrayList<>();
        for (int at = 0; at < frames.length; at++) {
            AbstractInsnNode step = method.instructions.get(at);
            int depth = depthOfTarget(step);
            Set<AbstractInsnNode> origins = step.getOpcode() == PUTSTATIC
                    ? Set.of(step)
                    : frames[at] == null || depth == 0
                            ? Set.of()
                            : frames[at].getStack(frames[at].getStackSize() - depth).insns;
            AbstractInsnNode origin = origins.size() == 1 ? origins.iterator().next() : null;
            if (origin instanceof FieldInsnNode field
                    && (field.getOpcode() == GETSTATIC || field.getOpcode() == PUTSTATIC)) {
                changes.add(new Change(step, new Symbol(field.owner, field.name, field.desc)));
            } else if (PARAMETER.equals(origin)) {
                changes.add(new Change(step, null));
            }
        }
        return changes;
    }

    /** How far down the stack lies the object that an instruction changes, or 0 if it changes none. */
    private static int depthOfTarget(AbstractInsnNode step) {
        if (step instanceof MethodInsnNode call
                && MUTATORS.matcher(call.owner + "." + call.name).matches()) {
            return Type.getArgumentCount(call.desc) + (call.getOpcode() == INVOKESTATIC ? 0 : 1);
        }
        return step.getOpcode() >= IASTORE && step.getOpcode() <= SASTORE ? 3 : 0;
    }

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
        return new SourceValue(type.getSize(), PARAMETER);
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode step, SourceValue value) {
        return value;
    }
}
