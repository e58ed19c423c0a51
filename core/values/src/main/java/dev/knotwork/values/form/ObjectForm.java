package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Refusal;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An object of a class of the program or of a library, by its fields. No constructor runs on the copy.
 *
 * <p>A class that has its own {@code equals} and never assigns its fields again is a value, like a record. Any other is
 * told apart by identity, so it is treated like an array: one object stays one, wherever it is in the value.
 */
final class ObjectForm extends Form {
    private static final int WHOLE = 0;
    private static final int REPLACED = 1;

    private final Layout layout;
    private final Member[] state;
    private final Supplier<Object> allocator;
    private final Constants constants;
    private final boolean interned;
    private final boolean hasOwnCaches;
    private final int shape;
    private final ProgramClasses program;

    /**
     * A bit for each of its {@link ScratchFields} that the program asks for. It is written with each object, so that a call which was
     * allowed to change one has another key once it does.
     */
    private final int askedScratch;

    /** A library's {@code writeReplace}. The program's own classes are always copied whole. */
    private final @Nullable Method replacer;

    ObjectForm(Class<?> type, Layout layout, Values values) {
        super(type, layout.fixed && !hasIdentity(type) && !handsOutState(layout) ? Nature.FIXED : Nature.MUTABLE);
        this.layout = layout;
        state = layout.state.toArray(Member[]::new);
        allocator = allocatorOf(type, values.program.fieldAccess());
        constants = new Constants(this, values);
        replacer = layout.library ? SerialHooks.inherited(type, "writeReplace") : null;
        interned = hasIdentity(type) && layout.resolver == null && replacer == null && keepsRegistry(type);
        hasOwnCaches = !layout.library && !(layout.lazy.isEmpty() && layout.blanks.isEmpty());
        program = values.program;
        askedScratch = IntStream.range(0, state.length)
                .filter(i ->
                        layout.scratch.getOrDefault(state[i], Set.of()).stream().anyMatch(program::isCalled))
                .map(i -> 1 << i)
                .reduce(0, (a, b) -> a | b);
        shape = members()
                .map(member -> member + " " + member.field.getType().getName())
                .toList()
                .hashCode();
    }

    private static Supplier<Object> allocatorOf(Class<?> type, @Nullable FieldAccess direct) {
        if (direct != null) {
            return () -> direct.allocate(type);
        }
        Constructor<?> bare = RawObjects.allocator(type);
        return () -> RawObjects.reflect(bare::newInstance);
    }

    static boolean hasIdentity(Class<?> type) {
        return RawObjects.reflect(() -> type.getMethod("equals", Object.class)).getDeclaringClass() == Object.class;
    }

    /** A getter may make a list or an array for its callers to fill. */
    private static boolean handsOutState(Layout layout) {
        return layout.lazy.stream().anyMatch(LazyField::mayHoldState);
    }

    /** Whether the class keeps a table of its instances, from which it would hand out the same one again. */
    private static boolean keepsRegistry(Class<?> type) {
        return Arrays.stream(type.getDeclaredFields())
                .filter(field -> Modifier.isStatic(field.getModifiers()) && Map.class.isAssignableFrom(field.getType()))
                .map(Field::getGenericType)
                .anyMatch(table -> Slot.of(table).argument(1).type == type);
    }

    boolean isFixed() {
        return layout.fixed;
    }

    /** Whether it is a Joda bean that promises never to change. */
    boolean isDeclaredImmutable() {
        return layout.library
                && Arrays.stream(type.getInterfaces())
                        .anyMatch(each -> each.getName().equals("org.joda.beans.ImmutableBean"));
    }

    boolean isLibrary() {
        return layout.library;
    }

    /** Whether a copy is other than its fields say, since the class makes it itself. */
    boolean isRemade() {
        return replacer != null || layout.resolver != null;
    }

    /** What it inherits from one of the JDK's collections, which comes last among its {@link #parts}. */
    Stream<Object> inherited(Object value) {
        return layout.base == null ? Stream.empty() : Stream.of(layout.base.plain(value));
    }

    List<Member> state() {
        return layout.state;
    }

    @Override
    @Nullable
    Key constantName(Object value) {
        return constants.nameOf(value);
    }

    /** The program's own caches and lazy fields may hold state, and may not be safe for threads. */
    @Override
    boolean isSettled() {
        return !hasOwnCaches && constants.areSettled();
    }

    @Override
    Object constant(Key name) {
        return constants.named(name);
    }

