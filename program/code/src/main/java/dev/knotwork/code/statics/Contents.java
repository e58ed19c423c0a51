package dev.knotwork.code.statics;

import dev.knotwork.Ref;
import java.io.ByteArrayOutputStream;
import java.io.StringWriter;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.nio.Buffer;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.text.Collator;
import java.text.DecimalFormat;
import java.text.SimpleDateFormat;
import java.time.Clock;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Collection;
import java.util.Comparator;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.TimeZone;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says what an object holds, for a {@link Fingerprint}. All fields of the authors' objects count. A library's object
 * counts by its elements, by the fields that have setters and by its {@link LibraryFields}. The others may be caches.
 */
final class Contents {
    private static final Pattern TOLD_BY_TEXT = Pattern.compile("java\\.(lang\\.(String|StringBu\\w+|Boolean|Character"
            + "|Byte|Short|Integer|Long|Float|Double)|math\\.\\w+|time\\.(?!format|Clock|InstantSource)[\\w.]+"
            + "|net\\.URI|io\\.File|util\\.(StringJoiner|\\w+SummaryStatistics|BitSet|UUID|Locale|Currency"
            + "|Optional\\w+|regex\\.Pattern|concurrent\\.atomic\\.(?!\\w*Reference|\\w*Updater)\\w+))");

