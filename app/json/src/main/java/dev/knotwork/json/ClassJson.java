package dev.knotwork.json;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import dev.knotwork.Codec;
import dev.knotwork.Ref;
import dev.knotwork.values.form.Codecs;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the reader and the writer of JSON must agree on about a program's classes: their names, fields and codecs. */
public final class ClassJson {
    static final String TYPE = "@type";

    /** Beside the fields of a collection that is more than its elements. */
    static final String ELEMENTS = "@elements";

    /** JSON that names the class of its value, and the rest of that JSON. */
    record Named(Class<?> type, @Nullable Object json) {}

    private final ClassLoader loader;
    private final TypeFactory types;
    private final Codecs codecs;
    private final Map<Class<?>, Optional<Codec<Object, @Nullable Object>>> coded = new ConcurrentHashMap<>();
    private final Map<Class<?>, Map<String, Field>> fields = new ConcurrentHashMap<>();
    private final Map<Class<?>, List<Class<?>>> members = new ConcurrentHashMap<>();

    ClassJson(ClassLoader loader) {
        this.loader = loader;
        types = TypeFactory.createDefaultInstance().withClassLoader(loader);
        codecs = new Codecs(loader);
    }

    public static boolean isJdk(Class<?> type) {
        return type.getModule().isNamed();
    }

    static boolean isContainer(Class<?> type) {
        return Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type) || type == Iterable.class;
    }

    /** The class, its superclasses and its interfaces, the nearest first. */
    public static Stream<Class<?>> supertypes(Class<?> type) {
        return Stream.concat(
                        Stream.<Class<?>>of(type),
                        Stream.concat(Stream.ofNullable(type.getSuperclass()), Arrays.stream(type.getInterfaces()))
                                .flatMap(ClassJson::supertypes))
                .distinct();
    }

    JavaType type(Type type) {
        return types.constructType(type);
    }

    /** A subclass, with whatever type arguments follow from the declared ones. */
    JavaType narrowed(JavaType declared, Class<?> actual) {
        if (actual.isArray() || actual.getTypeParameters().length == 0) {
            return declared.hasRawClass(actual) ? declared : type(actual);
        }
        try {
            return types.constructSpecializedType(declared, actual, true);
        } catch (IllegalArgumentException _) {
            return type(actual); // An unchecked cast put it there.
        }
    }

    /** A type argument of one of the type's supertypes. */
    JavaType argument(JavaType type, Class<?> generic, int index) {
        JavaType[] arguments = types.findTypeParameters(type, generic);
        return index < arguments.length ? arguments[index] : type(Object.class);
    }

    /** The type of a member that {@code declaring} declares, as it is in an object of the type {@code owner}. */
    JavaType memberType(JavaType owner, Class<?> declaring, Type member) {
        JavaType holder = member instanceof Class ? null : owner.findSuperType(declaring);
        return holder == null ? type(member) : types.resolveMemberType(member, holder.getBindings());
    }

    JavaType fieldType(JavaType owner, Field field) {
        return memberType(owner, field.getDeclaringClass(), field.getGenericType());
    }

    /** What an {@code Optional} or the like holds, or null for any other type. */
    @Nullable
    JavaType content(JavaType type) {
        Class<?> raw = type.getRawClass();
        if (raw == Optional.class || raw == Ref.class || raw == AtomicReference.class) {
            return type.containedTypeOrUnknown(0);
        }
        if (raw == AtomicBoolean.class) {
            return type(Boolean.class);
        }
        if (raw == OptionalInt.class || raw == OptionalLong.class) {
            return type(raw == OptionalInt.class ? Integer.class : Long.class);
        }
        return raw == OptionalDouble.class ? type(Double.class) : null;
    }

    /** Records, enums and sealed interfaces have their own JSON, whether or not they have a codec. */
    @Nullable
    Codec<Object, @Nullable Object> codecOf(Class<?> type) {
        boolean natural = type.isRecord() || type.isEnum() || (type.isSealed() && type.isInterface());
        if (natural) {
            return null;
        }
        Optional<Codec<Object, @Nullable Object>> known = coded.get(type);
        if (known == null) {
            known = Optional.ofNullable(codecs.codecOf(type));
            coded.put(type, known);
        }
        return known.orElse(null);
    }

    JavaType encodedType(Codec<?, ?> codec) {
        return argument(type(codec.getClass()), Codec.class, 1);
    }

    /** Every field, from the top of the hierarchy down. One that a subclass hides is named with its own class. */
    Map<String, Field> fields(Class<?> type) {
        return fields.computeIfAbsent(type, _ -> {
            List<Field> all = Stream.<Class<?>>iterate(
                            type, owner -> owner != null && !isJdk(owner), Class::getSuperclass)
                    .toList()
                    .reversed()
                    .stream()
                    .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
                    .filter(field -> !Modifier.isStatic(field.getModifiers()))
                    .toList();
            Map<String, Field> named = new LinkedHashMap<>();
            for (int i = 0; i < all.size(); i++) {
                Field field = all.get(i);
                String name = field.getName();
                boolean hidden = all.stream().skip(i + 1L).map(Field::getName).anyMatch(name::equals);
                named.put(hidden ? field.getDeclaringClass().getName() + "." + name : name, field);
            }
            return named;
        });
    }

    /** A member of a sealed interface has its simple name, unless another shares that. */
    String nameOf(Class<?> type, Class<?> declared) {
        boolean isMember = declared.isInterface() && membersOf(declared).contains(type);
        return isMember && subtype(type.getSimpleName(), declared) == type ? type.getSimpleName() : type.getName();
    }

    /** Null unless the JSON is {@code [NAME, JSON]} or has an {@code "@type"}, with the name of a subtype. */
    @Nullable
    Named named(@Nullable Object json, Class<?> declared) {
        if (json instanceof Map<?, ?> object && object.get(TYPE) instanceof String name) {
            Class<?> type = subtype(name, declared);
            if (type != null) {
                Map<?, ?> rest = new LinkedHashMap<>(object);
                rest.remove(TYPE);
                return new Named(type, rest);
            }
        }
        if (json instanceof List<?> pair && pair.size() == 2 && pair.getFirst() instanceof String name) {
            Object rest = pair.getLast();
            boolean fits =
                    rest instanceof List || rest instanceof Map || !(isContainer(declared) || declared.isArray());
            Class<?> type = fits ? subtype(name, declared) : null;
            return type == null ? null : new Named(type, rest);
        }
        return null;
    }

    private @Nullable Class<?> subtype(String name, Class<?> declared) {
        List<Class<?>> fitting = membersOf(declared).stream()
                .filter(member -> member.getSimpleName().equals(name))
                .toList();
        if (fitting.size() == 1) {
            return fitting.getFirst();
        }
        Class<?> type = find(name);
        return type != null && declared.isAssignableFrom(type) ? type : null;
    }

    /** The class itself, and all that it permits, however indirectly. */
    private List<Class<?>> membersOf(Class<?> declared) {
        return members.computeIfAbsent(
                declared,
                _ -> declared == Object.class
                        ? List.of()
                        : permitted(declared).distinct().toList());
    }

    private static Stream<Class<?>> permitted(Class<?> type) {
        return Stream.concat(
                Stream.of(type),
                Arrays.stream(Objects.requireNonNullElse(type.getPermittedSubclasses(), new Class<?>[0]))
                        .flatMap(ClassJson::permitted));
    }

    @Nullable
    Class<?> find(String name) {
        try {
            return Class.forName(name, false, loader);
        } catch (ClassNotFoundException | NoClassDefFoundError _) {
            return null;
        }
    }
}
