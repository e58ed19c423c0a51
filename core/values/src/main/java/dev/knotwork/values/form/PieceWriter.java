package dev.knotwork.values.form;

import dev.knotwork.values.content.Abridged;
import dev.knotwork.values.content.Passage;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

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
        if (piece != null && out.tryToRepeat(piece.bytes())) {
            out.classes().addAll(piece.added());
            slot.writing.hit();
            noteRepeated(out, piece.passage(), start);
            return;
        }
        int known = trying ? out.classes().size() : 0;
        int before = out.unsettled;
        out.writeWhole(value, binding, slot, false);
        slot.writing.missed(out.position() - start);
        if (trying && out.unsettled == before && out.views == null && out.position() - start >= Pieces.MIN_BYTES) {
            byte[] bytes = out.writtenSince(start);
            if (bytes != null) {
                out.values.pieces.keepWritten(out.values.pieces.piece(value, bytes, slot, out.classes(), known));
            }
        }
    }

    private static void noteRepeated(Encoder out, @Nullable Passage passage, long start) {
        if (passage != null) {
            if (out.repeated == null) {
                out.repeated = new ArrayList<>();
            }
            out.repeated.add(new Abridged.Cut((int) start, passage));
        }
    }
}
