package dev.knotwork.code.inputs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import dev.knotwork.guard.runtime.Readings;
import dev.knotwork.guard.runtime.Trust;
import java.util.List;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassTooLargeException;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Makes a program's classes, and its libraries', tell {@link Readings} where they read one of the two clocks or take the
 * thread's generator. A reading that goes only to a log stays as it is. The result depends on the class's bytes alone.
 */
public final class ReadingSites {
    static final String READINGS = Type.getInternalName(Readings.class);

    /** A class that has none of these in its constants needs no change, unless it is listed. */
    private static final List<String> SIGNS =
            List.of("nanoTime", "currentTimeMillis", "Random", "java/time/Instant", "/CacheStats", "/cache/Policy$");

    private ReadingSites() {}

    /**
     * For a class as it was compiled. Returns the same array if it needs no change.
     *
     * @throws IllegalArgumentException if it has no room for the reports
     */
    public static byte[] weave(byte[] bytes) {
        ClassReader reader = new ClassReader(bytes);
        String name = reader.getClassName().replace('/', '.');
        boolean isGenerator = Trust.lists(Trust.Outside.GENERATOR, name, "");
        String constants = new String(bytes, ISO_8859_1);
        boolean mayLog = LogSites.SIGNS.stream().anyMatch(constants::contains);
        if (Asker.isLogger(name) || !(isGenerator || mayLog || mayRead(name, constants))) {
            return bytes;
        }
        ClassNode type = new ClassNode();
        reader.accept(type, 0);
        boolean changed = isGenerator ? GeneratorSites.weaveListed(type) : GeneratorSites.weaveSubclass(type);
        for (MethodNode method : type.methods) {
            int before = method.instructions.size();
            if (!isGenerator) {
                changed |= weaveClocks(type, name, method);
            }
            weaveChance(name, method);
            if (mayLog) {
                LogSites.weave(type, method);
            }
            changed |= method.instructions.size() != before;
        }
        if (!changed) {
            return bytes;
        }
        try {
            ClassWriter writer = new ClassWriter(reader, 0);
            type.accept(writer);
            return writer.toByteArray();
        } catch (MethodTooLargeException | ClassTooLargeException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    private static boolean mayRead(String name, String constants) {
        return Trust.mentions(Trust.Outside.RANDOM, name)
                || Trust.mentions(Trust.Outside.TIMED, name)
                || SIGNS.stream().anyMatch(constants::contains);
    }

    /** {@code Instant.now} reports for itself. Returns whether one was replaced by a call that does not. */
    private static boolean weaveClocks(ClassNode type, String name, MethodNode method) {
        if (isExempt(Trust.Outside.CLOCK, name, method)) {
            return false;
        }
        if (Trust.lists(Trust.Outside.TIMED, name, method.name)) {
            method.instructions.insert(report("clock"));
        }
        boolean replaced = false;
        List<AbstractInsnNode> escaping = ClockFlow.escapingIn(type.name, method);
        for (MethodInsnNode call : calls(method).filter(ClockFlow::isReading).toList()) {
            boolean isInstant = call.name.equals("now");
            if (isInstant && !escaping.contains(call)) {
                call.owner = READINGS;
                replaced = true;
            } else if (!isInstant && escaping.contains(call)) {
                method.instructions.insertBefore(call, report("clock"));
            }
        }
        return replaced;
    }

    private static void weaveChance(String name, MethodNode method) {
        if (Trust.lists(Trust.Outside.RANDOM, name, method.name)) {
            method.instructions.insert(report("chance"));
        }
        if (!isExempt(Trust.Outside.CHANCE, name, method)) {
            calls(method)
                    .filter(call ->
                            call.owner.equals("java/util/concurrent/ThreadLocalRandom") && call.name.equals("current"))
                    .forEach(call -> method.instructions.insertBefore(call, report("chance")));
        }
    }

    private static boolean isExempt(Trust.Outside kind, String name, MethodNode method) {
        return Trust.lists(kind, name, method.name) && !Trust.lists(Trust.Outside.RELAY, name, method.name);
    }

    /** The method may be changed while the stream runs. */
    static Stream<MethodInsnNode> calls(MethodNode method) {
        return Stream.of(method.instructions.toArray())
                .filter(MethodInsnNode.class::isInstance)
                .map(MethodInsnNode.class::cast);
    }

    private static MethodInsnNode report(String hook) {
        return new MethodInsnNode(INVOKESTATIC, READINGS, hook, "()V");
    }
}
