package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Abridged;
import dev.knotwork.values.content.ByteSink;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Passage;
import dev.knotwork.values.content.Refusal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One walk over a value, which writes all that a function could observe in it. */
public final class Encoder extends ByteSink {
    // After an ordinary object comes whether it has been given a number, and why.
    static final int UNNUMBERED = 0;
    static final int MUTABLE = 1;
    private static final int LATE = 2;

    private static final int UNFINISHED = -1;

    final Values values;
    private int depth;
    private int finished;
    private @Nullable IdentityHashMap<Object, Integer> remembered;
    private @Nullable List<Class<?>> classes;
    private @Nullable IdentityHashMap<Object, Object[]> sorted;
    private @Nullable Originals arguments;
    private @Nullable IntUnaryOperator tables;
    private @Nullable ViewTies views = ViewTies.isRepeat() ? new ViewTies() : null;
    private int viewsOpen;
    private boolean repeatsReceived;
    private Forms forms;
    Constants.Naming naming = Constants.Naming.ALL;

    /** The class of the nearest ordinary object around what is being written. */
    @Nullable
    ObjectForm holder;

    private @Nullable Set<StaticScope> refreshed;
    private @Nullable Set<RefObjects> refObjects;

    /** The objects that a body was given, if this walk is to show whether they are still in their places. */
    private @Nullable Originals originals;

    /** How many of the objects around what is being written were made for the encoding. */
    private int made;

    /** A count that stands still for as long as nothing with an identity is written. */
    private int mutables;

    /** Null unless it leaves out what no code can see, for an encoding that is only compared. */
    @Nullable
    Comparison comparison;

    private @Nullable Comparison ofFills;

    /** Null unless it writes a call's arguments. */
    private LargeArguments.@Nullable Fields largeFields;

    private @Nullable List<Abridged.Cut> repeated;

    /** Whether immutable parts that encode alike count as one object. */
    boolean mergesEqual;

    private @Nullable EqualParts equalParts;

    /** Below this depth it writes only the numbers that {@link EqualParts} gives. */
    private int outlineDepth = Integer.MAX_VALUE;

    /** A count that stands still for as long as all that is written would give the same bytes another time. */
    private int unsettled;

    /** The objects whose fields are being written, each with the number of those around it. */
    private @Nullable IdentityHashMap<Object, Integer> open;

    public Encoder(Values values, int kind) {
        this(values, values.store, kind, Values.MAX_VALUE_BYTES, 0);
    }

    public Encoder(Values values, @Nullable ChunkStore store, int kind, long limit, int depth) {
        super(store, kind, limit);
        this.values = values;
        this.forms = values.forms;
        this.depth = depth;
    }

    /** The digest of a value, with the content of its constants spelled out; or null if it cannot be encoded. */
    static @Nullable Key tryDigest(Values values, @Nullable Object value) {
        Encoder out = new Encoder(values, null, Envelope.VALUE, 0, 0);
        out.naming = Constants.Naming.NONE;
        if (!values.isReleased()) {
            out.skipUnseen();
        }
        try {
            return Depth.walk(() -> out.digestOf(value));
        } catch (Refusal _) {
            return null;
        }
    }

    /** Parts of arguments are likely to come again, so it repeats {@link Pieces}, and passes large fields by digest. */
    public Encoder forArguments(LargeArguments.Fields fields) {
        largeFields = fields;
        return this;
    }

    /** Has the encoding depend on no immutable object's identity, however large it is. */
    public Encoder mergingEqual(boolean merges) {
        mergesEqual = merges;
        return this;
    }

    /** How this encoding passes large arguments. */
    public LargeArguments large() {
        return mergesEqual ? values.largeMerged : values.large;
    }

    private EqualParts equalParts() {
        if (equalParts == null) {
            equalParts = new EqualParts();
        }
        return equalParts;
    }

