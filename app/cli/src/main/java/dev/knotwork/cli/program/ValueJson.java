package dev.knotwork.cli.program;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.deser.ContextualDeserializer;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.module.SimpleSerializers;
import com.fasterxml.jackson.databind.type.LogicalType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import dev.knotwork.Ref;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A function's values as JSON. Reading is strict, because a guess would give the answer to another question. */
final class ValueJson {
    final ClassLoader loader;
    private final ObjectMapper mapper;

    /** @param loader has the program's classes and codecs */
    ValueJson(ClassLoader loader) {
        this.loader = loader;
        ClassJson classes = new ClassJson(loader);
        JsonFactory unlimited = JsonFactory.builder()
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxStringLength(Integer.MAX_VALUE)
                        .maxNumberLength(Integer.MAX_VALUE)
                        .build())
                .build();
        mapper = JsonMapper.builder(unlimited)
                .typeFactory(TypeFactory.defaultInstance().withClassLoader(loader))
                .addModule(classes.module())
                .addModules(new Jdk8Module(), new JavaTimeModule(), knotworkTypes())
                .annotationIntrospector(new Conventions(classes))
                .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .enable(
                        DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
                        DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES,
                        DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS,
                        DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
                .disable(
                        DeserializationFeature.ACCEPT_FLOAT_AS_INT,
                        DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
                .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
                .withCoercionConfig(
                        LogicalType.Textual,
                        text -> text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                                .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                                .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
                .enable(SerializationFeature.WRITE_DATES_WITH_ZONE_ID)
                .disable(
                        SerializationFeature.WRITE_DATES_AS_TIMESTAMPS,
                        SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS,
                        SerializationFeature.FAIL_ON_EMPTY_BEANS)
                // A record's other methods are not its data.
                .visibility(PropertyAccessor.GETTER, Visibility.NONE)
                .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
                .visibility(PropertyAccessor.FIELD, Visibility.ANY)
                .build();
    }

    @Nullable
    Object read(String json, Type type) throws JsonProcessingException {
        return mapper.readValue(json, mapper.constructType(type));
    }

    String write(@Nullable Object value, Type type) throws JsonProcessingException {
        return mapper.writerFor(mapper.constructType(type)).writeValueAsString(value);
    }

    /** Writes NaN and the infinities as Python does, so that a reader can tell them from text. */
    String writeWithBareNaN(@Nullable Object value, Type type) throws JsonProcessingException {
        return mapper.writerFor(mapper.constructType(type))
                .without(JsonWriteFeature.WRITE_NAN_AS_STRINGS)
                .writeValueAsString(value);
    }

    /** A value for people: its JSON, or its own text if it has none, as when it holds a cycle. */
    String show(@Nullable Object value) {
        try {
            return mapper.writeValueAsString(value);
        } catch (JsonProcessingException _) {
            return String.valueOf(value);
        }
    }

    JsonParser parser(String text) throws IOException {
        return mapper.createParser(text);
    }

    /** Writes what stands for another value, by its declared type. */
    static void writeInside(JsonGenerator out, @Nullable Object value, JavaType type) throws IOException {
        ((ObjectMapper) out.getCodec()).writerFor(type).writeValue(out, value);
    }

    private static SimpleModule knotworkTypes() {
        SimpleModule module = new SimpleModule();
        module.setSerializers(new RefWriters());
        for (Class<?> type :
                List.of(IntSummaryStatistics.class, LongSummaryStatistics.class, DoubleSummaryStatistics.class)) {
            module.setMixInAnnotation(type, ByGetters.class);
        }
        // A set's order is part of a call's identity, so it must be the order that was written.
        return module.addAbstractTypeMapping(Set.class, LinkedHashSet.class)
                .addDeserializer(Ref.class, new RefReader(null));
    }

    @JsonAutoDetect(getterVisibility = Visibility.PUBLIC_ONLY, fieldVisibility = Visibility.NONE)
    @JsonPropertyOrder({"count", "sum", "min", "average", "max"})
    private interface ByGetters {}

    /** A member of a sealed type is an object whose {@code "@type"} is its simple name. Other abstract types need the full name. */
    private static final class Conventions extends JacksonAnnotationIntrospector {
        private static final long serialVersionUID = 1;

        private final transient ClassJson classes;

        Conventions(ClassJson classes) {
            this.classes = classes;
        }

        @Override
        public @Nullable Boolean hasAsValue(Annotated member) {
            return (classes.toString != null && member.hasAnnotation(classes.toString))
                    ? Boolean.TRUE
                    : super.hasAsValue(member);
        }

        @Override
        public JsonCreator.@Nullable Mode findCreatorAnnotation(MapperConfig<?> config, Annotated member) {
            return (classes.fromString != null && member.hasAnnotation(classes.fromString))
                    ? JsonCreator.Mode.DELEGATING
                    : super.findCreatorAnnotation(config, member);
        }

        @Override
        public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(MapperConfig<?> config, Annotated annotated) {
            boolean sealed = isSealed(annotated);
            return (sealed || classes.needsClassName(annotated))
                    ? JsonTypeInfo.Value.construct(
                            sealed ? JsonTypeInfo.Id.SIMPLE_NAME : JsonTypeInfo.Id.CLASS,
                            JsonTypeInfo.As.PROPERTY,
                            "@type",
                            null,
                            false,
                            null)
                    : super.findPolymorphicTypeInfo(config, annotated);
        }

        @Override
        public @Nullable List<NamedType> findSubtypes(Annotated annotated) {
            return isSealed(annotated)
                    ? Arrays.stream(annotated.getRawType().getPermittedSubclasses())
                            .map(NamedType::new)
                            .toList()
                    : super.findSubtypes(annotated);
        }

        private static boolean isSealed(Annotated annotated) {
            Class<?> type = annotated.getRawType();
            return annotated instanceof AnnotatedClass && type.isSealed() && type.isInterface();
        }
    }

    /** A Ref is written as its content, by the content's declared type, which says where an "@type" is needed. */
    private static final class RefWriters extends SimpleSerializers {
        private static final long serialVersionUID = 1;

        @Override
        public @Nullable JsonSerializer<?> findSerializer(
                SerializationConfig config, JavaType type, BeanDescription bean) {
            if (!type.hasRawClass(Ref.class)) {
                return null;
            }
            return new JsonSerializer<Ref<?>>() {
                @Override
                public void serialize(Ref<?> ref, JsonGenerator out, SerializerProvider provider) throws IOException {
                    writeInside(out, ref.get(), type.containedTypeOrUnknown(0));
                }
            };
        }
    }

    private static final class RefReader extends JsonDeserializer<Ref<?>> implements ContextualDeserializer {
        private final @Nullable JavaType content;

        RefReader(@Nullable JavaType content) {
            this.content = content;
        }

        @Override
        public JsonDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty property) {
            return new RefReader(context.getContextualType().containedTypeOrUnknown(0));
        }

        @Override
        public Ref<?> deserialize(JsonParser in, DeserializationContext context) throws IOException {
            return Ref.of(context.<Object>readValue(in, content));
        }
    }
}
