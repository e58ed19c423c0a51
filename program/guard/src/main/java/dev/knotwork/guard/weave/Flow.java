package dev.knotwork.guard.weave;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.Interpreter;
import org.objectweb.asm.tree.analysis.Value;

/** Where the operands of each instruction in one method came from. Sets are masks, in which members may share a bit. */
final class Flow {
    private static final int SEEN = -1;

    /** Arithmetic, and the check that has been woven into every loop of a program, which can only throw or wait. */
    private static final Set<String> MARKING_NOTHING = Set.of(
            "java/lang/Math",
            "java/lang/StrictMath",
            "java/lang/Double",
            "java/lang/Float",
            "dev/knotwork/code/hooks/StopCheck");

    /**
     * @param site the one instruction that made it, if this method has not yet let any other code see it, or else SEEN
     * @param allocations the instructions that may have made it
     * @param local the variable that it was loaded from, or -1
     * @param fields the fields that it was computed from
     * @param parameters the slots of the parameters that it was computed from, apart from {@code this}
     */
    record Operand(int size, int site, long allocations, int local, long fields, long parameters) implements Value {
        boolean isNew() {
            return site != SEEN;
        }

        @Override
        public int getSize() {
            return size;
        }

        // These are written out because the generated ones are slow to link, and workers weave as they start.
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Operand that
                    && size == that.size
                    && site == that.site
                    && allocations == that.allocations
                    && local == that.local
                    && fields == that.fields
                    && parameters == that.parameters;
        }

