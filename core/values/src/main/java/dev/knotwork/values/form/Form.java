package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Refusal;
import org.jspecify.annotations.Nullable;

/** How values of one class are written and rebuilt. */
public abstract class Form {
    public enum Nature {
        /** Immutable, and holds no other values. */
        LEAF,
        /** Immutable itself, though what it holds may not be. */
        FIXED,
        /** Can be changed or is compared by identity, so it matters whether two places hold the same one. */
        MUTABLE
    }

    /** Whether an object has {@linkplain LazyField lazy fields}, which decides if calls may share it. */
    enum Filling {
        NONE,
        /** Each gets its finished value in one store. Calls may share it if the write barrier sees that store. */
        AT_ONCE,
        /** A getter may be seen half way, or may leave a value behind as it throws. */
        IN_PLACE
    }

    // Every value of a reference type starts with one of these tags, or with that of a built-in form.
    static final int NULL = 0;
    /** Of exactly the declared class. */
    static final int DECLARED = 1;
    /** Of the class that is named next. */
    static final int NAMED = 2;
    /** The same object as an earlier one. */
    static final int AGAIN = 3;

    /** In a result, the same object as one in the call's arguments. In those, one in their {@link BulkTable}. */
    static final int ARGUMENT = 4;

    static final int FIRST_BUILT_IN = 5;

    /** Before the first object of a call's arguments, their {@link BulkTable}. */
    static final int BULK = 239;

    /** Like {@link #IN_REF}, in an outcome, where the {@code Ref} is one of the call's arguments. */
    static final int IN_PASSED_REF = 240;

    /** In an outcome, before one of the {@link PassedRefs}. */
    static final int PASSED_REF = 241;

    /** Before a value, how its {@code Ref}s are {@linkplain RefTies tied}. Each {@code Ref} then begins with its row. */
    static final int TIED_REFS = 242;

    /** Before an object, its {@linkplain RefPlaces place} in a {@code Ref}. */
    static final int IN_REF = 243;

    /** Before a constant's name, what a process with no write barrier has in its memoized suppliers. */
    static final int MEMOIZED = 244;

    /** Like {@link #STATIC}, with the lazy fields that its {@link ConstantDigest} holds. */
    static final int FILLED_STATIC = 245;

    /** In the place of a container's trait, its {@link Capacities capacity} and then the trait. */
    static final int CAPACITY = 246;

    /** A record that keeps a hash code. It is followed by what {@link StoredHashes} measures. */
    static final int MEASURED = 247;

    /** What a static field leads to. Its names and the digest of its content follow. */
    static final int STATIC = 248;

    /** An object that is given a number whatever its nature, after the names of any static fields that lead to it. */
    static final int TIED = 249;

    /** An ordinary object of exactly the declared class. With {@link #DECLARED}, it is in {@link ReleasedEncoding}. */
    static final int DECLARED_OBJECT = 250;

    /** An ordinary object of the class that is named next. */
    static final int NAMED_OBJECT = 251;

    /** A wrapper or a view of the JDK's class that is named next, with what it views. */
    static final int VIEW = 252;

    /** An entry of the map that follows, or the map behind the view that follows. */
    static final int PART = 253;

    /** In {@link ReleasedEncoding}, what a static field holds. Its class and its name follow. */
    static final int CONSTANT = 254;

    /** An object whose fields are still being written, in a cycle. */
    static final int ENCLOSING = 255;

    private static final long REMEMBER_ALL_AFTER = ChunkStore.MAX_BYTES;
    private static final int LONG_STRING = 256;

    final Class<?> type;
    public final Nature nature;

    Form(Class<?> type, Nature nature) {
        this.type = type;
        this.nature = nature;
    }

    abstract void write(Encoder out, Object value, Slot slot);

    abstract @Nullable Object read(Decoder in, Slot slot);

    /** The values inside this one. */
    public @Nullable Object[] parts(Object value) {
        return new Object[0];
    }

    /** A new object of {@link PlainData} with these {@link #parts}. It may keep the array. */
    Object assemble(@Nullable Object trait, @Nullable Object[] parts) {
        throw new UnsupportedOperationException();
    }

    /** Something that decides how the value behaves and is not among its parts, such as its comparator. */
    public @Nullable Object traitOf(Object value) {
        return null;
    }

    /** Whether code can tell this object from another like it, although it is not {@link Nature#MUTABLE}. */
    boolean isTied(Object value) {
        return false;
    }

    /** See {@link NanHolders}. */
    boolean equalsOnlyItself(Object value) {
        return false;
    }

    /** Whether it arrives as the receiver's own, and is never copied. */
    public boolean isConstant(Object value) {
        return false;
    }

    /** Whether its own fields cannot change, whether or not it has an identity. */
    boolean hasFixedFields() {
        return nature != Nature.MUTABLE;
    }

    /** Whether it is a Joda bean that promises never to change. */
    boolean isDeclaredImmutable() {
        return false;
    }

    /** The name by which this very object is known in {@link ReleasedEncoding}, if a static field holds it. */
    @Nullable
    Key constantName(Object value) {
        return null;
    }

    /** Whether an object that is not {@link Nature#MUTABLE} always encodes alike, and may be shared between threads. */
    boolean isSettled() {
        return true;
    }

    Filling filling() {
        return Filling.NONE;
    }

    Object constant(Key name) {
        throw new Refusal("it was made with a different version of " + type.getTypeName());
    }

    /** A digest of the layout, which tells two versions of a named class apart. */
    public int shape() {
        return 0;
    }

    /**
     * Whether a second sight of this object is written as {@link #AGAIN}. Small encodings never depend on the identity
     * of immutable objects. Large ones do, so that a graph of shared records cannot unfold into an exponential tree.
     */
    final boolean isRemembered(@Nullable Object value, long position) {
        return nature == Nature.MUTABLE
                || (position > REMEMBER_ALL_AFTER && (nature == Nature.FIXED || isLongString(value)));
    }

    private boolean isLongString(@Nullable Object value) {
        return type == String.class && value instanceof String text && text.length() >= LONG_STRING;
    }
}
