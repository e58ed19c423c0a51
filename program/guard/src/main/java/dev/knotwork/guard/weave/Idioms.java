package dev.knotwork.guard.weave;

import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.DCMPG;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.ICONST_M1;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.IF_ICMPEQ;
import static org.objectweb.asm.Opcodes.IF_ICMPNE;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.LCMP;
import static org.objectweb.asm.Opcodes.LDC;
import static org.objectweb.asm.Opcodes.MONITOREXIT;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import dev.knotwork.guard.runtime.Store;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Finds the stores that fill a constant on first use. The manual lets any code do that, so it is proved from the one
 * method that can see the field, and no name counts for anything.
 */
final class Idioms {
    private final ClassNode type;
    private final Map<String, Long> bits = new HashMap<>();
    private final Map<String, MethodNode> user = new HashMap<>();
    private final Set<String> usedInSeveralMethods = new HashSet<>();

    Idioms(ClassNode type) {
        this.type = type;
        for (MethodNode method : type.methods) {
            for (AbstractInsnNode instruction : method.instructions) {
                if (instruction instanceof FieldInsnNode field) {
                    MethodNode other = method.name.startsWith("<") ? null : user.put(field.name, method);
                    if (other != null && other != method) {
                        usedInSeveralMethods.add(field.name);
                    }
                }
            }
        }
    }

    long bitOf(String field) {
        return bits.computeIfAbsent(field, _ -> 1L << bits.size());
    }

    /** The findings for the stores of one method. */
    final class InMethod {
        private final MethodNode method;
        private final Flow flow;
        private int stores;

        InMethod(MethodNode method, Flow flow) {
            this.method = method;
            this.flow = flow;
            for (int at = 0; at < flow.code.length; at++) {
                int opcode = flow.code[at].getOpcode();
                if (flow.isReachable(at)
                        && (opcode == PUTSTATIC
                                || (opcode == PUTFIELD && !flow.operand(at, 1).isNew()))) {
                    stores++;
                }
            }
        }

        int ofField(int at) {
            FieldInsnNode field = (FieldInsnNode) flow.code[at];
            boolean isReference = Type.getType(field.desc).getSort() >= Type.ARRAY;
            return (isReference ? Store.REFERENCE : 0) | (isConstant(field, at) ? Store.CONSTANT : 0);
        }

        /**
         * Only this getter can see the field. It stores only where it has found the field empty, and then returns at once.
         * Otherwise it returns what it found.
         */
        private boolean isConstant(FieldInsnNode store, int at) {
            long bit = bitOf(store.name);
            boolean isHash = method.name.equals("hashCode") && method.desc.equals("()I");
            if (stores != 1
                    || usedInSeveralMethods.contains(store.name)
                    || !method.desc.equals("()" + store.desc)
                    || !(isHash || isPrivate(store))
                    || (flow.operand(at, 0).fields() & bit) != 0
                    || !returnsAtOnce(store)) {
                return false;
            }
            BitSet whenFull = new BitSet();
            follow(bit, whenFull);
            return !whenFull.get(at)
                    && whenFull.stream()
                            .filter(each -> isReturn(flow.code[each]))
                            .allMatch(each -> (flow.operand(each, 0).fields() & bit) != 0);
        }

        /** Finds the instructions that can run while the field is full. */
        private void follow(long bit, BitSet reached) {
            ArrayDeque<Integer> open = new ArrayDeque<>(List.of(0));
            while (!open.isEmpty()) {
                int at = open.removeLast();
                if (reached.get(at) || !flow.isReachable(at)) {
                    continue;
                }
                reached.set(at);
                int empty = whenEmpty(at, bit);
                for (int next : flow.successors(at)) {
                    if (next != empty) {
                        open.add(next);
                    }
                }
            }
        }

        /**
         * Where an instruction goes if it tests the field and finds it empty, or else -1. A field is empty if it equals null
         * or a number that the code names, or is not a number.
         */
        private int whenEmpty(int at, long bit) {
            if (!(flow.code[at] instanceof JumpInsnNode jump)) {
                return -1;
            }
            int opcode = jump.getOpcode();
            boolean ifEqual = opcode == IFNULL || opcode == IFEQ || opcode == IF_ICMPEQ;
            if (!ifEqual && opcode != IFNONNULL && opcode != IFNE && opcode != IF_ICMPNE) {
                return -1;
            }
            int last = at - 1;
            if (flow.code[last] instanceof MethodInsnNode call
                    && call.name.equals("isNaN")
                    && call.owner.startsWith("java/lang/")) {
                ifEqual = !ifEqual;
                last--;
            } else if (opcode == IF_ICMPEQ || opcode == IF_ICMPNE || isComparison(flow.code[last])) {
                last -= isComparison(flow.code[last]) ? 1 : 0;
                int constant = flow.code[last--].getOpcode();
                if (constant < ICONST_M1 || constant > LDC) {
                    return -1;
                }
            }
            while (last > 0 && isCopy(flow.code[last].getOpcode())) {
                last--;
            }
            int load = flow.code[last].getOpcode();
            boolean isLoad = load == GETFIELD || load == GETSTATIC || (load >= ILOAD && load <= ALOAD);
            if (!isLoad || (flow.operand(last + 1, 0).fields() & bit) == 0) {
                return -1;
            }
            return ifEqual ? Arrays.asList(flow.code).indexOf(jump.label) : at + 1;
        }

        private static boolean isComparison(AbstractInsnNode instruction) {
            return instruction.getOpcode() >= LCMP && instruction.getOpcode() <= DCMPG;
        }

        /** As in {@code (known = field) == null}. */
        private static boolean isCopy(int opcode) {
            return opcode == DUP || opcode == DUP2 || (opcode >= ISTORE && opcode <= ASTORE);
        }

        private static boolean isReturn(AbstractInsnNode instruction) {
            return instruction.getOpcode() >= IRETURN && instruction.getOpcode() <= ARETURN;
        }

        /** Nothing runs between the store and the return, so the value is finished when it is stored. */
        private boolean returnsAtOnce(FieldInsnNode store) {
            AbstractInsnNode next = store.getNext();
            for (int i = 0; i < flow.code.length && !isReturn(next); i++) {
                int opcode = next.getOpcode();
                if (opcode == GOTO) {
                    next = ((JumpInsnNode) next).label;
                } else if (opcode < 0
                        || next instanceof VarInsnNode
                        || opcode == MONITOREXIT
                        || countsLocks(next)
                        || (next instanceof FieldInsnNode read && read.name.equals(store.name))) {
                    next = next.getNext();
                } else {
                    return false;
                }
            }
            return isReturn(next);
        }

        /** Knotwork has put such a call, and its argument, before each return of a synchronized method. */
        private boolean countsLocks(AbstractInsnNode instruction) {
            AbstractInsnNode call = instruction.getOpcode() == ICONST_M1 ? instruction.getNext() : instruction;
            return call instanceof MethodInsnNode hook && hook.owner.startsWith("dev/knotwork/code/");
        }

        private boolean isPrivate(FieldInsnNode store) {
            for (FieldNode field : type.fields) {
                if (field.name.equals(store.name) && store.owner.equals(type.name)) {
                    return (field.access & ACC_PRIVATE) != 0;
                }
            }
            return false;
        }
    }
}
