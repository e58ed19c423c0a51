package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.program.ProgramClasses.StaticField;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The constants of one class under the names that {@link ReleasedEncoding} gives them, which must not change. A library's
 * immutable constant is named by its field, and the name of any other also covers its content.
 */
final class ReleasedConstants {
    /** The names of a library's classes and fields whose content depends on what a JVM has done so far. */
    private static final Pattern FILLED_ON_USE = Pattern.compile("(?i)cache|memo|lazy|pool|supplier|intern(?!al)");

    /** @param content its digest when it was named, if it could have changed since */
    private record Constant(Key name, @Nullable Key content) {}

    private static final class Table {
        final IdentityHashMap<Object, Constant> byObject = new IdentityHashMap<>();
        final Map<Key, Object> byName = new HashMap<>();
        final Map<Key, Object> aliases = new HashMap<>();

        /** False if an initializer that is still running has yet to assign a field. */
        boolean complete = true;

        /** Whether any of them stops being a constant if it is changed. */
        boolean changeable;
    }

    private final ReleasedObjectForm form;
    private final Values values;

    /** Made with no lock, since initializers run meanwhile. Threads that race make equal tables. */
    private volatile @Nullable Table table;

    ReleasedConstants(ReleasedObjectForm form, Values values) {
        this.form = form;
        this.values = values;
    }

    @Nullable
    Key nameOf(Object value) {
        IdentityHashMap<Object, Constant> known = table().byObject;
        Constant constant = known.isEmpty() ? null : known.get(value);
        if (constant == null || (constant.content != null && !constant.content.equals(digest(value)))) {
            return null;
        }
        return constant.name;
    }

    /** Whether {@link #nameOf} will always give the same answer for the same object. */
    boolean areSettled() {
        Table known = table;
        return known != null && !known.changeable;
    }

    Object named(Key name) {
        Object constant = table().byName.getOrDefault(name, table().aliases.get(name));
        if (constant == null) {
            throw new Refusal("it holds a " + form.type.getTypeName() + " from a static field, which has another value"
                    + " on this JVM. Pass a copy, or make the field's value the same everywhere");
        }
        return constant;
    }

    private Table table() {
        Table known = table;
        if (known == null) {
            known = find();
            if (known.complete) {
                table = known;
            }
        }
        return known;
    }

    private Table find() {
        Table found = new Table();
        Set<Class<?>> types = new HashSet<>();
        Constants.addSupertypes(form.type, types);
        types.removeIf(Member::isJdk);
        addSingletons(found);
        List<StaticField> candidates = new ArrayList<>(values.program.libraryConstants(types));
        candidates.addAll(sentinels());
        for (StaticField name : candidates) {
            Field field = resolve(name);
            Object held = field == null ? null : read(field, found);
            if (held != null && held.getClass() == form.type) {
                add(found, name, held, form.hasFixedFields() || form.isRemade() ? null : digest(held));
            }
        }
        boolean identity = ReleasedObjectForm.hasIdentity(form.type);
        for (StaticField name : values.visible(values.program.ownConstants())) {
            Field field = resolve(name);
            if (field == null
                    || !(identity
                            ? mayHold(Slot.of(field.getGenericType()), new HashSet<>())
                            : types.contains(field.getType()))) {
                continue;
            }
            for (Object held : within(
                    read(field, found), identity, namesAsElement(Slot.of(field.getGenericType()), new HashSet<>()))) {
                Key content = digest(held);
                if (content != null) {
                    add(found, name, held, content);
                }
            }
        }
        return found;
    }

    /** It is named before any constant that is copied from it, which the order of initializers can leave behind. */
    private void addSingletons(Table found) {
        Constants.singleton(form.type, values.program).ifPresent(field -> {
            Object held = read(field, found);
            Key content = held == null ? null : digest(held);
            if (held != null && content != null) {
                add(found, new StaticField(form.type.getName(), field.getName()), held, content);
            }
        });
    }

    /** A library's marker for an empty or a special place is often a nested class's one object, declared as Object. */
    private List<StaticField> sentinels() {
        Class<?> outer = form.isLibrary() && form.state().isEmpty() ? form.type.getEnclosingClass() : null;
        return outer == null
                ? List.of()
                : Arrays.stream(outer.getDeclaredFields())
                        .filter(field -> field.getType() == Object.class
                                && Modifier.isStatic(field.getModifiers())
                                && Modifier.isFinal(field.getModifiers()))
                        .map(field -> new StaticField(outer.getName(), field.getName()))
                        .sorted(Comparator.comparing(StaticField::name))
                        .toList();
    }

    private void add(Table found, StaticField field, Object held, @Nullable Key content) {
        if (found.byObject.containsKey(held)) {
            // A result that was saved before an earlier field held it too has this name.
            found.aliases.putIfAbsent(nameOf(field, content, 0), held);
        }
        // Objects with the same content in one field are told apart by their order.
        for (int ordinal = 0; !found.byObject.containsKey(held); ordinal++) {
            Key name = nameOf(field, content, ordinal);
            if (found.byName.putIfAbsent(name, held) == null) {
                boolean settled = content == null || Immutability.isFixed(held, values.forms);
                found.changeable |= !settled;
                found.byObject.put(held, new Constant(name, settled ? null : content));
            }
        }
    }

