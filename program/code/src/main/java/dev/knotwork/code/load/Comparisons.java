package dev.knotwork.code.load;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.ComparedTypes;
import dev.knotwork.code.reach.ComparedTypes.Site;
import dev.knotwork.code.reach.DeclaredTypes;
import dev.knotwork.code.reach.Reach;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Type;

/** Says whether a function's code may tell an object of some class from its copy. Any thread may use it. */
public final class Comparisons {
    private static final Pattern IMMUTABLE = Pattern.compile(
            "java\\.util\\.(ImmutableCollections|Collections\\$Empty).*|com\\.google\\.common\\.collect\\.\\w*Immutable.*");

    private final ClassLoader loader;
    private final Catalog catalog;
    private final Map<Symbol, Set<Site>> ofMethod = new ConcurrentHashMap<>();
    private final Map<Method, Set<Site>> ofFunction = new ConcurrentHashMap<>();
    private final Map<List<Object>, Boolean> byOne = new ConcurrentHashMap<>();
    private final Map<List<Object>, Boolean> byAny = new ConcurrentHashMap<>();

    public Comparisons(Program program) {
        loader = program.loader();
        catalog = program.programLoader().bundle().catalog();
    }

    /** How much of a function's code counts. */
    public enum Evidence {
        /** Its comparisons, and the objects without {@code equals} that it gives a large library, other than arrays. */
        LIKELY,
        /** Also any changeable object that it gives such a library, and its writes to arrays and collections. */
        POSSIBLE
    }

    public boolean in(Method function, Class<?> type, Evidence evidence) {
        return byOne.computeIfAbsent(
                List.of(function, type, evidence),
                _ -> ofFunction.computeIfAbsent(function, this::sitesOf).stream()
                        .anyMatch(
                                site -> fits(site, function, type, evidence == Evidence.POSSIBLE && canChange(type))));
    }

    /** The same for any function that can be passed such an object. */
    public boolean inAny(Class<?> type, Evidence evidence) {
        return byAny.computeIfAbsent(
                List.of(type, evidence),
                _ -> catalog.functions().stream()
                        .map(Symbol::of)
                        .flatMap(function -> Arrays.stream(load(Type.getObjectType(function.owner()))
                                        .getDeclaredMethods())
                                .filter(method -> Symbol.of(method).equals(function)))
                        .filter(function -> Signature.argumentTypes(function).stream()
                                .anyMatch(declared -> DeclaredTypes.mayLeadTo(declared, type)))
                        .anyMatch(function -> in(function, type, evidence)));
    }

    /** Equal values that cannot change are one value to the cluster too. */
    private static boolean canChange(Class<?> type) {
        return type.isArray()
                || (!IMMUTABLE.matcher(type.getName()).matches()
                        && (Collection.class.isAssignableFrom(type)
                                || Map.class.isAssignableFrom(type)
                                || Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                                        .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
                                        .anyMatch(field -> (field.getModifiers()
                                                        & (Modifier.STATIC | Modifier.FINAL | Modifier.TRANSIENT))
                                                == 0)));
    }

    private Set<Site> sitesOf(Method function) {
        Reach reach = new Reach(
                catalog, List.of(Objects.requireNonNull(catalog.classes.resolve(Symbol.of(function)))), false);
        return reach.methods.keySet().stream()
                .flatMap(method -> ofMethod.computeIfAbsent(method, _ -> ComparedTypes.in(catalog, method)).stream())
                .collect(Collectors.toSet());
    }

    private boolean fits(Site site, Method function, Class<?> type, boolean anyUse) {
        boolean hasEquals =
                RawObjects.reflect(() -> type.getMethod("equals", Object.class)).getDeclaringClass() != Object.class;
        return !site.operands().isEmpty()
                && site.operands().stream().map(this::load).allMatch(operand -> switch (site.by()) {
                    case IDENTITY -> operand.isAssignableFrom(type);
                    case EQUALS -> !hasEquals && equalsLeadsTo(operand, type, new HashSet<>());
                    case KEY ->
                        !hasEquals
                                && Signature.argumentTypes(function).stream()
                                        .anyMatch(declared -> mayBringAsKey(declared, type, new HashSet<>()));
                    // Libraries take arrays for their content all the time.
                    case LIBRARY ->
                        (anyUse || (!hasEquals && !type.isArray())) && DeclaredTypes.mayLeadTo(operand, type);
                    case WRITE -> anyUse && operand.isAssignableFrom(type);
                });
    }

    /** The keys that a function's own code makes are counted where it makes them. */
    private boolean mayBringAsKey(java.lang.reflect.Type declared, Class<?> type, Set<Object> seen) {
        Predicate<java.lang.reflect.Type> brings = part -> mayBringAsKey(part, type, seen);
        return seen.add(declared)
                && switch (declared) {
                    case ParameterizedType generic
                    when generic.getRawType() instanceof Class<?> raw -> {
                        List<java.lang.reflect.Type> parts = List.of(generic.getActualTypeArguments());
                        int keys = Map.class.isAssignableFrom(raw)
                                ? 1
                                : List.class.isAssignableFrom(raw) ? 0 : parts.size();
                        yield parts.stream().limit(keys).anyMatch(key -> DeclaredTypes.mayLeadTo(key, type))
                                || parts.stream().anyMatch(brings)
                                || (catalog.isOwn(Type.getInternalName(raw)) && brings.test(raw));
                    }
                    case Class<?> array when array.isArray() -> brings.test(array.componentType());
                    case Class<?> own
                    when catalog.isOwn(Type.getInternalName(own)) ->
                        catalog.subtypes(Type.getInternalName(own)).stream()
                                .flatMap(name -> catalog.classes.ancestors(name).stream())
                                .anyMatch(name -> catalog.isOwn(name)
                                        ? Arrays.stream(load(Type.getObjectType(name))
                                                        .getDeclaredFields())
                                                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                                                .map(Field::getGenericType)
                                                .anyMatch(brings)
                                        : name.matches("java/util/(Map|Set)"));
                    default -> DeclaredTypes.mayLeadTo(declared, type);
                };
    }

    /** An {@code equals} that the program has written is read as any other method. */
    private boolean equalsLeadsTo(Class<?> operand, Class<?> type, Set<Class<?>> seen) {
        if (operand.isAssignableFrom(type)) {
            return true;
        }
        if (operand.isArray()) {
            return equalsLeadsTo(operand.componentType(), type, seen);
        }
        if (operand.isRecord()) {
            return seen.add(operand)
                    && Arrays.stream(operand.getRecordComponents())
                            .anyMatch(part -> DeclaredTypes.mayLeadTo(part.getGenericType(), type)
                                    && equalsLeadsTo(part.getType(), type, seen));
        }
        return (operand.isInterface()
                        || Collection.class.isAssignableFrom(operand)
                        || Map.class.isAssignableFrom(operand)
                        || !catalog.isOwn(Type.getInternalName(operand)))
                && operand != Class.class
                && DeclaredTypes.mayLeadTo(operand, type);
    }

    /** It is {@code void} for a type that has no objects here. */
    private Class<?> load(Type type) {
        try {
            return type.getSort() < Type.ARRAY
                    ? void.class
                    : Class.forName(type.getInternalName().replace('/', '.'), false, loader);
        } catch (ClassNotFoundException | LinkageError _) {
            return void.class;
        }
    }
}
