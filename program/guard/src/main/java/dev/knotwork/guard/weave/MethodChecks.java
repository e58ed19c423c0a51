package dev.knotwork.guard.weave;

import static dev.knotwork.guard.weave.WriteChecks.OBJECT;
import static dev.knotwork.guard.weave.WriteChecks.SITE;
import static dev.knotwork.guard.weave.WriteChecks.barrier;
import static org.objectweb.asm.Opcodes.AASTORE;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.DASTORE;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.DUP2_X1;
import static org.objectweb.asm.Opcodes.DUP2_X2;
import static org.objectweb.asm.Opcodes.DUP_X2;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.LASTORE;
import static org.objectweb.asm.Opcodes.LLOAD;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.POP2;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import dev.knotwork.guard.runtime.Store;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Puts a check before each write in one method, unless the method has just made the object. */
final class MethodChecks {
    /** The most that a check adds to the operand stack. */
    private static final int STACK = 6;

    /** More hoisted checks than this would cost more in registers and stack maps than they save. */
    private static final int MOST_HOISTED = 24;

    private final WriteChecks owner;
    private final MethodNode method;
    private final Flow flow;
    private final Idioms.InMethod idioms;
    private final Loops loops;

    /** Null if the method has room for a check at each store. */
    private final @Nullable CrowdedChecks crowded;

    /** The stack map's types of the variables that hoisted checks use. They follow the method's own. */
    private final List<Object> added = new ArrayList<>();

    private final int firstAdded;
    private final int hoistable;
    private int scratch;
    private boolean changed;

    private MethodChecks(WriteChecks owner, MethodNode method, boolean isCrowded) {
        this.owner = owner;
        this.method = method;
        flow = new Flow(owner.type.name, method, owner.idioms::bitOf);
        idioms = owner.idioms.new InMethod(method, flow);
        loops = new Loops(method, flow);
        crowded = isCrowded ? new CrowdedChecks(owner, method) : null;
        firstAdded = method.maxLocals;
        int stores = 0;
        for (int at = 0; at < flow.code.length; at++) {
            int opcode = flow.code[at].getOpcode();
            stores += Flow.isArrayStore(opcode) && opcode != AASTORE && loops.around(at, -1) != null ? 1 : 0;
        }
        hoistable = Math.min(stores, MOST_HOISTED);
    }

    /** Returns whether it changed anything. */
    static boolean weave(WriteChecks owner, MethodNode method, boolean isCrowded) {
        for (AbstractInsnNode instruction : method.instructions) {
            int opcode = instruction.getOpcode();
            if (opcode == PUTFIELD
                    || (opcode == PUTSTATIC && owner.watchesStatics())
                    || Flow.isArrayStore(opcode)
                    || (instruction instanceof MethodInsnNode call && owner.calls.writtenBy(call) != 0)) {
                return new MethodChecks(owner, method, isCrowded).weave();
            }
        }
        return false;
    }

    private boolean weave() {
        for (int at = 0; at < flow.code.length; at++) {
            if (!flow.isReachable(at) || (crowded != null && crowded.covers(at))) {
                continue;
            }
            InsnList check = new InsnList();
            AbstractInsnNode instruction = flow.code[at];
            int opcode = instruction.getOpcode();
            if (opcode == PUTFIELD && !flow.operand(at, 1).isNew()) {
                checkField(check, at);
            } else if (opcode == PUTSTATIC
                    && owner.watchesStatics()
                    && !owner.initializes(method, (FieldInsnNode) instruction)) {
                int kind = idioms.ofField(at);
                add(check, (kind & Store.REFERENCE) != 0 ? DUP : ACONST_NULL);
                owner.loadSite(check, (FieldInsnNode) instruction, kind);
                check.add(barrier("staticField", "(" + OBJECT + SITE + ")V"));
            } else if (Flow.isArrayStore(opcode) && !flow.operand(at, 2).isNew()) {
                checkElement(check, at);
            } else if (instruction instanceof MethodInsnNode call) {
                checkCall(check, at, call);
            }
            changed |= check.size() > 0;
            method.instructions.insertBefore(instruction, check);
        }
        changed |= crowded != null && crowded.insert();
        declareAdded();
        method.maxLocals = firstAdded + hoistable + scratch;
        method.maxStack += STACK;
        return changed;
    }

    private void checkField(InsnList check, int at) {
        FieldInsnNode field = (FieldInsnNode) flow.code[at];
        int kind = idioms.ofField(at);
        Type type = Type.getType(field.desc);
        if (type.getSize() == 1) {
            add(check, DUP2);
            owner.checkField(check, field, kind);
        } else {
            int value = scratch(2);
            check.add(new VarInsnNode(type.getOpcode(ISTORE), value));
            add(check, DUP);
            check.add(new VarInsnNode(type.getOpcode(ILOAD), value));
            owner.checkField(check, field, kind);
            check.add(new VarInsnNode(type.getOpcode(ILOAD), value));
        }
    }

