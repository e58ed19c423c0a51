package dev.knotwork.code.ahead;

import static org.objectweb.asm.Opcodes.*;

import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Array;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The instructions that make, read, write and test objects. Every access is checked as the JVM would check it. */
final class HeapOps {
    /** A larger array is left unknown, since the program is going to make it too. */
    private static final int MOST_ELEMENTS = 1 << 22;

    private static final String ELEMENT_KINDS = "IJFDLBCS";
    private static final List<Class<?>> ARRAYS = List.of(
            int[].class,
            long[].class,
            float[].class,
            double[].class,
            Object[].class,
            byte[].class,
            char[].class,
            short[].class);

    private final ShadowHeap heap;
    private final Skips skips;

    HeapOps(ShadowHeap heap, Skips skips) {
        this.heap = heap;
        this.skips = skips;
    }

    void apply(MethodFrame frame, Op op) {
        switch (op.opcode) {
            case GETFIELD, GETSTATIC -> get(frame, fieldOf(frame.code, op));
            case PUTFIELD, PUTSTATIC -> put(frame, fieldOf(frame.code, op));
            case IALOAD, LALOAD, FALOAD, DALOAD, AALOAD, BALOAD, CALOAD, SALOAD ->
                load(frame, ELEMENT_KINDS.charAt(op.opcode - IALOAD));
            case IASTORE, LASTORE, FASTORE, DASTORE, AASTORE, BASTORE, CASTORE, SASTORE ->
                store(frame, op.opcode - IASTORE);
            case ARRAYLENGTH -> {
                Object array = present(frame.pop());
                frame.push(array instanceof Unknown ? Unknown.VALUE : Long.valueOf(Array.getLength(array)));
            }
            case NEW -> frame.push(allocate(heap, Shape.of(typeOf(frame.code, op))));
            case NEWARRAY, ANEWARRAY -> frame.push(newArray(heap, typeOf(frame.code, op), frame.pop()));
            case MULTIANEWARRAY -> {
                int dimensions = ((NewMultiArrayInstruction) op.source).dimensions();
                frame.push(newArrays(
                        typeOf(frame.code, op), frame.pop("I".repeat(dimensions).toCharArray()), 0));
            }
            case CHECKCAST -> {
                Object value = frame.slots[frame.top - 1];
                if (value != null
                        && !(value instanceof Unknown || value instanceof Closure)
                        && !typeOf(frame.code, op).isInstance(value)) {
                    throw Halt.THROWS;
                }
            }
            case INSTANCEOF -> {
                Object value = frame.pop();
                frame.push(
                        value instanceof Unknown
                                ? Unknown.VALUE
                                : Kinds.bits(value != null
                                        && typeOf(frame.code, op).isAssignableFrom(Closure.classOf(value))));
            }
            default -> throw Halt.UNSUPPORTED;
        }
    }

    static Object present(@Nullable Object reference) {
        if (reference == null) {
            throw Halt.THROWS;
        }
        return reference;
    }

    static Object allocate(ShadowHeap heap, Shape shape) {
        return shape.isReady() ? heap.adopt(JvmInternals.allocate(shape.type)) : Unknown.VALUE;
    }

    static Object newArray(ShadowHeap heap, Class<?> element, @Nullable Object length) {
        if (length instanceof Unknown || Kinds.asInt(length) > MOST_ELEMENTS) {
            return Unknown.VALUE;
        }
        if (Kinds.asInt(length) < 0) {
            throw Halt.THROWS;
        }
        return heap.adopt(Array.newInstance(element, Kinds.asInt(length)));
    }

    private Object newArrays(Class<?> type, @Nullable Object[] lengths, int level) {
        Object array = newArray(heap, type.componentType(), lengths[level]);
        if (level + 1 < lengths.length && array instanceof Object[] rows) {
            for (int i = 0; i < rows.length; i++) {
                if (lengths[level + 1] instanceof Long each && (long) i * each.intValue() > MOST_ELEMENTS) {
                    return Unknown.VALUE;
                }
                heap.write(rows, Shape.of(type).offsetOf(i), 'L', newArrays(type.componentType(), lengths, level + 1));
            }
        }
        return array;
    }

    private void get(MethodFrame frame, Shape.Field field) {
        Object base = baseOf(frame, field);
        Object value = base instanceof Unknown
                ? Unknown.outOf(base, field.kind())
                : heap.read(base, field.offset(), field.kind());
        frame.push(field.isStatic() ? skips.ofStatic(field, value) : value, field.kind());
    }

    private void put(MethodFrame frame, Shape.Field field) {
        Object value = frame.pop(field.kind());
        Object base = baseOf(frame, field);
        if (base instanceof Unknown unknown) {
            skips.writeThrough(unknown, field.owner().type);
        } else {
            heap.write(base, field.offset(), field.kind(), value);
        }
    }

    private static Object baseOf(MethodFrame frame, Shape.Field field) {
        if (field.isStatic()) {
            return field.owner().isReady() ? field.owner().type : Unknown.VALUE;
        }
        Object base = present(frame.pop());
        if (base instanceof Unknown || field.owner().type.isInstance(base)) {
            return base;
        }
        throw Halt.UNSUPPORTED;
    }

    private void load(MethodFrame frame, char kind) {
        Object index = frame.pop();
        Object array = present(frame.pop());
        frame.push(
                array instanceof Unknown || index instanceof Unknown
                        ? Unknown.outOf(array, kind)
                        : heap.read(array, offsetIn(array, Kinds.asInt(index), kind), kind),
                kind);
    }

    private void store(MethodFrame frame, int type) {
        char kind = ELEMENT_KINDS.charAt(type);
        Object value = frame.pop(kind);
        Object index = frame.pop();
        Object array = present(frame.pop());
        if (array instanceof Unknown unknown) {
            skips.writeThrough(unknown, ARRAYS.get(type));
            if (kind == 'B') {
                skips.writeThrough(unknown, boolean[].class);
            }
        } else if (index instanceof Unknown) {
            heap.spoil(array, value);
        } else {
            heap.write(array, offsetIn(array, Kinds.asInt(index), kind), kind, value);
        }
    }

    static long offsetIn(Object array, int index, char kind) {
        Shape shape = Shape.of(array.getClass());
        if (shape.elementKind != kind && !(shape.elementKind == 'Z' && kind == 'B')) {
            throw Halt.UNSUPPORTED;
        }
        if (index < 0 || index >= Array.getLength(array)) {
            throw Halt.THROWS;
        }
        return shape.offsetOf(index);
    }

    static Shape.Field fieldOf(Code code, Op op) {
        if (op.link instanceof Shape.Field known) {
            return known;
        }
        FieldInstruction access = (FieldInstruction) op.source;
        Shape.Field field = Shape.of(code.owner.resolve(access.owner().asSymbol()))
                .field(access.name().stringValue());
        if (field == null || field.kind() != Kinds.of(access.typeSymbol())) {
            throw Halt.UNSUPPORTED;
        }
        op.link = field;
        return field;
    }

    private static Class<?> typeOf(Code code, Op op) {
        if (op.link instanceof Class<?> known) {
            return known;
        }
        ClassDesc named = switch (op.source) {
            case NewObjectInstruction made -> made.className().asSymbol();
            case NewPrimitiveArrayInstruction made -> made.typeKind().upperBound();
            case NewReferenceArrayInstruction made -> made.componentType().asSymbol();
            case NewMultiArrayInstruction made -> made.arrayType().asSymbol();
            default -> ((TypeCheckInstruction) op.source).type().asSymbol();
        };
        Class<?> type = code.owner.resolve(named);
        op.link = type;
        return type;
    }
}
