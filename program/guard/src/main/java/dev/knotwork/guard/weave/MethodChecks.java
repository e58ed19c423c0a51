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
import static org.objectweb.asm.Opcodes.SIPUSH;

import dev.knotwork.guard.runtime.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Puts a check before each write in one method, unless the method has just made the object. */
final class MethodChecks {
    /** The most that a check adds to the operand stack. */
    private static final int STACK = 6;

    /** More hoisted checks than this would cost more in registers and stack maps than they save. */
    private static final int MOST_HOISTED = 24;

    private static final Set<String> CACHE_STORES =
            Set.of("get", "put", "putIfAbsent", "computeIfAbsent", "compute", "merge");

    private final WriteChecks owner;
    private final MethodNode method;
    private final Flow flow;
    private final Idioms.InMethod idioms;
    private final Loops loops;
    private final @Nullable Sources sources;

    /** Whether it is an initializer with no room for a check at each store, whose objects are checked where it gets them. */
    private final boolean isCrowded;

    /** In such an initializer, where the values of its class's own fields came from. */
    private final Map<String, Set<AbstractInsnNode>> assigned = new HashMap<>();

    private final Set<AbstractInsnNode> checkedSources = new HashSet<>();

    /** The stack map's types of the variables that hoisted checks use. They follow the method's own. */
    private final List<Object> added = new ArrayList<>();

    private final int firstAdded;
    private final int hoistable;
    private int scratch;
    private boolean changed;

    private MethodChecks(WriteChecks owner, MethodNode method, boolean isCrowded) {
        this.owner = owner;
        this.isCrowded = isCrowded;
        this.method = method;
        flow = new Flow(owner.type.name, method, owner.idioms::bitOf);
        idioms = owner.idioms.new InMethod(method, flow);
        loops = new Loops(method, flow);
        boolean storesInCache = Arrays.stream(flow.code)
                .anyMatch(each -> each instanceof MethodInsnNode call && storesInCache(owner, call));
        sources = isCrowded || storesInCache ? new Sources(owner.type.name, method) : null;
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
                    || (instruction instanceof MethodInsnNode call
                            && (owner.calls.writtenBy(call) != 0 || storesInCache(owner, call)))) {
                return new MethodChecks(owner, method, isCrowded).weave();
            }
        }
        return false;
    }

    private boolean weave() {
        for (int at = 0; at < flow.code.length; at++) {
            if (!flow.isReachable(at)) {
                continue;
            }
            InsnList check = new InsnList();
            AbstractInsnNode instruction = flow.code[at];
            int opcode = instruction.getOpcode();
            if (isCrowded && (opcode == PUTFIELD || Flow.isArrayStore(opcode))) {
                checkSources(at, opcode == PUTFIELD ? 1 : 2);
            } else if (isCrowded
                    && instruction instanceof FieldInsnNode store
                    && opcode == PUTSTATIC
                    && initializes(store)) {
                assigned.computeIfAbsent(store.name, _ -> new HashSet<>())
                        .addAll(Objects.requireNonNull(sources).of(at, 0));
            } else if (opcode == PUTFIELD && !flow.operand(at, 1).isNew()) {
                checkField(check, at);
            } else if (opcode == PUTSTATIC && owner.watchesStatics() && !initializes((FieldInsnNode) instruction)) {
                int kind = idioms.ofField(at);
                add(check, (kind & Store.REFERENCE) != 0 ? DUP : ACONST_NULL);
                owner.loadSite(check, (FieldInsnNode) instruction, kind);
                check.add(barrier("staticField", "(" + OBJECT + SITE + ")V"));
            } else if (Flow.isArrayStore(opcode) && !flow.operand(at, 2).isNew()) {
                checkElement(check, at);
            } else if (instruction instanceof MethodInsnNode call && storesInCache(owner, call)) {
                checkCacheStore(check, at, call);
            } else if (instruction instanceof MethodInsnNode call) {
                checkCall(check, at, call);
            }
            changed |= check.size() > 0;
            method.instructions.insertBefore(instruction, check);
        }
        declareAdded();
        method.maxLocals = firstAdded + hoistable + scratch;
        method.maxStack += STACK;
        return changed;
    }

    private boolean initializes(FieldInsnNode store) {
        if (method.name.equals("<clinit>") && store.owner.equals(owner.type.name)) {
            for (FieldNode field : owner.type.fields) {
                if (field.name.equals(store.name)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** The largest methods by far are generated initializers, which fill a few tables that they have just made. */
    private void checkSources(int at, int depth) {
        for (AbstractInsnNode source : Objects.requireNonNull(sources).of(at, depth)) {
            boolean isOwn =
                    source instanceof FieldInsnNode read && read.getOpcode() == Opcodes.GETSTATIC && initializes(read);
            for (AbstractInsnNode origin :
                    isOwn ? assigned.getOrDefault(((FieldInsnNode) source).name, Set.of(source)) : Set.of(source)) {
                if (!Flow.isAllocation(origin.getOpcode()) && checkedSources.add(origin)) {
                    InsnList check = new InsnList();
                    add(check, DUP);
                    check.add(barrier("array", "(" + OBJECT + ")V"));
                    method.instructions.insert(origin, check);
                    changed = true;
                }
            }
        }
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

    /** Whether it has the shape of {@code cache.put(key, value)} or {@code cache.get(key, loader)}. */
    private static boolean storesInCache(WriteChecks owner, MethodInsnNode call) {
        return owner.watchesStatics()
                && call.getOpcode() == Opcodes.INVOKEINTERFACE
                && CACHE_STORES.contains(call.name)
                && (call.owner.endsWith("Cache") || call.owner.endsWith("/ConcurrentMap"))
                && Type.getArgumentCount(call.desc) >= 2
                && Type.getArgumentsAndReturnSizes(call.desc) >> 2 == Type.getArgumentCount(call.desc) + 1;
    }

    /** A value that is computed from a parameter which its key leaves out would be served for the wrong question. */
    private void checkCacheStore(InsnList check, int at, MethodInsnNode call) {
        Type[] types = Type.getArgumentTypes(call.desc);
        boolean isTally = call.name.equals("merge") || call.name.equals("compute");
        int kind = (isTally || !Objects.requireNonNull(sources).isKeyed(at) ? 0 : Store.KEYED)
                | (call.name.startsWith("put") ? Store.REPLACES : 0);
        int base = scratch(types.length);
        for (int i = types.length - 1; i >= 0; i--) {
            check.add(new VarInsnNode(types[i].getOpcode(ISTORE), base + i));
        }
        add(check, DUP);
        check.add(new IntInsnNode(SIPUSH, kind));
        owner.loadOwnClass(check);
        check.add(barrier("cacheStore", "(" + OBJECT + "ILjava/lang/Class;)V"));
        for (int i = 0; i < types.length; i++) {
            check.add(new VarInsnNode(types[i].getOpcode(ILOAD), base + i));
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

    private void declareAdded() {
        if (added.isEmpty()) {
            return;
        }
        for (AbstractInsnNode instruction : flow.code) {
            if (instruction instanceof FrameNode frame) {
                int slots = 0;
                for (Object local : frame.local) {
                    slots += Opcodes.LONG.equals(local) || Opcodes.DOUBLE.equals(local) ? 2 : 1;
                }
                for (; slots < firstAdded; slots++) {
                    frame.local.add(Opcodes.TOP);
                }
                frame.local.addAll(added);
            }
        }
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
