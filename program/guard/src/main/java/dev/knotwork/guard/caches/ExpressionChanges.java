package dev.knotwork.guard.caches;

import dev.knotwork.guard.caches.Terms.Term;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Tells whether an expression still has its value where a method uses a cache. Any two objects may be the same, and a
 * call that cannot be read may change whatever it is given. Static state is left to the barrier.
 */
record ExpressionChanges(Methods methods, Terms code, AbstractInsnNode use) {
    /** What an instruction may do with the changeable parts of objects. */
    private enum Effect {
        NONE,
        READS,
        WRITES
    }

    private static final String READERS =
            "(java/(lang|util|time)/[\\w$]+|(com/opengamma|com/google/common/collect|org/joda)/.*)"
                    + "\\.((get|is|to|contains)([A-Z]\\w*)?|size|length|charAt|equals|hashCode|compareTo|name|ordinal|orElse"
                    + "|of\\w*|valueOf|copyOf|asList|entry|format\\w*|join|requireNonNull)\\(.*[^V]"
                    + "|(java/io/PrintStream|java/util/logging/|org/slf4j/|org/apache/logging/).*"
                    + "|.*/cache/\\w*Cache\\.(getIfPresent|asMap|synchronous)\\(.*";

    private static final int MOST_METHODS = 200;

    /** Whether both are one value, or one expression whose second result must be its first. */
    boolean agree(Term one, Term other) {
        return one.equals(other)
                || (one.text().equals(other.text())
                        && isSteady(one.maker())
                        && isSteady(other.maker())
                        && IntStream.range(0, one.parts().size())
                                .allMatch(i ->
                                        agree(one.parts().get(i), other.parts().get(i))));
    }

    /** Whether this instruction would give the same for the same operands at the use. */
    boolean isSteady(@Nullable AbstractInsnNode maker) {
        Effect effect = maker == null ? Effect.NONE : effectOf(maker, new HashSet<>());
        return effect == Effect.NONE || (effect == Effect.READS && isQuietSince(maker));
    }

    boolean isQuietSince(@Nullable AbstractInsnNode maker) {
        Set<String> seen = new HashSet<>();
        return maker == null
                || !code.method.instructions.contains(maker)
                || IntStream.range(code.indexOf(maker) + 1, code.indexOf(use))
                        .noneMatch(i -> effectIn(code, code.method.instructions.get(i), seen) == Effect.WRITES);
    }

    /** To fill a new array or a constructor's own object changes nothing that was read before. */
    private Effect effectIn(Terms body, AbstractInsnNode instruction, Set<String> seen) {
        boolean isNew = switch (instruction.getOpcode()) {
            case Opcodes.AASTORE ->
                body.operandsOf(instruction).stream()
                        .limit(1)
                        .map(Term::maker)
                        .anyMatch(array -> array != null
                                && array.getOpcode() == Opcodes.ANEWARRAY
                                && body.usersOf(array).contains(instruction));
            case Opcodes.PUTFIELD ->
                body.method.name.equals("<init>")
                        && body.operandsOf(instruction).indexOf(body.valueAt(instruction, 0)) == 0;
            default -> false;
        };
        return isNew ? Effect.NONE : effectOf(instruction, seen);
    }

    private Effect effectOf(AbstractInsnNode instruction, Set<String> seen) {
        int opcode = instruction.getOpcode();
        if (instruction instanceof MethodInsnNode call) {
            return effectOfCall(call, seen);
        } else if (opcode == Opcodes.PUTFIELD || (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE)) {
            return Effect.WRITES;
        }
        return (opcode >= Opcodes.IALOAD && opcode <= Opcodes.SALOAD)
                        || (opcode == Opcodes.GETFIELD && !isFinal((FieldInsnNode) instruction))
                ? Effect.READS
                : Effect.NONE;
    }

    private Effect effectOfCall(MethodInsnNode call, Set<String> seen) {
        if (Arrays.stream(Type.getArgumentTypes(call.desc)).allMatch(this::isValue)
                && (call.getOpcode() == Opcodes.INVOKESTATIC
                        || call.name.equals("<init>")
                        || isValue(Type.getObjectType(call.owner)))) {
            return isValue(Type.getReturnType(call.desc)) ? Effect.NONE : Effect.READS;
        } else if (Terms.calls(call, READERS)) {
            return Effect.READS;
        } else if (!seen.add(Terms.textOf(call))) {
            return Effect.NONE;
        } else if (seen.size() > MOST_METHODS) {
            return Effect.WRITES;
        }
        return methods.bodiesOf(call).stream()
                .flatMap(body ->
                        Arrays.stream(body.method.instructions.toArray()).map(each -> effectIn(body, each, seen)))
                .max(Comparator.naturalOrder())
                .orElse(Effect.WRITES);
    }

    private boolean isValue(Type type) {
        return KeyClasses.isValue(methods.classes, type);
    }

    private boolean isFinal(FieldInsnNode read) {
        return methods.classes.apply(read.owner).stream()
                .flatMap(owner -> owner.fields.stream())
                .anyMatch(field -> field.name.equals(read.name) && (field.access & Opcodes.ACC_FINAL) != 0);
    }
}
