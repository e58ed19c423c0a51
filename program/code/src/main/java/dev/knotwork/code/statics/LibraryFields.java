package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Facts;
import dev.knotwork.values.fields.FieldUse;
import dev.knotwork.values.fields.ScratchFields;
import java.lang.classfile.MethodModel;
import java.lang.ref.Reference;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the private fields of a library's object that belong in a {@link Fingerprint}. They cannot all count, because
 * caches differ between any two processes. Two kinds are taken for state: those that its {@code equals} compares or
 * its {@code with} methods copy, and those used by a method that the authors call for its effect, which is one that
 * returns nothing or the object itself. A method that is named as a change, such as {@code setEdgeWeight}, often leaves
 * the work to other objects, so the fields that {@link DelegatedChanges} finds count too.
 *
 * <p>That is a guess at what is state, and is enough for an object that the caller's own code never gets at. For any
 * other the burden is reversed: {@link #mayBeState every field counts} unless it shows that it is a cache.
 */
final class LibraryFields {
    private static final Pattern CACHE = Pattern.compile("(?i)cache|hash|memo|lazy|pool|recycler");
    private static final Pattern COMMAND = Pattern.compile("(set|put|add|remove|increment|next|getAnd)([A-Z].*)?");

    /** An initializer gives these another value in each process. A function that steps a generator is refused anyway. */
    private static final Pattern DRAWN = Pattern.compile("(?i)_?(id|uu?id|seed|created\\w*|timestamp)");

    private static final Pattern GENERATOR = Pattern.compile("Random|Rng|RNG");

    private record Used(Set<String> asValue, Set<String> byCommands) {}

    private final Catalog catalog;

    /** The methods that the authors' code calls on objects. */
    private final Set<Symbol> called;

    private final DelegatedChanges delegated;
    private final Map<Class<?>, Set<String>> filled = new ConcurrentHashMap<>();
    private final Map<Class<?>, FieldUse> uses = new ConcurrentHashMap<>();
    final CallerEffects effects;
    private final Map<Class<?>, Used> used = new ConcurrentHashMap<>();

    LibraryFields(Catalog catalog) {
        this.catalog = catalog;
        called = catalog.authored.stream()
                .flatMap(type -> catalog.classes.methods(type).stream())
                .flatMap(method -> catalog.facts(method).virtual.stream())
                .collect(Collectors.toSet());
        LibraryCalls library = new LibraryCalls(catalog);
        delegated = new DelegatedChanges(catalog, library);
        effects = new CallerEffects(catalog, library);
    }

    /** @param type the class of the object, which declares or inherits the field */
    boolean isState(Class<?> type, Field field) {
        boolean isNumber = field.getType().isPrimitive();
        if (CACHE.matcher(field.getName()).find() || (!isNumber && Modifier.isTransient(field.getModifiers()))) {
            return false;
        }
        Used fields = used.computeIfAbsent(type, this::find);
        return fields.byCommands.contains(field.getName())
                || delegated.uses(field)
                || (fields.asValue.contains(field.getName()) && (isNumber || Modifier.isFinal(field.getModifiers())));
    }

    /**
     * False only for a field that is named or typed as a cache, or that is filled on demand or built for many threads
     * and lies on the way of none of the caller's commands. The write barrier trusts a library with the same kinds.
     */
    boolean mayBeState(Field field) {
        Class<?> type = field.getType();
        if (LibraryCalls.isNamedAsCache(field.getName())
                || LibraryCalls.isNamedAsCache(type.getName())
                || (type.isPrimitive() && CACHE.matcher(field.getName()).find())
                || DRAWN.matcher(field.getName()).matches()
                || GENERATOR.matcher(type.getSimpleName()).find()
                || isNeverRead(field)
                || type == ThreadLocal.class
                || Reference.class.isAssignableFrom(type)) {
            return false;
        }
        return effects.uses(field)
                || !(Modifier.isVolatile(field.getModifiers())
                        || ConcurrentMap.class.isAssignableFrom(type)
                        || type == AtomicReference.class
                        || filled.computeIfAbsent(field.getDeclaringClass(), this::filledOnDemand)
                                .contains(field.getName()));
    }

    private boolean isNeverRead(Field field) {
        Class<?> owner = field.getDeclaringClass();
        return Modifier.isPrivate(field.getModifiers())
                && !Modifier.isFinal(field.getModifiers())
                && catalog.classes.isBundled(owner.getName().replace('.', '/'))
                && ScratchFields.gettersOf(field, uses.computeIfAbsent(owner, FieldUse::new))
                        .filter(Set::isEmpty)
                        .isPresent();
    }

    private Set<String> filledOnDemand(Class<?> type) {
        String name = type.getName().replace('.', '/');
        return !catalog.classes.isBundled(name)
                ? Set.of()
                : catalog.classes.methods(name).stream()
                        .flatMap(method -> LazyFills.filledBy(method).stream())
                        .collect(Collectors.toSet());
    }

    private Used find(Class<?> type) {
        String name = type.getName().replace('.', '/');
        if (!catalog.classes.isBundled(name)) {
            return new Used(Set.of(), Set.of());
        }
        Set<String> owners = catalog.classes.ancestors(name);
        List<MethodModel> methods = owners.stream()
                .filter(catalog.classes::isBundled)
                .flatMap(owner -> catalog.classes.methods(owner).stream())
                .toList();
        Set<String> asked = called.stream()
                .filter(call -> owners.contains(call.owner()))
                .map(LibraryFields::signature)
                .collect(Collectors.toSet());
        return new Used(
                fieldsUsed(owners, methods, LibraryFields::definesValue),
                fieldsUsed(owners, methods, method -> asked.contains(signature(method)) && isCommand(method)));
    }

    /** A setting is often kept in an object that has no {@code equals}, and that a {@code with} method replaces. */
    private static boolean definesValue(Symbol method) {
        return method.name().equals("equals") || (method.name().startsWith("with") && returnsOwnClass(method));
    }

    private static boolean returnsOwnClass(Symbol method) {
        return method.descriptor().endsWith(")L" + method.owner() + ";");
    }

    private static boolean isCommand(Symbol method) {
        return method.descriptor().endsWith(")V")
                || returnsOwnClass(method)
                || COMMAND.matcher(method.name()).matches();
    }

    /** The fields that some methods use, themselves or through the object's other methods. */
    private Set<String> fieldsUsed(Set<String> owners, List<MethodModel> methods, Predicate<Symbol> isEntry) {
        Map<String, List<MethodModel>> bySignature =
                methods.stream().collect(Collectors.groupingBy(method -> signature(Symbol.of(method))));
        ArrayDeque<Symbol> open = new ArrayDeque<>(
                methods.stream().map(Symbol::of).filter(isEntry).toList());
        Set<String> seen = new HashSet<>();
        Set<String> found = new HashSet<>();
        while (!open.isEmpty()) {
            Symbol next = open.remove();
            if (owners.contains(next.owner()) && !next.name().equals("<init>") && seen.add(signature(next))) {
                for (MethodModel method : bySignature.getOrDefault(signature(next), List.of())) {
                    Facts facts = catalog.facts(method);
                    facts.fields.stream()
                            .filter(field -> owners.contains(field.owner()))
                            .forEach(field -> found.add(field.name()));
                    Stream.concat(facts.direct.stream(), facts.virtual.stream()).forEach(open::add);
                }
            }
        }
        return found;
    }

    private static String signature(Symbol method) {
        return method.name() + method.descriptor();
    }
}
