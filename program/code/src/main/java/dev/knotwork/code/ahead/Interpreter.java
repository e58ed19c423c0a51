package dev.knotwork.code.ahead;

import static org.objectweb.asm.Opcodes.*;

import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs bytecode in which some values are {@link Unknown}.
 *
 * <p>At a branch on an unknown it takes every way, as far as the place where they all meet. That stretch is <em>in
 * doubt</em>: it starts no call, and whatever it writes becomes unknown. From the meeting place on, the path is certain
 * again. So {@code if (v > max) max = v} costs only {@code max}, whereas {@code if (v > limit) break} puts the rest of
 * the loop in doubt. So does reading many elements of an unknown array with no call between: a loop that adds up a result
 * of a thousand numbers then costs a few rounds.
 */
final class Interpreter {
    private static final Object ZERO = 0L;

    private final Pass pass;
    private final HeapOps objects;
    final Invoker invoker;
    private final Bootstraps bootstraps;

    Interpreter(Pass pass) {
        this.pass = pass;
        invoker = new Invoker(pass, this);
        objects = new HeapOps(pass.heap, invoker.skips);
        bootstraps = new Bootstraps(pass, invoker);
    }

    /** Goes on from a stack, innermost first, whose innermost call has an unknown result. */
    void resume(List<MethodFrame> stack) {
        Object result = Unknown.VALUE;
        char kind = 'L';
        int last = Remainders.lastToCall(stack);
        for (MethodFrame frame : stack.subList(0, last + 1)) {
            char expected = Site.of(frame.code, frame.ops[frame.position++]).result;
            frame.push(Kinds.adapt(result, kind, expected), expected);
            result = run(frame, frame == stack.get(last));
            kind = frame.code.result;
        }
    }

    /** Runs a frame to its end, and returns its result. */
    @Nullable
    Object run(MethodFrame first) {
        return run(first, false);
    }

    /** @param isLast no call can follow it, so the pass ends with its own last */
    private @Nullable Object run(MethodFrame first, boolean isLast) {
        MethodFrame outer = pass.authored;
        MethodFrame frame = first;
        try {
            while (!frame.hasReturned()) {
                if (isLast
                        && isWorthAsking(frame.ops[frame.position])
                        && !Remainders.mayCall(frame.code, frame.position)) {
                    return Unknown.VALUE;
                }
                if (!step(frame)) {
                    frame = takeAllWays(frame);
                }
            }
            return frame.pop(frame.code.result);
        } finally {
            pass.authored = outer;
        }
    }

    private static boolean isWorthAsking(Op op) {
        return op.isLoopHead || (op.opcode >= INVOKEVIRTUAL && op.opcode <= INVOKEINTERFACE);
    }

    /** The frames that have come to one instruction, merged. */
    private static final class Arrival {
        final MethodFrame frame;
        int round;

        Arrival(MethodFrame frame) {
            this.frame = frame;
        }
    }

    /** Returns the frame at the place where the ways from an undecided branch meet. */
    private MethodFrame takeAllWays(MethodFrame frame) {
        Joins joins = frame.code.joins();
        int[] ways = Arrays.stream(frame.ops[frame.position].next)
                .filter(joins::returnsFrom)
                .distinct()
                .toArray();
        if (ways.length == 0) {
            throw Halt.UNSUPPORTED;
        }
        if (ways.length == 1) {
            frame.position = ways[0];
            return frame;
        }
        int join = joins.after(frame.position);
        Arrivals arrivals = new Arrivals();
        Deque<MethodFrame> open = new ArrayDeque<>();
        Arrays.stream(ways).forEach(way -> open.add(frame.copyAt(way)));
        pass.enterDoubt();
        try {
            for (MethodFrame path; (path = open.poll()) != null; ) {
                MethodFrame merged = joins.returnsFrom(path.position) ? arrivals.add(path) : null;
                if (merged != null && merged.position != join) {
                    follow(merged.copyAt(merged.position), join, open);
                }
            }
        } finally {
            pass.heap.doubt--;
            pass.unknownElements = 0;
        }
        Arrival met = arrivals.byPosition.get(join);
        if (met == null) {
            throw Halt.THROWS;
        }
        return met.frame;
    }

    /** What has come to each instruction. When a loop comes round with the heap changed, all are tried in a new round. */
    private final class Arrivals {
        final Map<Integer, Arrival> byPosition = new HashMap<>();
        private int round;
        private int heapVersion = pass.heap.version;

        /** Merges a path with those that came to the same place. Returns null if it brings nothing new. */
        @Nullable
        MethodFrame add(MethodFrame path) {
            if (!path.hasReturned()
                    && path.ops[path.position].isLoopHead
                    && heapVersion != pass.heap.version
                    && round < AheadLimits.MOST_REVISITS) {
                heapVersion = pass.heap.version;
                round++;
            }
            Arrival known = byPosition.get(path.position);
            boolean isNew = known == null || known.frame.merge(path) || known.round != round;
            Arrival arrival = byPosition.computeIfAbsent(path.position, _ -> new Arrival(path));
            arrival.round = round;
            return isNew ? arrival.frame : null;
        }
    }