    private void checkElement(InsnList check, int at) {
        int opcode = flow.code[at].getOpcode();
        if (opcode == AASTORE) {
            int value = scratch(1);
            check.add(new VarInsnNode(ASTORE, value));
            add(check, DUP2, POP);
            check.add(new VarInsnNode(ALOAD, value));
            check.add(barrier("element", "(" + OBJECT + OBJECT + ")V"));
            check.add(new VarInsnNode(ALOAD, value));
            return;
        }
        int variable = flow.operand(at, 2).local();
        boolean hasRoom = added.size() < hoistable;
        Loops.Loop loop = hasRoom && variable >= 0 ? loops.around(at, variable) : null;
        if (loop != null) {
            int mark = addVariable(Opcodes.INTEGER);
            for (AbstractInsnNode entry : loop.entries()) {
                method.instructions.insertBefore(entry, new VarInsnNode(ALOAD, variable));
                method.instructions.insertBefore(entry, barrier("markOf", "(" + OBJECT + ")I"));
                method.instructions.insertBefore(entry, new VarInsnNode(ISTORE, mark));
            }
            check.add(new VarInsnNode(ALOAD, variable));
            check.add(new VarInsnNode(ILOAD, mark));
            check.add(barrier("arrayWithMark", "(" + OBJECT + "I)V"));
            return;
        }
        if (opcode == LASTORE || opcode == DASTORE) {
            add(check, DUP2_X2, POP2, DUP2_X2, POP);
        } else {
            add(check, DUP_X2, POP, DUP2_X1, POP);
        }
        loop = hasRoom ? loops.around(at, -1) : null;
        if (loop == null) {
            check.add(barrier("array", "(" + OBJECT + ")V"));
            return;
        }
        int last = addVariable("java/lang/Object");
        for (AbstractInsnNode entry : loop.entries()) {
            method.instructions.insertBefore(entry, new InsnNode(ACONST_NULL));
            method.instructions.insertBefore(entry, new VarInsnNode(ASTORE, last));
        }
        check.add(new VarInsnNode(ALOAD, last));
        check.add(barrier("arrayUnlessLast", "(" + OBJECT + OBJECT + ")" + OBJECT));
        check.add(new VarInsnNode(ASTORE, last));
    }

    /** Moves the arguments into variables, as far down as the first that is written, and checks each as it puts it back. */
    private void checkCall(InsnList check, int at, MethodInsnNode call) {
        long written = owner.calls.writtenBy(call);
        if (written == 0) {
            return;
        }
        Type[] types = Type.getArgumentTypes(call.desc);
        for (int i = 0; i < types.length; i++) {
            written &= flow.operand(at, types.length - 1 - i).isNew() ? ~(1L << i) : -1L;
        }
        if (written == 0) {
            return;
        }
        int first = Long.numberOfTrailingZeros(written);
        int base = scratch(2 * types.length);
        int last = types.length - 1;
        for (int i = last; i > first; i--) {
            check.add(new VarInsnNode(types[i].getOpcode(ISTORE), base + 2 * i));
        }
        for (int i = first; i <= last; i++) {
            if (i > first) {
                check.add(new VarInsnNode(types[i].getOpcode(ILOAD), base + 2 * i));
            }
            if ((written >> i & 1) == 0) {
                continue;
            }
            add(check, DUP);
            if (WritingCalls.isArrayCopy(call)) {
                check.add(new VarInsnNode(ILOAD, base + 2 * last));
                check.add(barrier("arrayCopy", "(" + OBJECT + "I)V"));
            } else if (WritingCalls.isUnsafe(call)) {
                if (owner.watchesStatics() || owner.type.name.contains("$FieldStatic")) {
                    add(check, DUP);
                    check.add(new VarInsnNode(LLOAD, base + 2 * (i + 1)));
                    check.add(barrier("unsafeStatic", "(" + OBJECT + "J)V"));
                }
                boolean isReference = types[last].getSort() == Type.OBJECT;
                check.add(isReference ? new VarInsnNode(ALOAD, base + 2 * last) : new InsnNode(ACONST_NULL));
                check.add(barrier("element", "(" + OBJECT + OBJECT + ")V"));
            } else {
                check.add(barrier("array", "(" + OBJECT + ")V"));
            }
        }
    }

    /** Variables that live within one check. They lie past all that a stack map may name. */
    private int scratch(int slots) {
        scratch = Math.max(scratch, slots);
        return firstAdded + hoistable;
    }

    private int addVariable(Object type) {
        added.add(type);
        return firstAdded + added.size() - 1;
    }

    /** Adds variables to every stack map of a method, from this slot on. */
    static void declare(MethodNode method, int first, List<Object> types) {
        for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof FrameNode frame) {
                int slots = 0;
                for (Object local : frame.local) {
                    slots += Opcodes.LONG.equals(local) || Opcodes.DOUBLE.equals(local) ? 2 : 1;
                }
                for (; slots < first; slots++) {
                    frame.local.add(Opcodes.TOP);
                }
                frame.local.addAll(types);
            }
        }
    }

    private void declareAdded() {
        if (added.isEmpty()) {
            return;
        }
        declare(method, firstAdded, added);
        InsnList start = new InsnList();
        for (int i = 0; i < added.size(); i++) {
            boolean isMark = Opcodes.INTEGER.equals(added.get(i));
            add(start, isMark ? ICONST_0 : ACONST_NULL);
            start.add(new VarInsnNode(isMark ? ISTORE : ASTORE, firstAdded + i));
        }
        method.instructions.insert(start);
    }

    private static void add(InsnList code, int... opcodes) {
        for (int opcode : opcodes) {
            code.add(new InsnNode(opcode));
        }
    }
}
