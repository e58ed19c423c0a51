package dev.knotwork.code.statics;

import static dev.knotwork.code.statics.JdkContents.parts;

import dev.knotwork.Ref;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.guard.runtime.ClassStarts;
import dev.knotwork.guard.runtime.GuardedLoader;
import dev.knotwork.guard.runtime.SharedCaches;
import dev.knotwork.guard.runtime.TrustedTypes;
import dev.knotwork.values.Key;
import dev.knotwork.values.form.Inspection;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.time.Clock;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Says what an object holds, for a {@link Fingerprint}. The JDK's values count by their encoding, and its collections by
 * their elements. Any other object counts by every field that is not {@link Exempt}. Any thread may use it.
 */
final class Contents {
    /** The entries of a table whose order is not the same in every process. */
    record Unordered(Object table, List<@Nullable Object[]> entries) {}

    /** An object cannot be told from another of its class. */
    static final class Unreadable extends RuntimeException {
        private static final long serialVersionUID = 1;

        Unreadable(Class<?> type, @Nullable Throwable cause) {
            super(type.getTypeName(), cause);
        }

        Unreadable(String what) {
            super(what);
        }
    }

    /** Collections whose own fields depend on their history, on chance or on identity hash codes. */
    private static final Set<String> ORDERED = Set.of(
            "java.util.ArrayList",
            "java.util.ArrayDeque",
            "java.util.LinkedList",
            "java.util.LinkedHashMap",
            "java.util.TreeMap",
            "java.util.Vector",
            "java.util.concurrent.ConcurrentSkipListMap",
            "com.google.common.collect.ImmutableCollection",
            "com.google.common.collect.ImmutableMap",
            "com.google.common.collect.HashBiMap");

    private static final Set<String> HASHED = Set.of(
            "java.util.HashMap",
            "java.util.Hashtable",
            "java.util.IdentityHashMap",
            "java.util.WeakHashMap",
            "java.util.ImmutableCollections$MapN",
            "java.util.ImmutableCollections$SetN",
            "java.util.ImmutableCollections$Set12",
            "java.util.concurrent.ConcurrentHashMap");

    /** The fields of those that a program can observe. A table counts by its size, which decides the order. */
    private static final Set<String> TRAITS = Set.of("accessOrder", "loadFactor", "table");