    private void follow(MethodFrame path, int join, Deque<MethodFrame> open) {
        try {
            do {
                if (!step(path)) {
                    Arrays.stream(path.ops[path.position].next).forEach(way -> open.add(path.copyAt(way)));
                    return;
                }
            } while (path.position != join && !path.hasReturned() && !path.ops[path.position].isTarget);
            open.add(path);
        } catch (Halt halt) {
            if (halt != Halt.THROWS) {
                throw halt;
            }
        }
    }

    /** Runs one instruction. At a branch that it cannot decide, it takes the operands, stays, and returns false. */
    private boolean step(MethodFrame frame) {
        pass.step(frame);
        Op op = frame.ops[frame.position];
        int opcode = op.opcode;
        switch (opcode) {
            case NOP, GOTO -> {}
            case LDC -> constant(frame, op);
            case ILOAD -> {
                for (int i = 0; i < op.slots; i++) {
                    frame.push(frame.slots[op.slot + i]);
                }
            }
            case ISTORE -> {
                for (int i = op.slots - 1; i >= 0; i--) {
                    frame.slots[op.slot + i] = frame.pop();
                }
            }
            case IINC -> {
                if (frame.slots[op.slot] instanceof Long value) {
                    frame.slots[op.slot] = value + ((IncrementInstruction) op.source).constant();
                }
            }
            case POP, MONITORENTER, MONITOREXIT -> frame.top--;
            case POP2 -> frame.top -= 2;
            case DUP, DUP_X1, DUP_X2 -> frame.duplicate(1, opcode - DUP);
            case DUP2, DUP2_X1, DUP2_X2 -> frame.duplicate(2, opcode - DUP2);
            case SWAP -> {
                Object first = frame.pop();
                Object second = frame.pop();
                frame.push(first);
                frame.push(second);
            }
            case RETURN -> {
                Object result = frame.pop(frame.code.result);
                frame.top = frame.code.locals;
                frame.push(pass.complete(result), frame.code.result);
            }
            case ATHROW -> throw Halt.THROWS;
            case INVOKEVIRTUAL, INVOKESPECIAL, INVOKESTATIC, INVOKEINTERFACE -> {
                Site site = Site.of(frame.code, op);
                frame.push(invoker.invokeFrom(frame.code, site, frame.pop(site.parameters)), site.result);
            }
            case INVOKEDYNAMIC -> bootstraps.apply(frame, op);
            default -> {
                if (opcode >= IADD && opcode <= DCMPG) {
                    Arithmetic.apply(frame, opcode);
                } else if ((opcode >= IFEQ && opcode <= LOOKUPSWITCH) || opcode == IFNULL || opcode == IFNONNULL) {
                    int way = choose(frame, op);
                    way = op.leavesLoop && pass.givesUpLoop() ? -1 : way;
                    frame.position = way < 0 ? frame.position : op.next[way];
                    return way >= 0;
                } else {
                    if (opcode >= IALOAD && opcode <= SALOAD && frame.slots[frame.top - 2] instanceof Unknown) {
                        pass.unknownElements++;
                    }
                    objects.apply(frame, op);
                }
            }
        }
        frame.position = op.next[0];
        return true;
    }

    private static void constant(MethodFrame frame, Op op) {
        ConstantInstruction constant = (ConstantInstruction) op.source;
        if (op.link == null && op.source.opcode().bytecode() != ACONST_NULL) {
            op.link = switch (constant.constantValue()) {
                case String text -> text.intern();
                case ClassDesc type -> frame.code.owner.resolve(type);
                case Number number -> Kinds.unbox(number, op.kind);
                default -> Unknown.VALUE;
            };
        }
        frame.push(op.link, op.kind);
    }

    /** Which of a branch's ways is taken, or -1 if that is unknown. */
    private static int choose(MethodFrame frame, Op op) {
        int opcode = op.opcode;
        Object right = opcode >= IF_ICMPEQ && opcode <= IF_ACMPNE ? frame.pop() : opcode < IF_ICMPEQ ? ZERO : null;
        Object left = frame.pop();
        if (left instanceof Unknown || right instanceof Unknown) {
            return -1;
        }
        return switch (opcode) {
            case IF_ACMPEQ, IFNULL -> left == right ? 0 : 1;
            case IF_ACMPNE, IFNONNULL -> left != right ? 0 : 1;
            case TABLESWITCH -> caseOf(((TableSwitchInstruction) op.source).cases(), Kinds.asInt(left));
            case LOOKUPSWITCH -> caseOf(((LookupSwitchInstruction) op.source).cases(), Kinds.asInt(left));
            case JSR, RET -> throw Halt.UNSUPPORTED;
            default -> holds(opcode, Integer.compare(Kinds.asInt(left), Kinds.asInt(right))) ? 0 : 1;
        };
    }

    private static boolean holds(int opcode, int order) {
        return switch (opcode) {
            case IFEQ, IF_ICMPEQ -> order == 0;
            case IFNE, IF_ICMPNE -> order != 0;
            case IFLT, IF_ICMPLT -> order < 0;
            case IFGE, IF_ICMPGE -> order >= 0;
            case IFGT, IF_ICMPGT -> order > 0;
            default -> order <= 0;
        };
    }

    private static int caseOf(List<SwitchCase> cases, int value) {
        for (int i = 0; i < cases.size(); i++) {
            if (cases.get(i).caseValue() == value) {
                return i + 1;
            }
        }
        return 0;
    }
}
