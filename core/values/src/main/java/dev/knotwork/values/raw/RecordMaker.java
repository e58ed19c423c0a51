package dev.knotwork.values.raw;

import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.fields.FieldUse;
import dev.knotwork.values.fields.Repeatability;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes records with exactly the given fields.
 *
 * <p>The canonical constructor already ran on the original. Running it again may scale a number twice, or rewrite an
 * array in place. So it is used only where that provably changes nothing, and otherwise the fields are set directly.
 */
public final class RecordMaker {
    private final Class<?> type;
    private final Field[] fields;
    private final Function<Object, @Nullable Object[]> reader;
    private final MethodType signature;
    private final MethodHandle canonical;
    private final MethodHandle constructor;

    // Worked out when first needed. A race only repeats the work.
    private volatile @Nullable Boolean onlyAssigns;
    private volatile @Nullable Boolean keepsToItsObjects;
    private volatile long @Nullable [] offsets;

    public RecordMaker(Class<?> type, Field[] fields, Function<Object, @Nullable Object[]> reader) {
        this.type = type;
        this.fields = fields;
        this.reader = reader;
        signature = MethodType.methodType(
                void.class, Arrays.stream(fields).map(Field::getType).toArray(Class<?>[]::new));
        canonical = RawObjects.reflect(() -> {
            Constructor<?> declared = type.getDeclaredConstructor(signature.parameterArray());
            declared.setAccessible(true);
            return MethodHandles.lookup().unreflectConstructor(declared).asFixedArity();
        });
        constructor = canonical
                .asSpreader(Object[].class, fields.length)
                .asType(MethodType.methodType(Object.class, Object[].class));
    }

    /** @param immutable whether the values are deeply immutable, so that a constructor cannot spoil them */
    public Object make(@Nullable Object[] values, boolean immutable) {
        if (offsets == null && ((immutable && keepsToItsObjects()) || onlyAssigns())) {
            Object record = construct(values);
            if (record != null && holds(record, values)) {
                return record;
            }
        }
        return fill(values);
    }

    /** Takes deeply immutable fields one by one. Its caller must check that the record holds them. */
    public MethodHandle handle() {
        return onlyAssigns()
                ? canonical
                : RawObjects.reflect(() -> MethodHandles.insertArguments(
                                MethodHandles.lookup()
                                        .bind(
                                                this,
                                                "make",
                                                MethodType.methodType(Object.class, Object[].class, boolean.class)),
                                1,
                                true)
                        .asCollector(Object[].class, fields.length)
                        .asType(canonical.type()));
    }

    private @Nullable Object construct(@Nullable Object[] values) {
        try {
            return constructor.invokeExact(values);
        } catch (VirtualMachineError | LinkageError e) {
            throw e;
        } catch (Throwable _) {
            // It rejects what it once produced.
            return null;
        }
    }

    private boolean holds(Object record, @Nullable Object[] values) {
        @Nullable Object[] held = reader.apply(record);
        for (int i = 0; i < held.length; i++) {
            if (held[i] != values[i] && !(fields[i].getType().isPrimitive() && sameBits(held[i], values[i]))) {
                return false;
            }
        }
        return true;
    }

    public static boolean sameBits(@Nullable Object a, @Nullable Object b) {
        if (a instanceof Double x && b instanceof Double y) {
            return Double.doubleToRawLongBits(x) == Double.doubleToRawLongBits(y);
        }
        if (a instanceof Float x && b instanceof Float y) {
            return Float.floatToRawIntBits(x) == Float.floatToRawIntBits(y);
        }
        return Objects.equals(a, b);
    }

    private Object fill(@Nullable Object[] values) {
        long[] at = offsets;
        if (at == null) {
            at = findOffsets();
            offsets = at;
        }
        Object record = RawObjects.allocate(type);
        for (int i = 0; i < values.length; i++) {
            RawObjects.put(record, at[i], fields[i].getType(), values[i]);
        }
        if (!holds(record, values)) {
            throw new Refusal("this JVM cannot rebuild a " + type.getTypeName() + " without its constructor");
        }
        return record;
    }

    /** The JVM tells no offsets in a record, but lays out a plain class with the same fields in the same way. */
    private long[] findOffsets() {
        byte[] bytes = ClassFile.of().build(ClassDesc.of("Twin"), twin -> {
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    Class<?> erased = field.getType().isPrimitive() ? field.getType() : Object.class;
                    twin.withField(field.getName(), ClassDesc.ofDescriptor(erased.descriptorString()), 0);
                }
            }
        });
        Class<?> twin = new ClassLoader(null) {
            Class<?> define() {
                return defineClass("Twin", bytes, 0, bytes.length);
            }
        }.define();
        return Arrays.stream(fields)
                .mapToLong(field -> RawObjects.offset(RawObjects.field(twin, field.getName())))
                .toArray();
    }

    private boolean keepsToItsObjects() {
        Boolean known = keepsToItsObjects;
        if (known == null) {
            known = Repeatability.keepsToItsObjects(
                    RawObjects.reflect(() -> type.getDeclaredConstructor(signature.parameterArray())));
            keepsToItsObjects = known;
        }
        return known;
    }

    private boolean onlyAssigns() {
        Boolean known = onlyAssigns;
        if (known == null) {
            known = readConstructor().map(this::onlyAssigns).orElse(false);
            onlyAssigns = known;
        }
        return known;
    }

    /** Whether the code has only what the compiler writes by itself: one call to super, loads, and stores to its own fields. */
    private boolean onlyAssigns(MethodModel canonical) {
        int others = 0;
        for (CodeElement element : canonical.code().orElseThrow()) {
            boolean assigns = element instanceof LoadInstruction
                    || (element instanceof FieldInstruction field
                            && field.opcode() == Opcode.PUTFIELD
                            && field.owner().asSymbol().descriptorString().equals(type.descriptorString()));
            if (element instanceof Instruction && !assigns) {
                others++;
            }
        }
        // The call to super, and the return.
        return others == 2;
    }

    private Optional<MethodModel> readConstructor() {
        return FieldUse.classFile(type).stream()
                .flatMap(file -> file.methods().stream())
                .filter(method -> method.methodName().equalsString("<init>")
                        && method.methodType().equalsString(signature.descriptorString()))
                .findAny();
    }
}