    /** The digest of an object in which each of its parts stands for all that are like it. */
    Key outlineOf(Object value) {
        Encoder alone = new Encoder(values, null, Envelope.VALUE, Content.MAX_REF_BYTES, depth);
        alone.equalParts = equalParts();
        alone.outlineDepth = depth;
        alone.tables = tables;
        alone.comparison = comparison;
        alone.holder = holder;
        alone.naming = naming;
        alone.write(value, Slot.ANY);
        var _ = alone.takeUnsynced(); // The encoding itself will wait for that.
        return Key.ofContent(alone.finish());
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

    void noteRef(RefObjects content) {
        refObjects = refObjects == null ? new HashSet<>() : refObjects;
        refObjects.add(content);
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
            refreshed = refreshed == null ? new HashSet<>() : refreshed;
            if (refreshed.add(scope)) {
                scope.refresh();
            }
        }
        return scope;
    }

    /** The digest of a part of the value, taken by itself. */
    private Key digestOf(@Nullable Object part) {
        return ViewTies.settle(() -> {
            Encoder alone = branch();
            alone.write(part, Slot.ANY);
            return Key.ofContent(alone.finish());
        });
    }

    /** Whether a part of an object encodes like that of its twin, where each may refer back, as a view does. */
    boolean areAlike(Object part, Object owner, @Nullable Object otherPart, Object twin, Copies copies) {
        Encoder both = branch();
        IdentityHashMap<Object, Integer> around = both.open == null ? new IdentityHashMap<>() : both.open;
        around.putIfAbsent(owner, around.size());
        for (Object original : List.copyOf(around.keySet())) {
            Object copy = original == owner ? twin : copies.known(original);
            if (copy != null) {
                around.put(copy, around.get(original));
            }
        }
        both.open = around;
        both.sorted = null;
        both.originals = null;
        both.naming = namesConstants() || naming == Constants.Naming.AS_RELEASED ? Constants.Naming.UNCHANGING : naming;
        Comparison fills = forms.isReleased() ? both.comparisonOfFills() : comparison;
        Key digest = both.digestOf(part);
        return fills == null
                ? digest.equals(both.digestOf(otherPart))
                : fills.amongCopies(() -> digest.equals(both.digestOf(otherPart)));
    }

