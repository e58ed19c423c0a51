package dev.knotwork.values.form;

import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ByteSource;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.program.ProgramClasses;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The mirror of {@link Encoder}. */
public final class Decoder extends ByteSource {
    private static final Object[] NO_ARGUMENTS = {};

    final Values values;
    int depth;

    /** A count that stands still for as long as all that is read is deeply immutable. */
    int mutablesRead;

    private @Nullable List<@Nullable Object> remembered;
    private @Nullable List<Class<?>> classes;
    private @Nullable List<Object> open;
    private @Nullable List<Runnable> checks;
    private @Nullable IdentityHashMap<Object, Object[]> entries;
    private @Nullable List<Refs.Copy> kept;
    private boolean cycles;

    /** It has read some {@link Capacities} that a {@link Snapshot} would lose. */
    boolean hasCapacities;

    /** The place among the open objects of the outermost one that has been referred back to. */
    private int outermostReferred = Integer.MAX_VALUE;

    private @Nullable PieceReader pieces;
    boolean isForFirstAnswer;

    private boolean isOrderGiven;
    private @Nullable BucketOrder givenOrder;

    /** Null unless it reads arguments that a body may share with others. */
    SharedArguments.@Nullable Reading sharing;

    /** Counts what keeps an immutable value from being remembered as a piece. */
    int unsettled;

    int capacitiesRead;
    int backReferences;

    /** The objects with lazy fields, if somebody has asked for them. */
    private @Nullable Map<Form.Filling, List<Object>> lazy;

    private @Nullable List<Ref<?>> refs;
    private @Nullable List<Object> toWatch;

    /** The {@code Ref} of each row, if the value has a {@link TieTable}. */
    @Nullable
    List<Ref<?>> tiedRefs;

    /** Null unless it reads the content of such a row. */
    @Nullable
    TiedCopy tied;

    /** Null unless it reads a content again. */
    @Nullable
    Survivors survivors;

    @Nullable
    PassedRefs passedRefs;

    /** Null if it gives the {@code Ref}s that the whole process shares. */
    @Nullable
    OutcomeRefs outcomeRefs;

    private @Nullable Object[] arguments = NO_ARGUMENTS;
    private @Nullable BulkTable bulk;

    /** Whether it may have taken a mutable object of this JVM's in place of a copy. */
    boolean hasTakenObjects;

    public Decoder(Values values, byte[] encoded) {
        this(values, encoded, values.store);
    }

    Decoder(Values values, byte[] encoded, ChunkStore store) {
        super(encoded, store);
        this.values = values;
    }

    /** Reads a result. */
    public static Decoder ofOutcome(Values values, byte[] encoded) {
        return new Decoder(values, encoded).within(OutcomeRefs.ifNeeded(values));
    }

    /** Has it read a part of the outcome that has these {@code Ref}s. */
    public Decoder within(@Nullable OutcomeRefs outcome) {
        outcomeRefs = outcome;
        return this;
    }

    /** Says whether it reads the arguments of a first answer, which serves every order of their hash tables. */
    public Decoder forFirstAnswer(boolean isSo) {
        isForFirstAnswer = isSo;
        return this;
    }

    /** Has it give that order to the tables whose keys have {@link DrawnHashes}, or leave them as they came if it is null. */
    public Decoder arranging(@Nullable BucketOrder order) {
        isOrderGiven = true;
        givenOrder = order;
        return this;
    }

    BucketOrder bucketOrder() {
        return givenOrder != null ? givenOrder : new BucketOrder(0);
    }

    /**
     * Whether a table whose keys have {@link DrawnHashes} gets this JVM's order, and not its original's. An earlier
     * release's first answers are found by that order.
     */
    boolean takesOwnOrders() {
        if (isOrderGiven) {
            return givenOrder != null;
        }
        return (isForFirstAnswer || (!values.woven && values.store.isUnguarded())) && !values.mayHaveOldAnswers();
    }

    /** Lets it share {@link Pieces} with other decoders, for a value whose parts are likely to come again. */
    public Decoder withPieces() {
        pieces = new PieceReader(this);
        return this;
    }

    public Decoder sharing(SharedArguments.@Nullable Reading reading) {
        sharing = reading;
        return this;
    }

    private void referBack() {
        mutablesRead++;
        if (sharing != null) {
            sharing.refer();
        }
    }

    /** The pieces among what it has read that can change, if any. */
    public PieceReader.@Nullable Read mutablePieces() {
        return pieces == null ? null : pieces.finish();
    }

    /** Has it add each object with lazy fields to this map. */
    void collectLazy(Map<Form.Filling, List<Object>> found) {
        lazy = found;
    }

    /** The {@code Ref}s that it has read, as often as it has. */
    List<Ref<?>> refs() {
        return refs == null ? List.of() : refs;
    }

    /** Returns the {@code Ref}, or the one that takes its place. */
    Ref<?> noteRead(Ref<?> ref) {
        refs = refs == null ? new ArrayList<>(2) : refs;
        refs.add(refAt(refs.size(), ref));
        return refs.getLast();
    }

