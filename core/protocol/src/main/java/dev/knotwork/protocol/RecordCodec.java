package dev.knotwork.protocol;

import dev.knotwork.values.Key;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Writes any record as its fields in order, so that a new message or field needs no code here. A field may be a long,
 * int, boolean, double, String, byte[], Key, enum, record or sealed interface, or a List or Optional of those. It may not be null.
 * What the {@link Level} lacks is left out: see {@link Since}.
 *
 * @param shape describes the layout, so that two builds can tell whether they agree on it
 */
record RecordCodec(String shape, BiConsumer<WireWriter, Object> writer, Function<WireReader, Object> reader) {
    static RecordCodec of(Type type, int level) {
        if (type instanceof ParameterizedType generic) {
            Type element = generic.getActualTypeArguments()[0];
            if (generic.getRawType() == List.class) {
                return element == Task.class ? tasks() : list(of(element, level));
            } else if (generic.getRawType() == Optional.class) {
                return optional(of(element, level));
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
        } else if (type == CrashCount.class) {
            return new RecordCodec(
                    "crashes of " + CrashCount.values().size(),
                    (out, value) -> out.number(((CrashCount) value).ordinal()),
                    CrashCount::read);
        } else if (type instanceof Class<?> kind && kind.isEnum()) {
            return choice(Stream.of(kind.getEnumConstants())
                    .filter(constant -> exists(fieldOf((Enum<?>) constant), level))
                    .toList());
        } else if (type instanceof Class<?> kind && kind.isRecord()) {
            return record(kind, level);
        } else if (type instanceof Class<?> kind && kind.isSealed()) {
            return oneOf(
                    Stream.of(kind.getPermittedSubclasses())
                            .filter(each -> exists(each, level))
                            .toList(),
                    level);
        }
        throw new IllegalArgumentException("A message cannot hold a " + type.getTypeName());
    }

    @SuppressWarnings("unchecked")
    private static RecordCodec tasks() {
        return new RecordCodec("tasks", (out, value) -> TaskCodec.write((List<Task>) value, out), TaskCodec::read);
    }

    /** Whether a level has a message, a component or a constant. */
    static boolean exists(AnnotatedElement part, int level) {
        Since since = part.getAnnotation(Since.class);
        Until until = part.getAnnotation(Until.class);
        return (since == null || level >= since.value()) && (until == null || level <= until.value());
    }

    private static Field fieldOf(Enum<?> constant) {
        try {
            return constant.getDeclaringClass().getField(constant.name());
        } catch (NoSuchFieldException e) {
            throw new IllegalStateException(e);
        }
    }

    private static RecordCodec choice(List<?> constants) {
        return new RecordCodec(
                constants.toString(),
                (out, value) -> out.number(indexIn(constants, value)),
                in -> constants.get(in.below(constants.size())));
    }

    private static RecordCodec oneOf(List<Class<?>> kinds, int level) {
        List<RecordCodec> codecs = kinds.stream().map(kind -> of(kind, level)).toList();
        return new RecordCodec(
                codecs.stream().map(RecordCodec::shape).toList().toString(),
                (out, value) -> {
                    int index = indexIn(kinds, value.getClass());
                    out.number(index);
                    codecs.get(index).writer.accept(out, value);
                },
                in -> codecs.get(in.below(codecs.size())).reader.apply(in));
    }

    private static int indexIn(List<?> known, Object one) {
        int index = known.indexOf(one);
        if (index < 0) {
            throw new IllegalArgumentException("The level in force has no " + one);
        }
        return index;
    }

    /** For a component that the level lacks: it takes no bytes, and arrives as zero, false or empty. */
    private static RecordCodec absent(RecordComponent component) {
        Object blank = Map.<Class<?>, Object>of(
                        long.class,
                        0L,
                        int.class,
                        0,
                        double.class,
                        0.0,
                        boolean.class,
                        false,
                        String.class,
                        "",
                        byte[].class,
                        new byte[0],
                        List.class,
                        List.of(),
                        Optional.class,
                        Optional.empty())
                .get(component.getType());
        if (blank == null) {
            throw new IllegalArgumentException("Some level lacks " + component + ", so make it an Optional");
        }
        return new RecordCodec("", (_, _) -> {}, _ -> blank);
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

    private static RecordCodec record(Class<?> kind, int level) {
        RecordComponent[] components = kind.getRecordComponents();
        Class<?>[] types = new Class<?>[components.length];
        Method[] getters = new Method[components.length];
        RecordCodec[] fields = new RecordCodec[components.length];
        StringJoiner shape = new StringJoiner(",", kind.getSimpleName() + "(", ")");
        for (int i = 0; i < components.length; i++) {
            types[i] = components[i].getType();
            getters[i] = components[i].getAccessor();
            if (exists(components[i], level)) {
                fields[i] = of(components[i].getGenericType(), level);
                shape.add(fields[i].shape + " " + components[i].getName());
            } else {
                fields[i] = absent(components[i]);
            }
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
