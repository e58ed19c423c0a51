package dev.knotwork.protocol;

import dev.knotwork.values.Key;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Writes any record as its fields in order, so that a new message or field needs no code here. A field may be a long,
 * int, boolean, double, String, byte[], Key, enum, record or sealed interface, or a List or Optional of those. It may not be null.
 *
 * @param shape describes the layout, so that two builds can tell whether they agree on it
 */
record RecordCodec(String shape, BiConsumer<WireWriter, Object> writer, Function<WireReader, Object> reader) {
    static RecordCodec of(Type type) {
        if (type instanceof ParameterizedType generic) {
            Type element = generic.getActualTypeArguments()[0];
            if (generic.getRawType() == List.class) {
                return element == Task.class ? tasks() : list(of(element));
            } else if (generic.getRawType() == Optional.class) {
                return optional(of(element));
            }
        } else if (type == long.class || type == Long.class) {
            return new RecordCodec("long", (out, value) -> out.number((Long) value), WireReader::number);
        } else if (type == int.class || type == Integer.class) {
            return new RecordCodec("int", (out, value) -> out.number((Integer) value), WireReader::integer);
        } else if (type == boolean.class) {
            return new RecordCodec("boolean", (out, value) -> out.flag((Boolean) value), WireReader::flag);
        } else if (type == double.class) {
            return new RecordCodec(
                    "double",
                    (out, value) -> out.fixed(Double.doubleToRawLongBits((Double) value)),
                    in -> Double.longBitsToDouble(in.fixed()));
        } else if (type == String.class) {
            return new RecordCodec("text", (out, value) -> out.text((String) value), WireReader::text);
        } else if (type == byte[].class) {
            return new RecordCodec("bytes", (out, value) -> out.bytes((byte[]) value), WireReader::bytes);
        } else if (type == Key.class) {
            return new RecordCodec("key", (out, value) -> out.key((Key) value), WireReader::key);
        } else if (type instanceof Class<?> kind && kind.isEnum()) {
            return choice(kind.getEnumConstants());
        } else if (type instanceof Class<?> kind && kind.isRecord()) {
            return record(kind);
        } else if (type instanceof Class<?> kind && kind.isSealed()) {
            return oneOf(List.of(kind.getPermittedSubclasses()));
        }
        throw new IllegalArgumentException("A message cannot hold a " + type.getTypeName());
    }

    @SuppressWarnings("unchecked")
    private static RecordCodec tasks() {
        return new RecordCodec("tasks", (out, value) -> TaskCodec.write((List<Task>) value, out), TaskCodec::read);
    }

    private static RecordCodec choice(Object[] constants) {
        return new RecordCodec(
                Arrays.toString(constants),
                (out, value) -> out.number(((Enum<?>) value).ordinal()),
                in -> constants[in.below(constants.length)]);
    }

    private static RecordCodec oneOf(List<Class<?>> kinds) {
        List<RecordCodec> codecs = kinds.stream().map(RecordCodec::of).toList();
        return new RecordCodec(
                codecs.stream().map(RecordCodec::shape).toList().toString(),
                (out, value) -> {
                    int index = kinds.indexOf(value.getClass());
                    out.number(index);
                    codecs.get(index).writer.accept(out, value);
                },
                in -> codecs.get(in.below(codecs.size())).reader.apply(in));
    }

    private static RecordCodec optional(RecordCodec element) {
        return new RecordCodec(
                element.shape + "?",
                (out, value) -> {
                    Optional<?> optional = (Optional<?>) value;
                    out.flag(optional.isPresent());
                    optional.ifPresent(present -> element.writer.accept(out, present));
                },
                in -> in.flag() ? Optional.of(element.reader.apply(in)) : Optional.empty());
    }

    private static RecordCodec list(RecordCodec element) {
        return new RecordCodec(
                element.shape + "*",
                (out, value) -> {
                    List<?> items = (List<?>) value;
                    out.number(items.size());
                    items.forEach(item -> element.writer.accept(out, item));
                },
                in -> {
                    List<Object> items = new ArrayList<>();
                    for (int left = in.count(); left > 0; left--) {
                        items.add(element.reader.apply(in));
                    }
                    return items;
                });
    }

    private static RecordCodec record(Class<?> kind) {
        RecordComponent[] components = kind.getRecordComponents();
        Class<?>[] types = new Class<?>[components.length];
        Method[] getters = new Method[components.length];
        RecordCodec[] fields = new RecordCodec[components.length];
        StringJoiner shape = new StringJoiner(",", kind.getSimpleName() + "(", ")");
        for (int i = 0; i < components.length; i++) {
            types[i] = components[i].getType();
            getters[i] = components[i].getAccessor();
            fields[i] = of(components[i].getGenericType());
            shape.add(fields[i].shape);
        }
        try {
            Constructor<?> constructor = kind.getDeclaredConstructor(types);
            return new RecordCodec(
                    shape.toString(),
                    (out, value) -> writeFields(getters, fields, value, out),
                    in -> readFields(constructor, fields, in));
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void writeFields(Method[] getters, RecordCodec[] fields, Object value, WireWriter out) {
        try {
            for (int i = 0; i < fields.length; i++) {
                Object field = getters[i].invoke(value);
                if (field == null) {
                    throw new IllegalArgumentException("A message cannot hold null, as from " + getters[i]);
                }
                fields[i].writer.accept(out, field);
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Object readFields(Constructor<?> constructor, RecordCodec[] fields, WireReader in) {
        Object[] values = new Object[fields.length];
        for (int i = 0; i < fields.length; i++) {
            values[i] = fields[i].reader.apply(in);
        }
        try {
            return constructor.newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new WireException(constructor.getName() + " refused its fields: " + e.getCause());
        }
    }
}