    private Ref<?> refAt(int position, Ref<?> read) {
        return survivors != null ? survivors.refs().get(position) : tied == null ? read : tied.refAt(position, read);
    }

    /** The table's rows stand for the first {@code Ref}s that it has read. */
    void useTable(List<Ref<?>> rows) {
        tiedRefs = rows;
        for (int row = 0; row < rows.size(); row++) {
            refs().set(row, refAt(row, rows.get(row)));
        }
    }

    /** Gives the next number to an object, or to the one that takes its place, and returns that. */
    private @Nullable Object number(@Nullable Object copy) {
        Object own = tied == null ? null : tied.taken().get(remembered().size());
        own = own == null && survivors != null ? survivors.at(remembered().size()) : own;
        remembered().add(own == null ? copy : own);
        return own == null ? copy : own;
    }

    void keep(Refs.Copy content) {
        kept = kept == null ? new ArrayList<>() : kept;
        kept.add(content);
    }

    /** Content that is otherwise held softly, and must stay for as long as the objects that were taken from it are in use. */
    public @Nullable Object kept() {
        return kept;
    }

    void unsettle() {
        unsettled++;
    }

    /** The objects that have been given numbers, in order, or null if all so far is deeply immutable. */
    public @Nullable List<@Nullable Object> numbered() {
        return mutablesRead == 0 ? null : remembered;
    }

    /** The bulk of the arguments that it has read, if they had any. */
    public @Nullable BulkTable bulk() {
        return bulk;
    }

    /** Gives it the caller's objects that a result may refer to. */
    public void referTo(List<@Nullable Object> inOrder) {
        arguments = inOrder.toArray();
        passedRefs = PassedRefs.among(inOrder);
    }

    /** Until {@link #leave}, what is read may refer back to this object. */
    void enter(Object unfinished) {
        if (open == null) {
            open = new ArrayList<>();
        }
        open.add(unfinished);
    }

    void leave() {
        Objects.requireNonNull(open).removeLast();
    }

    /** Whether an object has been handed out before its fields were set. */
    boolean hasCycles() {
        return cycles;
    }

    /** Runs a check once every object in the value has all its fields. */
    void whenComplete(Runnable check) {
        unsettle();
        if (checks == null) {
            checks = new ArrayList<>();
        }
        checks.add(check);
    }

    /** Hands an object to {@link UnfilledFields} once the value is complete. */
    void watchLazy(Object owner) {
        if (toWatch == null) {
            List<Object> owners = new ArrayList<>();
            toWatch = owners;
            whenComplete(() -> {
                toWatch = null;
                UnfilledFields.passing(values, owners);
            });
        }
        toWatch.add(owner);
    }

    public @Nullable Object read(Slot slot) {
        if (slot.primitive != null) {
            return slot.primitive.read(this);
        }
        byte[] input = depth <= Pieces.MAX_DEPTH ? whole() : null;
        return input == null || pieces == null ? readObject(slot) : pieces.read(input, slot);
    }

    /** Reads what a codec is to be given, which must not lead to an object that is still being read. */
    @Nullable
    Object readFinished(Class<?> coded) {
        int before = outermostReferred;
        outermostReferred = Integer.MAX_VALUE;
        Object value = read(Slot.ANY);
        if (open != null && outermostReferred < open.size()) {
            throw new Refusal("the codec of " + coded.getTypeName() + " would be given an object that is not complete,"
                    + " since that object holds it in turn. Break the cycle");
        }
        outermostReferred = Math.min(before, outermostReferred);
        return value;
    }

    /** Passes over a piece's bytes. */
    void pass(Pieces.Piece piece) {
        skip(piece.bytes().length);
        classes().addAll(piece.added());
    }

    int countNumbered() {
        return remembered == null ? 0 : remembered.size();
    }

    List<Class<?>> classes() {
        if (classes == null) {
            classes = new ArrayList<>();
        }
        return classes;
    }

