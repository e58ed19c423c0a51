package dev.knotwork.values.form;

import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.fields.FieldUse;
import dev.knotwork.values.fields.ScratchFields;
import dev.knotwork.values.program.ProgramClasses;
import java.io.Externalizable;
import java.io.Serializable;
import java.lang.constant.ConstantDesc;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The layout of {@link ReleasedEncoding}, which must not change. It sorts the fields of a class into its state, which is copied and is in the key, and its caches, which are neither.
 *
 * <p>Taking state for a cache would let two values share a key, so a field is state unless one of these holds:
 *
 * <ul>
 *   <li>It is marked {@code @Cache}, or Error Prone's {@code @LazyInit}, or the program lists it as a cache.
 *   <li>Only a lazy getter uses it, and what it holds is what that getter would compute again ({@link LazyField}).
 *   <li>It is a transient field of a library's class, which has a way to get it back: the class fills it on demand, or
 *       in {@code readObject}, or makes a new object in {@code readResolve}. That is trust in the library's own
 *       serialization.
 *   <li>It is a library's, is filled on demand from the object's own state, and holds only numbers that stay as they are.
 *   <li>It is a library's transient view of the object itself, such as a map's key set.
 * </ul>
 *
 * <p>The last three are trust and not proof, so the program's own classes get none of them.
 */
final class ReleasedLayout {
    /** A field that is not copied, and what a copy starts with in its place. */
    record Blank(Member member, @Nullable Object literal) {}

    final List<Member> state = new ArrayList<>();
    final List<LazyField> lazy = new ArrayList<>();
    final List<Blank> blanks = new ArrayList<>();

    /** Caches that a constructor makes. A copy has an empty one of the same class. */
    final List<Member> emptied = new ArrayList<>();

    /** The members of a library's state that are {@link ScratchFields}, each with the names of its getters. */
    final Map<Member, Set<String>> scratch = new HashMap<>();

    /** A library's thread-locals. A copy has new ones, as it is used on other threads anyway. */
    final List<Member> threadLocals = new ArrayList<>();

    /** The {@code readObject} methods that bring transient fields back, from the top of the hierarchy down. */
    final List<Method> restorers = new ArrayList<>();

    final @Nullable Method resolver;
    final boolean library;
    final @Nullable CollectionBase base;

    /** Whether no field of its state is assigned after construction. */
    boolean fixed;

    /** Whether its state may include a hash code that a constructor took. */
    boolean storesHash;

    private final ProgramClasses program;

    /** Whether the class serializes itself by hand, so that a transient field may well be state. */
    private final boolean writesItself;

    /** Whether this is the layout of what another's field holds, which stops the search from going round in circles. */
    private final boolean nested;

    ReleasedLayout(Class<?> type, ProgramClasses program) {
        this(type, program, false);
    }

    private ReleasedLayout(Class<?> type, ProgramClasses program, boolean nested) {
        this.program = program;
        this.nested = nested;
        writesItself = Externalizable.class.isAssignableFrom(type)
                || SerialHooks.inherited(type, "writeReplace") != null
                || FieldLayout.hierarchy(type).stream().anyMatch(owner -> SerialHooks.writer(owner) != null);
        library = program.isLibrary(type);
        base = FieldLayout.baseOf(type, library);
        fixed = base == null;
        resolver = SerialHooks.inherited(type, "readResolve");
        for (Class<?> owner : FieldLayout.hierarchy(type)) {
            List<Field> fields = Member.declaredBy(owner);
            if (!fields.isEmpty()) {
                add(owner, fields, program.isLibrary(owner));
            }
        }
    }

    private void add(Class<?> owner, List<Field> fields, boolean trusted) {
        FieldUse use = new FieldUse(owner);
        Method restorer = SerialHooks.reader(owner);
        for (Field field : fields) {
            Member member = new Member(field, program.fieldAccess());
            boolean droppable = trusted && !writesItself && Modifier.isTransient(field.getModifiers());
            Optional<String> getter = use.lazyGetter(field);
            if ((use.isMarkedAsCache(field) || program.isListedAsCache(member.toString()))
                    && addCache(member, use.initialValue(field))) {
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
            if (trusted && field.getType() == ThreadLocal.class) {
                threadLocals.add(member);
            } else if (getter.isPresent()) {
                lazy.add(new LazyField(member, getter.get(), trusted));
            } else if (trusted && isLibraryCache(field, use, droppable)) {
                addCache(member, use.initialValue(field));
            } else {
                state.add(member);
                if (trusted && !nested) {
                    ScratchFields.gettersOf(field, use).ifPresent(getters -> scratch.put(member, getters));
                }
                fixed &= use.isFixed(field);
                storesHash |= field.getType() == int.class && use.hashesInConstructor();
            }
        }
    }

    private boolean isLibraryCache(Field field, FieldUse use, boolean droppable) {
        Class<?> type = field.getType();
        if (Executor.class.isAssignableFrom(type)) {
            return use.isDerived(field);
        }
        if (type == WeakReference.class || type == SoftReference.class) {
            return use.initialValue(field).isPresent(); // It may be empty at any time, so its class can do without it.
        }
        if (!use.isFilledOnDemand(field)) {
            return false;
        }
        if (Modifier.isTransient(field.getModifiers()) && use.holdsViewOfOwner(field)) {
            return true;
        }
        if (droppable && (!type.isPrimitive() || Serializable.class.isAssignableFrom(field.getDeclaringClass()))) {
            return use.initialValue(field).isPresent();
        }
        return !type.isPrimitive() && use.isDerived(field) && (type.isArray() || holdsOnlyNumbers(type));
    }

    private boolean holdsOnlyNumbers(Class<?> type) {
        if (nested || !program.isLibrary(type) || Modifier.isAbstract(type.getModifiers()) || type.isEnum()) {
            return false;
        }
        try {
            ReleasedLayout held = new ReleasedLayout(type, program, true);
            return held.fixed
                    && held.state.stream()
                            .map(member -> member.field.getType())
                            .map(each -> each.isArray() ? each.componentType() : each)
                            .allMatch(each -> each.isPrimitive() || Forms.isLeaf(each));
        } catch (Refusal _) {
            return false;
        }
    }

    /** Returns false if there is no telling what the cache holds when it is empty, so that it has to be copied. */
    private boolean addCache(Member member, Optional<ConstantDesc> initial) {
        Class<?> type = member.field.getType();
        if (initial.isPresent()) {
            blanks.add(new Blank(member, FieldLayout.literal(initial.get(), member)));
        } else if (FieldLayout.isContainer(type)) {
            emptied.add(member);
        } else {
            return false;
        }
        return true;
    }
}
