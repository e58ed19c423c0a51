package dev.knotwork.values.form;

import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Abridged;
import dev.knotwork.values.content.ByteSink;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Refusal;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One walk over a value, which writes all that a function could observe in it. */
public final class Encoder extends ByteSink {
    // After an ordinary object comes whether it has been given a number, and why.
    static final int UNNUMBERED = 0;
    static final int MUTABLE = 1;
    private static final int LATE = 2;

    static final int UNFINISHED = -1;

    final Values values;
    int depth;

    /** How many objects it has numbered, and how often it has written such a number. */
    int finished;

    int backReferences;

    @Nullable
    IdentityHashMap<Object, Integer> remembered;

    private @Nullable List<Class<?>> classes;

    @Nullable
    IdentityHashMap<Object, Object[]> sorted;

    @Nullable
    Originals arguments;

    @Nullable
    IntUnaryOperator tables;

    @Nullable
    ViewTies views = ViewTies.isRepeat() ? new ViewTies() : null;

    private int viewsOpen;
    boolean repeatsReceived;
    Forms forms;
    Constants.Naming naming = Constants.Naming.ALL;

    /** The content of the {@code Ref}s that this walk was the first to store. */
    long newContentBytes;

    /** How much of a content's encoding a decoder reads. */
    long valueBytes;

    /** The class of the nearest ordinary object around what is being written. */
    @Nullable
    ObjectForm holder;

    private @Nullable Map<StaticScope, Object> refreshed;
    private @Nullable Set<Field> withMemos;
    private @Nullable IdentityHashMap<Object, Object> proxies;

    private @Nullable List<Ref<?>> refs;
    private @Nullable List<RefsMet.Met> refsMet;

    /** Those in the values that were stored ahead of it. */
    List<Ref<?>> refsAhead = List.of();

    /** Null unless it writes the outcome of a call that was given {@code Ref}s. */
    @Nullable
    PassedRefs passedRefs;

    /** The ties that this walk has cut. */
    private RefTies.@Nullable Found cut;

    /** Those that an earlier walk cut, until this one has come to its first object and written their table. */
    private RefTies.@Nullable Found toTie;

    private boolean isSecond;

    @Nullable
    BulkTable bulk;

    private boolean isBulkDue;

    /** How much of its length is known to add nothing to the weight of any bulk. */
    long lightBytes;

    /** Whether it has written a constant whole, beside its name. */
    boolean hasCopiedConstant;

    /** Whether it has named a constant that can change. */
    boolean hasChangeableConstant;

    /** Whether it has written an object with one of the program's own caches or lazy fields. */
    boolean hasOwnCaches;

    /** The row of each content in that table. */
    @Nullable
    Map<RefsMet.Met, Integer> tiedRefs;

    /** The numbers of the objects that need no {@link RefTies}: constants, and the arrays in immutable beans. */
    @Nullable
    BitSet untied;

    /** The objects that an earlier walk has found to be in a {@code Ref} too. */
    Map<Object, RefPlaces.Place> inRefs = Collections.emptyMap();

    /** The objects that a body was given, if this walk is to show whether they are still in their places. */
    @Nullable
    Originals originals;

    /** How many of the objects around what is being written were made for the encoding. */
    int made;

    /** A count that stands still for as long as nothing with an identity is written. */
    int mutables;

    /** Null unless it leaves out what no code can see, for an encoding that is only compared. */
    @Nullable
    Comparison comparison;

    /** Whether it writes the content of a {@code Ref}. */
    boolean isContent;

    boolean isOutcome;

    /** Told of each object that it writes whole, and may throw to end the walk. */
    @Nullable
    Runnable meter;

    /** The lazy fields that a function may fill in its copy of what this writes. Null if none gets one. */
    @Nullable
    Predicate<LazyField> mayFill;

    private @Nullable List<Object> withLazy;

    /** Whether it may write {@link SplitPoints}. */
    boolean keepsSplitPoints;

    /** Null unless it takes a {@link ConstantDigest}. */
    ConstantDigest.@Nullable Walk constant;

    @Nullable
    Comparison ofFills;

    /** Null unless it writes a call's arguments. */
    private LargeArguments.@Nullable Fields largeFields;

    @Nullable
    List<Abridged.Cut> repeated;

    /** Whether immutable parts that encode alike count as one object. */
    boolean mergesEqual;

    @Nullable
    EqualParts equalParts;

    /** Whether flat records are left out of {@link #numbered}, which then has gaps. */
    boolean forgetsFlat;

