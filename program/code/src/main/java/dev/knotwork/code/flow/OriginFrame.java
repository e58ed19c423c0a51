package dev.knotwork.code.flow;

import java.lang.classfile.Opcode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The origins of a method's locals and stack at one instruction. A long or a double takes two places. */
final class OriginFrame {
    private final List<Set<Origin>> slots;

    OriginFrame(int locals) {
        slots = new ArrayList<>(Collections.nCopies(locals, Set.of()));
    }

    /** A copy of the first places of another. */
    OriginFrame(OriginFrame other, int size) {
        slots = new ArrayList<>(other.slots.subList(0, size));
    }

    int size() {
        return slots.size();
    }

    Set<Origin> local(int slot) {
        return slots.get(slot);
    }

    void setLocal(int slot, Set<Origin> value) {
        slots.set(slot, value);
    }

    void push(Set<Origin> value, int size) {
        slots.addAll(Collections.nCopies(size, value));
    }

    Set<Origin> pop(int size) {
        Set<Origin> value = Set.of();
        for (int i = 0; i < size; i++) {
            value = slots.removeLast();
        }
        return value;
    }

    /** Carries out a pop, dup or swap. */
    void shuffle(Opcode opcode) {
        switch (opcode) {
            case POP -> pop(1);
            case POP2 -> pop(2);
            case SWAP -> Collections.swap(slots, size() - 1, size() - 2);
            case DUP -> duplicate(1, 0);
            case DUP_X1 -> duplicate(1, 1);
            case DUP_X2 -> duplicate(1, 2);
            case DUP2 -> duplicate(2, 0);
            case DUP2_X1 -> duplicate(2, 1);
            case DUP2_X2 -> duplicate(2, 2);
            default -> throw new IllegalArgumentException(opcode.name());
        }
    }

    private void duplicate(int count, int skipped) {
        slots.addAll(size() - count - skipped, List.copyOf(slots.subList(size() - count, size())));
    }

    /** Adds the origins that another path brings here, and returns whether any is new. */
    boolean absorb(OriginFrame other) {
        boolean grew = false;
        for (int i = 0; i < Math.min(size(), other.size()); i++) {
            if (!slots.get(i).containsAll(other.slots.get(i))) {
                Set<Origin> both = new LinkedHashSet<>(slots.get(i));
                both.addAll(other.slots.get(i));
                slots.set(i, both);
                grew = true;
            }
        }
        return grew;
    }

    /** How many places an arithmetic instruction or a branch takes from the stack. */
    static int operands(Opcode opcode, int size) {
        return switch (opcode) {
            case GOTO, GOTO_W -> 0;
            case IF_ICMPEQ, IF_ICMPNE, IF_ICMPLT, IF_ICMPGE, IF_ICMPGT, IF_ICMPLE, IF_ACMPEQ, IF_ACMPNE -> 2;
            case ARRAYLENGTH, INEG, LNEG, FNEG, DNEG -> size;
            case LSHL, LSHR, LUSHR -> 3;
            default -> opcode.kind() == Opcode.Kind.OPERATOR ? 2 * size : 1;
        };
    }
}
