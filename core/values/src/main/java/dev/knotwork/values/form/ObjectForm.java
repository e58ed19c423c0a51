package dev.knotwork.values.form;

import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.fields.FieldUse;
import dev.knotwork.values.fields.ScratchFields;
import dev.knotwork.values.form.FieldLayout.Entry;
import dev.knotwork.values.form.FieldLayout.Role;
import dev.knotwork.values.form.Remaking.Way;
import dev.knotwork.values.program.Generators;
import dev.knotwork.values.raw.RecordMaker;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An object of a class of the program or of a library, by its fields. No constructor runs on the copy.
 *
 * <p>A class that has its own {@code equals} and only final fields is a value, like a record, as long as it holds nothing
 * mutable. Any other object is treated like an array: one stays one, wherever it is in the value.
 */
public final class ObjectForm extends Form {
    // An object starts with a number, which has its way in the lowest bits.
    private static final int WAY = 3;
    private static final int MEASURED = 4;
    private static final int SCRATCH_SHIFT = 3;

    /** In an outcome: its function has passed it on with an empty lazy field, so the caller must watch it in turn. */
    private static final long WATCHED = 1L << (SCRATCH_SHIFT + Integer.SIZE);

    /** These are numbered by a static counter, and a number means nothing beside those of another JVM. */
    private static final Set<String> NUMBERED_BY_JVM = Set.of(
            "net.finmath.montecarlo.automaticdifferentiation.backward.RandomVariableDifferentiableAAD$OperatorTreeNode",
            "net.finmath.montecarlo.automaticdifferentiation.forward.RandomVariableDifferentiableAD$OperatorTreeNode");

    private static final Way[] WAYS = Way.values();

    public final FieldLayout layout;
    final Remaking remaking;
    final StoredHashes hashes;
    final FieldContents contents;
    final boolean hasIdentity;

    /** Its fields that are on the program's list of caches. */
    final List<String> listedCaches;

    private final Entry[] entries;
    private final Supplier<Object> allocator;
    private final Values values;
    private final boolean interned;
    private final boolean hasCaches;
    private final boolean hasNotes;
    private final boolean hasFixedFields;
    private final boolean isAllState;
    private final boolean declaredImmutable;
    private final int shape;
    private final boolean mayHoldHash;
    private final boolean mayHoldNan;
    private final Filling filling;
    private final List<LazyField> watched;
    private final Map<Member, Boolean> sealedCopies = new ConcurrentHashMap<>(0);

    /** Those of the watched fields that other methods than the getter may use. */
    final List<LazyField> assignable;

    /**
     * A bit for each of its {@link ScratchFields} that the program asks for. It is written with each object, so that a call which was
     * allowed to change one has another key once it does.
     */
    private final int askedScratch;

    static ObjectForm of(Class<?> type, Values values) {
        if (NUMBERED_BY_JVM.contains(type.getName())) {
            throw new Refusal(type.getTypeName() + " is numbered by a counter of its JVM, so a gradient that is taken"
                    + " on another would be wrong. Pass plain values, and take the gradient in the function that makes"
                    + " the variables");
        }
        return new ObjectForm(
                type, new FieldLayout(type, values.program), ObjectClasses.comparesByIdentity(type, values), values);
    }

    private ObjectForm(Class<?> type, FieldLayout layout, boolean hasIdentity, Values values) {
        super(
                type,
                layout.fixed && !hasIdentity && !mayGainState(layout) && !values.forms.isCompared(type)
                        ? Nature.FIXED
                        : Nature.MUTABLE);
        this.layout = layout;
        this.hasIdentity = hasIdentity;
        hasFixedFields = layout.fixed && !mayGainState(layout);
        this.values = values;
        contents = new FieldContents(this, values, layout);
        entries = layout.entries.toArray(Entry[]::new);
        listedCaches = layout.entries.stream()
                .map(entry -> entry.member().toString())
                .filter(values.program::isListedAsCache)
                .toList();
        allocator = ObjectClasses.allocatorOf(type, values.program.fieldAccess());
        remaking = new Remaking(this, values);
        hashes = new StoredHashes(
                this, layout.state.stream().map(member -> member.field).toList(), values.forms);
        mayHoldHash = StoredHashes.mayHoldIdentityHash(
                layout.state.stream().map(member -> member.field).toList());
        interned = hasIdentity && ObjectClasses.keepsRegistry(type);
        declaredImmutable = layout.library && Remaking.isImmutableBean(type);
        isAllState = Arrays.stream(entries).allMatch(entry -> entry.role() == Role.STATE);
        mayHoldNan = nature == Nature.FIXED
                && !declaredImmutable
                && NanHolders.canBeIn(
                        layout.state.stream().map(member -> member.field).toList());
        hasNotes = Arrays.stream(entries).anyMatch(entry -> entry.role() == Role.NOTE);
        hasCaches = !layout.library && entries.length > layout.state.size();
        filling = LazyField.fillingOf(layout.lazyFields(), values);
        // Only woven code tells when another method has assigned such a field, so a client can only be refused.
        assignable = layout.fieldsOf(Role.FILLED).stream()
                .filter(lazy -> values.woven || values.statics.isCalledByClient(lazy.getter))
                .toList();
        watched = declaredImmutable
                ? List.of()
                : Stream.concat(layout.lazyFields().stream(), assignable.stream())
                        .toList();
        askedScratch = IntStream.range(0, entries.length)
                .filter(i -> layout.scratch.getOrDefault(entries[i].member(), Set.of()).stream()
                        .anyMatch(values.program::isCalled))
                .map(i -> 1 << i)
                .reduce(0, (a, b) -> a | b);
        shape = Arrays.stream(entries)
                .map(entry ->
                        entry.member() + " " + entry.member().field.getType().getName())
                .toList()
                .hashCode();
    }

