package dev.knotwork.values.form;

import static java.lang.invoke.MethodHandles.dropArguments;
import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.foldArguments;
import static java.lang.invoke.MethodHandles.insertArguments;
import static java.lang.invoke.MethodHandles.permuteArguments;
import static java.lang.invoke.MethodType.methodType;
import static java.util.Objects.requireNonNull;

import dev.knotwork.values.content.ByteSink;
import dev.knotwork.values.content.ByteSource;
import dev.knotwork.values.raw.Primitive;
import dev.knotwork.values.raw.RawObjects;
import dev.knotwork.values.raw.RecordMaker;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Straight code that writes and reads one declared type, if that is a primitive, a box, a string or a record of such.
 * These have no identity and hold nothing that can change, so a walk has nothing to note or check in them. Either handle
 * throws at anything that it does not expect.
 *
 * @param writer takes a {@link ByteSink} and a value
 * @param reader takes a {@link ByteSource}
 */
record FlatCode(@Nullable MethodHandle writer, @Nullable MethodHandle reader) {
    static final FlatCode NONE = new FlatCode(null, null);

    /** These keep an encoding far smaller than {@link LargeArguments#MIN_BYTES}, and end a recursive type. */
    private static final int MOST_PARTS = 48;

    private static final int MOST_CHARS = 128;

    private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

    private static final class Unusual extends RuntimeException {
        private static final long serialVersionUID = 1;

        Unusual() {
            super(null, null, false, false);
        }
    }

    static FlatCode ofArguments(Forms forms, Slot[] parameters) {
        MethodHandle element = MethodHandles.arrayElementGetter(Object[].class);
        List<FlatCode> parts = new Planner(forms).ofAll(List.of(parameters));
        return parts == null
                ? NONE
                : compose(
                                parts,
                                IntStream.range(0, parameters.length)
                                        .mapToObj(index -> insertArguments(element, 1, index))
                                        .toList(),
                                MethodHandles.identity(Object[].class).asCollector(Object[].class, parameters.length))
                        .as(Object.class);
    }

    /** An array of primitives is only read, since one that is written may be a constant or an argument. */
    static FlatCode ofResult(Forms forms, Slot result) {
        Primitive element = result.type.isArray() ? Primitive.of(result.type.componentType()) : null;
        FlatCode code = element == null
                ? new Planner(forms).of(result)
                : new FlatCode(
                                null,
                                own("readArray", Object.class, Primitive.class, ByteSource.class)
                                        .bindTo(element))
                        .tagged(forms.bind(result.type).tag());
        return code.as(Object.class);
    }

    private static final class Planner {
        private final Forms forms;
        private int room = MOST_PARTS;

        Planner(Forms forms) {
            this.forms = forms;
        }

        /** Null unless all are flat. */
        @Nullable
        List<FlatCode> ofAll(List<Slot> slots) {
            List<FlatCode> parts = new ArrayList<>();
            for (Slot slot : slots) {
                parts.add(--room < 0 ? NONE : of(slot));
                if (parts.getLast().writer == null) {
                    return null;
                }
            }
            return parts;
        }

        FlatCode of(Slot slot) {
            Primitive primitive = Primitive.of(methodType(slot.type).unwrap().returnType());
            if (primitive != null) {
                FlatCode bare = new FlatCode(
                                own("write", void.class, Primitive.class, ByteSink.class, Object.class)
                                        .bindTo(primitive),
                                own("read", Object.class, Primitive.class, ByteSource.class)
                                        .bindTo(primitive))
                        .as(slot.type);
                return slot.primitive != null
                        ? bare
                        : bare.tagged(forms.bind(slot.type).tag());
            }
            if (slot.type == String.class && !forms.isCompared(String.class)) {
                return new FlatCode(
                                own("writeString", void.class, ByteSink.class, String.class),
                                own("readString", String.class, ByteSource.class))
                        .tagged(forms.bind(slot.type).tag());
            }
            // Binding a class that no walk has met would count as having copied one.
            return forms.bound().contains(slot.type)
                            && forms.bind(slot.type).form() instanceof RecordForm form
                            && form.isPlain()
                    ? of(form)
                    : NONE;
        }

        private FlatCode of(RecordForm form) {
            List<FlatCode> parts = ofAll(form.slots());
            if (parts == null) {
                return NONE;
            }
            List<MethodHandle> getters = form.getters();
            MethodHandle maker = form.maker().handle();
            return compose(parts, getters, checked(maker, getters)).tagged(Form.DECLARED);
        }
    }

