package dev.knotwork.code;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.ComparedTypes;
import dev.knotwork.code.reach.ComparedTypes.Site;
import dev.knotwork.code.reach.DeclaredTypes;
import dev.knotwork.code.reach.Reach;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.RawObjects;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.objectweb.asm.Type;

/** Says whether a function's code may tell an object of some class from its copy. Any thread may use it. */
public final class Comparisons {
    private final ClassLoader loader;
    private final Catalog catalog;
    private final Map<Symbol, Set<Site>> ofMethod = new ConcurrentHashMap<>();
    private final Map<Method, Set<Site>> ofFunction = new ConcurrentHashMap<>();
    private final Map<List<Object>, Boolean> byOne = new ConcurrentHashMap<>();
    private final Map<Class<?>, Boolean> byAny = new ConcurrentHashMap<>();

    public Comparisons(Program program) {
        loader = program.loader();
        catalog = program.programLoader().bundle().catalog();
    }

    public boolean in(Method function, Class<?> type) {
        return byOne.computeIfAbsent(
                List.of(function, type),
                _ -> ofFunction.computeIfAbsent(function, this::sitesOf).stream()
                        .anyMatch(site -> fits(site, type)));
    }

    /** The same for any function that can be passed such an object. */
    public boolean inAny(Class<?> type) {
        return byAny.computeIfAbsent(
                type,
                _ -> catalog.functions().stream()
                        .map(Symbol::of)
                        .flatMap(function -> Arrays.stream(load(Type.getObjectType(function.owner()))
                                        .getDeclaredMethods())
                                .filter(method -> Symbol.of(method).equals(function)))
                        .filter(function -> Signature.argumentTypes(function).stream()
                                .anyMatch(declared -> DeclaredTypes.mayLeadTo(declared, type)))
                        .anyMatch(function -> in(function, type)));
    }

    private Set<Site> sitesOf(Method function) {
        Reach reach = new Reach(
                catalog, List.of(Objects.requireNonNull(catalog.classes.resolve(Symbol.of(function)))), false);
        return reach.methods.keySet().stream()
                .flatMap(method -> ofMethod.computeIfAbsent(method, _ -> ComparedTypes.in(catalog, method)).stream())
                .collect(Collectors.toSet());
    }

    private boolean fits(Site site, Class<?> type) {
        boolean hasEquals =
                RawObjects.reflect(() -> type.getMethod("equals", Object.class)).getDeclaringClass() != Object.class;
        return !site.operands().isEmpty()
                && site.operands().stream().map(this::load).allMatch(operand -> switch (site.by()) {
                    case IDENTITY -> operand.isAssignableFrom(type);
                    case EQUALS -> !hasEquals && equalsLeadsTo(operand, type, new HashSet<>());
                    // Libraries take arrays for their content all the time.
                    case LIBRARY -> !hasEquals && !type.isArray() && DeclaredTypes.mayLeadTo(operand, type);
                });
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