    @Nullable
    Object readObject(Slot slot) {
        long start = position();
        int tag = readByte();
        if (tag == Form.NULL) {
            return null;
        }
        if (tag == Form.CAPACITY) {
            unsettle();
            capacitiesRead++;
            return Capacities.read(this);
        }
        if (tag == Form.BULK) {
            unsettle();
            bulk = BulkTable.read(this);
            return readObject(slot);
        }
        if (tag == Form.TIED_REFS) {
            unsettle();
            return values.ties.read(this, slot);
        }
        if (tag == Form.PASSED_REF) {
            return PassedRefs.read(this);
        }
        if (tag == Form.AGAIN) {
            referBack();
            backReferences++;
            return remembered().get(readInt());
        }
        if (tag == Form.ARGUMENT) {
            referBack();
            Object own = bulk != null ? bulk.refer(readInt()) : arguments[readInt()];
            if (own == null) {
                throw new Refusal("it holds an object from a field of its arguments that has since been listed as a"
                        + " cache, and is no longer passed. Take that field out of META-INF/knotwork/caches");
            }
            return own;
        }
        Object value;
        if (tag > Form.VIEW || isByName(tag)) {
            value = readKnown(tag);
        } else if (tag == Form.MEASURED) {
            value = Objects.requireNonNull(readWhole(readByte(), slot, start, false));
            StoredHashes hashes =
                    ((RecordForm) values.forms.bind(value.getClass()).form()).hashes;
            Runnable check = hashes == null ? null : hashes.read(this, value);
            if (check == null) {
                var _ = readInt(); // The code that kept one has been edited away.
            } else {
                whenComplete(check);
            }
        } else if (tag == Form.IN_REF || tag == Form.IN_PASSED_REF) {
            unsettle();
            Object own = tag == Form.IN_REF ? values.refs.readPlace(this) : Refs.readPassedPlace(this);
            value = readObject(slot);
            if (own != null && value != null && (tag == Form.IN_PASSED_REF || own.getClass() == value.getClass())) {
                remembered().set(remembered().size() - 1, own);
                value = own;
            }
        } else if (tag == Form.TIED) {
            List<ProgramClasses.StaticField> names = new ArrayList<>();
            List<Object> own = values.constants.readNames(this, names);
            hasTakenObjects |= !names.isEmpty();
            value = readWhole(readByte(), slot, start, true);
            value = value == null ? null : values.constants.ownOr(value, own);
            mutablesRead++;
            value = number(value);
        } else {
            value = readWhole(tag, slot, start, false);
        }
        if (depth == 0 && checks != null) {
            List<Runnable> due = checks;
            checks = null;
            due.forEach(Runnable::run);
        }
        return value;
    }

    private @Nullable Object readWhole(int tag, Slot slot, long start, boolean tied) {
        Form form = switch (tag) {
            case Form.DECLARED -> formOf(slot.bind(slot.type, values.forms), tag);
            case Form.DECLARED_OBJECT -> slot.bind(slot.type, values.forms).form();
            case Form.NAMED, Form.NAMED_OBJECT, Form.VIEW -> readClass(tag);
            default -> Forms.builtIn(tag);
        };
        Depth.check(++depth);
        int uses = sharing == null ? 0 : sharing.enter(form);
        Object value = form.read(this, slot);
        if (sharing != null) {
            sharing.leave(uses, form, value);
        }
        depth--;
        if (form.filling() != Form.Filling.NONE) {
            unsettle();
            if (lazy != null && value != null) {
                lazy.computeIfAbsent(form.filling(), _ -> new ArrayList<>()).add(value);
            }
        }
        int numbering = tied
                ? Encoder.UNNUMBERED
                : form instanceof ObjectForm ? readByte() : Encoder.numbering(form, value, start);
        mutablesRead += numbering == Encoder.MUTABLE || form.nature == Form.Nature.MUTABLE ? 1 : 0;
        return numbering == Encoder.UNNUMBERED ? value : number(value);
    }

    /** An ordinary object under any but its own tags is in the released encoding. */
    private Form formOf(Forms.Binding binding, int tag) {
        return binding.form() instanceof ObjectForm && tag != Form.NAMED_OBJECT
                ? values.released().values.forms.bind(binding.type()).form()
                : binding.form();
    }

    private static boolean isByName(int tag) {
        return tag == Form.STATIC || tag == Form.FILLED_STATIC || tag == Form.MEMOIZED;
    }

    private Object readKnown(int tag) {
        if (isByName(tag)) {
            return values.constants.readByName(this, tag);
        }
        if (tag == Form.CONSTANT) {
            return readClass(tag).constant(new Key(readFixed(), readFixed()));
        }
        referBack();
        if (tag == Form.ENCLOSING) {
            cycles = true;
            int place = readInt();
            outermostReferred = Math.min(outermostReferred, place);
            return Objects.requireNonNull(open).get(place);
        }
        Object owner = Objects.requireNonNull(read(Slot.ANY));
        int position = readInt();
        if (position < 0) {
            return Objects.requireNonNull(Views.backing(owner));
        }
        if (owner instanceof TreeMap<?, ?> sorted) {
            return Views.entryOf(sorted, read(Slot.ANY));
        }
        if (entries == null) {
            entries = new IdentityHashMap<>();
        }
        return entries.computeIfAbsent(
                        owner, map -> ((Map<?, ?>) map).entrySet().toArray())[position];
    }

    /** The same as {@link #numbered}, but never null. */
    public List<@Nullable Object> remembered() {
        if (remembered == null) {
            remembered = new ArrayList<>(2);
        }
        return remembered;
    }

    private Form readClass(int tag) {
        int index = readInt();
        Class<?> type = index >= 0 ? classes().get(index) : values.forms.load(readString());
        Form form = tag == Form.VIEW ? Forms.view(type).form() : formOf(values.forms.bind(type), tag);
        if (index >= 0) {
            return form;
        }
        if (form.shape() != readInt()) {
            throw new Refusal("it was made with a different version of " + form.type.getTypeName());
        }
        classes().add(type);
        return form;
    }
}
