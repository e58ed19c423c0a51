package dev.knotwork.values.form;

import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes a part of a call's arguments that can change from its {@link MutablePiece}, or makes it one if it keeps coming. */
final class MutablePieceWriter {
    private MutablePieceWriter() {}

    static void write(Encoder out, Object value, Slot slot) {
        if (!slot.hadMutablePiece
                || !mayUsePieces(out)
                || slot.bind(value.getClass(), out.forms).form().nature == Form.Nature.LEAF) {
            long start = out.position();
            int mutables = out.mutables;
            out.writeObject(value, slot);
            if (out.mutables != mutables && MutablePiece.suits(value, out.position() - start, out.depth)) {
                slot.hadMutablePiece = true;
            }
            return;
        }
        MutablePiece piece = out.values.pieces.unchanged(value);
        if (piece == null || !repeat(out, piece, slot)) {
            walk(out, value, slot, piece);
        }
    }

    /** Views, ties to {@code Ref}s and a library's holder all make an encoding depend on more than a piece knows. */
    private static boolean mayUsePieces(Encoder out) {
        return (out.tables == null || out.repeatsReceived)
                && out.comparison == null
                && out.keepsSplitPoints
                && hasNoViews(out)
                && out.inRefs.isEmpty()
                && out.tiedRefs == null
                && out.forms == out.values.forms
                && (out.holder == null || !out.holder.isLibrary());
    }

    private static boolean hasNoViews(Encoder out) {
        return out.views == null || (out.views.hasOnlyWrappers() && !out.isInView());
    }

    private static boolean repeat(Encoder out, MutablePiece piece, Slot slot) {
        Pieces.Piece known = piece.model.in(slot, out.classes(), out.repeatsReceived);
        if (known == null) {
            return false;
        }
        MutablePiece.Spelling spelling = (MutablePiece.Spelling) known.value();
        if (!spelling.mayBeginAt(out.finished)
                || !areAllNew(out, piece, spelling.numbered())
                || !spelling.namesSameConstants()
                || !PieceWriter.tryToRepeat(out, known)) {
            return false;
        }
        if (out.remembered == null) {
            out.remembered = new IdentityHashMap<>(spelling.numbered().length + 4);
        }
        for (int node : spelling.numbered()) {
            out.remembered.put(piece.nodes[node], out.finished++);
        }
        out.noteIdentity();
        out.lightBytes += known.bytes().length - Math.ceilDiv(piece.model.snapshot.weight, PlainData.PART_WEIGHT);
        out.backReferences += spelling.refersBack() ? 1 : 0;
        return true;
    }

    /** Whether a walk would write each of these whole, and in a comparison find each in its place. */
    private static boolean areAllNew(Encoder out, MutablePiece piece, int[] numbered) {
        for (int i = 0; i < numbered.length; i++) {
            Object object = piece.nodes[numbered[i]];
            if ((out.remembered != null && out.remembered.containsKey(object))
                    || (out.arguments != null && out.arguments.numberOf(object) >= 0)
                    || (out.originals != null && !out.originals.allows(object, out.finished + i, false))) {
                return false;
            }
        }
        return true;
    }

    private static void walk(Encoder out, Object value, Slot slot, @Nullable MutablePiece unchanged) {
        Pieces pieces = out.values.pieces;
        // The snapshot comes first, and is compared afterwards, since another thread may change the data meanwhile.
        MutablePiece piece =
                out.repeatsReceived ? null : unchanged != null ? unchanged : pieces.ifRecurring(value, out.values);
        long start = out.position();
        int known = out.classes().size();
        int first = out.finished;
        int mutables = out.mutables;
        int backReferences = out.backReferences;
        int inBulk = BulkTable.referencesIn(out.bulk);
        out.writeObject(value, slot);
        if (out.repeatsReceived
                || out.mutables == mutables
                || !MutablePiece.suits(value, out.position() - start, out.depth)) {
            return;
        }
        if (BulkTable.referencesIn(out.bulk) != inBulk) {
            return;
        }
        pieces.noteWalked(value);
        if (piece == null) {
            return;
        }
        IdentityHashMap<Object, Integer> numbers = out.remembered;
        boolean standsAlone = numbers != null
                && hasNoViews(out)
                && !out.hasCopiedConstant
                && !out.hasChangeableConstant
                && out.withMemos().isEmpty();
        int[] numbered = numbers == null || !standsAlone
                ? null
                : piece.numberedNodes(
                        out.finished - first, object -> numbers.getOrDefault(object, -1) - first, out.forms);
        byte[] bytes = numbered == null ? null : out.writtenSince(start);
        if (numbered != null && bytes != null && piece.isUnchanged()) {
            MutablePiece.Spelling spelling = new MutablePiece.Spelling(
                    piece.model,
                    numbered,
                    out.backReferences == backReferences ? MutablePiece.ANY_NUMBER : first,
                    Map.copyOf(out.scopesRead()));
            pieces.keepWritten(piece, pieces.piece(spelling, bytes, slot, out.classes(), known), unchanged == null);
        }
    }
}
