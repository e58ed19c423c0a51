package dev.knotwork.code.constants;

import dev.knotwork.code.library.Classes;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;

/** Finds the final fields that the authors' constructors set only after other code may have seen the object. */
final class LateFields extends BasicInterpreter {
    private static final BasicValue THIS = new BasicValue(Type.getObjectType("this"));

    private final Set<AbstractInsnNode> escapes = new HashSet<>();

    private LateFields() {
        super(Opcodes.ASM9);
    }

    static List<Field> of(Class<?> type, Classes classes) {
        List<Field> late = new ArrayList<>();
        boolean hasEscaped = false;
        for (Class<?> owner : Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                .toList()
                .reversed()) {
            String name = Type.getInternalName(owner);
            if (classes.authored().contains(name)) {
                Set<String> stored = new HashSet<>();
                hasEscaped = addStores(name, hasEscaped, classes, stored);
                if (!stored.isEmpty()) {
                    Stream.of(owner.getDeclaredFields())
                            .filter(field ->
                                    Modifier.isFinal(field.getModifiers()) && !Modifier.isStatic(field.getModifiers()))
                            .filter(field -> stored.contains(field.getName()))
                            .forEach(late::add);
                }
            }
        }
        return late;
    }

    /** Returns whether the object may have escaped by the time that a subclass's constructor goes on. */
    private static boolean addStores(String owner, boolean before, Classes classes, Set<String> stored) {
        ClassNode parsed = new ClassNode();
        new ClassReader(Objects.requireNonNull(classes.bytes(owner)))
                .accept(parsed, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
        boolean after = before;
        for (MethodNode method : parsed.methods) {
            if (method.name.equals("<init>")) {
                LateFields flow = new LateFields();
                boolean hasEscaped = before;
                try {
                    new Analyzer<>(flow).analyze(owner, method);
                } catch (AnalyzerException _) {
                    hasEscaped = true;
                }
                for (AbstractInsnNode step : method.instructions) {
                    if (hasEscaped && step.getOpcode() == Opcodes.PUTFIELD) {
                        stored.add(((FieldInsnNode) step).name);
                    }
                    hasEscaped |= flow.escapes.contains(step);
                }
                after |= hasEscaped;
            }
        }
        return after;
    }

    private void note(AbstractInsnNode step, BasicValue operand) {
        if (THIS.equals(operand)) {
            escapes.add(step);
        }
    }

    @Override
    public BasicValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
        return local == 0 ? THIS : super.newParameterValue(isInstanceMethod, local, type);
    }

    @Override
    public @Nullable BasicValue unaryOperation(AbstractInsnNode step, BasicValue value) throws AnalyzerException {
        if (step.getOpcode() != Opcodes.GETFIELD) {
            note(step, value);
        }
        return super.unaryOperation(step, value);
    }

    @Override
    public @Nullable BasicValue binaryOperation(AbstractInsnNode step, BasicValue first, BasicValue second)
            throws AnalyzerException {
        note(step, second);
        return super.binaryOperation(step, first, second);
    }

    @Override
    public @Nullable BasicValue ternaryOperation(
            AbstractInsnNode step, BasicValue array, BasicValue index, BasicValue value) {
        note(step, value);
        return null;
    }

    @Override
    public @Nullable BasicValue naryOperation(AbstractInsnNode step, List<? extends BasicValue> values)
            throws AnalyzerException {
        boolean isConstructor = step instanceof MethodInsnNode call && call.name.equals("<init>");
        values.stream().skip(isConstructor ? 1 : 0).forEach(value -> note(step, value));
        return super.naryOperation(step, values);
    }

    @Override
    public BasicValue merge(BasicValue some, BasicValue other) {
        return THIS.equals(some) || THIS.equals(other) ? THIS : super.merge(some, other);
    }
}