    /** Below this depth it writes only the numbers that {@link EqualParts} gives. */
    int outlineDepth = Integer.MAX_VALUE;

    /** A count that stands still for as long as all that is written would give the same bytes another time. */
    int unsettled;

    /** The objects whose fields are being written, each with the number of those around it. */
    @Nullable
    IdentityHashMap<Object, Integer> open;

    public Encoder(Values values, int kind) {
        this(values, values.store, kind, Values.MAX_VALUE_BYTES, 0);
    }

    public Encoder(Values values, @Nullable ChunkStore store, int kind, long limit, int depth) {
        super(store, kind, limit);
        this.values = values;
        this.forms = values.forms;
        this.depth = depth;
    }

    /** Parts of arguments are likely to come again, so it repeats {@link Pieces}, and passes large fields by digest. */
    public Encoder forArguments(LargeArguments.Fields fields) {
        largeFields = fields;
        return this;
    }

    /** Has the arguments begin with this table, and refer to its objects. */
    public Encoder withBulk(@Nullable BulkTable table) {
        bulk = table;
        isBulkDue = table != null;
        arguments = table == null ? null : table.objects;
        return this;
    }

    /** Whether what it has written is long enough to hold any {@link Bulk}, and can change. */
    public boolean mayHoldBulk() {
        return mutables > 0 && position() - lightBytes >= BulkFinder.MIN_BYTES;
    }

    public boolean hasChangeableConstant() {
        return hasChangeableConstant;
    }

    /** Has the encoding depend on no immutable object's identity, however large it is. */
    public Encoder mergingEqual(boolean merges) {
        mergesEqual = merges;
        return this;
    }

    /** Has a parallel stream cut each copy as it would the original, if the program's functions may use one. */
    public void keepSplitPoints() {
        keepsSplitPoints = true;
    }

    /** Has it keep the {@link RefTies} that another walk of the same arguments has cut. False if there are none. */
    public boolean placeInRefs(Encoder finished) {
        toTie = finished.mayShareWithRefs() ? finished.cut : null;
        isSecond = true;
        return toTie != null;
    }

    /** Whether {@link #placeInRefs} would find any. */
    public boolean mayShareWithRefs() {
        if (cut == null && !isSecond && refs != null) {
            cut = values.ties.find(this, true);
        }
        return cut != null;
    }

    /** Writes a result, or a field of an exception. See {@link #referTo}. */
    public static Encoder ofOutcome(
            Values values, @Nullable List<@Nullable Object> referable, @Nullable Object value, Slot slot) {
        return ofValue(
                () -> {
                    Encoder fresh = new Encoder(values, Envelope.VALUE);
                    fresh.isOutcome = true;
                    fresh.referTo(referable);
                    fresh.keepSplitPoints();
                    return fresh;
                },
                value,
                slot);
    }

    /** Writes a whole value other than arguments, a second time if it has {@link RefTies}. */
    static Encoder ofValue(Supplier<Encoder> fresh, @Nullable Object value, Slot slot) {
        Encoder out = fresh.get();
        out.write(value, slot);
        RefTies.Found found = out.values.ties.find(out, false);
        if (found == null) {
            return out;
        }
        Encoder again = fresh.get();
        again.newContentBytes = out.newContentBytes;
        RefTies.writeTable(again, found);
        again.write(value, slot);
        RefTies.writeGiven(again, found);
        return again;
    }

    /** The {@code Ref}s that it has written, as often as it has. */
    List<Ref<?>> refs() {
        return refs == null ? List.of() : refs;
    }

    void noteWritten(Ref<?> ref) {
        refs = refs == null ? new ArrayList<>(2) : refs;
        refs.add(ref);
        refsMet = null;
    }

    List<RefsMet.Met> refsMet() {
        if (refsMet == null) {
            refsMet = RefsMet.under(refs());
        }
        return refsMet;
    }

    /** How this encoding passes large arguments. */
    public LargeArguments large() {
        return mergesEqual ? values.largeMerged : values.large;
    }

    EqualParts equalParts() {
        if (equalParts == null) {
            equalParts = new EqualParts();
        }
        return equalParts;
    }

    /** Has immutable parts that were received written as they came, for an encoding that only shows what has changed. */
    public void repeatReceived() {
        repeatsReceived = true;
    }

    /** Has the encoding show which of these objects, that a decoder numbered, is in which place. */
    public void follow(List<@Nullable Object> numbered) {
        originals = new Originals(numbered);
    }

    void unsettle() {
        unsettled++;
    }

    boolean namesConstants() {
        return naming == Constants.Naming.ALL;
    }

