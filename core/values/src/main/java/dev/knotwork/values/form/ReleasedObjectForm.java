package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.program.ProgramClasses;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Method;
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

/** An ordinary object in {@link ReleasedEncoding}, whose bytes must not change. */
final class ReleasedObjectForm extends Form {
    private static final int WHOLE = 0;
    private static final int REPLACED = 1;

    private final ReleasedLayout layout;
    private final Member[] state;
    private final Supplier<Object> allocator;
    private final ReleasedConstants constants;
    private final boolean interned;
    private final boolean hasOwnCaches;
    private final int shape;
    private final Filling filling;
    private final ProgramClasses program;
    private final Forms forms;

    /**
     * A bit for each of its {@link ScratchFields} that the program asks for. It is written with each object, so that a call which was
     * allowed to change one has another key once it does.
     */
    private final int askedScratch;

    /** A library's {@code writeReplace}. The program's own classes are always copied whole. */
    private final @Nullable Method replacer;

    private final boolean mayBeReplaced;

    ReleasedObjectForm(Class<?> type, ReleasedLayout layout, Values values) {
        super(type, layout.fixed && !hasIdentity(type) && !handsOutState(layout) ? Nature.FIXED : Nature.MUTABLE);
        this.layout = layout;
        state = layout.state.toArray(Member[]::new);
        allocator = ObjectClasses.allocatorOf(type, values.program.fieldAccess());
        constants = new ReleasedConstants(this, values);
        replacer = layout.library ? SerialHooks.inherited(type, "writeReplace") : null;
        mayBeReplaced = replacer != null && SerialHooks.mayBeResolved(replacer, values);
        interned =
                hasIdentity(type) && layout.resolver == null && replacer == null && ObjectClasses.keepsRegistry(type);
        hasOwnCaches = !layout.library && !(layout.lazy.isEmpty() && layout.blanks.isEmpty());
        filling = LazyField.fillingOf(layout.lazy, values);
        program = values.program;
        forms = values.forms;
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

    static boolean hasIdentity(Class<?> type) {
        return ObjectClasses.ownerOfEquals(type) == Object.class;
    }

    /** A getter may make a list or an array for its callers to fill. */
    private static boolean handsOutState(ReleasedLayout layout) {
        return layout.lazy.stream().anyMatch(LazyField::mayHoldState);
    }

    @Override
    boolean hasFixedFields() {
        return layout.fixed;
    }

    @Override
    boolean isDeclaredImmutable() {
        return layout.library && Remaking.isImmutableBean(type);
    }

    @Override
    public boolean isConstant(Object value) {
        return constantName(value) != null;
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
    Filling filling() {
        return filling;
    }

    @Override
    Object constant(Key name) {
        return constants.named(name);
    }

    @Override
    void write(Encoder out, Object value, Slot slot) {
        if (interned && out.namesConstants()) {
            throw ObjectClasses.refuseInterned(type);
        }
        if (replacer != null) {
            Object replacement = mayBeReplaced ? replacement(replacer, standFor(value), forms) : null;
            out.writeByte(replacement == null ? WHOLE : REPLACED);
            if (replacement != null) {
                out.noteProxy(replacement, value);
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
            Object held = member.get(value);
            writeMember(out, member, held, nature == Nature.MUTABLE);
        }
        if (layout.base != null) {
            out.write(layout.base.plain(value), Slot.ANY);
        }
        for (LazyField lazy : layout.lazy) {
            writeMember(out, lazy.member, lazy.state(value, out), false);
        }
        for (Member member : layout.emptied) {
            writeMember(out, member, FieldLayout.emptyLike(member.get(value)), false);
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

    /** A hook may assign its object's fields. Its parts stay the original's, since the encoding shows which are one. */
    private Object standFor(Object value) {
        return !layout.fixed && forms.values().current().forms.formIfAny(type) instanceof ObjectForm form
                ? form.twin(value, true)
                : value;
    }

    /** Null unless the replacement can turn back into the object by itself, with no serial stream to read. */
    private static @Nullable Object replacement(Method replacer, Object value, Forms forms) {
        Object replacement = RawObjects.call(replacer, value);
        if (replacement == null
                || replacement == value
                || Member.isJdk(replacement.getClass())
                || !(forms.bind(replacement.getClass()).form() instanceof ReleasedObjectForm form)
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
            throw ObjectForm.refuseStaleScratch(type);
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
    public int shape() {
        return shape;
    }
}
