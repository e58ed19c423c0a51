package dev.knotwork.json;

import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joda-Convert's strings and Joda-Beans' builders. They are in the program's loader, so it reaches them by reflection. */
final class JodaJson {
    /** A class's methods to and from a string. */
    record Text(Method printer, Executable parser) {
        @Nullable
        Object print(Object value) throws ReflectiveOperationException {
            return printer.invoke(value);
        }

        @Nullable
        Object parse(String text) throws ReflectiveOperationException {
            return parser instanceof Method method
                    ? method.invoke(null, text)
                    : ((Constructor<?>) parser).newInstance(text);
        }
    }

    private final ClassJson classes;
    private final @Nullable Class<?> bean;
    private final Map<Class<?>, Optional<Text>> texts = new ConcurrentHashMap<>();
    private final Map<Class<?>, Optional<Map<String, Field>>> properties = new ConcurrentHashMap<>();

    JodaJson(ClassJson classes) {
        this.classes = classes;
        bean = classes.find("org.joda.beans.Bean");
    }

    @Nullable
    Text text(Class<?> type) {
        return texts.computeIfAbsent(
                        type,
                        _ -> annotated(type, "ToString")
                                .flatMap(printer -> annotated(type, "FromString")
                                        .map(parser -> new Text((Method) printer, parser))))
                .orElse(null);
    }

    private static Optional<Executable> annotated(Class<?> type, String annotation) {
        return ClassJson.supertypes(type)
                .filter(owner -> !ClassJson.isJdk(owner))
                .flatMap(owner -> Stream.<Executable>concat(
                        Arrays.stream(owner.getDeclaredMethods()), Arrays.stream(owner.getDeclaredConstructors())))
                .filter(member -> Arrays.stream(member.getAnnotations())
                        .anyMatch(mark -> mark.annotationType().getName().equals("org.joda.convert." + annotation)))
                .filter(Executable::trySetAccessible)
                .findFirst();
    }

    /** Null unless the class is a bean that its builder makes whole. An immutable one derives its transient fields. */
    @Nullable
    Map<String, Field> properties(Class<?> type) throws ReflectiveOperationException {
        if (bean == null || !bean.isAssignableFrom(type)) {
            return null;
        }
        Optional<Map<String, Field>> known = properties.get(type);
        if (known == null) {
            Map<String, Field> kept = new LinkedHashMap<>(classes.fields(type));
            if (api("ImmutableBean").isAssignableFrom(type)) {
                kept.values().removeIf(field -> Modifier.isTransient(field.getModifiers()));
            }
            boolean whole = (Boolean) meta(type, "isBuildable")
                    && ((Map<?, ?>) meta(type, "metaPropertyMap")).keySet().containsAll(kept.keySet());
            known = whole ? Optional.of(kept) : Optional.empty();
            properties.put(type, known);
        }
        return known.orElse(null);
    }

    /** Whether the bean's getter says that the property may be absent. */
    static boolean isOptional(Field property) {
        return Arrays.stream(property.getDeclaringClass().getDeclaredMethods())
                .anyMatch(getter -> getter.getName().equalsIgnoreCase("get" + property.getName())
                        && getter.getParameterCount() == 0
                        && getter.getReturnType().getName().startsWith(Optional.class.getName()));
    }

    Object build(Class<?> type, Map<String, @Nullable Object> given) throws ReflectiveOperationException {
        Object builder = meta(type, "builder");
        Class<?> builders = api("BeanBuilder");
        Method set = builders.getMethod("set", String.class, Object.class);
        for (Map.Entry<String, @Nullable Object> property : given.entrySet()) {
            set.invoke(builder, property.getKey(), property.getValue());
        }
        return builders.getMethod("build").invoke(builder);
    }

    private Object meta(Class<?> type, String question) throws ReflectiveOperationException {
        Class<?> meta = api("MetaBean");
        return meta.getMethod(question).invoke(meta.getMethod("of", Class.class).invoke(null, type));
    }

    private Class<?> api(String name) {
        return Objects.requireNonNull(classes.find("org.joda.beans." + name));
    }
}