    private static Key nameOf(StaticField field, @Nullable Key content, int ordinal) {
        String text = field.owner() + "." + field.name() + " " + content + " " + ordinal;
        return Key.ofContent(text.getBytes(StandardCharsets.UTF_8));
    }

    /** Null if it cannot be encoded. */
    private @Nullable Key digest(Object value) {
        return SideWalks.tryDigest(values, value);
    }

    private @Nullable Field resolve(StaticField name) {
        try {
            return RawObjects.field(values.forms.load(name.owner()), name.name());
        } catch (LinkageError _) {
            return null; // It needs a class that the program lacks, so no code can have read it.
        }
    }

    private static @Nullable Object read(Field field, Table found) {
        try {
            Object held = RawObjects.get(field, field.getDeclaringClass());
            found.complete &= held != null || !Modifier.isFinal(field.getModifiers());
            return held;
        } catch (LinkageError _) {
            return null; // Its initializer failed, and code that reads the field will be told so.
        }
    }

    /** Goes by declared types, so that no class is initialized for nothing. */
    private boolean mayHold(Slot slot, Set<Class<?>> seen) {
        Class<?> declared = slot.type;
        if (declared.isAssignableFrom(form.type)
                || isItsContainer(slot)
                || slot.arguments().stream().anyMatch(argument -> mayHold(argument, seen))) {
            return true;
        }
        if (declared.isArray()) {
            return mayHold(Slot.of(declared.componentType()), seen);
        }
        return isOwn(declared)
                && seen.add(declared)
                && (declared.isInterface()
                        || Modifier.isAbstract(declared.getModifiers())
                        || mayHold(Slot.of(declared.getGenericSuperclass()), seen, declared));
    }

    private boolean mayHold(Slot superclass, Set<Class<?>> seen, Class<?> owner) {
        return (isOwn(superclass.type) && mayHold(superclass, seen))
                || Member.declaredBy(owner).stream().anyMatch(field -> mayHold(Slot.of(field.getGenericType()), seen));
    }

    /**
     * Whether a declaration gives this class as a type argument, as {@code Graph<String, Edge>} does, or {@link
     * #isItsContainer may hold it anyway}. Only then are a library's objects searched, since the rest of what they hold is their own business and may differ between JVMs.
     */
    private boolean namesAsElement(Slot slot, Set<Class<?>> seen) {
        return isItsContainer(slot)
                || (slot.type.isArray() && namesAsElement(Slot.of(slot.type.componentType()), seen))
                || (isOwn(slot.type)
                        && slot.type.getSuperclass() != null
                        && !slot.type.isEnum()
                        && namesAsElement(Slot.of(slot.type.getGenericSuperclass()), seen))
                || slot.arguments().stream()
                        .anyMatch(
                                argument -> (!Member.isJdk(argument.type) && argument.type.isAssignableFrom(form.type))
                                        || namesAsElement(argument, seen))
                || (isOwn(slot.type)
                        && seen.add(slot.type)
                        && Member.declaredBy(slot.type).stream()
                                .anyMatch(field -> namesAsElement(Slot.of(field.getGenericType()), seen)));
    }

    /** A library's object may hold any class of that library, as a document holds its elements. */
    private boolean isItsContainer(Slot slot) {
        return form.isLibrary()
                && values.program.isLibrary(slot.type)
                && publisherOf(slot.type).equals(publisherOf(form.type));
    }

    private static List<String> publisherOf(Class<?> type) {
        return Arrays.stream(type.getPackageName().split("\\.", -1)).limit(2).toList();
    }

    private boolean isOwn(Class<?> type) {
        return !Member.isJdk(type) && !values.program.isLibrary(type);
    }

    /** The objects of this class that a value is, or if {@code deeply}, that it holds. */
    private List<Object> within(@Nullable Object root, boolean deeply, boolean inLibraries) {
        List<Object> found = new ArrayList<>();
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<Object> open = new ArrayDeque<>(root == null ? List.of() : List.of(root));
        while (!open.isEmpty()) {
            Object next = open.remove();
            if (seen.add(next)) {
                if (next.getClass() == form.type) {
                    found.add(next);
                }
                if (deeply) {
                    Arrays.stream(partsOf(next, inLibraries))
                            .filter(Objects::nonNull)
                            .forEach(open::add);
                }
            }
        }
        return found;
    }

    private @Nullable Object[] partsOf(Object value, boolean inLibraries) {
        try {
            if (value instanceof Enum && isOwn(value.getClass())) {
                return Member.declaredBy(((Enum<?>) value).getDeclaringClass()).stream()
                        .map(field -> RawObjects.get(field, value))
                        .toArray();
            }
            Form holder = values.forms.bind(value.getClass()).form();
            if (!(holder instanceof ReleasedObjectForm object && object.isLibrary())) {
                return holder.parts(value);
            }
            return Stream.<@Nullable Object>concat(
                            object.state().stream()
                                    .filter(member -> inLibraries
                                            && !FILLED_ON_USE
                                                    .matcher(object.type.getName() + "." + member.field.getName())
                                                    .find())
                                    .map(member -> member.get(value)),
                            object.inherited(value).filter(_ -> inLibraries))
                    .toArray();
        } catch (Refusal | LinkageError _) {
            return new Object[0];
        }
    }
}
