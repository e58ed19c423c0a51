package dev.knotwork.guard.weave;

import dev.knotwork.guard.runtime.Store;
import java.util.HashMap;
import java.util.Map;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** The fields that the barrier lets any code fill on first use. */
public final class LazyConstants {
    private LazyConstants() {}

    /** The name of each such field of a class, with that of its getter. */
    public static Map<String, String> in(byte[] classFile) {
        ClassNode type = new ClassNode();
        new ClassReader(classFile).accept(type, ClassReader.EXPAND_FRAMES);
        Idioms idioms = new Idioms(type);
        Map<String, String> getters = new HashMap<>();
        for (MethodNode method : type.methods) {
            if (method.desc.startsWith("()") && !method.desc.endsWith(")V") && method.instructions.size() > 0) {
                Flow flow = new Flow(type.name, method, idioms::bitOf);
                Idioms.InMethod stores = idioms.new InMethod(method, flow);
                for (int at = 0; at < flow.code.length; at++) {
                    if (flow.code[at] instanceof FieldInsnNode field
                            && (field.getOpcode() == Opcodes.PUTFIELD || field.getOpcode() == Opcodes.PUTSTATIC)
                            && flow.isReachable(at)
                            && (stores.ofField(at) & Store.CONSTANT) != 0) {
                        getters.put(field.name, method.name);
                    }
                }
            }
        }
        return getters;
    }
}
