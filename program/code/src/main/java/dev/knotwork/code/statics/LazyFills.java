package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.Listing;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Recognizes a library's method that finds a field empty, and then fills it and perhaps others. */
final class LazyFills {
    /** The value may pass through a local variable on its way to the test. */
    private static final int STEPS_TO_TEST = 3;

    private LazyFills() {}

    /** The names of the fields that it fills. With parameters, only a field that it has found null counts. */
    static Set<String> filledBy(MethodModel method) {
        Set<String> filled = new HashSet<>();
        if (method.code().isEmpty() || method.methodName().stringValue().startsWith("<")) {
            return filled;
        }
        Listing code = new Listing(method.code().orElseThrow());
        boolean takesNothing = method.methodTypeSymbol().parameterCount() == 0;
        for (int i = 0; i < code.instructions.size(); i++) {
            if (code.instructions.get(i) instanceof FieldInstruction read && !isAssignment(read)) {
                String name = read.name().stringValue();
                Set<String> assigned = whenEmpty(code, i, takesNothing).stream()
                        .filter(LazyFills::isAssignment)
                        .map(step -> ((FieldInstruction) step).name().stringValue())
                        .collect(Collectors.toSet());
                if (assigned.contains(name)) {
                    filled.addAll(takesNothing ? assigned : Set.of(name));
                }
            }
        }
        return filled;
    }

    private static boolean isAssignment(Instruction step) {
        return step.opcode() == Opcode.PUTFIELD || step.opcode() == Opcode.PUTSTATIC;
    }

    /** The instructions that run if what has just been read is null, or if {@code orZero}, zero. */
    private static List<Instruction> whenEmpty(Listing code, int read, boolean orZero) {
        List<Instruction> steps = code.instructions;
        for (int i = read + 1; i < Math.min(steps.size(), read + 1 + STEPS_TO_TEST); i++) {
            Instruction step = steps.get(i);
            if (step instanceof BranchInstruction test) {
                int target = Math.max(i, code.position(test.target()));
                return switch (test.opcode()) {
                    case IFNONNULL -> steps.subList(i, target);
                    case IFNULL -> steps.subList(target, steps.size());
                    case IFNE -> orZero ? steps.subList(i, target) : List.of();
                    case IFEQ -> orZero ? steps.subList(target, steps.size()) : List.of();
                    default -> List.of();
                };
            }
            if (!(step instanceof StoreInstruction || step instanceof LoadInstruction || step.opcode() == Opcode.DUP)) {
                break;
            }
        }
        return List.of();
    }
}
