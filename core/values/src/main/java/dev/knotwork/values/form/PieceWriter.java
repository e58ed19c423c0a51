package dev.knotwork.values.form;

import dev.knotwork.values.content.Abridged;
import dev.knotwork.values.content.Passage;
import java.util.ArrayList;

/** Writes an immutable part of an argument from {@link Pieces}, or keeps it there. */
final class PieceWriter {
    private PieceWriter() {}

    static void writeAsPiece(Encoder out, Object value, Forms.Binding binding, Slot slot) {
        long start = out.position();
        boolean trying =
                slot.writing.isLeft() && out.views == null && binding.form().isSettled();
        Pieces.Piece piece = out.repeatsReceived && out.views == null ? out.values.pieces.of(value) : null;
        if (piece == null || !piece.fits(slot, out.classes())) {
            piece = trying ? out.values.pieces.written(value, slot, out.classes()) : null;
        }
        if (piece != null && tryToRepeat(out, piece)) {
            slot.writing.hit();
            return;
        }
        int known = trying ? out.classes().size() : 0;
        int before = out.unsettled;
        out.writeWhole(value, binding, slot, false);
        slot.writing.missed(out.position() - start);
        if (trying && out.unsettled == before && out.views == null && out.position() - start >= Pieces.MIN_BYTES) {
            byte[] bytes = out.writtenSince(start);
            if (bytes != null && !out.forms.halfBuilt.mayBeIn(value)) {
                out.values.pieces.keepWritten(out.values.pieces.piece(value, bytes, slot, out.classes(), known));
            }
        }
    }

    /** Writes a piece's bytes if they fit, and says whether they did. */
    static boolean tryToRepeat(Encoder out, Pieces.Piece piece) {
        long start = out.position();
        if (!out.tryToRepeat(piece.bytes())) {
            return false;
        }
        out.classes().addAll(piece.added());
        Passage passage = piece.passage();
        if (passage != null) {
            if (out.repeated == null) {
                out.repeated = new ArrayList<>();
            }
            out.repeated.add(new Abridged.Cut((int) start, passage));
        }
        return true;
    }
}
