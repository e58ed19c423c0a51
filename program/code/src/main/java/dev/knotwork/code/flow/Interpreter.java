package dev.knotwork.code.flow;

import dev.knotwork.code.classfile.Listing;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.DiscontinuedInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs one method's code on the origins of values, until nothing new turns up. */
abstract class Interpreter {
    static final Set<Origin> NONE = Set.of();

    public final Listing code;
    final MethodModel method;
    final int locals;
    private final @Nullable OriginFrame[] frames;
    private final BitSet open = new BitSet();

    Interpreter(MethodModel method) {
        this.method = method;
        CodeAttribute attribute = (CodeAttribute) method.code().orElseThrow();
        this.code = new Listing(attribute);
        this.locals = attribute.maxLocals();
        this.frames = new OriginFrame[code.instructions.size()];
    }

    /** A value is compared, computed with or thrown. */
    void read(Set<Origin> value) {}

    /** The origins of an exception that a handler is given. */
    Set<Origin> caught() {
        return NONE;
    }

    final void interpret() {
        OriginFrame first = new OriginFrame(locals);
        int slot = 0;
        int index = 0;
        if (!method.flags().has(AccessFlag.STATIC)) {
            first.setLocal(slot++, Set.of(new Origin.Part(new Origin.Parameter(index++), null)));
        }
        for (ClassDesc type : method.methodTypeSymbol().parameterList()) {
            first.setLocal(slot, Set.of(new Origin.Part(new Origin.Parameter(index++), null)));
            slot += size(type);
        }
        flowTo(0, first);
        for (int at = 0; at >= 0; at = open.nextSetBit(0)) {
            open.clear(at);
            OriginFrame before = frames[at];
            if (before != null) {
                step(at, new OriginFrame(before, before.size()));
            }
        }
    }

    private void flowTo(int at, OriginFrame frame) {
        OriginFrame known = frames[at];
        if (known == null) {
            frames[at] = new OriginFrame(frame, frame.size());
        }
        if (known == null || known.absorb(frame)) {
            open.set(at);
        }
    }

    private void step(int at, OriginFrame frame) {
        for (ExceptionCatch handler : code.handlers) {
            if (code.covers(handler, at)) {
                OriginFrame caught = new OriginFrame(frame, locals);
                caught.push(caught(), 1);
                flowTo(code.position(handler.handler()), caught);
            }
        }
        Instruction instruction = code.instructions.get(at);
        if (execute(at, instruction, frame)) {
            flowTo(at + 1, frame);
        }
        if (!(instruction instanceof DiscontinuedInstruction)) {
            Listing.targets(instruction).forEach(label -> flowTo(code.position(label), frame));
        }
    }

    /** Carries out the instructions that touch no object, and returns whether the next instruction can follow. */
    boolean execute(int at, Instruction instruction, OriginFrame frame) {
        Opcode opcode = instruction.opcode();
        switch (instruction) {
            case LoadInstruction load ->
                frame.push(
                        load.typeKind() == TypeKind.REFERENCE ? frame.local(load.slot()) : NONE,
                        load.typeKind().slotSize());
            case StoreInstruction store ->
                frame.setLocal(store.slot(), frame.pop(store.typeKind().slotSize()));
            case StackInstruction _ -> frame.shuffle(opcode);
            case ConvertInstruction convert -> {
                frame.pop(convert.fromType().slotSize());
                frame.push(NONE, convert.toType().slotSize());
            }
            case OperatorInstruction operator -> {
                int size = operator.typeKind().slotSize();
                read(frame.pop(OriginFrame.operands(opcode, size)));
                frame.push(NONE, opcode.name().contains("CMP") ? 1 : size);
            }
            case BranchInstruction _ -> {
                for (int i = OriginFrame.operands(opcode, 1); i > 0; i--) {
                    read(frame.pop(1));
                }
                return opcode != Opcode.GOTO && opcode != Opcode.GOTO_W;
            }
            case TableSwitchInstruction _, LookupSwitchInstruction _, ThrowInstruction _ -> {
                read(frame.pop(1));
                return false;
            }
            default -> {} // It moves no origins. The subroutines of very old classes are stepped over.
        }
        return true;
    }

    static List<Set<Origin>> arguments(List<ClassDesc> types, OriginFrame frame) {
        List<Set<Origin>> arguments = new ArrayList<>();
        types.reversed().forEach(type -> arguments.addFirst(frame.pop(size(type))));
        return arguments;
    }

    static int size(ClassDesc type) {
        return TypeKind.from(type).slotSize();
    }
}