    /** Whether it leaves out what may differ between JVMs in objects that were made alike. */
    boolean isPortable() {
        return naming == Constants.Naming.NONE && !forms.isReleased();
    }

    /** Whether it holds what {@link StoredHashes} measures. */
    boolean isSent() {
        return comparison == null || naming == Constants.Naming.AS_RELEASED;
    }

    /** Whether it is in the current encoding, and leaves nothing out. */
    boolean isExact() {
        return comparison == null && !forms.isReleased();
    }

    void noteLazy(Object owner) {
        withLazy = withLazy == null ? new ArrayList<>() : withLazy;
        withLazy.add(owner);
    }

    /** Says whose arguments it writes, if they will be sent. See {@link UnfilledFields}. */
    public void sendTo(Method function) {
        mayFill = lazy -> lazy.mayBeFilledBy(function, values);
    }

    /** Whether it writes a {@link ContentLikeness}. */
    boolean isLikeness() {
        return comparison != null && comparison.keepsNotes;
    }

    void noteMemos(Field constant) {
        withMemos = withMemos == null ? new LinkedHashSet<>() : withMemos;
        withMemos.add(constant);
    }

    List<Field> withMemos() {
        return withMemos == null ? List.of() : List.copyOf(withMemos);
    }

    /** Ends a key with the code that made the constants whose content it does not all show. No decoder reads that. */
    public void writeMakers(Function<Field, Key> makerOf) {
        for (Field constant : withMemos()) {
            Key code = makerOf.apply(constant);
            writeFixed(code.high());
            writeFixed(code.low());
        }
    }

    Comparison comparisonOfFills() {
        if (ofFills == null) {
            ofFills = new Comparison(values);
        }
        return ofFills;
    }

    /** Brings the scope up to date, once in each walk. */
    StaticScope fresh(StaticScope scope) {
        if (!scope.isComplete()) {
            refreshed = refreshed == null ? new HashMap<>() : refreshed;
            if (refreshed.putIfAbsent(scope, scope) == null) {
                scope.refresh();
                refreshed.put(scope, scope.version());
            }
        }
        return scope;
    }

    /** The version of each scope that it has used, and that may yet find more. */
    Map<StaticScope, Object> scopesRead() {
        return refreshed == null ? Map.of() : refreshed;
    }

    /** Until {@link #leave}, what is written may refer back to this object. */
    void enter(Object value) {
        enter(value, true);
    }

    /** @param mayRecur false if the reader has no such object until all its fields are read */
    void enter(Object value, boolean mayRecur) {
        if (open == null) {
            open = new IdentityHashMap<>(8);
        }
        open.put(value, mayRecur ? open.size() : UNFINISHED);
    }

    void leave(Object value) {
        Objects.requireNonNull(open).remove(value);
    }

    ViewTies views() {
        if (views == null) {
            views = new ViewTies();
        }
        return views;
    }

    boolean isInView() {
        return viewsOpen > 0;
    }

    @Override
    protected void checkComplete() {
        if (views != null && remembered != null) {
            views.check(remembered.keySet(), arguments == null ? List.of() : arguments.inOrder);
        }
        if (isOutcome && arguments != null && remembered != null) {
            UnfilledFields.returning(this, arguments, remembered.keySet());
        }
        if (withLazy != null) {
            UnfilledFields.passing(values, withLazy);
        }
    }

    int depth() {
        return depth;
    }

    /** The numbers that {@link Decoder#numbered} will give the copies, or null if there are none. */
    public @Nullable Map<Object, Integer> numbered() {
        if (views != null && remembered != null) {
            views.renumber(remembered);
        }
        return remembered;
    }

    void noteProxy(Object proxy, Object original) {
        proxies = proxies == null ? new IdentityHashMap<>(4) : proxies;
        proxies.put(proxy, original);
    }

    /** What each serial proxy among those stands for. A decoder gives its number to the object that it resolves to. */
    public @Nullable IdentityHashMap<Object, Object> proxies() {
        return proxies;
    }

    /** Has any of these mutable objects written as its number among the call's arguments. */
    public void referTo(@Nullable List<@Nullable Object> numbered) {
        arguments = numbered == null ? null : new Originals(numbered);
        passedRefs = numbered == null ? null : PassedRefs.among(numbered);
    }

    /** Has the logarithm of each hash table's size written as another, for an encoding that is only compared. */
    public void blurTables(IntUnaryOperator sizeBits) {
        tables = sizeBits;
    }

