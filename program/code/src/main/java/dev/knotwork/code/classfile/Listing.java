package dev.knotwork.code.classfile;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.DiscontinuedInstruction.JsrInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** A method's instructions, numbered from 0, so that nothing depends on byte offsets. */
public final class Listing {
    public final List<Instruction> instructions = new ArrayList<>();
    public final List<ExceptionCatch> handlers;
    private final Map<Label, Integer> positions = new HashMap<>();

    public Listing(CodeModel code) {
        for (CodeElement element : code) {
            if (element instanceof Instruction instruction) {
                instructions.add(instruction);
            } else if (element instanceof LabelTarget target) {
                positions.put(target.label(), instructions.size());
            }
        }
        handlers = code.exceptionHandlers();
    }

    public int position(Label label) {
        return Objects.requireNonNull(positions.get(label));
    }

    /** Where an instruction can jump to. */
    public static List<Label> targets(Instruction instruction) {
        return switch (instruction) {
            case BranchInstruction branch -> List.of(branch.target());
            case JsrInstruction subroutine -> List.of(subroutine.target());
            case TableSwitchInstruction table -> targets(table.defaultTarget(), table.cases());
            case LookupSwitchInstruction lookup -> targets(lookup.defaultTarget(), lookup.cases());
            default -> List.of();
        };
    }

    private static List<Label> targets(Label otherwise, List<SwitchCase> cases) {
        return Stream.concat(Stream.of(otherwise), cases.stream().map(SwitchCase::target))
                .toList();
    }

    /** The position of the instruction that runs after one that does not branch, looking through forward gotos. */
    public int after(int position) {
        int next = position + 1;
        while (instructions.get(next) instanceof BranchInstruction jump
                && (jump.opcode() == Opcode.GOTO || jump.opcode() == Opcode.GOTO_W)
                && position(jump.target()) > next) {
            next = position(jump.target());
        }
        return next;
    }

    /** The instructions that can run after one, short of another. */
    public Set<Integer> following(int from, int stop) {
        Set<Integer> found = new HashSet<>();
        Deque<Integer> open = new ArrayDeque<>(List.of(from + 1));
        while (!open.isEmpty()) {
            int at = open.remove();
            if (at != stop && at < instructions.size() && found.add(at)) {
                Instruction instruction = instructions.get(at);
                targets(instruction).forEach(label -> open.add(position(label)));
                handlers.stream()
                        .filter(handler -> covers(handler, at))
                        .forEach(handler -> open.add(position(handler.handler())));
                if (!(instruction instanceof ReturnInstruction || instruction instanceof ThrowInstruction)
                        && instruction.opcode() != Opcode.GOTO) {
                    open.add(at + 1);
                }
            }
        }
        return found;
    }

    public boolean covers(ExceptionCatch handler, int position) {
        return position(handler.tryStart()) <= position && position < position(handler.tryEnd());
    }

    /** Whether it is under a {@code try}, a {@code finally} or a monitor. */
    public boolean isGuarded(int position) {
        return handlers.stream().anyMatch(handler -> covers(handler, position));
    }
}
