package dev.knotwork.values.form;

import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.fields.HashFacts;
import dev.knotwork.values.program.ProgramClasses;
import dev.knotwork.values.raw.RawObjects;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Currency;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the hash codes which an object has stored, or by which it has placed things, are those of its copy's parts.
 *
 * <p>The sender measures the original, and the receiver measures the copy. A table is asked how many of the objects in it
 * it can find. Of any other object, the measure is the hash codes of its parts.
 */
public final class StoredHashes {
    private static final ClassValue<Boolean> HASHES_BY_IDENTITY = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            Class<?> owner =
                    RawObjects.reflect(() -> type.getMethod("hashCode")).getDeclaringClass();
            return owner == Object.class || owner == Enum.class;
        }
    };

    private final Form form;
    private final Forms forms;
    private final HashFacts use;
    private final List<Method> lookups;
    private final boolean kept;

    /** The types whose hash codes other classes give it. They are in no encoding, since saved keys were made without them. */
    private final List<Class<?>> given;

    /** @param state the fields that are always copied */
    StoredHashes(Form form, List<Field> state, Forms forms) {
        this.form = form;
        this.forms = forms;
        ProgramClasses program = forms.values().program;
        use = new HashFacts(form.type, mayBeGivenHash(state), () -> program.usersOf(form.type), program.findings());
        lookups = use.lookups().stream()
                .flatMap(name -> Arrays.stream(form.type.getMethods())
                        .filter(method -> method.getName().equals(name)
                                && Arrays.equals(method.getParameterTypes(), new Class<?>[] {Object.class})))
                .filter(Method::trySetAccessible)
                .toList();
        kept = !lookups.isEmpty() || use.keepsElsewhere() || state.stream().anyMatch(use::isKeptIn);
        given = use.hashedByOutsiders().stream()
                .filter(type -> !kept && !type.descriptorString().matches("\\[*."))
                .<Class<?>>map(this::typeOfHashed)
                .toList();
    }

    /** A container's hash code is made from those of whatever it holds. */
    private Class<?> typeOfHashed(ClassDesc declared) {
        if (declared.isArray()) {
            return typeOfHashed(declared.componentType());
        }
        String name = declared.descriptorString().replace('/', '.');
        try {
            Class<?> type = Class.forName(name.substring(1, name.length() - 1), false, form.type.getClassLoader());
            return Iterable.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type) ? Object.class : type;
        } catch (ClassNotFoundException | LinkageError _) {
            return Object.class;
        }
    }

    /** Whether other classes' code gives its objects a number that is made from hash codes. */
    boolean areGiven() {
        return !given.isEmpty();
    }

    /** Refuses such an object if it has a part that the code may have hashed, and whose copy would hash otherwise. */
    void checkGiven(Encoder out, Object value) {
        if (!areGiven() || !out.isExact() || !out.namesConstants()) {
            return;
        }
        for (Object part : within(value)) {
            if (given.stream().anyMatch(type -> type.isInstance(part)) && copyHashesOtherwise(part, forms)) {
                throw refuseOtherHashes();
            }
        }
    }

    public static boolean copyHashesOtherwise(Object part, Forms forms) {
        Values values = forms.values();
        if (HASHES_BY_IDENTITY.get(part.getClass())) {
            return !(part instanceof Enum && values.woven);
        }
        if (Forms.isLeaf(part.getClass()) || !leadsToIdentityHash(part, forms)) {
            return false;
        }
        if (!values.woven
                && forms.bind(part.getClass()).form() instanceof RecordForm record
                && Arrays.stream(record.parts(part)).anyMatch(Enum.class::isInstance)) {
            return true; // A copy in this JVM would have the same enums.
        }
        Object copy = new Copies(values).of(part);
        return copy != null && answer(copy::hashCode) != answer(part::hashCode);
    }

    private boolean mayBeGivenHash(List<Field> state) {
        Set<Class<?>> numbers = Set.of(int.class, long.class, short.class, byte.class, Integer.class, Long.class);
        return !Remaking.isImmutableBean(form.type)
                && state.stream().map(Field::getType).anyMatch(numbers::contains)
                && state.stream().map(Field::getType).anyMatch(StoredHashes::mayHashOtherwise);
    }

    static boolean mayHashOtherwise(Class<?> type) {
        return type.isEnum() || !(type.isPrimitive() || Forms.isLeaf(type));
    }

    /** Whether every object of the class must be measured. */
    boolean areKept() {
        return kept;
    }

    boolean isKeptIn(Field field) {
        return use.isKeptIn(field);
    }

    /**
     * Whether a number that was made from hash codes may be another in each JVM's like object, and says nothing that the
     * object's other fields do not.
     */
    boolean differsBetweenJvms(@Nullable Object held, Object owner, boolean inLibrary) {
        boolean isOwnHash = held instanceof Number number && number.intValue() == answer(owner::hashCode);
        return inLibrary
                ? isOwnHash || leadsToIdentityHash(owner, forms)
                : isOwnHash && leadsToIdentityHash(owner, forms);
    }

    private static boolean leadsToIdentityHash(Object value, Forms forms) {
        return leadsTo(value, forms, HASHES_BY_IDENTITY::get);
    }

    /** Earlier releases hashed currencies by identity too. */
    static boolean onceLedToIdentityHash(Object value, Forms forms) {
        return leadsTo(value, forms, type -> type == Currency.class || HASHES_BY_IDENTITY.get(type));
    }

    private static boolean leadsTo(Object value, Forms forms, Predicate<Class<?>> isWanted) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<Object> open = new ArrayDeque<>(List.of(value));
        seen.add(value);
        try {
            while (!open.isEmpty()) {
                Object holder = open.remove();
                for (Object part : forms.bind(holder.getClass()).form().parts(holder)) {
                    if (part != null && seen.add(part)) {
                        if (!part.getClass().isArray() && isWanted.test(part.getClass())) {
                            return true;
                        }
                        open.add(part);
                    }
                }
            }
            return false;
        } catch (Refusal _) {
            return true; // Such as a lambda.
        }
    }

    /** Whether these fields could hold an object that hashes by identity, beside a number that is its hash code. */
    static boolean mayHoldIdentityHash(List<Field> fields) {
        return fields.stream()
                        .map(Field::getType)
                        .anyMatch(type -> type == int.class || type == long.class || type == Integer.class)
                && fields.stream()
                        .map(Field::getType)
                        .anyMatch(type -> !type.isPrimitive()
                                && !Forms.isLeaf(type)
                                && (type.isInterface() || HASHES_BY_IDENTITY.get(type)));
    }

    /** Refuses an object that holds the identity hash code of one of its parts, whichever code gave it that number. */
    static void checkForIdentityHash(Class<?> type, @Nullable Object[] parts) {
        for (Object part : parts) {
            if (part != null && !(part instanceof Enum) && HASHES_BY_IDENTITY.get(part.getClass())) {
                long hash = System.identityHashCode(part);
                for (Object other : parts) {
                    if ((other instanceof Integer || other instanceof Long) && ((Number) other).longValue() == hash) {
                        throw new Refusal("a " + type.getTypeName() + " in it holds the identity hash code of a "
                                + part.getClass().getTypeName()
                                + ", whose copy has another. Give that class a hashCode");
                    }
                }
            }
        }
    }

    void write(Encoder out, Object value) {
        out.writeNumber(measure(value));
    }

    /** Returns the check to make of the copy, once all that it holds is complete. */
    Runnable read(Decoder in, Object copy) {
        int original = in.readInt();
        return () -> {
            if (measure(copy) != original) {
                throw refuseOtherHashes();
            }
        };
    }

    private Refusal refuseOtherHashes() {
        return new Refusal("a " + form.type.getTypeName() + " in it keeps the hash codes of objects whose copies"
                + " have others, such as enums or objects with no hashCode. Give those a hashCode or use their"
                + " names, compute the hash code in hashCode(), or use a LinkedHashMap");
    }

    private int measure(Object value) {
        int sum = 0;
        for (Object part : within(value)) {
            if (lookups.isEmpty()) {
                sum += answer(part::hashCode);
            } else if (!(part instanceof String || part instanceof Number)) {
                for (Method lookup : lookups) {
                    sum += answer(() -> Boolean.TRUE.equals(lookup.invoke(value, part)) ? 1 : 0);
                }
            }
        }
        return sum;
    }

    /** An object that cannot be hashed or looked up has not been. */
    private static int answer(RawObjects.Reflection<Integer> question) {
        try {
            return question.run();
        } catch (ReflectiveOperationException | RuntimeException | StackOverflowError _) {
            return 0;
        }
    }

    /** What it holds: directly, in arrays and plain containers, or in a table's own nodes. */
    private List<Object> within(Object value) {
        List<Object> found = new ArrayList<>();
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Deque<Object> open = new ArrayDeque<>(List.of(value));
        seen.add(value);
        while (!open.isEmpty()) {
            Object holder = open.remove();
            for (Object part : forms.bind(holder.getClass()).form().parts(holder)) {
                if (part == null || (!Forms.isLeaf(part.getClass()) && !seen.add(part))) {
                    continue;
                }
                boolean isPlain = part.getClass().isArray()
                        || (Member.isJdk(part.getClass()) && (part instanceof Collection || part instanceof Map));
                if (isPlain || isNode(part)) {
                    open.add(part);
                }
                if (!isPlain ? part.getClass() != Object.class : !lookups.isEmpty()) {
                    found.add(part);
                }
            }
        }
        return found;
    }

    private boolean isNode(@Nullable Object part) {
        return !lookups.isEmpty()
                && part != null
                && part.getClass().getPackageName().equals(form.type.getPackageName());
    }
}
