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
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One walk over a value, which writes all that a function could observe in it. */
public final class Encoder extends ByteSink {
    private static final int UNFINISHED = -1;

    final Values values;
    private int depth;
    private int finished;
    private @Nullable IdentityHashMap<Object, Integer> remembered;
    private @Nullable List<Class<?>> classes;
    private @Nullable IdentityHashMap<Object, Object[]> sorted;
    private @Nullable List<@Nullable Object> arguments;
    private @Nullable IdentityHashMap<Object, Integer> argumentNumbers;
    private @Nullable IntUnaryOperator tables;
    private @Nullable ViewTies views = ViewTies.isRepeat() ? new ViewTies() : null;
    private int viewsOpen;
    private boolean namesConstants = true;
    private boolean repeatsReceived;

    /** Whether it leaves out the fields whose changes no code can see. */
    boolean skipsUnseen;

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
        this.depth = depth;
    }

    /** The digest of a value, with the content of its constants spelled out; or null if it cannot be encoded. */
    static @Nullable Key tryDigest(Values values, @Nullable Object value) {
        return tryDigest(values, value, false);
    }

    static @Nullable Key tryDigest(Values values, @Nullable Object value, boolean skipsUnseen) {
        Encoder out = new Encoder(values, null, Envelope.VALUE, 0, 0);
        out.skipsUnseen = skipsUnseen;
        out.namesConstants = false;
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
        alone.skipsUnseen = skipsUnseen;
        alone.write(value, Slot.ANY);
        var _ = alone.takeUnsynced(); // The encoding itself will wait for that.
        return Key.ofContent(alone.finish());
    }

    /** Has immutable parts that were received written as they came, for an encoding that only shows what has changed. */
    public void repeatReceived() {
        repeatsReceived = true;
    }

    void unsettle() {
        unsettled++;
    }

    boolean namesConstants() {
        return namesConstants;
    }

    /** The digest of a part of the value, taken by itself. */
    Key digestOf(@Nullable Object part) {
        return ViewTies.settle(() -> {
            Encoder alone = branch();
            alone.write(part, Slot.ANY);
            return Key.ofContent(alone.finish());
        });
    }

    /** Whether parts of two objects encode alike, where each may refer back to its own object, as a view does. */
    boolean areAlike(Object part, Object owner, @Nullable Object otherPart, Object otherOwner) {
        IdentityHashMap<Object, Integer> around = open;
        IdentityHashMap<Object, Integer> both =
                around == null ? new IdentityHashMap<>() : new IdentityHashMap<>(around);
        both.putIfAbsent(owner, both.size());
        both.put(otherOwner, both.get(owner));
        open = both;
        try {
            return digestOf(part).equals(digestOf(otherPart));
        } finally {
            open = around;
        }
    }

    /** An encoder that stores nothing, for a part that may refer to the objects around it. */
    private Encoder branch() {
        Encoder alone = new Encoder(values, null, Envelope.VALUE, Content.MAX_REF_BYTES, depth);
        alone.sorted = sorted;
        alone.open = open == null ? null : new IdentityHashMap<>(open);
        alone.namesConstants = namesConstants;
        alone.skipsUnseen = skipsUnseen;
        return alone;
    }

    /** Until {@link #leave}, what is written may refer back to this object. */
    void enter(Object value) {
        if (open == null) {
            open = new IdentityHashMap<>(8);
        }
        open.put(value, open.size());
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
            views.check(remembered.keySet(), arguments == null ? List.of() : arguments);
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
        arguments = numbered;
    }

    /** Has the logarithm of each hash table's size written as another, for an encoding that is only compared. */
    public void blurTables(IntUnaryOperator sizeBits) {
        tables = sizeBits;
    }

    /** Has the fields whose changes no code can see written as empty, for an encoding that is only compared. */
    public void skipUnseen() {
        skipsUnseen = true;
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
        Forms.Binding binding = slot.bind(value.getClass(), values.forms);
        if (depth > outlineDepth && binding.form().isRemembered(value, Long.MAX_VALUE)) {
            writeByte(Form.AGAIN);
            writeNumber(equalParts().numberOf(value, binding, this));
            return;
        }
        if (binding.form().nature != Form.Nature.LEAF && writeAsKnown(value, binding.form())) {
            return;
        }
        if (binding.form().nature == Form.Nature.MUTABLE) {
            unsettled++;
        }
        if (!binding.form().isRemembered(value, position())) {
            if (largeFields != null && depth <= Pieces.MAX_DEPTH && binding.form().nature == Form.Nature.FIXED) {
                writeAsPiece(value, binding, slot);
            } else {
                writeWhole(value, binding, slot);
            }
        } else if (binding.form().nature != Form.Nature.MUTABLE) {
            writeOnce(mergesEqual ? firstLike(value, binding) : value, binding, slot);
        } else if (!writeAsArgument(value)) {
            writeOnce(value, binding, slot);
        }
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
        writeWhole(value, binding, slot);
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
        if (form instanceof ObjectForm || form instanceof ViewForm) {
            Key name = namesConstants ? form.constantName(value) : null;
            unsettled += form.isSettled() ? 0 : 1;
            if (name != null) {
                writeByte(Form.CONSTANT);
                writeClass(form);
                writeFixed(name.high());
                writeFixed(name.low());
                return true;
            }
            Integer enclosing = open == null ? null : open.get(value);
            if (enclosing != null) {
                unsettled++;
                writeByte(Form.ENCLOSING);
                writeNumber(enclosing);
                return true;
            }
        }
        ViewTies.Place place = views == null ? null : views.placeOf(value);
        if (place != null) {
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
        if (arguments == null) {
            return false;
        }
        if (argumentNumbers == null) {
            argumentNumbers = new IdentityHashMap<>(arguments.size());
            for (int number = 0; number < arguments.size(); number++) {
                argumentNumbers.put(arguments.get(number), number);
            }
        }
        Integer number = argumentNumbers.get(value);
        if (number != null) {
            relabel(Envelope.ALIASING);
            writeByte(Form.ARGUMENT);
            writeNumber(number);
        }
        return number != null;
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

    private void writeOnce(Object value, Forms.Binding binding, Slot slot) {
        if (remembered == null) {
            remembered = new IdentityHashMap<>(4);
        }
        IdentityHashMap<Object, Integer> seen = remembered;
        Integer earlier = seen.putIfAbsent(value, UNFINISHED);
        if (earlier == null) {
            writeWhole(value, binding, slot);
            seen.put(value, finished++);
        } else if (earlier == UNFINISHED) {
            throw new Refusal("a " + value.getClass().getTypeName() + " in it contains itself. Break the cycle");
        } else {
            writeByte(Form.AGAIN);
            writeNumber(earlier);
        }
    }

    private void writeWhole(Object value, Forms.Binding usual, Slot slot) {
        boolean isView = usual.view() != Views.Kind.NONE && views().isWrittenWhole(value, usual.view());
        Forms.Binding binding = isView ? Forms.view(usual.type()) : usual;
        Form form = binding.form();
        if (isView) {
            writeByte(Form.VIEW);
            writeClass(form);
            viewsOpen++;
        } else if (binding.tag() != Form.NAMED) {
            writeByte(binding.tag());
        } else if (form.type == slot.type) {
            writeByte(Form.DECLARED);
        } else {
            writeByte(Form.NAMED);
            writeClass(form);
        }
        Depth.check(++depth);
        form.write(this, value, slot);
        viewsOpen -= isView ? 1 : 0;
        depth--;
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
