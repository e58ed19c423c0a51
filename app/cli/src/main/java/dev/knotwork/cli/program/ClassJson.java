package dev.knotwork.cli.program;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.deser.BeanDeserializerFactory;
import com.fasterxml.jackson.databind.deser.Deserializers;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.jsontype.TypeDeserializer;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.Serializers;
import com.fasterxml.jackson.databind.type.CollectionType;
import com.fasterxml.jackson.databind.type.MapType;
import dev.knotwork.Codec;
import dev.knotwork.Ref;
import dev.knotwork.values.form.Codecs;
import dev.knotwork.values.form.RawObjects;
import java.io.IOException;
import java.lang.annotation.Annotation;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The JSON of a program's ordinary classes, which Jackson cannot make by itself. Libraries are reached by reflection,
 * because they are in the program's loader and not in ours. The first rule that fits a class is used:
 *
 * <ol>
 *   <li>With a codec, it is what the codec encodes it to.
 *   <li>With Joda-Convert's annotations, it is a string.
 *   <li>A Joda bean is an object, which its builder checks.
 *   <li>Any other is an object with every field, and is made as a worker makes its copy: without a constructor.
 * </ol>
 */
final class ClassJson {
    private static final BeanDeserializerFactory FACTORY = BeanDeserializerFactory.instance;

    private final Codecs codecs;
    final @Nullable Class<? extends Annotation> fromString;
    final @Nullable Class<? extends Annotation> toString;
    private final @Nullable Class<?> jodaBean;

    ClassJson(ClassLoader loader) {
        codecs = new Codecs(loader);
        fromString = find(loader, "org.joda.convert.FromString", Annotation.class);
        toString = find(loader, "org.joda.convert.ToString", Annotation.class);
        jodaBean = find(loader, "org.joda.beans.Bean", Object.class);
    }

    private static <T> @Nullable Class<? extends T> find(ClassLoader loader, String name, Class<T> kind) {
        try {
            return Class.forName(name, false, loader).asSubclass(kind);
        } catch (ClassNotFoundException _) {
            return null;
        }
    }

    Module module() {
        return new SimpleModule("classes") {
            private static final long serialVersionUID = 1;

            @Override
            public void setupModule(SetupContext context) {
                context.addSerializers(new Writers());
                context.addDeserializers(new Readers());
            }
        };
    }

    /**
     * Whether the values of a type, or those in a field, must name their class. Strata keeps a curve's day count in a map
     * of plain objects, from which it would otherwise come back as a string.
     */
    boolean needsClassName(Annotated declared) {
        if (declared instanceof AnnotatedField field) {
            JavaType held = field.getType().isContainerType() ? field.getType().getContentType() : field.getType();
            return held.isJavaLangObject() && isOrdinary(field.getDeclaringClass());
        }
        return declared instanceof AnnotatedClass && needsClassName(declared.getRawType());
    }

    private boolean needsClassName(Class<?> type) {
        return Modifier.isAbstract(type.getModifiers())
                && isOrdinary(type)
                && !Collection.class.isAssignableFrom(type)
                && !Map.class.isAssignableFrom(type)
                && codecOf(type) == null
                && !isText(type);
    }

    private static boolean isOrdinary(Class<?> type) {
        return !type.getModule().isNamed()
                && !type.isArray()
                && !type.isRecord()
                && !Enum.class.isAssignableFrom(type)
                && type != Ref.class;
    }

    private boolean isText(Class<?> type) {
        return fromString != null
                && Arrays.stream(type.getDeclaredMethods()).anyMatch(method -> method.isAnnotationPresent(fromString));
    }

    /** Records, enums and sealed interfaces have their own JSON, whether or not they have a codec. */
    private @Nullable Codec<Object, @Nullable Object> codecOf(Class<?> type) {
        boolean natural =
                type.isRecord() || Enum.class.isAssignableFrom(type) || (type.isSealed() && type.isInterface());
        return natural ? null : codecs.codecOf(type);
    }

    private static JavaType encodedType(Codec<?, ?> codec, MapperConfig<?> config) {
        return config.getTypeFactory().findTypeParameters(config.constructType(codec.getClass()), Codec.class)[1];
    }

    private final class Writers extends Serializers.Base {
        @Override
        public @Nullable JsonSerializer<?> findSerializer(
                SerializationConfig config, JavaType type, BeanDescription bean) {
            Codec<Object, @Nullable Object> codec = codecOf(type.getRawClass());
            if (codec == null) {
                return null;
            }
            return new JsonSerializer<Object>() {
                @Override
                public void serialize(Object value, JsonGenerator out, SerializerProvider provider) throws IOException {
                    ValueJson.writeInside(out, codec.encode(value), encodedType(codec, config));
                }

                @Override
                public void serializeWithType(
                        Object value, JsonGenerator out, SerializerProvider provider, TypeSerializer types)
                        throws IOException {
                    var id = types.writeTypePrefix(out, types.typeId(value, JsonToken.VALUE_STRING));
                    serialize(value, out, provider);
                    types.writeTypeSuffix(out, id);
                }
            };
        }
    }

    private interface Reading {
        Object read(JsonParser in, DeserializationContext context) throws IOException, ReflectiveOperationException;
    }

    /** What the program's own code throws while it makes a value is a fault of the input. */
    private static JsonDeserializer<Object> reader(JavaType type, Reading reading) {
        return new JsonDeserializer<>() {
            @Override
            public Object deserialize(JsonParser in, DeserializationContext context) throws IOException {
                try {
                    return reading.read(in, context);
                } catch (ReflectiveOperationException | RuntimeException e) {
                    Throwable cause = e instanceof InvocationTargetException ? e.getCause() : e;
                    throw JsonMappingException.from(
                            in, "it is no " + type.getRawClass().getName() + ": " + cause);
                }
            }
        };
    }

