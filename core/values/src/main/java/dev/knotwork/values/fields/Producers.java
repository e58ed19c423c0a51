package dev.knotwork.values.fields;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Finds the instructions of a method that can have put a value on top of the stack, through casts and conditional expressions. */
final class Producers {
    private static final String VIEW = "java/util/Collections\\.unmodifiable.*";

    /** A boolean parameter would ask for a map that its own {@code get} reorders. */
    private static final String NEW_COLLECTION =
            "java/util/(ArrayList|LinkedList|(Linked)?Hash(Set|Map)|Tree(Set|Map)|EnumMap)\\.<init>\\([^Z]*";

    private final List<CodeElement> code;

    Producers(MethodModel method) {
        code = method.code().orElseThrow().elementList();
    }

    Instruction at(int position) {
        return (Instruction) code.get(position);
    }

    IntStream find(Predicate<Instruction> test) {
        return IntStream.range(0, code.size()).filter(i -> code.get(i) instanceof Instruction step && test.test(step));
    }

    /** The producers of what is on top at this position. */
    IntStream before(int position) {
        return switch (code.get(position - 1)) {
            case LabelTarget target -> IntStream.concat(jumpsTo(target.label()), before(position - 1));
            case Instruction step ->
                step.opcode() == Opcode.CHECKCAST ? before(position - 1) : IntStream.of(position - 1);
            default -> before(position - 1);
        };
    }

    private IntStream jumpsTo(Label label) {
        return find(step ->
                        step instanceof BranchInstruction jump && jump.target().equals(label))
                .flatMap(jump -> at(jump).opcode() == Opcode.GOTO ? before(jump) : IntStream.of(jump));
    }

    boolean isViewOfNewCollection(int position) {
        return calls(position, VIEW) && before(position).allMatch(source -> calls(source, NEW_COLLECTION));
    }

    private boolean calls(int position, String pattern) {
        return at(position) instanceof InvokeInstruction call
                && (call.owner().name() + "." + call.name() + call.type()).matches(pattern);
    }
}
