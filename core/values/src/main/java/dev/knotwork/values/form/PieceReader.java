package dev.knotwork.values.form;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the parts of one call's arguments from {@link Pieces}, or keeps them there. */
public final class PieceReader {
    private final Decoder in;

    /** Those that the body gets. Only this keeps them from being forgotten. */
    private @Nullable List<MutablePiece> mutable;

    /** How many of the numbered objects are in those. */
    private int covered;

    PieceReader(Decoder in) {
        this.in = in;
    }

    /** What is left of a reader once it has finished. */
    public static final class Read {
        private final List<MutablePiece> pieces;
        private final int objects;

        private Read(List<MutablePiece> pieces, int objects) {
            this.pieces = pieces;
            this.objects = objects;
        }

        /** Whether they hold so many numbered objects in all, and each is known to be as it was received. */
        public boolean vouchFor(int numbered) {
            return numbered == objects && pieces.stream().allMatch(MutablePiece::isUnchanged);
        }
    }

    /** Null if it has read no {@link MutablePiece}. */
    @Nullable
    Read finish() {
        return mutable == null ? null : new Read(mutable, covered);
    }

    @Nullable
    Object read(byte[] input, Slot slot) {
        Pieces pieces = in.values.pieces;
        int start = (int) in.position();
        boolean trying = slot.reading.isLeft();
        Pieces.Piece piece = trying ? pieces.read(input, start, slot, in.classes()) : null;
        Object repeated = piece == null
                ? null
                : piece.value() instanceof MutablePiece.Spelling spelling ? copy(spelling) : piece.value();
        if (piece != null && repeated != null) {
            in.pass(piece);
            slot.reading.hit();
            return repeated;
        }
        int known = trying ? in.classes().size() : 0;
        int first = trying ? in.countNumbered() : 0;
        int coveredBefore = covered;
        int mutables = in.mutablesRead;
        int unsettled = in.unsettled;
        int capacities = in.capacitiesRead;
        int backReferences = in.backReferences;
        int inBulk = BulkTable.referencesIn(in.bulk());
        Object value = in.readObject(slot);
        int end = (int) in.position();
        if (value == null || in.mutablesRead == mutables) {
            slot.reading.missed(end - start);
            if (trying && value != null && in.unsettled == unsettled && end - start >= Pieces.MIN_BYTES) {
                pieces.keepRead(pieces.piece(value, Arrays.copyOfRange(input, start, end), slot, in.classes(), known));
            }
        } else if (MutablePiece.suits(value, end - start, in.depth)
                && mayCopy()
                && BulkTable.referencesIn(in.bulk()) == inBulk) {
            slot.reading.missed(Math.max(end - start, Pieces.MIN_BYTES));
            // A snapshot keeps a tree's split points, and plain data has no other capacity.
            boolean isSettled = in.unsettled - unsettled == in.capacitiesRead - capacities;
            MutablePiece.Spelling spelling = trying && isSettled
                    ? model(value, first, in.backReferences == backReferences ? MutablePiece.ANY_NUMBER : first)
                    : null;
            if (spelling != null) {
                covered = coveredBefore + spelling.numbered().length;
                slot.hadMutablePiece = true;
                pieces.keepRead(
                        spelling.model(),
                        pieces.piece(spelling, Arrays.copyOfRange(input, start, end), slot, in.classes(), known));
            }
        } else {
            slot.reading.missed(end - start);
        }
        return value;
    }

    /** Whether a copy from a {@link Snapshot} would be what the decoder makes. */
    private boolean mayCopy() {
        return !in.isForFirstAnswer && !in.takesOwnOrders();
    }

    /** Null if those bytes would mean something else here. */
    private @Nullable Object copy(MutablePiece.Spelling spelling) {
        if (!mayCopy() || !spelling.mayBeginAt(in.countNumbered())) {
            return null;
        }
        MutablePiece.Model model = spelling.model();
        SharedArguments.Reading sharing = in.sharing;
        MutablePiece copy = sharing != null && sharing.sharesPieces() && sharing.take(model, model.classes, false)
                ? model.shared(in.values.store)
                : new MutablePiece(model, model.snapshot.copy());
        for (int node : spelling.numbered()) {
            in.mutablesRead++;
            in.remembered().add(copy.nodes[node]);
        }
        in.backReferences += spelling.refersBack() ? 1 : 0;
        covered += spelling.numbered().length;
        lend(copy);
        return copy.root();
    }

    /** Takes a snapshot of what has just been decoded, before the body can change it. Null if that cannot stand alone. */
    private MutablePiece.@Nullable Spelling model(Object value, int first, int firstNumber) {
        PlainData data = in.hasTakenObjects || in.hasCapacities ? null : PlainData.of(value, in.values);
        Snapshot snapshot = data == null || data.isImmutable() ? null : data.snapshot();
        if (data == null || snapshot == null) {
            return null;
        }
        MutablePiece piece = new MutablePiece(
                new MutablePiece.Model(snapshot, in.sharing == null ? null : data.classesOfNodes()), data.objects());
        int count = in.countNumbered() - first;
        IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>(count);
        for (int i = 0; i < count; i++) {
            numbers.put(in.remembered().get(first + i), i);
        }
        int[] numbered = piece.numberedNodes(count, object -> numbers.getOrDefault(object, -1), in.values.forms);
        if (numbered == null) {
            return null;
        }
        lend(piece);
        return new MutablePiece.Spelling(piece.model, numbered, firstNumber, null);
    }

    private void lend(MutablePiece piece) {
        mutable = mutable == null ? new ArrayList<>(2) : mutable;
        mutable.add(piece);
        in.values.pieces.lend(piece);
    }
}