    /** Has the fields whose changes no code can see written as empty, for an encoding that is only compared. */
    public void skipUnseen() {
        comparison = new Comparison(values);
    }

    /** The same, for an encoding that shows whether a function has changed its arguments. */
    public void skipHarmless() {
        comparison = new Comparison(values);
        comparison.keepsScratch = true;
    }

    /** The same, for an encoding that tells values apart, and not only whether one has changed. */
    public void skipCaches() {
        comparison = new Comparison(values);
        comparison.keepsNotes = true;
    }

    /** Of a container's traits, only the size of a hash table is a number. */
    void writeTrait(@Nullable Object trait) {
        unsettled += trait instanceof Integer ? 1 : 0;
        write(
                tables != null && trait instanceof Integer bits ? Integer.valueOf(tables.applyAsInt(bits)) : trait,
                Slot.ANY);
    }

    public void write(@Nullable Object value, Slot slot) {
        if (slot.primitive != null) {
            slot.primitive.write(this, value);
            return;
        }
        beginObject();
        if (value == null) {
            writeByte(Form.NULL);
        } else if (largeFields != null && depth <= Pieces.MAX_DEPTH) {
            MutablePieceWriter.write(this, value, slot);
        } else {
            writeObject(value, slot);
        }
    }

    void writeObject(Object value, Slot slot) {
        if (passedRefs != null && value instanceof Ref<?> ref) {
            passedRefs.mark(this, ref);
        }
        if (constant != null && ConstantDigest.writeIfUnsupported(this, constant, value)) {
            return;
        }
        Forms.Binding binding = slot.bind(value.getClass(), forms);
        if (depth > outlineDepth && binding.form().isRemembered(value, Long.MAX_VALUE) && !isProxysArray(value)) {
            writeByte(Form.AGAIN);
            writeNumber(equalParts().numberOf(value, binding, this));
            return;
        }
        if (binding.form().nature != Form.Nature.LEAF && KeptObjects.writeAsKnown(this, value, binding.form())) {
            return;
        }
        if (binding.form().nature != Form.Nature.LEAF
                && !forms.isReleased()
                && KeptObjects.writeWithIdentity(this, value, binding, slot)) {
            return;
        }
        if (binding.form().nature == Form.Nature.MUTABLE) {
            noteIdentity();
        }
        if (!binding.form().isRemembered(value, position())) {
            if (largeFields != null
                    && comparison == null
                    && depth <= Pieces.MAX_DEPTH
                    && binding.form().nature == Form.Nature.FIXED) {
                PieceWriter.writeAsPiece(this, value, binding, slot);
            } else {
                writeWhole(value, binding, slot, false);
            }
        } else if (forgetsFlat && mergesEqual && EqualParts.isFlat(binding)) {
            equalParts().writeFlat(this, value, binding, slot);
        } else if (binding.form().nature != Form.Nature.MUTABLE) {
            writeOnce(mergesEqual ? KeptObjects.firstLike(this, value, binding) : value, binding, slot, false);
        } else if (!KeptObjects.writeAsArgument(this, value, slot)) {
            writeOnce(value, binding, slot, false);
        }
    }

    void beginObject() {
        if (isBulkDue) {
            isBulkDue = false;
            Objects.requireNonNull(bulk).write(this);
        }
        if (toTie != null) {
            RefTies.Found found = toTie;
            toTie = null;
            RefTies.writeTable(this, found);
        }
    }

    /** A serial proxy makes its arrays anew each time, so in such a comparison they count by their elements. */
    private boolean isProxysArray(Object value) {
        return naming == Constants.Naming.AS_RELEASED
                && made > 0
                && value.getClass().isArray();
    }

    void noteIdentity() {
        mutables++;
        unsettled++;
    }

    /** Writes something that was made for the encoding, such as a codec's output. */
    void writeMade(Runnable write) {
        made++;
        write.run();
        made--;
    }

    /** Writes a declared cache in {@link ReleasedEncoding}, which lets a library's serialization empty it. */
    void writeSerially(@Nullable Object cache, Slot slot) {
        Forms usual = forms;
        forms = values.released().values.forms;
        write(cache, slot);
        forms = usual;
    }

    /** Writes a field of an object that is copied for each call. */
    void writeField(@Nullable Object value, Slot slot) {
        if (largeFields != null && depth == 1 && value != null && slot.primitive == null) {
            largeFields.write(this, value, slot);
        } else {
            write(value, slot);
        }
    }

    /** The long pieces that it has repeated from earlier encodings. */
    public List<Abridged.Cut> repeated() {
        return repeated == null ? List.of() : repeated;
    }

