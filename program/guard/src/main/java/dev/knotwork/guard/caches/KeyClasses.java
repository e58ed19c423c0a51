package dev.knotwork.guard.caches;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** What the objects of a class keep apart when they are keys. */
final class KeyClasses {
    static final String EQUALS = "(Ljava/lang/Object;)Z";

    private static final String VALUES = ".|Ljava/(lang/(String|Integer|Long|Double|Float|Short|Byte|Character|Boolean)"
            + "|time/\\w+|math/\\w+|util/(UUID|Currency|Locale));";

    private KeyClasses() {}

    static Optional<MethodNode> method(ClassNode type, String name, String descriptor) {
        return type.methods.stream()
                .filter(method -> method.name.equals(name) && method.desc.equals(descriptor))
                .findFirst();
    }

    /** Whether a constructor puts this argument in a field as it is, or as a copy if that may count. */
    static boolean keeps(ClassNode type, MethodInsnNode constructor, int argument, boolean mayCopy) {
        MethodNode method = method(type, constructor.name, constructor.desc).orElseThrow();
        Terms terms = new Terms(type.name, method, List.of());
        int variable = 1
                + Arrays.stream(Type.getArgumentTypes(method.desc), 0, argument)
                        .mapToInt(Type::getSize)
                        .sum();
        Terms.Term given = terms.valueAt(method.instructions.getFirst(), variable);
        return Arrays.stream(method.instructions.toArray())
                .filter(instruction -> instruction.getOpcode() == Opcodes.PUTFIELD)
                .flatMap(store -> terms.operandsOf(store).stream())
                .map(value -> Terms.calls(value.maker(), "java/util/Objects.requireNonNull\\(.*")
                                || (mayCopy && Terms.calls(value.maker(), "java/util/List.copyOf.*"))
                        ? value.parts().getFirst()
                        : value)
                .anyMatch(given::equals);
    }

    static boolean isValue(Function<String, Optional<ClassNode>> classes, Type type) {
        return type.getDescriptor().matches(VALUES)
                || classes.apply(type.getInternalName())
                        .filter(named -> (named.access & Opcodes.ACC_ENUM) != 0)
                        .isPresent();
    }

    /** The fields that its {@code equals} and {@code hashCode} read, themselves or through its other methods. */
    static Set<String> comparedFields(ClassNode type) {
        Set<String> used = new HashSet<>();
        addUses(type, "equals", EQUALS, used);
        addUses(type, "hashCode", "()I", used);
        return used;
    }

    private static void addUses(ClassNode type, String name, String descriptor, Set<String> used) {
        Optional<MethodNode> method = method(type, name, descriptor);
        if (method.isEmpty() || !used.add(name + descriptor)) {
            return;
        }
        for (AbstractInsnNode instruction : method.get().instructions) {
            switch (instruction) {
                case FieldInsnNode field -> used.add(field.name);
                case MethodInsnNode call when call.owner.equals(type.name) -> addUses(type, call.name, call.desc, used);
                case InvokeDynamicInsnNode ofRecord ->
                    Arrays.stream(ofRecord.bsmArgs)
                            .filter(Handle.class::isInstance)
                            .forEach(getter -> used.add(((Handle) getter).getName()));
                default -> {}
            }
        }
    }
}