    private static boolean mayGainState(FieldLayout layout) {
        return layout.entries.stream().map(Entry::lazy).anyMatch(lazy -> lazy != null && lazy.mayBecomeState());
    }

    @Override
    boolean hasFixedFields() {
        return hasFixedFields;
    }

    @Override
    boolean isDeclaredImmutable() {
        return declaredImmutable;
    }

    /** Whether nothing can change that its lazy fields could be computed from. */
    boolean isUnchanging(Object value) {
        return layout.fixed && Arrays.stream(parts(value)).allMatch(part -> Immutability.isUnchanging(part, values));
    }

    /** The same, where an array or a collection that nothing can change counts as unchanging too. */
    boolean isSealed(Object value) {
        return layout.fixed && layout.state.stream().allMatch(member -> isSealed(member, member.get(value)));
    }

    private boolean isSealed(Member member, @Nullable Object held) {
        if (Immutability.isUnchanging(held, values)) {
            return true;
        }
        if (!sealedCopies.computeIfAbsent(
                member, _ -> new FieldUse(member.field.getDeclaringClass()).holdsSealedCopy(member.field))) {
            return false;
        }
        Stream<?> elements = switch (held) {
            case Collection<?> all -> all.stream();
            case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream());
            case null, default -> Stream.empty();
        };
        return elements.allMatch(element -> Immutability.isUnchanging(element, values));
    }

    /** The lazy fields that a function may fill, and whose owner may then change. See {@link UnfilledFields}. */
    List<LazyField> watched() {
        return watched;
    }

    boolean isLibrary() {
        return layout.library;
    }

    /** The program's own caches and lazy fields may hold state, and may not be safe for threads. */
    @Override
    boolean isSettled() {
        return !hasCaches;
    }

    @Override
    Filling filling() {
        return filling;
    }

    @Override
    public boolean isConstant(Object value) {
        return values.constants.travelsByName(value, this);
    }

    @Override
    boolean equalsOnlyItself(Object value) {
        return mayHoldNan
                && NanHolders.isOne(parts(value), () -> {
                    Object twin = twin(value, true);
                    @Nullable Object[] parts = NanHolders.reboxed(parts(value));
                    IntStream.range(0, parts.length)
                            .forEach(i -> layout.state.get(i).set(twin, parts[i]));
                    return twin;
                });
    }

    @Override
    boolean isTied(Object value) {
        return equalsOnlyItself(value) && NanHolders.canBeKept(values);
    }

    @Override
    void write(Encoder out, Object value, Slot slot) {
        NanHolders.checkKept(this, value, out);
        if (layout.library && type.getClassLoader() instanceof Generators loader && loader.isUnseeded(value)) {
            throw new Refusal(
                    "a " + type.getTypeName() + " has no seed, and each copy would draw the same numbers. Give"
                            + " it a seed, or pass the parameters of its distribution instead");
        }
        if (layout.library && hasNotes && out.isExact() && out.namesConstants()) {
            checkNotUnreadMemo(value);
        }
        Object proxy = remaking.replacement(value);
        Way way = proxy != null ? Way.REPLACED : remaking.wayOf(value);
        if (interned && way == Way.BY_FIELDS && out.namesConstants()) {
            throw ObjectClasses.refuseInterned(type);
        }
        if (out.mayFill != null
                && !watched.isEmpty()
                && way == Way.BY_FIELDS
                && watched.stream().anyMatch(out.mayFill)) {
            out.noteLazy(value);
        }
        out.hasOwnCaches |= hasCaches;
        Object written = proxy == null && out.isLikeness() ? remaking.asKeyed(value) : value;
        out.enter(written, way == Way.BY_FIELDS);
        if (proxy == null) {
            writeFields(out, written, way);
        } else {
            out.writeNumber(way.ordinal());
            out.writeString(proxy.getClass().getName());
            out.writeMade(() -> formOf(proxy.getClass()).writeFields(out, proxy, Way.BY_FIELDS));
        }
        out.leave(written);
    }

    /** Its copy and its original would each run the program's code, at different times. */
    private void checkNotUnreadMemo(Object value) {
        if (values.statics.isUnreadMemo(value)
                && Arrays.stream(parts(value)).anyMatch(part -> part != null && isAuthors(part.getClass()))) {
            throw new Refusal("a " + type.getTypeName() + " has not computed its value yet, and a copy could compute"
                    + " another. Read the value before you pass or return the object, or use a plain getter");
        }
    }

    private boolean isAuthors(Class<?> part) {
        return !Member.isJdk(part) && !values.program.isLibrary(part.getNestHost());
    }

    private ObjectForm formOf(Class<?> proxy) {
        return (ObjectForm) values.forms.bind(proxy).form();
    }

    private void writeFields(Encoder out, Object value, Way way) {
        @Nullable Object[] held = new Object[entries.length];
        boolean measured = hashes.areKept();
        for (int i = 0; i < held.length; i++) {
            Field field = entries[i].member().field;
            held[i] = way == Way.RESOLVED && Modifier.isTransient(field.getModifiers())
                    ? entries[i].member().zero()
                    : contents.contentOf(entries[i], value, out);
            measured |= entries[i].role() == Role.LAZY
                    && !Objects.equals(held[i], entries[i].empty())
                    && hashes.isKeptIn(field);
        }
        if (mayHoldHash && !measured && out.isExact()) {
            StoredHashes.checkForIdentityHash(type, held);
        }
        if (way == Way.BY_FIELDS) {
            hashes.checkGiven(out, value);
        }
        measured &= way == Way.BY_FIELDS && out.isSent();
        boolean handsOver = out.isOutcome && !watched.isEmpty() && UnfilledFields.isWaiting(value, values);
        if (handsOver) {
            out.noteLazy(value);
        }
        out.writeNumber((Integer.toUnsignedLong(askedScratch) << SCRATCH_SHIFT)
                | (measured ? MEASURED : 0)
                | (handsOver ? WATCHED : 0)
                | way.ordinal());
        ObjectForm outer = out.holder;
        out.holder = this;
        for (int i = 0; i < held.length; i++) {
            try {
                writeMember(out, entries[i], held[i]);
            } catch (Refusal refusal) {
                throw refusal.in(entries[i].member().toString());
            }
        }
        CollectionBase base = layout.base;
        if (base != null) {
            out.writeMade(() -> out.write(base.plain(value), Slot.ANY));
        }
        out.holder = outer;
        if (measured) {
            hashes.write(out, value);
        }
    }

    private void writeMember(Encoder out, Entry entry, @Nullable Object held) {
        Slot slot = entry.member().slot;
        if (slot.type == ThreadLocal.class
                && values.program.isLibrary(entry.member().field.getDeclaringClass())) {
            out.writeByte(held == null ? 0 : 1);
            checkEmpty((ThreadLocal<?>) held, entry.member());
        } else if (entry.role() == Role.EMPTIED) {
            out.writeMade(() -> out.write(held, slot));
        } else if (entry.role() == Role.SERIAL) {
            out.writeMade(() -> out.writeSerially(held, slot));
        } else if (nature == Nature.MUTABLE && entry.role() == Role.STATE) {
            out.writeField(held, slot);
        } else {
            out.write(held, slot);
        }
    }

    private void checkEmpty(@Nullable ThreadLocal<?> local, Member member) {
        if (local != null && local.getClass() != ThreadLocal.class) {
            throw Substitutes.refuse(local.getClass());
        }
        if (local != null
                && !values.program.isListedAsCache(member.toString())
                && !values.program.isHarmless(member.toString())
                && local.get() != null) {
            throw new Refusal("a thread-local has a value that a copy would lack. If it is only a cache, list the field"
                    + " in META-INF/knotwork/caches");
        }
    }

    /** Whether changes to this field are listed as harmless. */
    public boolean isNote(Member member) {
        return Arrays.stream(entries).anyMatch(entry -> entry.member() == member && entry.role() == Role.NOTE);
    }

    @Override
    Object read(Decoder in, Slot slot) {
        long start = in.readNumber();
        Way way = WAYS[(int) (start & WAY)];
        if (hasCaches) {
            in.unsettle();
        }
        ObjectForm form = way == Way.REPLACED ? formOf(values.forms.load(in.readString())) : this;
        Object copy = form.allocator.get();
        in.enter(copy);
        form.readFields(in, copy, way == Way.REPLACED ? in.readNumber() : start);
        in.leave();
        if (way != Way.BY_FIELDS) {
            return form.remaking.finish(in, copy, way);
        }
        if (copy instanceof Set || copy instanceof Map) {
            in.whenComplete(() -> HashTables.checkLookups(copy));
        }
        return copy;
    }

    private void readFields(Decoder in, Object copy, long start) {
        if ((askedScratch & ~(int) (start >>> SCRATCH_SHIFT)) != 0) {
            throw refuseStaleScratch(type);
        }
        for (Entry entry : entries) {
            Member member = entry.member();
            boolean isLocal =
                    member.slot.type == ThreadLocal.class && values.program.isLibrary(member.field.getDeclaringClass());
            member.set(copy, !isLocal ? in.read(member.slot) : in.readByte() == 0 ? null : new ThreadLocal<>());
        }
        if (layout.base != null) {
            layout.base.fill(copy, in.read(Slot.ANY));
        }
        if ((start & MEASURED) != 0) {
            in.whenComplete(hashes.read(in, copy));
        }
        if ((start & WATCHED) != 0) {
            in.watchLazy(copy);
        }
    }

    static Refusal refuseStaleScratch(Class<?> type) {
        return new Refusal("it was saved before the program began to read the working fields of " + type.getTypeName()
                + ", which may be out of date in it. Drop the function's results with `knotwork forget`");
    }

    /** Whether an encoding of it holds its very {@link #parts}. */
    boolean showsFields(Object value) {
        return layout.base == null && remaking.hasNoHooks() && !isConstant(value);
    }

    /** Whether its objects are no more than their {@link #parts}. See {@link PlainData}. */
    boolean isPlain(Object value) {
        return hasOnlyPlainFields() && !(value instanceof Set || value instanceof Map);
    }

    boolean hasOnlyPlainFields() {
        return layout.base == null && remaking.hasNoHooks() && isAllState && !hashes.areKept() && !hashes.areGiven();
    }

    /** Whether calls may share one of its objects if they may share its parts, as they do {@link Pieces}. */
    boolean isFixedForGood() {
        return nature == Nature.FIXED && filling == Filling.NONE && !hasCaches && watched.isEmpty();
    }

    /** Whether this part is a primitive, and these boxes of it hold the same bits. */
    boolean isSameNumber(int part, @Nullable Object now, @Nullable Object then) {
        return entries[part].member().slot.primitive != null && RecordMaker.sameBits(now, then);
    }

    @Override
    Object assemble(@Nullable Object trait, @Nullable Object[] parts) {
        Object copy = allocator.get();
        for (int i = 0; i < parts.length; i++) {
            entries[i].member().set(copy, parts[i]);
        }
        return copy;
    }

    /** Another object, which shares this one's parts. */
    Object twin(Object value, boolean withTransients) {
        Object twin = allocator.get();
        for (Entry entry : entries) {
            if (withTransients || !Modifier.isTransient(entry.member().field.getModifiers())) {
                entry.member().set(twin, entry.member().get(value));
            }
        }
        if (layout.base != null) {
            layout.base.transfer(value, twin);
        }
        return twin;
    }

    /** Another object, which shares nothing that can change. It is null if that cannot be made. */
    @Nullable
    Object deepTwin(Object value, boolean withTransients) {
        Object twin = twin(value, withTransients);
        Copies copies = new Copies(values);
        for (Member member : layout.state) {
            Object part = member.get(twin);
            if (part != null && !isSimple(part)) {
                Object copy = copies.apartFrom(value, part);
                if (copy == null) {
                    return null;
                }
                member.set(twin, copy);
            }
        }
        return layout.base == null ? twin : null;
    }

    static boolean isSimple(Object part) {
        return Forms.isLeaf(part.getClass());
    }

    @Override
    public @Nullable Object[] parts(Object value) {
        int count = layout.state.size();
        @Nullable Object[] parts = new Object[layout.base == null ? count : count + 1];
        for (int i = 0; i < count; i++) {
            parts[i] = layout.state.get(i).get(value);
        }
        if (layout.base != null) {
            parts[count] = layout.base.plain(value);
        }
        return parts;
    }

    @Override
    public int shape() {
        return shape;
    }
}
