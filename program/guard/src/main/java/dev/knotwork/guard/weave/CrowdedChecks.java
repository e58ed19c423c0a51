package dev.knotwork.guard.weave;

import static dev.knotwork.guard.weave.WriteChecks.OBJECT;
import static dev.knotwork.guard.weave.WriteChecks.barrier;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * For a method with no room for a check at each store: checks each object that it writes to where it gets that object.
 * Such methods are generated, and fill a few tables.
 */
final class CrowdedChecks {
    /** A field of an object, or a static one. */
    private record Place(Set<AbstractInsnNode> holder, String owner, String name) {}

    private final WriteChecks owner;
    private final MethodNode method;
    private final AbstractInsnNode[] code;
    private final Sources sources;

    /** In an initializer, where the values of its class's own fields came from. */
    private final Map<String, Set<AbstractInsnNode>> assigned = new HashMap<>();

    private final Set<AbstractInsnNode> written = new HashSet<>();

    /** It must come before the method is changed. */
    CrowdedChecks(WriteChecks owner, MethodNode method) {
        this.owner = owner;
        this.method = method;
        code = method.instructions.toArray();
        sources = new Sources(owner.type.name, method);
    }

    /** Returns whether the instruction needs no check of its own. */
    boolean covers(int at) {
        int opcode = code[at].getOpcode();
        if (opcode == PUTSTATIC && owner.initializes(method, (FieldInsnNode) code[at])) {
            assigned.computeIfAbsent(((FieldInsnNode) code[at]).name, _ -> new HashSet<>())
                    .addAll(sources.of(at, 0));
            return true;
        }
        if (opcode != PUTFIELD && !Flow.isArrayStore(opcode)) {
            return false;
        }
        Set<AbstractInsnNode> targets = sources.of(at, opcode == PUTFIELD ? 1 : 2);
        for (AbstractInsnNode source : targets) {
            if (source instanceof FieldInsnNode read
                    && read.getOpcode() == GETSTATIC
                    && owner.initializes(method, read)) {
                written.addAll(assigned.getOrDefault(read.name, Set.of(source)));
            } else {
                written.add(source);
            }
        }
        return !targets.isEmpty(); // A caught exception has no source.
    }

    /** Adds the checks, and returns whether there were any. In straight code, a field that cannot have changed gets one. */
    boolean insert() {
        written.removeIf(source -> Flow.isAllocation(source.getOpcode()) || isUnderConstruction(source));
        Set<Place> checked = new HashSet<>();
        for (int at = 0; at < code.length; at++) {
            AbstractInsnNode instruction = code[at];
            if (instruction instanceof FrameNode || instruction instanceof JumpInsnNode || !owner.hasFrames()) {
                checked.clear();
            } else if (instruction instanceof MethodInsnNode || instruction instanceof InvokeDynamicInsnNode) {
                checked.removeIf(place -> !isFinal(place));
            } else if (instruction instanceof FieldInsnNode store
                    && (store.getOpcode() == PUTFIELD || store.getOpcode() == PUTSTATIC)) {
                checked.removeIf(place -> place.name.equals(store.name));
            } else if (written.contains(instruction)) {
                Place place = placeRead(at);
                if (place != null && !checked.add(place)) {
                    continue;
                }
            }
            if (written.contains(instruction)) {
                method.instructions.insert(instruction, check(new InsnNode(DUP)));
            }
        }
        List<VarInsnNode> parameters = written.stream()
                .flatMap(source -> source instanceof VarInsnNode load ? Stream.of(load) : Stream.empty())
                .sorted(Comparator.comparingInt(load -> load.var))
                .toList();
        parameters.forEach(load -> method.instructions.insert(check(new VarInsnNode(ALOAD, load.var))));
        return !written.isEmpty();
    }

    private boolean isUnderConstruction(AbstractInsnNode source) {
        return source instanceof VarInsnNode load && load.var == 0 && method.name.equals("<init>");
    }

    /** Null unless it reads a field that is static, or whose object has one source. */
    private @Nullable Place placeRead(int at) {
        if (!(code[at] instanceof FieldInsnNode read)) {
            return null;
        }
        if (read.getOpcode() != GETFIELD) {
            return new Place(Set.of(), read.owner, read.name);
        }
        Set<AbstractInsnNode> holder = sources.of(at, 0);
        return holder.size() == 1 ? new Place(Set.copyOf(holder), read.owner, read.name) : null;
    }

    private boolean isFinal(Place place) {
        return place.owner.equals(owner.type.name)
                && owner.type.fields.stream()
                        .anyMatch(field -> field.name.equals(place.name) && (field.access & Opcodes.ACC_FINAL) != 0);
    }

    private static InsnList check(AbstractInsnNode load) {
        InsnList check = new InsnList();
        check.add(load);
        check.add(barrier("array", "(" + OBJECT + ")V"));
        return check;
    }
}
