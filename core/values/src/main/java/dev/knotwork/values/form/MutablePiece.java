package dev.knotwork.values.form;

import dev.knotwork.values.content.ChunkStore;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A part of a call's arguments that is {@link PlainData} and can change, but is too small to be {@link Bulk}. Its bytes are
 * remembered as those of an immutable piece are, and are used only while it {@linkplain #isUnchanged is as it was}.
 *
 * <p>That gives the bytes of a new walk, since a walk over plain data depends on nothing but these:
 *
 * <ul>
 *   <li>its objects' fields, elements and traits, which the {@link Snapshot} compares;
 *   <li>its place, and the classes that have been spelled out, which {@link Pieces.Piece#fits} compares;
 *   <li>whether the encoding has met one of its objects already, and the next number, if it refers back to one;
 *   <li>whether a static field leads to one of its objects, which can change only with the version of a {@link StaticScope}.
 * </ul>
 */
final class MutablePiece {
    /** Comparing a whole argument pays sooner than comparing each of its many parts. */
    private static final int MIN_BYTES = 64;

    private static final int MIN_INNER_BYTES = 1024;

    /** In the place of a first number, for bytes that refer to no number. */
    static final int ANY_NUMBER = -1;

    /**
     * How all the copies of a model are written in one place.
     *
     * @param numbered the nodes that get numbers, in order
     * @param firstNumber that of the first of them, or {@link #ANY_NUMBER}
     * @param scopes null if it was read. It then has the sender's bytes, which a walk might not give.
     */
    @SuppressWarnings("ArrayRecordComponent") // Spellings are never compared.
    record Spelling(
            Model model,
            int[] numbered,
            int firstNumber,
            @Nullable Map<StaticScope, Object> scopes) {
        boolean refersBack() {
            return firstNumber != ANY_NUMBER;
        }

        boolean mayBeginAt(int number) {
            return !refersBack() || firstNumber == number;
        }

        boolean namesSameConstants() {
            return scopes == null || StaticScope.areStillAt(scopes);
        }
    }

    /** What all the copies of some data have in common. */
    static final class Model {
        private static final int MOST_PLACES = 8;

        final Snapshot snapshot;

        /** The value of each is a {@link Spelling}. The latest is first, and a race only loses one. */
        private volatile Pieces.Piece[] places = {};

        /** See {@link PlainData#classesOfNodes}. It is null unless bodies may share a copy. */
        final @Nullable Set<String> classes;

        private volatile @Nullable MutablePiece shared;

        Model(Snapshot snapshot, @Nullable Set<String> classes) {
            this.snapshot = snapshot;
            this.classes = classes;
        }

        /** The copy for the bodies that only read it, under the write barrier. A race only makes another. */
        MutablePiece shared(ChunkStore store) {
            MutablePiece known = shared;
            if (known == null) {
                known = new MutablePiece(this, snapshot.copy());
                known.isShared = store.protect(known.root());
                shared = known;
            }
            return known;
        }

        Pieces.@Nullable Piece in(Slot slot, List<Class<?>> classes, boolean asRead) {
            for (Pieces.Piece piece : places) {
                if (piece.fits(slot, classes) && (((Spelling) piece.value()).scopes == null) == asRead) {
                    return piece;
                }
            }
            return null;
        }

        void add(Pieces.Piece piece) {
            Pieces.Piece[] before = places;
            Pieces.Piece[] after = new Pieces.Piece[Math.min(MOST_PLACES, before.length + 1)];
            after[0] = piece;
            System.arraycopy(before, 0, after, 1, after.length - 1);
            places = after;
        }
    }

    final Model model;

    /** The object of each of the snapshot's nodes. */
    final Object[] nodes;

    /** Nobody can change it. This is set before any other thread has it. */
    boolean isShared;

    MutablePiece(Model model, Object[] nodes) {
        this.model = model;
        this.nodes = nodes;
    }

    /** Whether a value that can change is worth remembering. An array of primitives is copied as quickly as it is compared. */
    static boolean suits(Object value, long bytes, int depth) {
        return bytes >= (depth == 0 ? MIN_BYTES : MIN_INNER_BYTES)
                && bytes < LargeArguments.MIN_BYTES
                && (value instanceof Object[] || !value.getClass().isArray());
    }

    Object root() {
        return nodes[nodes.length - 1];
    }

    boolean isUnchanged() {
        return isShared || model.snapshot.matches(nodes);
    }

    /**
     * The nodes that a walk over it has numbered, in order. It is null unless those are just the ones that have an identity,
     * since any other was met before, or is a constant or a part of some bulk.
     *
     * @param numbers gives an object's place among the {@code count} that the walk has numbered, or any other number
     */
    int @Nullable [] numberedNodes(int count, ToIntFunction<Object> numbers, Forms forms) {
        int[] numbered = new int[count];
        Arrays.fill(numbered, -1);
        for (int node = 0; node < nodes.length; node++) {
            int number = numbers.applyAsInt(nodes[node]);
            if (number >= 0 && number < count) {
                numbered[number] = node;
            } else if (PlainData.mayHaveIdentity(
                    forms.bind(nodes[node].getClass()).form())) {
                return null;
            }
        }
        return Arrays.stream(numbered).allMatch(node -> node >= 0) ? numbered : null;
    }
}
