package dev.knotwork.guard.weave;

import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.ICONST_M1;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.IF_ACMPNE;
import static org.objectweb.asm.Opcodes.IF_ICMPEQ;
import static org.objectweb.asm.Opcodes.MONITOREXIT;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import dev.knotwork.guard.runtime.Store;
import java.util.HashMap;
import java.util.HashSet;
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

/**
 * Tells the stores of one class apart by the code around them: a value that is computed when first needed, a setter, or
 * a step from the last value to the next. {@link Store} says what each finding permits.
 */
final class Idioms {
    private final ClassNode type;
    private final Map<String, Long> bits = new HashMap<>();
    private final Set<String> testedForNull = new HashSet<>();
    private final Map<String, MethodNode> user = new HashMap<>();
    private final Set<String> usedInSeveralMethods = new HashSet<>();

    Idioms(ClassNode type) {
        this.type = type;
        for (MethodNode method : type.methods) {
            for (AbstractInsnNode instruction : method.instructions) {
                if (instruction instanceof FieldInsnNode field) {
                    int next = field.getNext().getOpcode();
                    if (next == IFNULL || next == IFNONNULL) {
                        testedForNull.add(field.name);
                    }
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
        private final boolean returnsNothing;
        private long tested;
        private long stored;
        private int stores;
        private boolean steps;

        InMethod(MethodNode method, Flow flow) {
            this.method = method;
            this.flow = flow;
            returnsNothing = method.desc.endsWith(")V");
            for (int at = 0; at < flow.code.length; at++) {
                int opcode = flow.code[at].getOpcode();
                if (!flow.isReachable(at)) {
                    continue;
                }
                if ((opcode >= IFEQ && opcode <= IF_ACMPNE) || opcode == IFNULL || opcode == IFNONNULL) {
                    tested |= flow.operand(at, 0).fields();
                    tested |= opcode >= IF_ICMPEQ && opcode <= IF_ACMPNE
                            ? flow.operand(at, 1).fields()
                            : 0;
                } else if (opcode == PUTSTATIC
                        || (opcode == PUTFIELD && !flow.operand(at, 1).isNew())) {
                    long bit = bitOf(((FieldInsnNode) flow.code[at]).name);
                    stored |= bit;
                    stores++;
                    steps |= (flow.operand(at, 0).fields() & bit) != 0;
                }
            }
        }

        int ofElement(int at) {
            long bit = bitOf(Flow.ELEMENTS);
            boolean fills = (tested & bit) != 0 && (flow.operand(at, 0).fields() & bit) == 0;
            // A table's entry may depend on what chose its place. Only a place that no parameter chose is in doubt.
            long given =
                    flow.operand(at, 1).parameters() == 0 ? flow.operand(at, 0).parameters() : 0;
            return Store.REFERENCE | (fills && !steps && !returnsNothing && !storesNull(at) ? lazy(given) : 0);
        }

        int ofField(int at) {
            FieldInsnNode field = (FieldInsnNode) flow.code[at];
            boolean isReference = Type.getType(field.desc).getSort() >= Type.ARRAY;
            int kind = isReference ? Store.REFERENCE : 0;
            Flow.Operand value = flow.operand(at, 0);
            long bit = bitOf(field.name);
            boolean isPublic = (method.access & ACC_PUBLIC) != 0;
            boolean hasParameters = !method.desc.startsWith("()");
            if (method.name.equals("hashCode") && !hasParameters && (tested & stored) != 0) {
                return kind
                        | Store.LAZY
                        | Store.GETTER
                        | (usedInSeveralMethods.contains(field.name) ? 0 : Store.CONSTANT);
            }
            if (isPublic
                    && value.parameters() != 0
                    && (returnsNothing || method.name.startsWith("set") || method.desc.endsWith(")L" + type.name + ";"))
                    && (tested & bit) == 0) {
                return kind | ((type.access & ACC_PUBLIC) != 0 ? Store.SETTER : 0);
            }
            if ((value.fields() & bit) != 0 || storesNull(at) || (isPublic && returnsNothing)) {
                return kind;
            }
            if (!hasParameters && !steps && (tested & stored) != 0) {
                return kind
                        | Store.LAZY
                        | (returnsNothing ? 0 : Store.GETTER)
                        | (isConstant(field) ? Store.CONSTANT : 0);
            }
            boolean fills = (tested & bit) != 0 || (value.parameters() == 0 && testedForNull.contains(field.name));
            boolean notesDone =
                    field.desc.equals("Z") && flow.code[at - 1].getOpcode() == ICONST_1 && (tested & bit) != 0;
            return kind | (((isReference && fills) || notesDone) && !steps ? lazy(value.parameters()) : 0);
        }

        private static int lazy(long parameters) {
            return Store.LAZY | (parameters == 0 ? 0 : Store.GIVEN);
        }

        private boolean storesNull(int at) {
            return flow.code[at - 1].getOpcode() == ACONST_NULL;
        }

        /** Only this method can see the field, and it returns the finished value as soon as it has stored it. */
        private boolean isConstant(FieldInsnNode store) {
            if (stores != 1
                    || usedInSeveralMethods.contains(store.name)
                    || !method.desc.equals("()" + store.desc)
                    || !isPrivate(store)) {
                return false;
            }
            AbstractInsnNode next = store.getNext();
            for (int i = 0; i < flow.code.length && next.getOpcode() != ARETURN; i++) {
                int opcode = next.getOpcode();
                if (opcode == GOTO) {
                    next = ((JumpInsnNode) next).label;
                } else if (opcode < 0
                        || opcode == ALOAD
                        || opcode == ASTORE
                        || opcode == MONITOREXIT
                        || countsLocks(next)
                        || (next instanceof FieldInsnNode read && read.name.equals(store.name))) {
                    next = next.getNext();
                } else {
                    return false;
                }
            }
            return next.getOpcode() == ARETURN;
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
