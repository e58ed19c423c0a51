package dev.knotwork.guard.weave;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * The loops of a method that call nothing. Their thread cannot mark an array while it is in one, so a mark that was read
 * on the way in still holds. That matters because the JIT will not move a read of the header out of a loop by itself.
 */
final class Loops {
    /** @param entries the instructions before which code runs on every way into the loop */
    record Loop(int first, int last, List<AbstractInsnNode> entries) {}

    private final Flow flow;

    /** Outer loops come before those in them. */
    private final List<Loop> loops = new ArrayList<>();

    Loops(MethodNode method, Flow flow) {
        this.flow = flow;
        InsnList list = method.instructions;
        Map<Integer, Integer> ends = new TreeMap<>();
        List<int[]> jumps = new ArrayList<>();
        for (int at = 0; at < flow.code.length; at++) {
            for (LabelNode target : targetsOf(flow.code[at])) {
                jumps.add(new int[] {at, list.indexOf(target)});
                if (list.indexOf(target) < at) {
                    ends.put(list.indexOf(target), at);
                }
            }
        }
        for (TryCatchBlockNode block : method.tryCatchBlocks) {
            jumps.add(new int[] {-1, list.indexOf(block.handler)});
        }
        for (Map.Entry<Integer, Integer> loop : ends.entrySet()) {
            add(loop.getKey(), loop.getValue(), jumps);
        }
    }

    private void add(int first, int last, List<int[]> jumps) {
        for (int at = first; at <= last; at++) {
            if (Flow.isCall(flow.code[at]) || flow.code[at].getOpcode() == Opcodes.JSR) {
                return;
            }
        }
        List<AbstractInsnNode> entries = new ArrayList<>();
        for (int[] jump : jumps) {
            if ((jump[0] < first || jump[0] > last) && jump[1] >= first && jump[1] <= last) {
                if (jump[0] < 0 || jump[1] != first) {
                    return;
                }
                entries.add(flow.code[jump[0]]);
            }
        }
        int before = first - 1;
        if (before < 0 || (flow.isReachable(before) && fallsThrough(flow.code[before].getOpcode()))) {
            entries.add(flow.code[first]);
        }
        loops.add(new Loop(first, last, entries));
    }

    private static boolean fallsThrough(int opcode) {
        return opcode != Opcodes.ATHROW && (opcode < Opcodes.GOTO || opcode > Opcodes.RETURN || opcode == Opcodes.JSR);
    }

    /** The outermost loop around an instruction that never assigns the variable. With -1, any loop around it will do. */
    @Nullable
    Loop around(int at, int variable) {
        for (Loop loop : loops) {
            if (loop.first <= at && at <= loop.last && !assigns(loop, variable)) {
                return loop;
            }
        }
        return null;
    }

    private boolean assigns(Loop loop, int variable) {
        for (int at = loop.first; at <= loop.last; at++) {
            if (flow.code[at] instanceof VarInsnNode use && use.var == variable && use.getOpcode() >= Opcodes.ISTORE) {
                return true;
            }
        }
        return false;
    }

    private static List<LabelNode> targetsOf(AbstractInsnNode instruction) {
        if (instruction instanceof JumpInsnNode jump) {
            return List.of(jump.label);
        }
        if (instruction instanceof TableSwitchInsnNode table) {
            return with(table.labels, table.dflt);
        }
        return instruction instanceof LookupSwitchInsnNode lookup ? with(lookup.labels, lookup.dflt) : List.of();
    }

    private static List<LabelNode> with(List<LabelNode> cases, LabelNode otherwise) {
        List<LabelNode> all = new ArrayList<>(cases);
        all.add(otherwise);
        return all;
    }
}
