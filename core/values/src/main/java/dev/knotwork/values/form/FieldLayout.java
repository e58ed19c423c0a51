package dev.knotwork.values.form;

import dev.knotwork.values.fields.FieldFacts;
import dev.knotwork.values.fields.ScratchFields;
import dev.knotwork.values.program.ProgramClasses;
import dev.knotwork.values.raw.RawObjects;
import java.lang.constant.ConstantDesc;
import java.lang.ref.Reference;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields of an ordinary class, and what is written for each.
 *
 * <p>Every field has a place in the encoding, and the places follow from the declarations alone. What the class's code
 * does with a field decides only whether an empty value is written there, so no edit to that code changes how an
 * encoding is read.
 */
public final class FieldLayout {
    enum Role {
        STATE,
        /** State whose changes are listed as harmless. */
        NOTE,
        /** A declared cache, which is written as its initial literal. */
        BLANK,
        /** A declared cache that a constructor makes, which is written as an empty one of the same class. */
        EMPTIED,
        /** A declared cache that only its own serialization can empty. */
        SERIAL,
        /** See {@link LazyField}. */
        LAZY,
        /** A library's field that one method fills on demand, and that other code uses too. It is always copied. */
        FILLED,
        /** A library's field for a view of the object, which is left out if the view proves to have no state of its own. */
        VIEW,
        /** A transient field that {@link Remaking} brings back. */
        DERIVED,
        /** A library's thread-local, of which a copy has a new one. */
        THREAD_LOCAL
    }

    record Entry(
            Member member,
            Role role,
            @Nullable Object empty,
            @Nullable LazyField lazy) {}

    /** Numbers and strings come first, so that an object in a cycle has them by the time that a table hashes it. */
    final List<Entry> entries = new ArrayList<>();

    public final List<Member> state;

    /** The members of a library's state that are {@link ScratchFields}, each with the names of its getters. */
    final Map<Member, Set<String>> scratch = new HashMap<>();

    /** The static fields that a library's class, or a class nested with it, reads. */
    final List<ProgramClasses.StaticField> staticsRead = new ArrayList<>();

    final boolean library;
    final @Nullable CollectionBase base;

    /** Whether every field of its state is final. */
    final boolean fixed;

    private final ProgramClasses program;
    private final boolean remade;

    public FieldLayout(Class<?> type, ProgramClasses program) {
        this.program = program;
        library = program.isLibrary(type);
        Class<?> inherited = library ? Member.nearestInJdk(type) : Object.class;
        boolean isEntry =
                inherited == AbstractMap.SimpleImmutableEntry.class || inherited == AbstractMap.SimpleEntry.class;
        base = isEntry ? null : baseOf(type, library);
        if (isEntry) {
            Member.declaredBy(inherited)
                    .forEach(field ->
                            entries.add(new Entry(new Member(field, program.fieldAccess()), Role.STATE, null, null)));
        }
        remade = library && Remaking.derivesTransients(type);
        for (Class<?> owner : hierarchy(type)) {
            List<Field> fields = Member.declaredBy(owner);
            if (!fields.isEmpty()) {
                FieldFacts facts = new FieldFacts(owner, fields, program.findings());
                boolean inLibrary = program.isLibrary(owner);
                fields.forEach(field ->
                        entries.add(entryOf(new Member(field, program.fieldAccess()), facts.of(field), inLibrary)));
                if (inLibrary) {
                    facts.staticsRead((holder, name) -> staticsRead.add(new ProgramClasses.StaticField(holder, name)));
                }
            }
        }
        entries.sort(Comparator.comparing(entry -> !isSimple(entry.member.field.getType())));
        state = entries.stream()
                .filter(entry -> entry.role == Role.STATE
                        || entry.role == Role.FILLED
                        || entry.role == Role.NOTE
                        || entry.role == Role.SERIAL)
                .map(Entry::member)
                .toList();
        fixed = base == null && state.stream().allMatch(member -> Modifier.isFinal(member.field.getModifiers()));
    }

    List<LazyField> lazyFields() {
        return fieldsOf(Role.LAZY);
    }

    boolean isLazy(String field) {
        return entries.stream()
                .anyMatch(entry ->
                        entry.role != Role.STATE && entry.member.toString().equals(field));
    }

    List<LazyField> fieldsOf(Role role) {
        return entries.stream()
                .filter(entry -> entry.role == role)
                .map(entry -> Objects.requireNonNull(entry.lazy))
                .toList();
    }

    private static boolean isSimple(Class<?> type) {
        return type.isPrimitive() || Forms.isLeaf(type);
    }

    /** The class and its superclasses outside the JDK, from the top down. */
    public static List<Class<?>> hierarchy(Class<?> type) {
        return Stream.<Class<?>>iterate(type, owner -> owner != null && !Member.isJdk(owner), Class::getSuperclass)
                .toList()
                .reversed();
    }

