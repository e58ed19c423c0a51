package dev.knotwork.guard.weave;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Adds the JDK's native and intrinsic methods. The JIT replaces an intrinsic's bytecode, checks and all, so its callers
 * must check what that bytecode would have written.
 */
public final class JdkWritingCalls extends WritingCalls {
    /** Native methods that only read their arrays. Any other is taken to fill its last array of numbers. */
    private static final Pattern READERS =
            Pattern.compile("(write|update|send|define|setDictionary|multiNewArray|forkAndExec|getHostBy|initIDs).*");

    private static final int DEPTH = 4;

    private final Function<String, byte @Nullable []> classes;
    private final Map<String, Optional<ClassNode>> parsed = new ConcurrentHashMap<>();

    /** @param classes the JDK's classes, by internal name */
    public JdkWritingCalls(Function<String, byte @Nullable []> classes) {
        this.classes = classes;
    }

    @Override
    protected long writtenBy(MethodInsnNode call) {
        if (call.owner.equals("java/util/DualPivotQuicksort") && call.desc.startsWith("(Ljava/lang/Class;")) {
            return 1 << 1; // Its intrinsics take an array of any type.
        }
        MethodNode callee = takesArray(call) ? find(call) : null;
        return callee != null && (isNative(callee) || isIntrinsic(callee))
                ? written(call, DEPTH)
                : super.writtenBy(call);
    }

    private long written(MethodInsnNode call, int depth) {
        MethodNode callee = takesArray(call) ? find(call) : null;
        if (callee == null || depth == 0) {
            boolean setsThroughHandle = call.owner.equals("java/lang/invoke/VarHandle") && call.name.startsWith("set");
            return setsThroughHandle ? 1 : super.writtenBy(call);
        }
        Type[] types = Type.getArgumentTypes(call.desc);
        long written = 0;
        long slots = isNative(callee) ? 0 : slotsWrittenIn(call.owner, callee, depth);
        int slot = (callee.access & Opcodes.ACC_STATIC) != 0 ? 0 : 1;
        for (int i = 0; i < types.length; slot += types[i++].getSize()) {
            if (types[i].getSort() == Type.ARRAY && types[i].getElementType().getSort() < Type.ARRAY) {
                if (isNative(callee) && !READERS.matcher(call.name).matches()) {
                    written = 1L << i;
                } else if ((slots >> slot & 1) != 0) {
                    written |= 1L << i;
                }
            }
        }
        return written;
    }

    private long slotsWrittenIn(String owner, MethodNode method, int depth) {
        Flow flow;
        synchronized (method) {
            flow = new Flow(owner, method, _ -> 0);
        }
        long slots = 0;
        for (int at = 0; at < flow.code.length; at++) {
            if (flow.isReachable(at) && Flow.isArrayStore(flow.code[at].getOpcode())) {
                slots |= flow.operand(at, 2).parameters();
            } else if (flow.isReachable(at) && flow.code[at] instanceof MethodInsnNode call) {
                long written = written(call, depth - 1);
                for (int i = 0, count = Type.getArgumentCount(call.desc); i < count; i++) {
                    slots |= (written >> i & 1) != 0
                            ? flow.operand(at, count - 1 - i).parameters()
                            : 0;
                }
            }
        }
        return slots;
    }

    private static boolean takesArray(MethodInsnNode call) {
        return call.desc.lastIndexOf('[', call.desc.indexOf(')')) >= 0 && !call.owner.startsWith("java/lang/invoke/");
    }

    private static boolean isNative(MethodNode method) {
        return (method.access & Opcodes.ACC_NATIVE) != 0;
    }

    private static boolean isIntrinsic(MethodNode method) {
        return method.visibleAnnotations != null
                && method.visibleAnnotations.stream().anyMatch(mark -> mark.desc.endsWith("/IntrinsicCandidate;"));
    }

    private @Nullable MethodNode find(MethodInsnNode call) {
        return parsed.computeIfAbsent(call.owner, this::parse).stream()
                .flatMap(type -> type.methods.stream())
                .filter(method -> method.name.equals(call.name) && method.desc.equals(call.desc))
                .filter(method -> (method.access & Opcodes.ACC_ABSTRACT) == 0)
                .findFirst()
                .orElse(null);
    }

    private Optional<ClassNode> parse(String name) {
        return Optional.ofNullable(classes.apply(name)).map(bytes -> {
            ClassNode type = new ClassNode();
            new ClassReader(bytes).accept(type, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
            return type;
        });
    }
}