        @Override
        public int hashCode() {
            return Long.hashCode(allocations ^ fields ^ parameters);
        }
    }

    final AbstractInsnNode[] code;
    private final MethodNode method;
    private final ToLongFunction<String> fieldBit;
    private final @Nullable Frame<Operand>[] frames;

    Flow(String owner, MethodNode method, ToLongFunction<String> fieldBit) {
        this.method = method;
        this.fieldBit = fieldBit;
        code = method.instructions.toArray();
        try {
            frames = new Analyzer<>(new Tracer()) {
                @Override
                protected Frame<Operand> newFrame(int locals, int stack) {
                    return new EscapeFrame(locals, stack);
                }

                @Override
                protected Frame<Operand> newFrame(Frame<? extends Operand> frame) {
                    return new EscapeFrame(frame.getLocals(), frame.getMaxStackSize()).init(frame);
                }
            }.analyze(owner, method);
        } catch (AnalyzerException e) {
            throw new IllegalArgumentException(owner + "." + method.name + " is malformed: " + e.getMessage(), e);
        }
    }

    boolean isReachable(int at) {
        return frames[at] != null;
    }

    /** The operand that lies so many below the top of the stack before an instruction. */
    Operand operand(int at, int depth) {
        Frame<Operand> frame = Objects.requireNonNull(frames[at]);
        return frame.getStack(frame.getStackSize() - 1 - depth);
    }

    /** The instructions that may run next, or handle what this one throws. */
    List<Integer> successors(int at) {
        AbstractInsnNode instruction = code[at];
        List<AbstractInsnNode> next = new ArrayList<>();
        int opcode = instruction.getOpcode();
        switch (instruction) {
            case JumpInsnNode jump -> next.add(jump.label);
            case TableSwitchInsnNode table -> {
                next.addAll(table.labels);
                next.add(table.dflt);
            }
            case LookupSwitchInsnNode lookup -> {
                next.addAll(lookup.labels);
                next.add(lookup.dflt);
            }
            default -> {}
        }
        boolean ends = opcode == Opcodes.GOTO
                || opcode == Opcodes.ATHROW
                || (opcode >= Opcodes.RET && opcode <= Opcodes.RETURN);
        if (!ends) {
            next.add(code[at + 1]);
        }
        List<AbstractInsnNode> all = Arrays.asList(code);
        for (TryCatchBlockNode block : method.tryCatchBlocks) {
            if (all.indexOf(block.start) <= at && at < all.indexOf(block.end)) {
                next.add(block.handler);
            }
        }
        return next.stream().map(all::indexOf).toList();
    }

    static boolean isAllocation(int opcode) {
        return (opcode >= Opcodes.NEW && opcode <= Opcodes.ANEWARRAY) || opcode == Opcodes.MULTIANEWARRAY;
    }

    /** Whether it runs other code, which might mark an object. */
    static boolean isCall(AbstractInsnNode instruction) {
        return instruction.getOpcode() == Opcodes.INVOKEDYNAMIC
                || (instruction instanceof MethodInsnNode call && !MARKING_NOTHING.contains(call.owner));
    }

    static boolean isArrayStore(int opcode) {
        return opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE;
    }

    /** Once an object is passed or stored anywhere, no copy of the reference counts as new. */
    private static final class EscapeFrame extends Frame<Operand> {
        EscapeFrame(int locals, int stack) {
            super(locals, stack);
        }

        @Override
        public void execute(AbstractInsnNode instruction, Interpreter<Operand> interpreter) throws AnalyzerException {
            Tracer tracer = (Tracer) interpreter;
            tracer.escaped.clear();
            tracer.constructed = null;
            super.execute(instruction, interpreter);
            Operand made = tracer.constructed;
            if (made != null && made.isNew() && getStackSize() > 0 && getStack(getStackSize() - 1).site == made.site) {
                setStack(getStackSize() - 1, made);
            }
            for (Operand escaped : tracer.escaped) {
                for (int i = 0; i < getLocals(); i++) {
                    setLocal(i, seen(getLocal(i), escaped));
                }
                for (int i = 0; i < getStackSize(); i++) {
                    setStack(i, seen(getStack(i), escaped));
                }
            }
        }

        private static Operand seen(Operand value, Operand escaped) {
            return value.isNew()
                            && (escaped.isNew()
                                    ? escaped.site == value.site
                                    : (value.allocations & escaped.allocations) != 0)
                    ? new Operand(1, SEEN, 0, value.local, value.fields, value.parameters)
                    : value;
        }
    }

    private final class Tracer extends Interpreter<Operand> {
        /** It knows the size of each instruction's result, whatever operands it is given. */
        private final BasicInterpreter types = new BasicInterpreter();

        final List<Operand> escaped = new ArrayList<>();

        /** The object whose constructor the instruction called, as computed from that constructor's arguments. */
        @Nullable
        Operand constructed;

        Tracer() {
            super(Opcodes.ASM9);
        }

        @Override
        public @Nullable Operand newValue(@Nullable Type type) {
            return type == Type.VOID_TYPE ? null : new Operand(type == null ? 1 : type.getSize(), SEEN, 0, -1, 0, 0);
        }

        @Override
        public Operand newParameterValue(boolean isInstanceMethod, int local, Type type) {
            return isInstanceMethod && local == 0
                    ? new Operand(1, method.name.equals("<init>") ? code.length : SEEN, 0, -1, 0, 0)
                    : new Operand(type.getSize(), SEEN, 0, -1, 0, 1L << local);
        }

        @Override
        public @Nullable Operand newOperation(AbstractInsnNode instruction) throws AnalyzerException {
            return result(instruction, types.newOperation(instruction), 0, 0);
        }

        @Override
        public Operand copyOperation(AbstractInsnNode instruction, Operand value) {
            return instruction.getOpcode() == Opcodes.ALOAD
                    ? new Operand(
                            1,
                            value.site,
                            value.allocations,
                            ((VarInsnNode) instruction).var,
                            value.fields,
                            value.parameters)
                    : value;
        }

        @Override
        public @Nullable Operand unaryOperation(AbstractInsnNode instruction, Operand value) throws AnalyzerException {
            if (instruction.getOpcode() == Opcodes.CHECKCAST) {
                return value;
            }
            if (instruction.getOpcode() == Opcodes.PUTSTATIC) {
                escape(value);
            }
            return result(instruction, types.unaryOperation(instruction, null), value.fields, value.parameters);
        }

        @Override
        public @Nullable Operand binaryOperation(AbstractInsnNode instruction, Operand first, Operand second)
                throws AnalyzerException {
            if (instruction.getOpcode() == Opcodes.PUTFIELD) {
                escape(second);
            }
            BasicValue type = types.binaryOperation(instruction, null, null);
            return result(instruction, type, first.fields | second.fields, first.parameters | second.parameters);
        }

        @Override
        public @Nullable Operand ternaryOperation(
                AbstractInsnNode instruction, Operand array, Operand index, Operand value) {
            escape(value);
            return null;
        }

        @Override
        public @Nullable Operand naryOperation(AbstractInsnNode instruction, List<? extends Operand> values)
                throws AnalyzerException {
            boolean constructs = instruction instanceof MethodInsnNode call && call.name.equals("<init>");
            boolean copies = instruction instanceof MethodInsnNode call
                    && call.name.equals("arraycopy")
                    && call.owner.equals("java/lang/System");
            long fields = 0;
            long parameters = 0;
            for (Operand value : values.subList(constructs ? 1 : 0, values.size())) {
                if (!copies) {
                    escape(value);
                }
                fields |= value.fields;
                parameters |= value.parameters;
            }
            if (constructs) {
                constructed = new Operand(
                        1, values.getFirst().site(), values.getFirst().allocations(), -1, 0, parameters);
            }
            return result(instruction, types.naryOperation(instruction, null), fields, parameters);
        }

        private void escape(Operand value) {
            if (value.allocations != 0) {
                escaped.add(value);
            }
        }

        private @Nullable Operand result(
                AbstractInsnNode instruction, @Nullable BasicValue type, long fields, long parameters) {
            if (type == null) {
                return null;
            }
            return switch (instruction.getOpcode()) {
                case Opcodes.NEW, Opcodes.NEWARRAY, Opcodes.ANEWARRAY, Opcodes.MULTIANEWARRAY ->
                    new Operand(
                            1,
                            method.instructions.indexOf(instruction),
                            1L << method.instructions.indexOf(instruction),
                            -1,
                            0,
                            0);
                case Opcodes.GETFIELD, Opcodes.GETSTATIC ->
                    new Operand(
                            type.getSize(),
                            SEEN,
                            0,
                            -1,
                            fields | fieldBit.applyAsLong(((FieldInsnNode) instruction).name),
                            parameters);
                default -> new Operand(type.getSize(), SEEN, 0, -1, fields, parameters);
            };
        }

        @Override
        public void returnOperation(AbstractInsnNode instruction, Operand value, Operand expected) {}

        @Override
        public Operand merge(Operand first, Operand second) {
            return first.equals(second)
                    ? first
                    : new Operand(
                            Math.min(first.size, second.size),
                            first.site == second.site ? first.site : SEEN,
                            first.allocations | second.allocations,
                            first.local == second.local ? first.local : -1,
                            first.fields | second.fields,
                            first.parameters | second.parameters);
        }
    }
}