    /** Refuses a class that inherits any other state from the JDK. */
    static @Nullable CollectionBase baseOf(Class<?> type, boolean library) {
        CollectionBase base = library ? CollectionBase.of(type) : null;
        if (base == null
                && Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                        .filter(owner ->
                                Member.isJdk(owner) && owner != AbstractList.class && owner != AbstractMap.class)
                        .anyMatch(owner -> !Member.declaredBy(owner).isEmpty())) {
            throw Substitutes.refuse(type);
        }
        return base;
    }

    private Entry entryOf(Member member, FieldFacts.Of use, boolean inLibrary) {
        Field field = member.field;
        Class<?> type = field.getType();
        boolean isTransient = Modifier.isTransient(field.getModifiers());
        boolean declared = use.isMarkedAsCache() || program.isListedAsCache(member.toString());
        boolean harmless = inLibrary && program.isHarmless(member.toString());
        if (inLibrary && type == ThreadLocal.class) {
            return new Entry(member, remade && isTransient ? Role.DERIVED : Role.THREAD_LOCAL, null, null);
        }
        if ((inLibrary && program.isRefilled(member.toString()))
                || (harmless && Executor.class.isAssignableFrom(type))) {
            return new Entry(member, Role.BLANK, member.zero(), null);
        }
        if (declared || (harmless && isTransient && isContainer(type))) {
            Optional<ConstantDesc> initial = use.initialValue();
            return initial.isPresent()
                    ? new Entry(member, Role.BLANK, literal(initial.get(), member), null)
                    : new Entry(member, isContainer(type) ? Role.EMPTIED : Role.SERIAL, null, null);
        }
        if (remade && isTransient) {
            return new Entry(member, Role.DERIVED, member.zero(), null);
        }
        if (harmless) {
            return new Entry(member, Role.NOTE, member.zero(), null);
        }
        Optional<String> getter = use.lazyGetter();
        if (getter.isPresent()) {
            return new Entry(member, Role.LAZY, member.zero(), new LazyField(member, getter.get(), false));
        }
        if (inLibrary && !type.isPrimitive() && use.isFilledOnDemand()) {
            if (Reference.class.isAssignableFrom(type) && use.initialValue().isPresent()) {
                return new Entry(member, Role.BLANK, null, null); // The collector may empty it at any time.
            }
            if (use.makesOneView() && !Forms.isLeaf(type)) {
                return new Entry(member, Role.VIEW, null, null);
            }
            Optional<String> filler = use.filler();
            if (filler.isPresent()) {
                return new Entry(member, Role.FILLED, null, new LazyField(member, filler.get(), false));
            }
        }
        if (inLibrary) {
            use.scratchGetters().ifPresent(getters -> scratch.put(member, getters));
        }
        return new Entry(member, Role.STATE, member.zero(), null);
    }

    static boolean isContainer(Class<?> type) {
        return Map.class.isAssignableFrom(type)
                || Collection.class.isAssignableFrom(type)
                || type == AtomicReference.class;
    }

    static @Nullable Object literal(ConstantDesc constant, Member member) {
        Class<?> type = member.field.getType();
        return switch (constant) {
            case Integer number when number == 0 -> member.zero();
            case Integer _ when type == boolean.class -> true;
            case Integer number when type == byte.class -> number.byteValue();
            case Integer number when type == short.class -> number.shortValue();
            case Integer number when type == char.class -> (char) number.intValue();
            case Number number -> number;
            case String text -> text;
            default -> null;
        };
    }

    /** Like {@link #emptyLike}, which the released encoding uses, but it also empties the JDK's sorted collections. */
    static @Nullable Object emptied(@Nullable Object cache) {
        if (cache == null || !Member.isJdk(cache.getClass())) {
            return cache;
        }
        return switch (cache) {
            case TreeMap<?, ?> map -> new TreeMap<>(map.comparator());
            case TreeSet<?> set -> new TreeSet<>(set.comparator());
            case ConcurrentSkipListMap<?, ?> map -> new ConcurrentSkipListMap<>(map.comparator());
            case ConcurrentSkipListSet<?> set -> new ConcurrentSkipListSet<>(set.comparator());
            default -> emptyLike(cache);
        };
    }

    /** A new, empty cache like this one, or the same one if only its owner knows how to make another. */
    static @Nullable Object emptyLike(@Nullable Object cache) {
        return switch (cache) {
            case null -> null;
            case SortedMap<?, ?> _, SortedSet<?> _ -> cache;
            default -> {
                for (Constructor<?> constructor : cache.getClass().getConstructors()) {
                    if (constructor.getParameterCount() == 0 && Member.isJdk(cache.getClass())) {
                        yield RawObjects.reflect(constructor::newInstance);
                    }
                }
                yield cache;
            }
        };
    }
}
