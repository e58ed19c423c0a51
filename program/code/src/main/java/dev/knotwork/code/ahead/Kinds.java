package dev.knotwork.code.ahead;

import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import org.jspecify.annotations.Nullable;

/**
 * Converts values. A kind is the first letter of a descriptor, with {@code L} for arrays too. The interpreter keeps
 * every primitive as a {@code Long} of its bits, since that is all that the JVM says about a slot.
 */
final class Kinds {
    private Kinds() {}

    static char of(ClassDesc type) {
        return type.isPrimitive() ? type.descriptorString().charAt(0) : 'L';
    }

    static char of(Class<?> type) {
        return type.isPrimitive() ? type.descriptorString().charAt(0) : 'L';
    }

    /** The kinds of a method's parameters, with its receiver's first. */
    static char[] ofParameters(MethodTypeDesc type, boolean hasReceiver) {
        StringBuilder kinds = new StringBuilder(hasReceiver ? "L" : "");
        type.parameterList().forEach(parameter -> kinds.append(of(parameter)));
        return kinds.toString().toCharArray();
    }

    static int slots(char kind) {
        return kind == 'J' || kind == 'D' ? 2 : kind == 'V' ? 0 : 1;
    }

    static Long bits(boolean value) {
        return value ? 1L : 0L;
    }

    static int asInt(@Nullable Object value) {
        return (int) asLong(value);
    }

    static long asLong(@Nullable Object value) {
        if (value instanceof Long bits) {
            return bits;
        }
        throw Halt.UNSUPPORTED;
    }

    /** The object that Java would box a value in. A reference, or an unknown, stays as it is. */
    static @Nullable Object box(@Nullable Object value, char kind) {
        if (kind == 'L' || !(value instanceof Long bits)) {
            return value;
        }
        return switch (kind) {
            case 'Z' -> Boolean.valueOf(bits.intValue() != 0);
            case 'B' -> Byte.valueOf(bits.byteValue());
            case 'S' -> Short.valueOf(bits.shortValue());
            case 'C' -> Character.valueOf((char) bits.intValue());
            case 'I' -> Integer.valueOf(bits.intValue());
            case 'F' -> Float.valueOf(Float.intBitsToFloat(bits.intValue()));
            case 'D' -> Double.valueOf(Double.longBitsToDouble(bits));
            default -> bits;
        };
    }

    /** The reverse of {@link #box}, which also widens. */
    static @Nullable Object unbox(@Nullable Object value, char kind) {
        if (kind == 'L' || kind == 'V') {
            return value;
        }
        return switch (value) {
            case null -> throw Halt.THROWS;
            case Boolean truth -> bits(truth);
            case Character letter -> unbox((int) letter, kind);
            case Number number when kind == 'D' -> Long.valueOf(Double.doubleToRawLongBits(number.doubleValue()));
            case Number number when kind == 'F' -> Long.valueOf(Float.floatToRawIntBits(number.floatValue()));
            case Number number -> Long.valueOf(number.longValue());
            default -> Unknown.VALUE;
        };
    }

    /** What a lambda's class does between its interface and its method. */
    static @Nullable Object adapt(@Nullable Object value, char from, char to) {
        return from == to || to == 'V' ? value : from == 'V' ? Unknown.VALUE : unbox(box(value, from), to);
    }
}
