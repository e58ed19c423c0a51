package dev.knotwork.guard.weave;

import static org.objectweb.asm.Opcodes.ACC_INTERFACE;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.F_NEW;
import static org.objectweb.asm.Opcodes.I2L;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.SIPUSH;
import static org.objectweb.asm.Opcodes.V1_5;
import static org.objectweb.asm.Opcodes.V1_6;

import dev.knotwork.guard.runtime.Barrier;
import dev.knotwork.guard.runtime.CacheUse;
import dev.knotwork.guard.runtime.Store;
import dev.knotwork.guard.runtime.Trust;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassTooLargeException;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Weaves the write barrier into a class. The result depends on that class's bytes alone: no check adds a branch to an
 * existing method, so the stack maps only gain variables, and no other class need be read to compute them again.
 */
public final class WriteChecks {
    static final String OBJECT = "Ljava/lang/Object;";
    static final String SITE = "Ljava/lang/String;ILjava/lang/Class;";

    private static final String BARRIER = Type.getInternalName(Barrier.class);
    private static final WritingCalls PUBLIC_CALLS = new WritingCalls();

    final ClassNode type = new ClassNode();
    final WritingCalls calls;
    final Idioms idioms;
    private final Map<String, MethodNode> fieldChecks = new HashMap<>();

    private WriteChecks(ClassReader reader, WritingCalls calls) {
        this.calls = calls;
        reader.accept(type, ClassReader.EXPAND_FRAMES);
        idioms = new Idioms(type);
    }

    /**
     * For a class of a program or of its libraries. It must be the last change before the class is defined.
     *
     * @throws IllegalArgumentException if the class is malformed, or has no room for the checks
     */
    public static byte[] weave(byte[] bytes) {
        return weave(bytes, PUBLIC_CALLS);
    }

    /** With {@link JdkWritingCalls}, for a class of the JDK. Returns the same array if there is nothing to check. */
    public static byte[] weave(byte[] bytes, WritingCalls calls) {
        return weave(bytes, calls, new HashSet<>());
    }