    @Override
    void write(Encoder out, Object value, Slot slot) {
        if (interned && out.namesConstants()) {
            throw new Refusal(type.getTypeName() + " keeps a table of its instances and has no equals, so a copy would"
                    + " differ from the one in the table. Give it equals and hashCode, or a dev.knotwork.Codec");
        }
        if (replacer != null) {
            Object replacement = replacement(replacer, value, out.values.forms);
            out.writeByte(replacement == null ? WHOLE : REPLACED);
            if (replacement != null) {
                out.write(replacement, Slot.ANY);
                return;
            }
        }
        if (layout.resolver == null) {
            out.enter(value);
        }
        if (!layout.scratch.isEmpty()) {
            out.writeNumber(askedScratch);
        }
        for (Member member : state) {
            Object held = out.skipsUnseen && isUnseen(member) ? member.zero() : member.get(value);
            writeMember(out, member, held, nature == Nature.MUTABLE);
        }
        if (layout.base != null) {
            out.write(layout.base.plain(value), Slot.ANY);
        }
        for (LazyField lazy : layout.lazy) {
            writeMember(out, lazy.member, lazy.state(value, this, out), false);
        }
        for (Member member : layout.emptied) {
            writeMember(out, member, Layout.emptyLike(member.get(value)), false);
        }
        for (Member member : layout.threadLocals) {
            Object local = member.get(value);
            if (local != null && local.getClass() != ThreadLocal.class) {
                throw Substitutes.refuse(local.getClass()).in(member.toString());
            }
            out.writeByte(local == null ? 0 : 1);
        }
        if (layout.storesHash) {
            out.writeNumber(hashOfState(value));
        }
        if (layout.resolver == null) {
            out.leave(value);
        }
    }

    /** Whether no code in the program could tell that this field has changed. */
    boolean isUnseen(Member member) {
        Set<String> getters = layout.scratch.get(member);
        return getters != null && getters.stream().noneMatch(program::isCalled);
    }

    /** Null unless the replacement can turn back into the object by itself, with no serial stream to read. */
    private static @Nullable Object replacement(Method replacer, Object value, Forms forms) {
        Object replacement = RawObjects.call(replacer, value);
        if (replacement == null
                || replacement == value
                || Member.isJdk(replacement.getClass())
                || !(forms.bind(replacement.getClass()).form() instanceof ObjectForm form)
                || form.layout.resolver == null) {
            return null;
        }
        return Arrays.stream(form.parts(replacement)).anyMatch(part -> part == value) ? null : replacement;
    }

    private static void writeMember(Encoder out, Member member, @Nullable Object value, boolean mayGoByDigest) {
        try {
            if (mayGoByDigest) {
                out.writeField(value, member.slot);
            } else {
                out.write(value, member.slot);
            }
        } catch (Refusal refusal) {
            throw refusal.in(member.toString());
        }
    }

    @Override
    Object read(Decoder in, Slot slot) {
        if (replacer != null && in.readByte() == REPLACED) {
            return Objects.requireNonNull(in.read(Slot.ANY));
        }
        if (hasOwnCaches) {
            in.unsettle();
        }
        Object copy = allocator.get();
        Method resolver = layout.resolver;
        if (resolver == null) {
            in.enter(copy);
        }
        if (!layout.scratch.isEmpty() && (askedScratch & ~in.readInt()) != 0) {
            throw new Refusal(
                    "it was saved before the program began to read the working fields of " + type.getTypeName()
                            + ", which may be out of date in it. Drop the function's results with `knotwork forget`");
        }
        for (Member member : state) {
            member.set(copy, in.read(member.slot));
        }
        if (layout.base != null) {
            layout.base.fill(copy, in.read(Slot.ANY));
        }
        for (LazyField lazy : layout.lazy) {
            lazy.member.set(copy, in.read(lazy.member.slot));
        }
        for (Member member : layout.emptied) {
            member.set(copy, in.read(member.slot));
        }
        layout.threadLocals.forEach(member -> member.set(copy, in.readByte() == 0 ? null : new ThreadLocal<>()));
        layout.blanks.forEach(blank -> blank.member().set(copy, blank.literal()));
        layout.restorers.forEach(restorer -> SerialHooks.restore(restorer, copy));
        if (layout.storesHash) {
            int original = in.readInt();
            in.whenComplete(() -> checkHash(copy, original));
        }
        if (resolver != null) {
            return Objects.requireNonNull(RawObjects.call(resolver, copy));
        }
        in.leave();
        if (copy instanceof Set || copy instanceof Map) {
            in.whenComplete(() -> HashTables.checkLookups(copy));
        }
        return copy;
    }

    private int hashOfState(Object value) {
        return Arrays.stream(parts(value))
                .filter(part -> part != null && !part.getClass().isArray())
                .toList()
                .hashCode();
    }

    private void checkHash(Object copy, int original) {
        if (hashOfState(copy) != original) {
            throw new Refusal("the constructor of " + type.getTypeName() + " takes the hash code of something that has"
                    + " another on this JVM, such as an enum. Compute it in hashCode()");
        }
    }

    /** Another object with the same fields. */
    Object twin(Object value) {
        Object twin = allocator.get();
        for (Class<?> owner : Layout.hierarchy(type)) {
            for (Field field : Member.declaredBy(owner)) {
                RawObjects.set(field, twin, RawObjects.get(field, value));
            }
        }
        if (layout.base != null) {
            layout.base.transfer(value, twin);
        }
        return twin;
    }

    @Override
    public @Nullable Object[] parts(Object value) {
        List<@Nullable Object> parts = new ArrayList<>();
        for (Member member : state) {
            parts.add(member.get(value));
        }
        if (layout.base != null) {
            parts.add(layout.base.plain(value));
        }
        return parts.toArray();
    }

    private Stream<Member> members() {
        return Stream.of(layout.state.stream(), layout.lazy.stream().map(lazy -> lazy.member), layout.emptied.stream())
                .flatMap(some -> some);
    }

    @Override
    int shape() {
        return shape;
    }
}