    /** An encoder that stores nothing, for a part that may refer to the objects around it. */
    private Encoder branch() {
        Encoder alone = new Encoder(values, null, Envelope.VALUE, Content.MAX_REF_BYTES, depth);
        alone.sorted = sorted;
        alone.open = open == null ? null : new IdentityHashMap<>(open);
        alone.forms = forms;
        alone.naming = naming;
        alone.holder = holder;
        alone.comparison = comparison;
        alone.ofFills = ofFills;
        alone.originals = comparison == null ? null : originals;
        return alone;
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
        if (refObjects != null) {
            RefObjects.check(refObjects, remembered == null ? Set.of() : remembered.keySet());
        }
        if (views != null && remembered != null) {
            views.check(remembered.keySet(), arguments == null ? List.of() : arguments.inOrder);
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

    /** Has any of these mutable objects written as its number among the call's arguments. */
    public void referTo(@Nullable List<@Nullable Object> numbered) {
        arguments = numbered == null ? null : new Originals(numbered);
    }

    /** Has the logarithm of each hash table's size written as another, for an encoding that is only compared. */
    public void blurTables(IntUnaryOperator sizeBits) {
        tables = sizeBits;
    }

    /** Has the fields whose changes no code can see written as empty, for an encoding that is only compared. */
    public void skipUnseen() {
        comparison = new Comparison(values);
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
        if (value == null) {
            writeByte(Form.NULL);
            return;
        }
        Forms.Binding binding = slot.bind(value.getClass(), forms);
        if (depth > outlineDepth && binding.form().isRemembered(value, Long.MAX_VALUE)) {
            writeByte(Form.AGAIN);
            writeNumber(equalParts().numberOf(value, binding, this));
            return;
        }
        if (binding.form().nature != Form.Nature.LEAF && writeAsKnown(value, binding.form())) {
            return;
        }
        if (binding.form().nature != Form.Nature.LEAF
                && !forms.isReleased()
                && writeWithIdentity(value, binding, slot)) {
            return;
        }
        if (binding.form().nature == Form.Nature.MUTABLE) {
            noteIdentity();
        }
        if (!binding.form().isRemembered(value, position())) {
            if (largeFields != null && depth <= Pieces.MAX_DEPTH && binding.form().nature == Form.Nature.FIXED) {
                writeAsPiece(value, binding, slot);
            } else {
                writeWhole(value, binding, slot, false);
            }
        } else if (binding.form().nature != Form.Nature.MUTABLE) {
            writeOnce(mergesEqual ? firstLike(value, binding) : value, binding, slot, false);
        } else if (!writeAsArgument(value)) {
            writeOnce(value, binding, slot, false);
        }
    }

    /** Writes a constant, or an object that must stay one although it is not mutable itself, and says whether this is one. */
    private boolean writeWithIdentity(Object value, Forms.Binding binding, Slot slot) {
        Form form = binding.form();
        boolean tied = form.isTied(value);
        if (!tied && form.nature != Form.Nature.MUTABLE && !(form instanceof ObjectForm)) {
            return false;
        }
        if (writeAsArgument(value)) {
            noteIdentity();
            return true;
        }
        boolean isRepeat = remembered != null && remembered.containsKey(value);
        List<Holdings.Place> places = isRepeat ? null : values.constants.find(value, form, this);
        if (places != null && values.constants.writeByName(this, value, form, places)) {
            return true;
        }
        if (places == null && !isRepeat && form instanceof ObjectForm object && object.remaking.isEmptyCache(value)) {
            writeSerially(value, slot);
            return true;
        }
        if (places == null && isMerged(binding)) {
            writeOnce(firstLike(value, binding), binding, slot, true);
            return true;
        }
        if (!isRepeat && !tied && places == null) {
            return false;
        }
        noteIdentity();
        if (!isRepeat) {
            writeByte(Form.TIED);
            values.constants.writeNames(this, places == null ? List.of() : places);
        }
        writeOnce(value, binding, slot, true);
        return true;
    }

    /** Whether like objects count as one, in a comparison with {@link ReleasedEncoding}, which does not keep them one. */
    boolean isMerged(Forms.Binding binding) {
        return naming == Constants.Naming.AS_RELEASED
                && values.released().values.forms.bind(binding.type()).form().nature == Form.Nature.FIXED;
    }

    private void noteIdentity() {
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

    /** Through a mutable object, a part can lie inside its like, and must then stay apart from it. */
    private Object firstLike(Object value, Forms.Binding binding) {
        Object first = equalParts().firstLike(value, binding, this);
        boolean isAround = remembered != null && remembered.getOrDefault(first, 0) == UNFINISHED;
        return isAround || first.getClass() != value.getClass() ? value : first;
    }

    /** Writes a field of an object that is copied for each call. */
    void writeField(@Nullable Object value, Slot slot) {
        if (largeFields != null && depth == 1 && value != null && slot.primitive == null) {
            largeFields.write(this, value, slot);
        } else {
            write(value, slot);
        }
    }

    private void writeAsPiece(Object value, Forms.Binding binding, Slot slot) {
        long start = position();
        boolean trying =
                slot.writing.isLeft() && views == null && binding.form().isSettled();
        Pieces.Piece piece = repeatsReceived && views == null ? values.pieces.of(value) : null;
        if (piece == null || !piece.fits(slot, classes())) {
            piece = trying ? values.pieces.written(value, slot, classes()) : null;
        }
        if (piece != null && tryToRepeat(piece.bytes())) {
            classes().addAll(piece.added());
            slot.writing.hit();
            noteRepeated(piece.passage(), start);
            return;
        }
        int known = trying ? classes().size() : 0;
        int before = unsettled;
        writeWhole(value, binding, slot, false);
        slot.writing.missed(position() - start);
        if (trying && unsettled == before && views == null && position() - start >= Pieces.MIN_BYTES) {
            byte[] bytes = writtenSince(start);
            if (bytes != null) {
                values.pieces.keepWritten(values.pieces.piece(value, bytes, slot, classes(), known));
            }
        }
    }

    private void noteRepeated(@Nullable Passage passage, long start) {
        if (passage != null) {
            if (repeated == null) {
                repeated = new ArrayList<>();
            }
            repeated.add(new Abridged.Cut((int) start, passage));
        }
    }

    /** The long pieces that it has repeated from earlier encodings. */
    public List<Abridged.Cut> repeated() {
        return repeated == null ? List.of() : repeated;
    }

    private List<Class<?>> classes() {
        if (classes == null) {
            classes = new ArrayList<>();
        }
        return classes;
    }

    /** Writes an object that the reader can find without being told its content, and says whether this is one. */
    private boolean writeAsKnown(Object value, Form form) {
        if (form instanceof ObjectForm || form instanceof ReleasedObjectForm || form instanceof ViewForm) {
            Key name = naming == Constants.Naming.NONE ? null : form.constantName(value);
            unsettled += form.isSettled() ? 0 : 1;
            if (name != null) {
                writeByte(Form.CONSTANT);
                writeClass(form);
                writeFixed(name.high());
                writeFixed(name.low());
                return true;
            }
            Integer enclosing = open == null ? null : open.get(value);
            if (enclosing != null && enclosing == UNFINISHED) {
                throw refuseCycle(value);
            }
            if (enclosing != null) {
                noteIdentity();
                writeByte(Form.ENCLOSING);
                writeNumber(enclosing);
                return true;
            }
        }
        ViewTies.Place place = views == null ? null : views.placeOf(value);
        if (place != null) {
            noteIdentity();
            writeByte(Form.PART);
            write(place.owner(), Slot.ANY);
            writeNumber(place.position());
            // The receiver's sorted map may have entries beyond the range that came here, so a key finds the entry.
            if (place.owner() instanceof TreeMap) {
                write(((Map.Entry<?, ?>) value).getKey(), Slot.ANY);
            }
        }
        return place != null;
    }

    private boolean writeAsArgument(Object value) {
        int number = arguments == null ? -1 : arguments.numberOf(value);
        if (number >= 0) {
            relabel(Envelope.ALIASING);
            writeByte(Form.ARGUMENT);
            writeNumber(number);
        }
        return number >= 0;
    }

    /**
     * Puts the entries of a collection that has no order of its own in the order of their keys' encodings.
     *
     * @param entries runs of {@code width} values, each starting with its key
     */
    Object[] sort(Object collection, Object[] entries, int width, Slot keys) {
        // Sorting encodes each key once more, which would double at every level of nested sets if it were not kept.
        if (sorted == null) {
            sorted = new IdentityHashMap<>();
        }
        Object[] result = sorted.get(collection);
        if (result != null) {
            return result;
        }
        record Ranked(byte[] rank, int at) {}
        List<Ranked> order = new ArrayList<>();
        for (int at = 0; at < entries.length; at += width) {
            Encoder alone = branch();
            alone.write(entries[at], keys);
            order.add(new Ranked(alone.finish(), at));
        }
        order.sort((a, b) -> Arrays.compare(a.rank, b.rank));
        result = new Object[entries.length];
        for (int i = 0; i < order.size(); i++) {
            System.arraycopy(entries, order.get(i).at, result, i * width, width);
        }
        sorted.put(collection, result);
        return result;
    }

    private void writeOnce(Object value, Forms.Binding binding, Slot slot, boolean tied) {
        Integer earlier = remembered().putIfAbsent(value, UNFINISHED);
        if (earlier == null) {
            boolean mutable = writeWhole(value, binding, slot, tied);
            number(value, mutable || tied);
        } else if (earlier == UNFINISHED) {
            throw refuseCycle(value);
        } else {
            mutables++;
            writeByte(Form.AGAIN);
            writeNumber(earlier);
        }
    }

    private static Refusal refuseCycle(Object value) {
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
    }

    static int numbering(Form form, @Nullable Object value, long start) {
        return form.nature == Form.Nature.MUTABLE ? MUTABLE : form.isRemembered(value, start) ? LATE : UNNUMBERED;
    }

    /** Returns whether the object has an identity. */
    private boolean writeWhole(Object value, Forms.Binding usual, Slot slot, boolean tied) {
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
    private void writeClass(Form form) {
        int index = classes().indexOf(form.type);
        writeNumber(index);
        if (index < 0) {
            classes().add(form.type);
            writeString(form.type.getName());
            writeNumber(form.shape());
        }
    }
}