    /** The code for a whole, which the getters take apart and the maker puts together. */
    private static FlatCode compose(List<FlatCode> parts, List<MethodHandle> getters, MethodHandle maker) {
        Class<?> whole = maker.type().returnType();
        MethodHandle writer = MethodHandles.empty(methodType(void.class, ByteSink.class, whole));
        MethodHandle[] readers = new MethodHandle[parts.size()];
        for (int i = readers.length - 1; i >= 0; i--) {
            FlatCode part = parts.get(i).as(maker.type().parameterType(i));
            writer = foldArguments(writer, filterArguments(requireNonNull(part.writer), 1, getters.get(i)));
            readers[i] = requireNonNull(part.reader);
        }
        MethodType reading = methodType(whole, ByteSource.class);
        return new FlatCode(
                writer, permuteArguments(filterArguments(maker, 0, readers), reading, new int[readers.length]));
    }

    /** A constructor that throws unless each field of its record holds what was passed for it. */
    private static MethodHandle checked(MethodHandle maker, List<MethodHandle> getters) {
        Class<?> type = maker.type().returnType();
        MethodHandle after =
                dropArguments(MethodHandles.identity(type), 1, maker.type().parameterList());
        MethodType check = after.type().changeReturnType(void.class);
        for (int i = 0; i < getters.size(); i++) {
            Class<?> field = maker.type().parameterType(i);
            MethodHandle same = insertArguments(
                            own("requireSame", void.class, boolean.class, Object.class, Object.class),
                            0,
                            field.isPrimitive())
                    .asType(methodType(void.class, field, field));
            after = foldArguments(after, permuteArguments(filterArguments(same, 0, getters.get(i)), check, 0, i + 1));
        }
        return foldArguments(after, maker);
    }

    private FlatCode as(Class<?> type) {
        return new FlatCode(
                writer == null ? null : writer.asType(methodType(void.class, ByteSink.class, type)),
                reader == null ? null : reader.asType(methodType(type, ByteSource.class)));
    }

    /** The code for a reference, which begins with this tag unless it is null. */
    private FlatCode tagged(int tag) {
        MethodHandle read = requireNonNull(reader);
        MethodHandle isThere = insertArguments(own("readTag", boolean.class, int.class, ByteSource.class), 0, tag);
        MethodHandle begins =
                insertArguments(own("writeTag", boolean.class, int.class, ByteSink.class, Object.class), 0, tag);
        return new FlatCode(writer == null ? null : onlyIf(begins, writer), onlyIf(isThere, read));
    }

    private static MethodHandle onlyIf(MethodHandle test, MethodHandle action) {
        return MethodHandles.guardWithTest(
                test.asType(action.type().changeReturnType(boolean.class)), action, MethodHandles.empty(action.type()));
    }

    private static MethodHandle own(String name, Class<?> result, Class<?>... parameters) {
        return RawObjects.reflect(() -> LOOKUP.findStatic(FlatCode.class, name, methodType(result, parameters)));
    }

    static boolean writeTag(int tag, ByteSink out, @Nullable Object value) {
        out.writeByte(value == null ? Form.NULL : tag);
        return value != null;
    }

    static boolean readTag(int expected, ByteSource in) {
        int tag = in.readByte();
        require(tag == expected || tag == Form.NULL);
        return tag == expected;
    }

    /** The JIT folds these comparisons, as it would not a switch, and then needs no box. */
    static void write(Primitive type, ByteSink out, Object boxed) {
        if (type == Primitive.INT) {
            out.writeNumber((Integer) boxed);
        } else if (type == Primitive.LONG) {
            out.writeNumber((Long) boxed);
        } else if (type == Primitive.DOUBLE) {
            out.writeFixed(Double.doubleToRawLongBits((Double) boxed));
        } else {
            type.write(out, boxed);
        }
    }

    static Object read(Primitive type, ByteSource in) {
        if (type == Primitive.INT) {
            return in.readInt();
        }
        if (type == Primitive.LONG) {
            return in.readNumber();
        }
        return type == Primitive.DOUBLE ? Double.longBitsToDouble(in.readFixed()) : type.read(in);
    }

    static void writeString(ByteSink out, String text) {
        require(text.length() <= MOST_CHARS);
        out.writeString(text);
    }

    static String readString(ByteSource in) {
        return in.readString();
    }

    static Object readArray(Primitive element, ByteSource in) {
        return element.readArray(in);
    }

    static void requireSame(boolean isPrimitive, @Nullable Object held, @Nullable Object passed) {
        require(isPrimitive ? RecordMaker.sameBits(held, passed) : held == passed);
    }

    private static void require(boolean isUsual) {
        if (!isUsual) {
            throw new Unusual();
        }
    }
}
