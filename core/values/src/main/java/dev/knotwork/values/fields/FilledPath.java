package dev.knotwork.values.fields;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Follows a getter along the path that it takes when its field is neither null nor zero. */
final class FilledPath {
    private enum Value {
        THIS,
        FIELD,
        ZERO,
        /** The field compared with zero. */
        UNEQUAL
    }

    private final Deque<Value> stack = new ArrayDeque<>();
    private final Map<Integer, Value> locals = new HashMap<>(Map.of(0, Value.THIS));
    private final Predicate<Instruction> readsField;

    private FilledPath(Predicate<Instruction> readsField) {
        this.readsField = readsField;
    }

    /** Whether all that the getter does then is to return the field, perhaps under its own lock. */
    static boolean onlyReturns(CodeModel code, Predicate<Instruction> readsField) {
        FilledPath path = new FilledPath(readsField);
        List<CodeElement> elements = code.elementList();
        for (int at = 0; at < elements.size(); at++) {
            if (elements.get(at) instanceof ReturnInstruction) {
                return path.stack.poll() == Value.FIELD;
            } else if (elements.get(at) instanceof BranchInstruction branch) {
                Opcode opcode = branch.opcode();
                boolean taken = opcode == Opcode.GOTO || opcode == Opcode.IFNONNULL || opcode == Opcode.IFNE;
                if (!taken && opcode != Opcode.IFNULL && opcode != Opcode.IFEQ) {
                    return false;
                }
                if (opcode != Opcode.GOTO && !path.popsFilled()) {
                    return false;
                }
                // A jump backwards runs off the end, and so fails.
                while (taken && at < elements.size() && !isTarget(elements.get(at), branch)) {
                    at++;
                }
            } else if (elements.get(at) instanceof Instruction step && !path.follows(step)) {
                return false;
            }
        }
        return false;
    }

    private static boolean isTarget(CodeElement element, BranchInstruction branch) {
        return element instanceof LabelTarget label && label.label().equals(branch.target());
    }

    private boolean popsFilled() {
        Value tested = stack.poll();
        return tested == Value.FIELD || tested == Value.UNEQUAL;
    }

    private boolean follows(Instruction step) {
        return switch (step) {
            case LoadInstruction load -> locals.containsKey(load.slot()) && stack.offerFirst(locals.get(load.slot()));
            case StoreInstruction store -> {
                locals.put(store.slot(), stack.pop());
                yield true;
            }
            case ConstantInstruction constant ->
                constant.constantValue() instanceof Number number
                        && number.doubleValue() == 0
                        && stack.offerFirst(Value.ZERO);
            case InvokeInstruction call ->
                call.owner().asInternalName().matches("java/lang/(Double|Float|Long|Integer|Boolean)")
                        && call.name().stringValue().endsWith("Value")
                        && stack.peek() == Value.FIELD
                        && stack.offerFirst(stack.pop());
            default ->
                switch (step.opcode()) {
                    case GETFIELD ->
                        readsField.test(step) && stack.poll() == Value.THIS && stack.offerFirst(Value.FIELD);
                    case LCMP, FCMPL, FCMPG, DCMPL, DCMPG ->
                        stack.poll() == Value.ZERO && stack.poll() == Value.FIELD && stack.offerFirst(Value.UNEQUAL);
                    case DUP -> stack.offerFirst(stack.element());
                    case MONITORENTER, MONITOREXIT -> stack.poll() == Value.THIS;
                    case CHECKCAST -> true;
                    default -> false;
                };
        };
    }
}
