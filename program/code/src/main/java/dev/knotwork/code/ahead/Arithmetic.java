package dev.knotwork.code.ahead;

import static org.objectweb.asm.Opcodes.*;

/** The instructions that compute a number from numbers, from {@code IADD} to {@code DCMPG}. */
final class Arithmetic {
    private static final String KINDS = "IJFD";
    private static final String CONVERSIONS = "IJ IF ID JI JF JD FI FJ FD DI DJ DF IB IC IS";

    private Arithmetic() {}

    static void apply(MethodFrame frame, int opcode) {
        if (opcode >= LCMP) {
            char kind = "JFFDD".charAt(opcode - LCMP);
            binary(frame, opcode, kind, kind, 'I');
        } else if (opcode >= I2L) {
            int at = 3 * (opcode - I2L);
            unary(frame, opcode, CONVERSIONS.charAt(at), CONVERSIONS.charAt(at + 1));
        } else if (opcode >= ISHL) {
            char kind = KINDS.charAt((opcode - ISHL) % 2);
            binary(frame, opcode, kind, opcode >= IAND ? kind : 'I', kind);
        } else {
            char kind = KINDS.charAt((opcode - IADD) % 4);
            if (opcode >= INEG) {
                unary(frame, opcode, kind, kind);
            } else {
                binary(frame, opcode, kind, kind, kind);
            }
        }
    }

    private static void unary(MethodFrame frame, int opcode, char from, char to) {
        frame.push(frame.pop(from) instanceof Long a ? Long.valueOf(compute(opcode, a, 0)) : Unknown.VALUE, to);
    }

    private static void binary(MethodFrame frame, int opcode, char left, char right, char to) {
        Object second = frame.pop(right);
        Object first = frame.pop(left);
        try {
            frame.push(
                    first instanceof Long a && second instanceof Long b
                            ? Long.valueOf(compute(opcode, a, b))
                            : Unknown.VALUE,
                    to);
        } catch (ArithmeticException byZero) {
            throw Halt.THROWS;
        }
    }

    /** Only the low half of an {@code int} counts, so most of its operations are those of a {@code long}. */
    private static long compute(int opcode, long a, long b) {
        return switch (opcode) {
            case IADD, LADD -> a + b;
            case ISUB, LSUB -> a - b;
            case IMUL, LMUL -> a * b;
            case IDIV -> (int) a / (int) b;
            case LDIV -> a / b;
            case IREM -> (int) a % (int) b;
            case LREM -> a % b;
            case INEG, LNEG -> -a;
            case ISHL -> a << (b & 31);
            case LSHL -> a << b;
            case ISHR -> (int) a >> (int) b;
            case LSHR -> a >> b;
            case IUSHR -> (int) a >>> (int) b;
            case LUSHR -> a >>> b;
            case IAND, LAND -> a & b;
            case IOR, LOR -> a | b;
            case IXOR, LXOR -> a ^ b;
            case FADD -> bits(f(a) + f(b));
            case DADD -> bits(d(a) + d(b));
            case FSUB -> bits(f(a) - f(b));
            case DSUB -> bits(d(a) - d(b));
            case FMUL -> bits(f(a) * f(b));
            case DMUL -> bits(d(a) * d(b));
            case FDIV -> bits(f(a) / f(b));
            case DDIV -> bits(d(a) / d(b));
            case FREM -> bits(f(a) % f(b));
            case DREM -> bits(d(a) % d(b));
            case FNEG -> bits(-f(a));
            case DNEG -> bits(-d(a));
            case I2L, L2I -> (int) a;
            case I2F -> bits((float) (int) a);
            case I2D -> bits((double) (int) a);
            case L2F -> bits((float) a);
            case L2D -> bits((double) a);
            case F2I -> (int) f(a);
            case F2L -> (long) f(a);
            case F2D -> bits((double) f(a));
            case D2I -> (int) d(a);
            case D2L -> (long) d(a);
            case D2F -> bits((float) d(a));
            case I2B -> (byte) a;
            case I2C -> (char) a;
            case I2S -> (short) a;
            case LCMP -> Long.compare(a, b);
            case FCMPL, FCMPG -> compare(f(a), f(b), opcode == FCMPG ? 1 : -1);
            case DCMPL, DCMPG -> compare(d(a), d(b), opcode == DCMPG ? 1 : -1);
            default -> throw Halt.UNSUPPORTED;
        };
    }

    private static int compare(double a, double b, int unordered) {
        return a < b ? -1 : a > b ? 1 : a == b ? 0 : unordered;
    }

    private static float f(long bits) {
        return Float.intBitsToFloat((int) bits);
    }

    private static double d(long bits) {
        return Double.longBitsToDouble(bits);
    }

    private static long bits(float value) {
        return Float.floatToRawIntBits(value);
    }

    private static long bits(double value) {
        return Double.doubleToRawLongBits(value);
    }
}
