package dev.knotwork.values.form;

import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.HeldNames;
import dev.knotwork.values.content.Passage;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Remembers immutable parts of arguments with their bytes, so that a trade or a market that goes to many calls is
 * encoded once and decoded once. It changes no byte of any encoding, and so no key.
 *
 * <p>A value's bytes depend on two things beside the value: the declared type of its place, and the classes that the
 * encoding has already spelled out. A piece is used again only where both are the same. It is kept only if the walk
 * over it met nothing that could change, that has an identity, or that names stored content. Plain data that can change is kept
 * as a {@link MutablePiece}.
 *
 * <p>An encoder finds a piece by the identity of its object. A decoder does not know where the next value ends. But in
 * one place no value's bytes begin with those of another, so if any piece matches, it is the greatest that sorts no
 * later than the rest of the input.
 *
 * <p>Any thread may use it. When it is full, or memory is short, it starts again empty.
 */
final class Pieces {
    /** Arguments are tried, and so are their direct parts, since an argument itself may have an identity. */
    static final int MAX_DEPTH = 1;

    /** Anything shorter is about as quick to walk as to look up. */
    static final int MIN_BYTES = 128;

    private static final long MOST_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 64, 128 << 20);
    private static final int OVERHEAD_BYTES = 256;
    private static final int PLACES = 1 << 15;

    /** A plain loop encodes each call twice, once ahead of its turn. */
    private static final int WALKS_BEFORE_SNAPSHOT = 2;

    /**
     * @param before the classes that had been spelled out where it began
     * @param added those that it spells out itself
     * @param passage the same bytes, if they are long
     */
    @SuppressWarnings("ArrayRecordComponent") // Pieces are never compared.
    record Piece(
            Object value,
            byte[] bytes,
            Slot slot,
            List<Class<?>> before,
            List<Class<?>> added,
            @Nullable Passage passage) {
        boolean fits(Slot place, List<Class<?>> classes) {
            return slot == place && before.equals(classes);
        }
    }

    /** The bytes from an offset to the end of an array, in a place. */
    @SuppressWarnings("ArrayRecordComponent") // It is only sorted.
    private record Input(int place, byte[] bytes, int from) {
        int compare(Input other) {
            return place != other.place
                    ? Integer.compare(place, other.place)
                    : Arrays.compare(bytes, from, bytes.length, other.bytes, other.from, other.bytes.length);
        }
    }

    private static final class Tables {
        final AtomicReferenceArray<@Nullable Piece> written = new AtomicReferenceArray<>(PLACES);
        /** The latest piece of each object, whether it was written or read. */
        final AtomicReferenceArray<@Nullable Piece> byObject = new AtomicReferenceArray<>(PLACES);

        final ConcurrentSkipListMap<Input, Piece> read = new ConcurrentSkipListMap<>(Input::compare);
        final AtomicLong bytes = new AtomicLong();

        /** By their roots. A body's copies go when it ends. */
        final AtomicReferenceArray<@Nullable WeakReference<MutablePiece>> mutable = new AtomicReferenceArray<>(PLACES);

        /** Holds those whose objects the program has made itself. */
        final Queue<MutablePiece> own = new ConcurrentLinkedQueue<>();

        /** For an object that has been walked, the high bits of its identity hash code, and how often. Races only blur that. */
        final int[] walks = new int[PLACES];
    }

    /**
     * Whether pieces pay in one place. Most places see small values, or each value once, so a place tries them for a few
     * thousand misses in a row, and then rests for much longer. Races only blur the count.
     */
    static final class Credit {
        private static final int FULL = 1 << 13;
        private static final int RESTED = -(1 << 17);
        private static final int BYTES_PER_UNIT = 4096;

        private int left = RESTED;

        boolean isLeft() {
            return left > 0;
        }

        void hit() {
            if (left < FULL) {
                left = FULL;
            }
        }

        /** A value of this many bytes was walked. Small ones write nothing here while the place rests. */
        void missed(long bytes) {
            if (left > 0 || bytes >= MIN_BYTES) {
                left = left <= RESTED ? FULL : left - 1 - (int) (bytes / BYTES_PER_UNIT);
            }
        }
    }

    private final ChunkStore store;

    /** Short passages are of use only to top-level calls. */
    private final BooleanSupplier isOnWorker;

    private volatile SoftReference<Tables> tables = new SoftReference<>(null);
    private final Runnable release = this::clear;

    Pieces(ChunkStore store, BooleanSupplier isOnWorker) {
        this.isOnWorker = isOnWorker;
        this.store = store;
        HeldNames.onRelease(release);
    }

    @Nullable
    Piece written(Object value, Slot slot, List<Class<?>> classes) {
        Piece piece = tables().written.get(indexOf(value, slot, classes));
        return piece != null && piece.value == value && piece.fits(slot, classes) ? piece : null;
    }

    /** A piece of this object for any place. If it was read, it has the sender's bytes, which a walk might not give. */
    @Nullable
    Piece of(Object value) {
        Piece piece = tables().byObject.get(indexOf(value));
        return piece != null && piece.value == value ? piece : null;
    }

    /** The piece whose bytes come next in the input, if there is one. */
    @Nullable
    Piece read(byte[] input, int from, Slot slot, List<Class<?>> classes) {
        Map.Entry<Input, Piece> nearest = tables().read.floorEntry(new Input(placeOf(slot, classes), input, from));
        if (nearest == null) {
            return null;
        }
        Piece piece = nearest.getValue();
        int to = Math.min(input.length, from + piece.bytes.length);
        return piece.fits(slot, classes) && Arrays.equals(piece.bytes, 0, piece.bytes.length, input, from, to)
                ? piece
                : null;
    }

    /** Null unless this very object is the root of a piece, and is as it was when that was made. */
    @Nullable
    MutablePiece unchanged(Object value) {
        WeakReference<MutablePiece> known = tables().mutable.get(indexOf(value));
        MutablePiece piece = known == null ? null : known.get();
        return piece != null && piece.root() == value && piece.isUnchanged() ? piece : null;
    }

    /** Counts a walk over an object that would suit a {@link MutablePiece}. */
    void noteWalked(Object value) {
        int[] walks = tables().walks;
        int tag = System.identityHashCode(value) & -PLACES;
        int before = walks[indexOf(value)];
        walks[indexOf(value)] = (before & -PLACES) == tag ? before + 1 : tag + 1;
    }

    /** A piece of an object as it is now, if it has been walked often enough and is plain. Each failure doubles the wait. */
    @Nullable
    MutablePiece ifRecurring(Object value, Values values) {
        int[] walks = tables().walks;
        int tag = System.identityHashCode(value) & -PLACES;
        int count = walks[indexOf(value)] - tag;
        if (count < WALKS_BEFORE_SNAPSHOT || count >= PLACES) {
            return null;
        }
        PlainData data = Integer.bitCount(count) == 1 ? PlainData.of(value, values) : null;
        boolean suits = data != null
                && !data.isImmutable()
                && data.weight() < LargeArguments.MIN_BYTES
                && !values.forms.halfBuilt.mayBeIn(value);
        Snapshot snapshot = data != null && suits ? data.snapshot() : null;
        if (data == null || snapshot == null) {
            return null;
        }
        return new MutablePiece(new MutablePiece.Model(snapshot, null), data.objects());
    }

    /** Has a body's copy found for as long as that body holds the piece. */
    void lend(MutablePiece piece) {
        var mutable = tables().mutable;
        WeakReference<MutablePiece> known = mutable.get(indexOf(piece.root()));
        if (known == null || !known.refersTo(piece)) {
            mutable.setRelease(indexOf(piece.root()), new WeakReference<>(piece));
        }
    }

    /** @param isNew whether it has just come from {@link #ifRecurring} */
    void keepWritten(MutablePiece piece, Piece spelled, boolean isNew) {
        piece.model.add(spelled);
        // Its objects stay too, which take about as much as the snapshot.
        Tables room = roomFor(spelled, isNew ? 2 * piece.model.snapshot.kilobytes() : 0);
        if (isNew) {
            room.own.add(piece);
            room.walks[indexOf(piece.root())] = 0;
            lend(piece);
        }
    }

    void keepRead(MutablePiece.Model model, Piece spelled) {
        model.add(spelled);
        roomFor(spelled, model.snapshot.kilobytes()).read.put(inputOf(spelled), spelled);
    }

    void keepWritten(Piece piece) {
        Tables room = roomFor(piece, 0);
        room.written.set(indexOf(piece.value, piece.slot, piece.before), piece);
        room.byObject.set(indexOf(piece.value), piece);
    }

    void keepRead(Piece piece) {
        Tables room = roomFor(piece, 0);
        room.read.put(inputOf(piece), piece);
        room.byObject.set(indexOf(piece.value), piece);
    }

    /** @param known how many of the classes had been spelled out where it began */
    Piece piece(Object value, byte[] bytes, Slot slot, List<Class<?>> classes, int known) {
        return new Piece(
                value,
                bytes,
                slot,
                List.copyOf(classes.subList(0, known)),
                List.copyOf(classes.subList(known, classes.size())),
                Passage.of(bytes, store, !isOnWorker.getAsBoolean()));
    }

    private void clear() {
        tables.clear();
    }

    private static Input inputOf(Piece piece) {
        return new Input(placeOf(piece.slot, piece.before), piece.bytes, 0);
    }

    private Tables roomFor(Piece piece, long moreKilobytes) {
        Tables current = tables();
        if (current.bytes.addAndGet(OVERHEAD_BYTES + piece.bytes.length + (moreKilobytes << 10)) > MOST_BYTES) {
            clear();
        }
        return current;
    }

    private Tables tables() {
        Tables current = tables.get();
        if (current == null) {
            current = new Tables();
            tables = new SoftReference<>(current);
        }
        return current;
    }

    private static int indexOf(Object value, Slot slot, List<Class<?>> classes) {
        return (System.identityHashCode(value) + placeOf(slot, classes)) & (PLACES - 1);
    }

    private static int indexOf(Object value) {
        return System.identityHashCode(value) & (PLACES - 1);
    }

    private static int placeOf(Slot slot, List<Class<?>> classes) {
        return System.identityHashCode(slot) + classes.hashCode();
    }
}
