package dev.knotwork.code.ahead;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;

/** One instruction, decoded for the interpreter. */
final class Op {
    final Instruction source;

    /** Every load is an {@code ILOAD} and every store an {@code ISTORE}, and wide forms are the same as narrow ones. */
    final int opcode;

    final int offset;
    final int line;

    /** For a load or a store, which local and how many slots. */
    final int slot;

    final int slots;

    /** Where control can go next. For a switch the default is first, and for a branch the target. */
    int[] next = {};

    /** More than one path leads here. */
    boolean isTarget;

    /** A jump backwards leads here. */
    boolean isLoopHead;

    /** It is a branch, of which one way leaves a loop. */
    boolean leavesLoop;

    /** For a constant, its {@link Kinds kind}. */
    final char kind;

    /** See {@link Remainders}. */
    volatile @Nullable Boolean mayLeadToCall;

    /** What it names, once that has been resolved. */
    volatile @Nullable Object link;

    Op(Instruction source, int offset, int line) {
        this.source = source;
        this.offset = offset;
        this.line = line;
        kind = source instanceof ConstantInstruction constant
                ? Kinds.of(constant.typeKind().upperBound())
                : 'V';
        switch (source) {
            case LoadInstruction load -> {
                opcode = Opcodes.ILOAD;
                slot = load.slot();
                slots = load.typeKind().slotSize();
            }
            case StoreInstruction store -> {
                opcode = Opcodes.ISTORE;
                slot = store.slot();
                slots = store.typeKind().slotSize();
            }
            case IncrementInstruction increment -> {
                opcode = Opcodes.IINC;
                slot = increment.slot();
                slots = 1;
            }
            default -> {
                opcode = switch (source.opcode().kind()) {
                    case CONSTANT -> Opcodes.LDC;
                    case RETURN -> Opcodes.RETURN;
                    default ->
                        source.opcode() == Opcode.GOTO_W
                                ? Opcodes.GOTO
                                : source.opcode().bytecode();
                };
                slot = 0;
                slots = 0;
            }
        }
    }
}
