package dev.knotwork.code.ahead;

import dev.knotwork.code.hooks.TailCall;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/**
 * Tells whether what is left of a method could make a {@code @Knot} call. A body's own work often follows its last call, and a
 * pass that went on would do that work a second time.
 */
final class Remainders {
    private static final String TAIL_CALL = TailCall.class.getName().replace('.', '/');

    private Remainders() {}

    /** The index of the outermost frame that could make another call, or 0. Each is at a call, and the innermost is first. */
    static int lastToCall(List<MethodFrame> stack) {
        int last = stack.size() - 1;
        while (last > 0 && !mayCall(stack.get(last).code, stack.get(last).position + 1)) {
            last--;
        }
        return last;
    }

    static boolean mayCall(Code code, int position) {
        Op[] ops = code.ops();
        if (position == ops.length) {
            return false;
        }
        Boolean known = ops[position].mayLeadToCall;
        if (known == null) {
            ops[position].mayLeadToCall =
                    known = Arrays.stream(ops).anyMatch(Remainders::defers) || search(code, position);
        }
        return known;
    }

    /** Such a call is made once the method has returned. */
    private static boolean defers(Op op) {
        return op.source instanceof NewObjectInstruction made
                && made.className().name().equalsString(TAIL_CALL);
    }

    private static boolean search(Code code, int position) {
        Op[] ops = code.ops();
        BitSet seen = new BitSet();
        Deque<Integer> open = new ArrayDeque<>(List.of(position));
        while (!open.isEmpty()) {
            int at = open.remove();
            if (at < ops.length && !seen.get(at) && code.joins().returnsFrom(at)) {
                seen.set(at);
                if (ops[at].source instanceof InvokeInstruction && !Treatment.makesNoCall(code, ops[at])) {
                    return true;
                }
                Arrays.stream(ops[at].next).forEach(open::add);
            }
        }
        return false;
    }
}
