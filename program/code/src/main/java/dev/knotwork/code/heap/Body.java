package dev.knotwork.code.heap;

import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.JdkCalls;
import dev.knotwork.code.flow.Operands;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ConstantDescs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One of the authors' methods, and the idioms in its code that make a change harmless. */
final class Body {
    final MethodModel method;
    final Operands operands;
    final Listing code;

    /** For each instruction under a lock, the one that took the outermost. */
    private final Map<Integer, Integer> locks = new HashMap<>();

    private final Map<Integer, Boolean> lazy = new HashMap<>();

    Body(MethodModel method) {
        this.method = method;
        this.operands = new Operands(method);
        this.code = operands.code;
        for (ExceptionCatch first : code.handlers) {
            int taken = code.position(first.tryStart()) - 1;
            if (taken >= 0 && JdkCalls.takesLock(code.instructions.get(taken))) {
                code.handlers.stream()
                        .filter(part -> code.position(part.handler()) == code.position(first.handler()))
                        .flatMapToInt(
                                part -> IntStream.range(code.position(part.tryStart()), code.position(part.tryEnd())))
                        .forEach(at -> locks.merge(at, taken, Math::min));
            }
        }
    }

    @Nullable
    Integer lockOver(int at) {
        return locks.get(at);
    }

    /** Whether its operand is the constant 0, with no other way to get there. */
    boolean followsZero(int at) {
        return code.instructions.get(at - 1).opcode() == Opcode.ICONST_0
                && code.instructions.stream()
                        .flatMap(step -> Listing.targets(step).stream())
                        .noneMatch(target -> code.position(target) == at);
    }

    boolean takesLock() {
        return !locks.isEmpty();
    }

    /** Whether this read of a field only serves to update it, as in {@code total += n}. */
    boolean isTally(int at) {
        for (int next = at + 1; next < code.instructions.size(); next++) {
            Instruction step = code.instructions.get(next);
            if (isPut(step)) {
                Instruction last = code.instructions.get(next - 1);
                return isSameField(next, at)
                        && (last instanceof OperatorInstruction || last instanceof ConvertInstruction);
            }
            if (step instanceof StoreInstruction
                    || step instanceof ArrayStoreInstruction
                    || step instanceof ReturnInstruction
                    || (step instanceof InvokeInstruction call
                            && call.typeSymbol().returnType().equals(ConstantDescs.CD_void))
                    || step.opcode() == Opcode.POP
                    || !Listing.targets(step).isEmpty()) {
                break;
            }
        }
        return false;
    }

    /** Whether this write gives a lazy constant its value, or is the only one of a field before such a write. */
    boolean isLazy(int write) {
        return lazy.computeIfAbsent(write, _ -> {
            int end = code.instructions.size();
            boolean once = IntStream.range(0, end)
                            .filter(at -> isPut(code.instructions.get(at)) && isSameField(at, write))
                            .count()
                    == 1;
            return method.methodName().equalsString("hashCode")
                    || IntStream.range(write, once ? end : write + 1)
                            .filter(last -> isPut(code.instructions.get(last)))
                            .anyMatch(last -> IntStream.range(0, write)
                                    .anyMatch(test -> guards(test, last) && depends(write, test)));
        });
    }

    /** Whether a branch lets a field be set only while it is null, or after a look at it in a method with no input. */
    private boolean guards(int test, int write) {
        if (!(code.instructions.get(test) instanceof BranchInstruction branch) || branch.opcode() == Opcode.GOTO) {
            return false;
        }
        List<Set<Integer>> tested = operands.at(test);
        boolean looked = tested != null
                && tested.getFirst().stream().anyMatch(source -> source >= 0 && isSameField(source, write));
        if (looked) {
            return !reaches(write, test, branch.opcode() == Opcode.IFNONNULL);
        }
        return method.methodTypeSymbol().parameterCount() == 0
                && IntStream.range(0, test).anyMatch(at -> isSameField(at, write) && !isPut(code.instructions.get(at)))
                && depends(write, test);
    }

    private boolean depends(int position, int test) {
        return !reaches(position, test, true) || !reaches(position, test, false);
    }

    /** Whether an instruction can run if a branch always jumps, or never does. */
    private boolean reaches(int position, int test, boolean jumps) {
        int next = jumps
                ? code.position(Listing.targets(code.instructions.get(test)).getFirst())
                : test + 1;
        return code.following(-1, test).contains(position)
                || code.following(next - 1, test).contains(position);
    }

    /** Whether it is the body of an {@code if}, as the emptying of a full cache is. */
    boolean isConditional(int position) {
        return IntStream.range(0, position)
                .anyMatch(at -> skips(at, position)
                        && code.instructions
                                        .get(code.position(((BranchInstruction) code.instructions.get(at)).target())
                                                - 1)
                                        .opcode()
                                != Opcode.GOTO);
    }

    private boolean skips(int at, int position) {
        return code.instructions.get(at) instanceof BranchInstruction branch
                && code.position(branch.target()) > position;
    }

    private boolean isSameField(int one, int other) {
        return code.instructions.get(one) instanceof FieldInstruction first
                && code.instructions.get(other) instanceof FieldInstruction second
                && Symbol.of(first.field()).equals(Symbol.of(second.field()));
    }

    static boolean isPut(Instruction instruction) {
        return instruction.opcode() == Opcode.PUTFIELD || instruction.opcode() == Opcode.PUTSTATIC;
    }
}