    private static final ClassValue<Boolean> IS_CACHE = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return TrustedTypes.isContainer(type);
        }
    };

    private enum Elements {
        NONE,
        ORDERED,
        HASHED
    }

    private record Shape(
            String kind,
            List<MethodHandle> fields,
            List<MethodHandle> traits,
            Elements elements,
            boolean isContainer) {}

    private final Catalog catalog;
    private final ClassLoader loader;
    private final Exempt exempt;
    private final Scrutiny scrutiny;
    private final String home;
    private final @Nullable ClientChanges client;
    private final Map<Class<?>, Shape> shapes = new ConcurrentHashMap<>();
    private final Set<Class<?>> unencoded = ConcurrentHashMap.newKeySet();

    /**
     * @param loader the program's, which stands for itself in every process
     * @param home the package of the static fields that lead to the objects
     * @param client null unless a client's objects are being compared with a worker's
     */
    Contents(
            Catalog catalog,
            ClassLoader loader,
            Exempt exempt,
            Scrutiny scrutiny,
            String home,
            @Nullable ClientChanges client) {
        this.client = client;
        this.home = home;
        this.loader = loader;
        this.catalog = catalog;
        this.exempt = exempt;
        this.scrutiny = scrutiny;
    }

    /** The digest of one of the JDK's values that holds none of the program's objects, or null for any other object. */
    @Nullable
    Key encoded(Object object) {
        Class<?> type = object.getClass();
        if (!isJdk(type) || type.isArray() || type.isHidden() || holdsObjects(object) || unencoded.contains(type)) {
            return null;
        }
        Key digest = Inspection.digest(object);
        if (digest == null) {
            unencoded.add(type);
        }
        return digest;
    }

    private static boolean holdsObjects(Object object) {
        return switch (object) {
            case Collection<?> _, Map<?, ?> _, Map.Entry<?, ?> _, Optional<?> _, AtomicReference<?> _ -> true;
            case Class<?> _, Comparator<?> _, Record _ -> true;
            default -> false;
        };
    }

    /** Throws if a client may have changed what a library keeps behind these objects. */
    void checkTablesOf(Set<Object> compared) {
        boolean hasBarrier = scrutiny != Scrutiny.UNWATCHED || loader instanceof GuardedLoader;
        String change =
                hasBarrier || !Inspection.isAvailable() ? null : exempt.tables().changeBehind(compared);
        if (change != null) {
            throw new Unreadable(change + " in a library's cache, and");
        }
    }

    static boolean isCache(Object object) {
        return IS_CACHE.get(object.getClass());
    }

    String kindOf(Object object) {
        if (loader.equals(object)) {
            return "";
        }
        return object instanceof Enum<?> constant
                ? constant.getDeclaringClass().getName() + "." + constant.name()
                : shapeOf(object.getClass()).kind;
    }

    List<@Nullable Object> of(Object object) {
        try {
            return read(object);
        } catch (Unreadable | VirtualMachineError e) {
            throw e;
        } catch (Throwable e) {
            throw new Unreadable(object.getClass(), e);
        }
    }

    private List<@Nullable Object> read(Object object) throws Throwable {
        Class<?> type = object.getClass();
        boolean isClient = scrutiny == Scrutiny.UNWATCHED;
        if (object instanceof @Nullable Object[] array) {
            return Arrays.asList(array);
        } else if (loader.equals(object)) {
            return parts();
        } else if (object instanceof Ref<?> ref) {
            return parts(ref.get());
        } else if (object instanceof ThreadLocal<?> local) {
            return isClient ? withOwnFields(local, parts(local.get())) : parts();
        } else if (object instanceof ClassValue<?> holder) {
            if (client != null && !(loader instanceof GuardedLoader)) {
                client.checkValuesOf(holder, loader);
            }
            return withOwnFields(object, parts());
        } else if (object instanceof Random && isJdk(type) && !(isClient && exempt.seedsGenerators())) {
            return parts(); // A function can step it only if it has no seed.
        }
        List<@Nullable Object> told = isJdk(type) ? JdkContents.of(object) : null;
        if (told != null) {
            Object detail = client == null ? null : client.detailOf(object);
            return detail == null ? told : parts(told.toArray(), detail);
        }
        Shape shape = shapeOf(type);
        if (shape.isContainer) {
            return isClient && exempt.storesIn(type, home) ? entriesOfCache(object) : parts();
        }
        List<@Nullable Object> parts = new ArrayList<>();
        for (MethodHandle field : shape.fields) {
            parts.add((Object) field.invokeExact(object));
        }
        for (MethodHandle trait : shape.traits) {
            Object value = (Object) trait.invokeExact(object);
            parts.add(value instanceof Object[] table ? Integer.valueOf(table.length) : value);
        }
        if (shape.elements != Elements.NONE) {
            addElements(object, shape.elements, parts);
        }
        return parts;
    }

    /** Adds the fields that a subclass of one of the JDK's classes has beyond that one's. */
    private List<@Nullable Object> withOwnFields(Object object, List<@Nullable Object> others) throws Throwable {
        List<@Nullable Object> parts = new ArrayList<>(others);
        for (Class<?> owner = object.getClass(); !isJdk(owner); owner = owner.getSuperclass()) {
            for (Field field : declaredBy(owner)) {
                if (!exempt.covers(field, scrutiny)) {
                    parts.add((Object) Inspection.getter(field).invokeExact(object));
                }
            }
        }
        return parts;
    }

    private static void addElements(Object object, Elements elements, List<@Nullable Object> parts) {
        parts.add(
                switch (object) {
                    case SortedMap<?, ?> map -> map.comparator();
                    case SortedSet<?> set -> set.comparator();
                    default -> null;
                });
        List<@Nullable Object[]> entries = new ArrayList<>();
        if (object instanceof Map<?, ?> map) {
            map.forEach((key, value) -> entries.add(new @Nullable Object[] {key, value}));
        } else {
            ((Collection<?>) object).forEach(element -> entries.add(new @Nullable Object[] {element}));
        }
        if (elements == Elements.HASHED && !(object instanceof SequencedMap)) {
            parts.add(new Unordered(object, entries));
        } else {
            entries.forEach(entry -> parts.addAll(Arrays.asList(entry)));
        }
    }

    /** Guava's and Caffeine's caches show their entries through {@code asMap}. */
    private static List<@Nullable Object> entriesOfCache(Object cache) throws ReflectiveOperationException {
        if (cache instanceof Map<?, ?> entries) {
            return parts(SharedCaches.entriesToCompare(entries));
        }
        var view = cache.getClass().getMethod("asMap");
        view.setAccessible(true);
        return entriesOfCache(view.invoke(cache));
    }

    private Shape shapeOf(Class<?> type) {
        Shape shape = shapes.get(type);
        if (shape == null) {
            shape = describe(type);
            shapes.put(type, shape);
        }
        return shape;
    }

    private Shape describe(Class<?> type) {
        boolean isUnwatched = !type.isArray() && isUnwatched(type);
        List<MethodHandle> fields = new ArrayList<>();
        List<MethodHandle> traits = new ArrayList<>();
        Elements elements = Elements.NONE;
        Class<?> base = type;
        while (base != null && !ORDERED.contains(base.getName()) && !HASHED.contains(base.getName())) {
            base = base.getSuperclass();
        }
        if (base != null) {
            elements = ORDERED.contains(base.getName()) ? Elements.ORDERED : Elements.HASHED;
        }
        boolean isGuavas = base != null && !isJdk(base);
        boolean inBase = false;
        boolean isSkipped =
                isUnwatched || type.isArray() || isGuavas || Ref.class.isAssignableFrom(type) || isLeftToBarrier(type);
        for (Class<?> owner = type; owner != null && owner != Enum.class && !isSkipped; owner = owner.getSuperclass()) {
            inBase |= owner == base;
            for (Field field : declaredBy(owner)) {
                if (inBase
                        && TRAITS.contains(field.getName())
                        && !owner.getName().contains("ImmutableCollections")) {
                    traits.add(Inspection.getter(field));
                } else if (!inBase && !exempt.covers(field, scrutiny)) {
                    fields.add(Inspection.getter(field));
                }
            }
        }
        // A logger or an executor may be of another class on a worker.
        String kind = isUnwatched ? "" : isGuavas ? String.valueOf(base) : nameOf(type);
        return new Shape(kind, fields, traits, elements, TrustedTypes.isContainer(type));
    }

    static List<Field> declaredBy(Class<?> owner) {
        try {
            return Arrays.stream(owner.getDeclaredFields())
                    .filter(field -> !Modifier.isStatic(field.getModifiers()))
                    .sorted(Comparator.comparing(Field::getName))
                    .toList();
        } catch (LinkageError typeOfAFieldIsMissing) {
            throw new Unreadable(owner, typeOfAFieldIsMissing);
        }
    }

    /** The barrier also leaves out some values, since they cannot change. They can still differ. */
    private boolean isUnwatched(Class<?> type) {
        boolean isValue = Clock.class.isAssignableFrom(type)
                || TemporalAccessor.class.isAssignableFrom(type)
                || TemporalAmount.class.isAssignableFrom(type)
                || ZoneRules.class == type
                || Enum.class.isAssignableFrom(type)
                || type.isHidden();
        return exempt.covers(type) || (!isValue && TrustedTypes.isUnwatched(type, isJdk(type)));
    }

    private boolean isLeftToBarrier(Class<?> type) {
        return scrutiny == Scrutiny.WATCHED
                && catalog.isOpaque(type.getNestHost().getName().replace('.', '/'));
    }

    /** A proxy's class is numbered in the order of its making, so it goes by its interfaces. */
    private String nameOf(Class<?> type) {
        if (Proxy.class.isAssignableFrom(type)) {
            return Arrays.toString(type.getInterfaces());
        }
        return type.isHidden() ? nameOfLambda(type) : type.getName();
    }

    /**
     * A lambda's class has another name in each process, so it goes by the method that it calls. The weaver sends some
     * references to {@code Math} elsewhere, so those go by their names alone.
     */
    private String nameOfLambda(Class<?> type) {
        return Inspection.calledBy(type).stream()
                .filter(member -> !member.getFirst().contains("$$Lambda"))
                // Only main's lambdas call this hook.
                .filter(member -> !(member.getFirst().startsWith("dev/knotwork/")
                        && member.get(1).equals(ClassStarts.HOOK)))
                .map(member -> member.getFirst().matches("java/lang/(Strict)?Math|dev/knotwork/.*")
                        ? member.get(1)
                        : String.join(" ", member))
                .sorted()
                .collect(Collectors.joining(","));
    }

    static boolean isJdk(Class<?> type) {
        return type.getClassLoader() == null || type.getClassLoader() == ClassLoader.getPlatformClassLoader();
    }
}