    List<Class<?>> classes() {
        if (classes == null) {
            classes = new ArrayList<>();
        }
        return classes;
    }

    void writeOnce(Object value, Forms.Binding binding, Slot slot, boolean tied) {
        Integer earlier = remembered().putIfAbsent(value, UNFINISHED);
        if (earlier == null) {
            boolean mutable = writeWhole(value, binding, slot, tied);
            number(value, mutable || tied);
        } else if (earlier == UNFINISHED) {
            throw refuseCycle(value);
        } else {
            writeAgain(earlier);
        }
    }

    void writeAgain(int number) {
        mutables++;
        backReferences++;
        writeByte(Form.AGAIN);
        writeNumber(number);
    }

    /** Numbers an object whose content a {@link ContentLikeness} has covered, and writes the number that it had already, if any. */
    void adopt(Object value) {
        noteIdentity();
        Integer earlier = remembered().putIfAbsent(value, finished);
        finished += earlier == null ? 1 : 0;
        writeNumber(earlier == null ? UNFINISHED : earlier);
    }

    static Refusal refuseCycle(Object value) {
        return new Refusal("a " + value.getClass().getTypeName() + " in it contains itself. Break the cycle");
    }

    private IdentityHashMap<Object, Integer> remembered() {
        if (remembered == null) {
            remembered = new IdentityHashMap<>(4);
        }
        return remembered;
    }

    private void number(Object value, boolean mutable) {
        if (originals != null && mutable) {
            if (comparison != null) {
                writeNumber(originals.numberOf(value));
            } else if (!originals.allows(value, finished, made > 0)) {
                writeByte(Form.NULL); // Any byte will do, since the encoding must only differ.
            }
        }
        remembered().put(value, finished++);
        if (holder != null && holder.isDeclaredImmutable() && value.getClass().isArray()) {
            untieLast();
        }
    }

    void untieLast() {
        untied = untied == null ? new BitSet() : untied;
        untied.set(finished - 1);
    }

    boolean isUntied(Object object) {
        Integer number = remembered == null ? null : remembered.get(object);
        return untied != null && number != null && untied.get(number);
    }

    static int numbering(Form form, @Nullable Object value, long start) {
        return form.nature == Form.Nature.MUTABLE ? MUTABLE : form.isRemembered(value, start) ? LATE : UNNUMBERED;
    }

    /** Returns whether the object has an identity. */
    boolean writeWhole(Object value, Forms.Binding usual, Slot slot, boolean tied) {
        long start = position();
        int before = mutables;
        boolean isView = usual.view() != Views.Kind.NONE
                && (views().isWrittenWhole(value, usual.view()) || (isExact() && Views.handsOutItsMap(value)));
        Forms.Binding binding = isView ? Forms.view(usual.type()) : usual;
        Form form = binding.form();
        StoredHashes hashes = form instanceof RecordForm record && isSent() ? record.hashes : null;
        if (hashes != null) {
            writeByte(Form.MEASURED);
        }
        if (isView) {
            writeByte(Form.VIEW);
            writeClass(form);
            viewsOpen++;
        } else if (binding.tag() != Form.NAMED) {
            writeByte(binding.tag());
        } else if (form.type == slot.type) {
            writeByte(form instanceof ObjectForm ? Form.DECLARED_OBJECT : Form.DECLARED);
        } else {
            writeByte(form instanceof ObjectForm ? Form.NAMED_OBJECT : Form.NAMED);
            writeClass(form);
        }
        if (meter != null) {
            meter.run();
        }
        Depth.check(++depth);
        form.write(this, value, slot);
        viewsOpen -= isView ? 1 : 0;
        depth--;
        if (hashes != null) {
            hashes.write(this, value);
        }
        if (tied || !(form instanceof ObjectForm)) {
            return form.nature == Form.Nature.MUTABLE;
        }
        int byNature = numbering(form, value, start);
        int numbering = mutables == before ? byNature : MUTABLE;
        writeByte(numbering);
        if (byNature == UNNUMBERED && numbering == MUTABLE) {
            number(value, true);
        }
        return numbering == MUTABLE;
    }

    /** A class is spelled out once in each encoding, and numbered after that. */
    void writeClass(Form form) {
        int index = outlineDepth == Integer.MAX_VALUE
                ? classes().indexOf(form.type)
                : equalParts().numberOf(form.type);
        writeNumber(index);
        if (index < 0) {
            classes().add(form.type);
            writeString(form.type.getName());
            writeNumber(form.shape());
        }
    }
}
