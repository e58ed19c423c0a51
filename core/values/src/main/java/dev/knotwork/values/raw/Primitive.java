package dev.knotwork.values.raw;

import dev.knotwork.values.content.ByteSink;
import dev.knotwork.values.content.ByteSource;
import dev.knotwork.values.content.Refusal;
import java.lang.reflect.Array;
import org.jspecify.annotations.Nullable;

/** The primitive types, alone and in arrays. Floating-point numbers keep their raw bits. */
public enum Primitive {
    BOOLEAN(boolean.class, Boolean.class, 1),
    BYTE(byte.class, Byte.class, 1),
    SHORT(short.class, Short.class, 2),
    CHAR(char.class, Character.class, 2),
    INT(int.class, Integer.class, 4),
    LONG(long.class, Long.class, 8),
    FLOAT(float.class, Float.class, 4),
    DOUBLE(double.class, Double.class, 8);

    public final Class<?> type;
    public final Class<?> box;
    public final int width;

    Primitive(Class<?> type, Class<?> box, int width) {
        this.type = type;
        this.box = box;
        this.width = width;
    }

    public static @Nullable Primitive of(Class<?> type) {
        for (Primitive primitive : values()) {
            if (primitive.type == type) {
                return primitive;
            }
        }
        return null;
    }

    public void write(ByteSink out, @Nullable Object boxed) {
        if (boxed == null) {
            throw new Refusal("null is not a " + type);
        }
        switch (this) {
            case BOOLEAN -> out.writeByte((Boolean) boxed ? 1 : 0);
            case BYTE -> out.writeByte((Byte) boxed);
            case SHORT -> out.writeNumber((Short) boxed);
            case CHAR -> out.writeNumber((Character) boxed);
            case INT -> out.writeNumber((Integer) boxed);
            case LONG -> out.writeNumber((Long) boxed);
            case FLOAT -> out.writeNumber(Float.floatToRawIntBits((Float) boxed));
            case DOUBLE -> out.writeFixed(Double.doubleToRawLongBits((Double) boxed));
        }
    }

    public Object read(ByteSource in) {
        return switch (this) {
            case BOOLEAN -> in.readByte() != 0;
            case BYTE -> (byte) in.readByte();
            case SHORT -> (short) in.readNumber();
            case CHAR -> (char) in.readNumber();
            case INT -> in.readInt();
            case LONG -> in.readNumber();
            case FLOAT -> Float.intBitsToFloat(in.readInt());
            case DOUBLE -> Double.longBitsToDouble(in.readFixed());
        };
    }

    public void writeArray(ByteSink out, Object array) {
        int length = Array.getLength(array);
        out.writeNumber(length);
        out.writeSlices(length, width, (to, at, count) -> {
            switch (this) {
                case BOOLEAN -> {
                    for (int i = at; i < at + count; i++) {
                        to.put((byte) (((boolean[]) array)[i] ? 1 : 0));
                    }
                }
                case BYTE -> to.put((byte[]) array, at, count);
                case SHORT -> to.asShortBuffer().put((short[]) array, at, count);
                case CHAR -> to.asCharBuffer().put((char[]) array, at, count);
                case INT -> to.asIntBuffer().put((int[]) array, at, count);
                case LONG -> to.asLongBuffer().put((long[]) array, at, count);
                case FLOAT -> to.asFloatBuffer().put((float[]) array, at, count);
                case DOUBLE -> to.asDoubleBuffer().put((double[]) array, at, count);
            }
        });
    }

    public Object readArray(ByteSource in) {
        int length = in.readCount();
        Object array = Array.newInstance(type, length);
        in.readSlices(length, width, (from, at, count) -> {
            switch (this) {
                case BOOLEAN -> {
                    for (int i = at; i < at + count; i++) {
                        ((boolean[]) array)[i] = from.get() != 0;
                    }
                }
                case BYTE -> from.get((byte[]) array, at, count);
                case SHORT -> from.asShortBuffer().get((short[]) array, at, count);
                case CHAR -> from.asCharBuffer().get((char[]) array, at, count);
                case INT -> from.asIntBuffer().get((int[]) array, at, count);
                case LONG -> from.asLongBuffer().get((long[]) array, at, count);
                case FLOAT -> from.asFloatBuffer().get((float[]) array, at, count);
                case DOUBLE -> from.asDoubleBuffer().get((double[]) array, at, count);
            }
        });
        return array;
    }
}