    /** @param crowded the name and descriptor of each method that has turned out too large for the usual checks */
    private static byte[] weave(byte[] bytes, WritingCalls calls, Set<String> crowded) {
        ClassReader reader = new ClassReader(bytes);
        WriteChecks checks = new WriteChecks(reader, calls);
        if (!checks.weaveMethods(crowded)) {
            return bytes;
        }
        try {
            ClassWriter writer = new ClassWriter(reader, 0);
            checks.type.accept(writer);
            return writer.toByteArray();
        } catch (MethodTooLargeException | ClassTooLargeException e) {
            if (crowded.add(
                    e instanceof MethodTooLargeException large
                            ? large.getMethodName().concat(large.getDescriptor())
                            : "<clinit>()V")) {
                return weave(bytes, calls, crowded);
            }
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    /** The JDK's own static fields are left to the checks of machine inputs. */
    boolean watchesStatics() {
        return calls == PUBLIC_CALLS;
    }

    private boolean weaveMethods(Set<String> crowded) {
        boolean changed = false;
        for (MethodNode method : List.copyOf(type.methods)) {
            boolean isInitializer = method.name.equals("<clinit>");
            changed |= MethodChecks.weave(this, method, crowded.contains(method.name.concat(method.desc)));
            if (watchesStatics()
                    && (method.access & (ACC_STATIC | Opcodes.ACC_ABSTRACT)) == 0
                    && Trust.showsEntries(type.name.replace('/', '.'), method.name)) {
                method.instructions.insert(barrier("cacheLook", "(Ljava/lang/Object;)V"));
                method.instructions.insert(new VarInsnNode(ALOAD, 0));
                method.maxStack++;
                changed = true;
            }
            if (watchesStatics() && Trust.showsStatistics(type.name.replace('/', '.'), method.name)) {
                changed |= CacheHooks.weaveLookAtContainer(method);
            }
            if (watchesStatics() && Trust.takesKey(String.join(".", type.name.replace('/', '.'), method.name))) {
                changed |= CacheHooks.weaveKeyCheck(method);
            }
            CacheUse use =
                    watchesStatics() && (method.access & (ACC_STATIC | ACC_SYNTHETIC | Opcodes.ACC_ABSTRACT)) == 0
                            ? CacheUse.of(type.name.replace('/', '.'), method.name, method.desc)
                            : null;
            if (use != null) {
                CacheHooks.weave(this, method, use);
                changed = true;
            }
            if (watchesStatics() && Trust.needsLock(String.join(".", type.name.replace('/', '.'), method.name))) {
                method.access |= ACC_SYNCHRONIZED;
                changed = true;
            }
            if (watchesStatics() && isInitializer) {
                bracketInitializer(method);
                changed = true;
            }
        }
        return changed;
    }

    /** Whether a method is the initializer of the class whose static field this is. */
    boolean initializes(MethodNode method, FieldInsnNode access) {
        return method.name.equals("<clinit>")
                && access.owner.equals(type.name)
                && type.fields.stream().anyMatch(field -> field.name.equals(access.name));
    }

    private void bracketInitializer(MethodNode method) {
        InsnList code = method.instructions;
        for (AbstractInsnNode instruction : code.toArray()) {
            if (instruction.getOpcode() == RETURN) {
                code.insertBefore(instruction, withOwnClass("initialized"));
            }
        }
        LabelNode start = new LabelNode();
        LabelNode handler = new LabelNode();
        code.insert(start);
        code.insert(withOwnClass("initializing"));
        code.add(handler);
        addFrame(code, new Object[0], "java/lang/Throwable");
        code.add(withOwnClass("initializerFailed"));
        code.add(new InsnNode(ATHROW));
        method.tryCatchBlocks.add(new TryCatchBlockNode(start, handler, handler, null));
        method.maxStack += 2;
    }

    private InsnList withOwnClass(String hook) {
        InsnList code = new InsnList();
        loadOwnClass(code);
        code.add(barrier(hook, "(Ljava/lang/Class;)V"));
        return code;
    }

    /**
     * Takes the object and the value off the stack. Each field's check is a small method of its own,
     * so that it has its own profile. While no object of that class is marked, the JIT then drops the read of the header,
     * which would stop it from keeping short-lived objects in registers.
     */
    void checkField(InsnList code, FieldInsnNode field, int kind) {
        Type value = Type.getType((kind & Store.REFERENCE) != 0 ? OBJECT : field.desc);
        if ((type.access & ACC_INTERFACE) != 0) {
            callFieldHook(code, field, kind);
            return;
        }
        String key = nameOf(field).concat(Integer.toString(-kind - 1));
        MethodNode check = fieldChecks.get(key);
        if (check == null) {
            String shape = Type.getMethodDescriptor(Type.VOID_TYPE, Type.getType(OBJECT), value);
            String name = Barrier.FIELD_CHECK.concat(Integer.toString(fieldChecks.size()));
            check = new MethodNode(ACC_PRIVATE | ACC_STATIC | ACC_SYNTHETIC, name, shape, null, null);
            InsnList body = check.instructions;
            LabelNode done = new LabelNode();
            body.add(new IntInsnNode(SIPUSH, Barrier.indexOf(field.owner)));
            body.add(barrier("isWatched", "(I)I"));
            body.add(new JumpInsnNode(IFEQ, done));
            body.add(new VarInsnNode(ALOAD, 0));
            body.add(new VarInsnNode(value.getOpcode(ILOAD), 1));
            callFieldHook(body, field, kind);
            body.add(done);
            addFrame(body, new Object[0]);
            body.add(new InsnNode(RETURN));
            check.maxLocals = 3;
            check.maxStack = 6;
            if (!watchesStatics()) {
                check.visitAnnotation("Ljdk/internal/vm/annotation/ForceInline;", true);
            }
            fieldChecks.put(key, check);
            type.methods.add(check);
        }
        code.add(new MethodInsnNode(INVOKESTATIC, type.name, check.name, check.desc));
    }

    private void callFieldHook(InsnList code, FieldInsnNode field, int kind) {
        boolean isReference = (kind & Store.REFERENCE) != 0;
        if (field.desc.equals("D")) {
            code.add(new MethodInsnNode(INVOKESTATIC, "java/lang/Double", "doubleToRawLongBits", "(D)J"));
        } else if (field.desc.equals("F")) {
            code.add(new MethodInsnNode(INVOKESTATIC, "java/lang/Float", "floatToRawIntBits", "(F)I"));
        }
        if (!isReference && Type.getType(field.desc).getSize() == 1) {
            code.add(new InsnNode(I2L));
        }
        loadSite(code, field, kind);
        code.add(
                isReference
                        ? barrier("field", "(" + OBJECT + OBJECT + SITE + ")V")
                        : barrier("number", "(" + OBJECT + "J" + SITE + ")V"));
    }

    void loadSite(InsnList code, FieldInsnNode field, int kind) {
        code.add(new LdcInsnNode(nameOf(field)));
        code.add(new IntInsnNode(SIPUSH, kind));
        loadOwnClass(code);
    }

    private static String nameOf(FieldInsnNode field) {
        return String.join(".", field.owner.replace('/', '.'), field.name);
    }

    void loadOwnClass(InsnList code) {
        if (isAtLeast(V1_5)) {
            code.add(new LdcInsnNode(Type.getObjectType(type.name)));
        } else {
            String lookup = "java/lang/invoke/MethodHandles$Lookup";
            code.add(
                    new MethodInsnNode(INVOKESTATIC, "java/lang/invoke/MethodHandles", "lookup", "()L" + lookup + ";"));
            code.add(new MethodInsnNode(INVOKEVIRTUAL, lookup, "lookupClass", "()Ljava/lang/Class;"));
        }
    }

    void addFrame(InsnList code, Object[] locals, Object... stack) {
        if (hasFrames()) {
            code.add(new FrameNode(F_NEW, locals.length, locals, stack.length, stack));
        }
    }

    boolean hasFrames() {
        return isAtLeast(V1_6);
    }

    private boolean isAtLeast(int version) {
        return (type.version & 0xffff) >= version;
    }

    static MethodInsnNode barrier(String hook, String descriptor) {
        return new MethodInsnNode(INVOKESTATIC, BARRIER, hook, descriptor);
    }
}
