package dev.knotwork.code.inputs;

import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells the branches that decide only whether something is printed or logged. */
final class Warnings {
    private static final Pattern PRINTS = Pattern.compile("java/io/PrintStream|.*Logger");
    private static final Pattern HARMLESS =
            Pattern.compile("java/lang/(String|Boolean|Float)|dev/knotwork/(code|guard)/.*");

    private Warnings() {}

    /** The statement may also set a variable that nothing else reads, as to warn only once. */
    static boolean areAllThatDependOn(Listing code, int at, Timers timers) {
        List<Instruction> all = code.instructions;
        int target = targetOf(code, all.get(at));
        // The last statement of a block jumps straight to where that block goes on, which may be the top of a loop.
        int end = IntStream.range(at + 1, all.size())
                .filter(next -> next == target
                        || (all.get(next).opcode() == Opcode.GOTO && targetOf(code, all.get(next)) == target))
                .findFirst()
                .orElse(at + 1);
        int start = at;
        while (start > 0
                && (onlyComputes(all.get(start - 1), timers) || targetOf(code, all.get(start - 1)) == target)) {
            start--;
        }
        List<Instruction> guarded = all.subList(at + 1, end);
        List<Integer> readElsewhere = Stream.concat(
                        all.subList(0, start).stream(), all.subList(end, all.size()).stream())
                .map(step -> step instanceof LoadInstruction load ? load.slot() : -1)
                .toList();
        boolean hasVarargs = guarded.stream().anyMatch(step -> step.opcode() == Opcode.ANEWARRAY);
        return guarded.stream().anyMatch(Warnings::isForOperator)
                && guarded.stream()
                        .allMatch(step -> onlyComputes(step, timers)
                                || switch (step) {
                                    case InvokeInstruction call -> prints(call) || isHarmless(call);
                                    case StoreInstruction store -> !readElsewhere.contains(store.slot());
                                    case IncrementInstruction count -> !readElsewhere.contains(count.slot());
                                    case BranchInstruction _ ->
                                        targetOf(code, step) == target
                                                || (targetOf(code, step) > at && targetOf(code, step) <= end);
                                    case StackInstruction _ -> true;
                                    default ->
                                        hasVarargs
                                                && (step.opcode() == Opcode.ANEWARRAY
                                                        || step.opcode() == Opcode.AASTORE);
                                });
    }

    /** The nearest instruction before or after one, past the check that is woven in before a jump backwards. */
    static int neighbour(Listing code, int at, int direction) {
        boolean isCheck = code.instructions.get(at + direction) instanceof InvokeInstruction call && isCheck(call);
        return at + (isCheck ? 2 : 1) * direction;
    }

    private static boolean isCheck(InvokeInstruction call) {
        return call.owner().asInternalName().endsWith("/hooks/StopCheck");
    }

    private static int targetOf(Listing code, Instruction step) {
        return step instanceof BranchInstruction branch ? code.position(branch.target()) : -1;
    }

    /** Any other stream may lead into a result. */
    private static boolean isForOperator(Instruction step) {
        return step instanceof FieldInstruction field
                ? field.owner().asInternalName().equals("java/lang/System")
                : step instanceof InvokeInstruction call
                        && call.owner().asInternalName().endsWith("Logger");
    }

    private static boolean prints(InvokeInstruction call) {
        return PRINTS.matcher(call.owner().asInternalName()).matches();
    }

    private static boolean isHarmless(InvokeInstruction call) {
        return HARMLESS.matcher(call.owner().asInternalName()).matches() || ClockFlow.isArithmetic(call);
    }

    private static boolean onlyComputes(Instruction step, Timers timers) {
        return switch (step) {
            case LoadInstruction _, ConstantInstruction _, OperatorInstruction _, ConvertInstruction _ -> true;
            case FieldInstruction _ -> step.opcode() == Opcode.GETFIELD || step.opcode() == Opcode.GETSTATIC;
            case InvokeDynamicInstruction site -> site.name().equalsString("makeConcatWithConstants");
            case InvokeInstruction call ->
                isCheck(call)
                        || (!call.type().stringValue().endsWith(")V")
                                && (isHarmless(call) || timers.onlyTells(Symbol.of(call.method()))));
            default -> false;
        };
    }
}
