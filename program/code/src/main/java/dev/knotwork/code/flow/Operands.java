package dev.knotwork.code.flow;

import dev.knotwork.code.classfile.Symbol;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** For each instruction of a method that uses objects, the instructions and parameters that those came from. */
public final class Operands extends Interpreter {
    /** The source of any exception that is caught. */
    public static final int CAUGHT = -1000;

    private final Map<Integer, List<Set<Integer>>> sources = new HashMap<>();

    public Operands(MethodModel method) {
        super(method);
        interpret();
    }

    /** Parameters are numbered down from -1, so that they are told from instructions. */
    public static int parameter(int index) {
        return -1 - index;
    }

    /** The sources of each operand, in the order in which they were pushed; null if the instruction uses no object. */
    public @Nullable List<Set<Integer>> at(int position) {
        return sources.get(position);
    }

    @Override
    Set<Origin> caught() {
        return madeAt(CAUGHT);
    }

    @Override
    boolean execute(int at, Instruction instruction, OriginFrame frame) {
        Opcode opcode = instruction.opcode();
        List<ClassDesc> taken = new ArrayList<>();
        ClassDesc given = ConstantDescs.CD_Object;
        switch (instruction) {
            case ConstantInstruction constant -> {
                frame.push(NONE, constant.typeKind().slotSize());
                return true;
            }
            case ArrayLoadInstruction load -> {
                taken.addAll(List.of(ConstantDescs.CD_Object, ConstantDescs.CD_int));
                given = load.typeKind().upperBound();
            }
            case ArrayStoreInstruction store -> {
                taken.addAll(List.of(
                        ConstantDescs.CD_Object,
                        ConstantDescs.CD_int,
                        store.typeKind().upperBound()));
                given = ConstantDescs.CD_void;
            }
            case FieldInstruction field -> {
                if (opcode == Opcode.GETFIELD || opcode == Opcode.PUTFIELD) {
                    taken.add(ConstantDescs.CD_Object);
                }
                given = field.typeSymbol();
                if (opcode == Opcode.PUTFIELD || opcode == Opcode.PUTSTATIC) {
                    taken.add(given);
                    given = ConstantDescs.CD_void;
                }
            }
            case InvokeInstruction call -> {
                if (opcode != Opcode.INVOKESTATIC) {
                    taken.add(ConstantDescs.CD_Object);
                }
                taken.addAll(call.typeSymbol().parameterList());
                given = call.typeSymbol().returnType();
            }
            case InvokeDynamicInstruction site -> {
                taken.addAll(site.typeSymbol().parameterList());
                given = site.typeSymbol().returnType();
            }
            case NewObjectInstruction _ -> {}
            case NewMultiArrayInstruction array ->
                taken.addAll(Collections.nCopies(array.dimensions(), ConstantDescs.CD_int));
            case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _, TypeCheckInstruction _ ->
                taken.add(ConstantDescs.CD_Object);
            case MonitorInstruction _, ThrowInstruction _ -> {
                taken.add(ConstantDescs.CD_Object);
                given = ConstantDescs.CD_void;
            }
            case ReturnInstruction exit -> {
                taken.add(exit.typeKind().upperBound());
                given = ConstantDescs.CD_void;
            }
            case BranchInstruction _
            when opcode == Opcode.IFNONNULL || opcode == Opcode.IFNULL -> {
                taken.add(ConstantDescs.CD_Object);
                given = ConstantDescs.CD_void;
            }
            default -> {
                return super.execute(at, instruction, frame);
            }
        }
        sources.put(
                at, arguments(taken, frame).stream().map(Operands::positions).toList());
        frame.push(given.isPrimitive() ? NONE : madeAt(at), size(given));
        return !(instruction instanceof ReturnInstruction || instruction instanceof ThrowInstruction);
    }

    private static Set<Origin> madeAt(int at) {
        return Set.of(new Origin.Part(new Origin.Local(at), null));
    }

    private static Set<Integer> positions(Set<Origin> value) {
        Set<Integer> positions = new LinkedHashSet<>();
        for (Origin origin : value) {
            if (origin instanceof Origin.Part(Origin.Local(int at), Symbol _)) {
                positions.add(at);
            } else if (origin instanceof Origin.Part(Origin.Parameter(int index), Symbol _)) {
                positions.add(parameter(index));
            }
        }
        return positions;
    }
}
