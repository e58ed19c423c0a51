package dev.knotwork.values.form;

import dev.knotwork.values.fields.FieldUse;
import java.io.Serializable;
import java.lang.constant.ConstantDesc;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the fields of a class into its state, which is copied and is in the key, and its caches, which are neither.
 *
 * <p>Taking state for a cache would let two values share a key, so a field is state unless one of these holds:
 *
 * <ul>
 *   <li>It is marked {@code @Cache}, or Error Prone's {@code @LazyInit}.
 *   <li>Only a lazy getter uses it, and what it holds is what that getter would compute again ({@link LazyField}).
 *   <li>It is a transient field of a library's class, which has a way to get it back: the class fills it on demand, or
 *       in {@code readObject}, or makes a new object in {@code readResolve}. That is trust in the library's own
 *       serialization, so the program's classes get none of it.
 * </ul>
 */
final class Layout {
    /** A field that is not copied, and what a copy starts with in its place. */
    record Blank(Member member, @Nullable Object literal) {}

    final List<Member> state = new ArrayList<>();
    final List<LazyField> lazy = new ArrayList<>();
    final List<Blank> blanks = new ArrayList<>();

    /** Caches that a constructor makes. A copy has an empty one of the same class. */
    final List<Member> emptied = new ArrayList<>();

    /** The {@code readObject} methods that bring transient fields back, from the top of the hierarchy down. */
    final List<Method> restorers = new ArrayList<>();

    final @Nullable Method resolver;
    final boolean library;

    /** Whether no field of its state is assigned after construction. */
    boolean fixed = true;

    /** Whether its state may include a hash code that a constructor took. */
    boolean storesHash;

    Layout(Class<?> type, ProgramClasses program) {
        library = program.isLibrary(type);
        resolver = SerialHooks.inherited(type, "readResolve");
        for (Class<?> owner : hierarchy(type)) {
            List<Field> fields = Member.declaredBy(owner);
            if (!fields.isEmpty()) {
                add(owner, fields, program.isLibrary(owner));
            }
        }
    }

    /** The class and its superclasses outside the JDK, from the top down. The JDK's may hold no state. */
    static List<Class<?>> hierarchy(Class<?> type) {
        List<Class<?>> owners = new ArrayList<>();
        for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
            if (!Member.isJdk(owner)) {
                owners.addFirst(owner);
            } else if (owner != AbstractList.class
                    && owner != AbstractMap.class
                    && !Member.declaredBy(owner).isEmpty()) {
                throw Substitutes.refuse(type);
            }
        }
        return owners;
    }

    private void add(Class<?> owner, List<Field> fields, boolean trusted) {
        FieldUse use = new FieldUse(owner);
        // With a writeObject, a transient field may be state that the class writes by hand.
        boolean dropsTransients = trusted && SerialHooks.writer(owner) == null;
        Method restorer = SerialHooks.reader(owner);
        for (Field field : fields) {
            Member member = new Member(field);
            boolean droppable = dropsTransients && Modifier.isTransient(field.getModifiers());
            Optional<String> getter = use.lazyGetter(field);
            if (use.isMarkedAsCache(field) && addCache(member, use.initialValue(field))) {
                continue;
            }
            if (droppable && restorer != null && use.isRestoredOnReading(field)) {
                if (!restorers.contains(restorer)) {
                    restorers.add(restorer);
                }
                continue;
            }
            if (droppable && resolver != null && restorer == null) {
                continue;
            }
            if (getter.isPresent()) {
                lazy.add(new LazyField(member, getter.get(), trusted));
            } else if (!(droppable && Serializable.class.isAssignableFrom(owner) && use.isFilledOnDemand(field))) {
                state.add(member);
                fixed &= use.isFixed(field);
                storesHash |= field.getType() == int.class && use.hashesInConstructor();
            }
        }
    }

    /** Returns false if there is no telling what the cache holds when it is empty, so that it has to be copied. */
    private boolean addCache(Member member, Optional<ConstantDesc> initial) {
        Class<?> type = member.field.getType();
        if (initial.isPresent()) {
            blanks.add(new Blank(member, literal(initial.get(), member)));
        } else if (Map.class.isAssignableFrom(type)
                || Collection.class.isAssignableFrom(type)
                || type == AtomicReference.class) {
            emptied.add(member);
        } else {
            return false;
        }
        return true;
    }

    private static @Nullable Object literal(ConstantDesc constant, Member member) {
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
