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
import java.util.Objects;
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
        return code.instructions.get(at - 1).opcode() == Opcode.ICONST_0 && isOnlyWayIn(at - 1, at);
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

    /** Whether this write gives a lazy constant its value: only while it is null, or after a test and with no input. */
    boolean isLazy(int write) {
        if (method.methodName().equalsString("hashCode")) {
            return true;
        }
        boolean noInput = method.methodTypeSymbol().parameterCount() == 0;
        boolean looked = false;
        for (int at = 0; at < write; at++) {
            looked |= isSameField(at, write) && !isPut(code.instructions.get(at));
            if (looked && skips(at, write) && isOnlyWayIn(at, write)) {
                boolean testsNull = code.instructions.get(at).opcode() == Opcode.IFNONNULL
                        && Objects.requireNonNullElse(operands.at(at), List.<Set<Integer>>of()).stream()
                                .flatMap(Set::stream)
                                .anyMatch(source -> source >= 0 && isSameField(source, write));
                boolean isFlag =
                        ((FieldInstruction) code.instructions.get(write)).type().equalsString("Z");
                if (testsNull || (noInput && !isFlag && isSameField(at - testLength(at), write))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** How far back a comparison with zero loads its value. */
    private int testLength(int branch) {
        return branch >= 3 && code.instructions.get(branch - 1) instanceof OperatorInstruction ? 3 : 1;
    }

    private boolean isOnlyWayIn(int branch, int write) {
        return IntStream.range(0, branch)
                .noneMatch(at -> Listing.targets(code.instructions.get(at)).stream()
                        .map(code::position)
                        .anyMatch(target -> target > branch && target <= write));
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