    private static final ClassValue<Boolean> IS_TOLD_BY_TEXT = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return TOLD_BY_TEXT.matcher(type.getName()).matches();
        }
    };

    private final Predicate<Class<?>> isAuthored;
    private final Supplier<LibraryFields> libraries;
    private final boolean thorough;

    /** Whether it has met a lambda, or an object of the JDK, that it cannot tell from another. */
    boolean metUnreadable;

    private final Map<Class<?>, List<Field>> fields = new HashMap<>();

    /** @param thorough whether the caller's own code can get at these objects */
    Contents(Predicate<Class<?>> isAuthored, Supplier<LibraryFields> libraries, boolean thorough) {
        this.libraries = libraries;
        this.thorough = thorough;
        this.isAuthored = isAuthored;
    }

    static boolean isCache(Field field) {
        return Arrays.stream(field.getAnnotations())
                .anyMatch(mark -> mark.annotationType().getName().equals("dev.knotwork.Cache"));
    }

    /** The whole state of one of the JDK's simple objects, or null for any other. */
    @SuppressWarnings("JavaUtilDate")
    static @Nullable String textOf(Object object) {
        return switch (object) {
            case Class<?> type -> type.getName();
            case Date date -> "date " + date.getTime();
            case Calendar calendar ->
                "calendar "
                        + List.of(
                                calendar.getTimeInMillis(),
                                calendar.getTimeZone().getID(),
                                calendar.isLenient(),
                                calendar.getFirstDayOfWeek(),
                                calendar.getMinimalDaysInFirstWeek());
            case Clock clock when isJdk(clock.getClass()) -> clock.toString();
            case DateTimeFormatter format ->
                format + " " + Arrays.asList(format.getZone(), format.getResolverStyle(), format.getLocale());
            case Path _, Charset _, URL _ -> object.toString();
            case Collator collator -> "collator " + List.of(collator.getStrength(), collator.getDecomposition());
            case StringWriter text -> text.toString();
            case ByteArrayOutputStream bytes -> Arrays.toString(bytes.toByteArray());
            case TimeZone zone -> zone.getID();
            case DecimalFormat format ->
                format.toPattern()
                        + format.getRoundingMode()
                        + format.isParseBigDecimal()
                        + ((DecimalFormat) format.clone()).format(-1234567.5);
            case SimpleDateFormat format ->
                format.toPattern() + format.getTimeZone().getID() + format.isLenient();
            default ->
                IS_TOLD_BY_TEXT.get(object.getClass()) ? object.getClass().getName() + " " + object : null;
        };
    }

    /** The names of lambdas' classes differ between processes, and the JDK's private classes between its versions. */
    static String kindOf(Object object) {
        Class<?> type = object.getClass();
        if (object instanceof Enum<?> constant) {
            return constant.getDeclaringClass().getName() + "." + constant.name();
        }
        return type.isHidden() || object instanceof Ref || (isJdk(type) && !type.isArray()) ? "" : type.getName();
    }

    static boolean isUnordered(Object object) {
        return (object instanceof Map && !(object instanceof SequencedMap))
                || (object instanceof Collection && !(object instanceof SequencedCollection));
    }

    @Nullable
    Object[] of(Object object) {
        List<@Nullable Object> parts = new ArrayList<>();
        for (Field field : fields.computeIfAbsent(object.getClass(), this::fieldsOf)) {
            try {
                // Fields are one part each, with their names, as the rest may have no order.
                parts.add(isUnordered(object) ? Arrays.asList(field.getName(), field.get(object)) : field.get(object));
            } catch (IllegalAccessException e) {
                throw new LinkageError(field.toString(), e);
            }
        }
        // The methods of the authors' own collections are not run. Their fields tell all.
        if (!isAuthored.test(object.getClass()) || extendsConcreteJdkClass(object.getClass())) {
            parts.addAll(Arrays.asList(elementsOf(object)));
        }
        if (thorough && !isJdk(object.getClass()) && libraries.get().effects.storesIn(object.getClass())) {
            parts.add(entriesOfCache(object));
        }
        return parts.toArray();
    }

    /** Guava's and Caffeine's caches show their entries through {@code asMap}. */
    private static @Nullable Object entriesOfCache(Object cache) {
        try {
            Method view = cache.getClass().getMethod("asMap");
            return view.trySetAccessible() && view.invoke(cache) instanceof Map<?, ?> map ? new HashMap<>(map) : null;
        } catch (ReflectiveOperationException _) {
            return null;
        }
    }

    private @Nullable Object[] elementsOf(Object object) {
        return switch (object) {
            case Object[] array -> array;
            case Collection<?> collection -> collection.toArray();
            case Map<?, ?> map ->
                map.entrySet().stream()
                        .map(entry -> new @Nullable Object[] {entry.getKey(), entry.getValue()})
                        .toArray();
            case Map.Entry<?, ?> entry -> new @Nullable Object[] {entry.getKey(), entry.getValue()};
            case Ref<?> ref -> new @Nullable Object[] {ref.get()};
            case Optional<?> optional -> optional.stream().toArray();
            case AtomicReference<?> reference -> new @Nullable Object[] {reference.get()};
            case AtomicReferenceArray<?> array ->
                IntStream.range(0, array.length()).mapToObj(array::get).toArray();
            case ThreadLocal<?> local -> new @Nullable Object[] {local.get()};
            case ScopedValue<?> scoped -> new Object[] {scoped.isBound()};
            case Future<?> future ->
                new @Nullable Object[] {future.state() == Future.State.SUCCESS ? future.resultNow() : null};
            case Buffer buffer ->
                new Object[] {
                    buffer.position(),
                    buffer.limit(),
                    buffer.duplicate().clear().hashCode()
                };
            default -> {
                metUnreadable |=
                        object.getClass().isHidden() || (isJdk(object.getClass()) && !(object instanceof Enum));
                yield new Object[0];
            }
        };
    }

    private List<Field> fieldsOf(Class<?> type) {
        return Stream.<Class<?>>iterate(type, owner -> owner != null && !isJdk(owner), Class::getSuperclass)
                .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()).sorted(Comparator.comparing(Field::getName)))
                .filter(field ->
                        !Modifier.isStatic(field.getModifiers()) && counts(type, field) && field.trySetAccessible())
                .toList();
    }

    private boolean counts(Class<?> type, Field field) {
        Class<?> owner = field.getDeclaringClass();
        if (isCache(field)
                || Ref.class.isAssignableFrom(owner)
                || owner.getName().matches("(ch\\.qos\\.logback|org\\.(slf4j|apache\\.logging))\\..*")) {
            return false;
        }
        return isAuthored.test(owner.getNestHost())
                || owner.isRecord()
                || Modifier.isPublic(field.getModifiers())
                || Arrays.stream(owner.getMethods())
                        .anyMatch(method -> method.getName().equalsIgnoreCase("set" + field.getName()))
                || (!hasElements(type) && libraries.get().isState(type, field))
                || (thorough
                        && (!hasElements(type) || isSetting(field))
                        && libraries.get().mayBeState(field));
    }

    /** A collection may have a default value or a limit, besides its table and its views. */
    private static boolean isSetting(Field field) {
        return field.getType().isPrimitive() || field.getType() == Object.class;
    }

    /** The elements tell all about a collection, whose fields depend on its history and on identity hash codes. */
    private static boolean hasElements(Class<?> type) {
        return Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type);
    }

    private static boolean extendsConcreteJdkClass(Class<?> type) {
        Class<?> base = type;
        while (!isJdk(base)) {
            base = base.getSuperclass();
        }
        return base != Object.class && !Modifier.isAbstract(base.getModifiers());
    }

    private static boolean isJdk(Class<?> type) {
        return type.getClassLoader() == null || type.getClassLoader() == ClassLoader.getPlatformClassLoader();
    }
}