    private final class Readers extends Deserializers.Base {
        @Override
        public @Nullable JsonDeserializer<?> findBeanDeserializer(
                JavaType type, DeserializationConfig config, BeanDescription bean) {
            Class<?> raw = type.getRawClass();
            Codec<Object, @Nullable Object> codec = codecOf(raw);
            if (codec != null) {
                return reader(type, (in, context) -> codec.decode(context.readValue(in, encodedType(codec, config))));
            }
            if (!isOrdinary(raw) || type.isAbstract() || isText(raw)) {
                return null;
            }
            Map<String, AnnotatedField> fields = new LinkedHashMap<>();
            bean.getClassInfo().fields().forEach(field -> fields.put(field.getName(), field));
            return reader(type, (in, context) -> {
                Map<String, @Nullable Object> given = readFields(in, context, fields);
                return jodaBean != null && jodaBean.isAssignableFrom(raw)
                        ? build(jodaBean.getClassLoader(), raw, given)
                        : fill(raw, fields, given, in);
            });
        }

        @Override
        public @Nullable JsonDeserializer<?> findCollectionDeserializer(
                CollectionType type,
                DeserializationConfig config,
                BeanDescription bean,
                @Nullable TypeDeserializer types,
                @Nullable JsonDeserializer<?> elements) {
            return copying(
                    type,
                    Collection.class,
                    config.getTypeFactory().constructCollectionType(ArrayList.class, type.getContentType()));
        }

        @Override
        public @Nullable JsonDeserializer<?> findMapDeserializer(
                MapType type,
                DeserializationConfig config,
                BeanDescription bean,
                @Nullable KeyDeserializer keys,
                @Nullable TypeDeserializer types,
                @Nullable JsonDeserializer<?> values) {
            return copying(
                    type,
                    Map.class,
                    config.getTypeFactory()
                            .constructMapType(LinkedHashMap.class, type.getKeyType(), type.getContentType()));
        }
    }

    /** Guava's immutable collections are read as plain ones, and copied. */
    private static @Nullable JsonDeserializer<?> copying(JavaType type, Class<?> source, JavaType plain) {
        Class<?> raw = type.getRawClass();
        JavaType same = plain.withContentType(type.getContentType());
        return raw.getName().contains(".common.collect.Immutable")
                ? reader(
                        type,
                        (in, context) ->
                                raw.getMethod("copyOf", source).invoke(null, context.<Object>readValue(in, same)))
                : null;
    }

    private static Map<String, @Nullable Object> readFields(
            JsonParser in, DeserializationContext context, Map<String, AnnotatedField> fields) throws IOException {
        // After an "@type" the parser is already inside the object.
        JsonToken token = in.isExpectedStartObjectToken() ? in.nextToken() : in.currentToken();
        Map<String, @Nullable Object> given = new LinkedHashMap<>();
        for (; token != JsonToken.END_OBJECT; token = in.nextToken()) {
            String name = in.currentName();
            AnnotatedField field = token == JsonToken.FIELD_NAME ? fields.get(name) : null;
            if (field == null) {
                throw JsonMappingException.from(in, "expected an object with the fields " + fields.keySet());
            }
            boolean absent = in.nextToken() == JsonToken.VALUE_NULL;
            given.put(
                    name,
                    absent
                            ? context.findRootValueDeserializer(field.getType()).getNullValue(context)
                            : readField(in, context, field));
        }
        return given;
    }

    private static @Nullable Object readField(JsonParser in, DeserializationContext context, AnnotatedField field)
            throws IOException {
        JavaType type = field.getType();
        if (type.isJavaLangObject()) {
            TypeDeserializer names = FACTORY.findPropertyTypeDeserializer(context.getConfig(), type, field);
            return context.findRootValueDeserializer(type).deserializeWithType(in, context, names);
        }
        if (type.isContainerType() && type.getContentType().isJavaLangObject()) {
            type = type.withContentTypeHandler(
                    FACTORY.findPropertyContentTypeDeserializer(context.getConfig(), type, field));
        }
        return context.readValue(in, type);
    }

    private static Object build(ClassLoader joda, Class<?> type, Map<String, @Nullable Object> given)
            throws ReflectiveOperationException {
        Class<?> meta = Class.forName("org.joda.beans.MetaBean", true, joda);
        Class<?> builders = Class.forName("org.joda.beans.BeanBuilder", true, joda);
        Object builder = meta.getMethod("builder")
                .invoke(meta.getMethod("of", Class.class).invoke(null, type));
        for (Map.Entry<String, @Nullable Object> property : given.entrySet()) {
            builders.getMethod("set", String.class, Object.class)
                    .invoke(builder, property.getKey(), property.getValue());
        }
        return builders.getMethod("build").invoke(builder);
    }

    /** No field may be left out, because no constructor runs that could derive it. */
    private static Object fill(
            Class<?> type, Map<String, AnnotatedField> fields, Map<String, @Nullable Object> given, JsonParser in)
            throws IOException {
        Object made = RawObjects.allocate(type);
        for (AnnotatedField field : fields.values()) {
            if (!given.containsKey(field.getName())) {
                throw JsonMappingException.from(in, type.getName() + " needs its field '" + field.getName() + "'");
            }
            field.fixAccess(true);
            field.setValue(made, given.get(field.getName()));
        }
        return made;
    }
}
