package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.inputs.AnswerDates;
import dev.knotwork.protocol.Place;
import org.jspecify.annotations.Nullable;

/** What is accepted or refused as a whole: one top-level call, or a span. */
abstract sealed class Submission permits TopLevelCall, Span {
    /** Null for a call on its own. */
    @Nullable
    CallStream stream;

    /** When the loop first saw it. */
    long since;

    /** That of its first call. It is null unless the turn depends on earlier calls alone. */
    @Nullable
    Place place;

    /** The size of the caller's objects that it keeps until it is answered. */
    long keptBytes;

    /** Those of all its answers so far. Only the loop sets it, before it gives the answer. */
    volatile AnswerDates dates = AnswerDates.NONE;

    @SuppressWarnings("NonAtomicVolatileUpdate")
    final void cameOf(AnswerDates more) {
        dates = dates.and(more);
    }

    /** How many calls it stands for. */
    abstract int size();

    /** What it counts for against the bytes that the cluster allows. */
    abstract int bytes();

    abstract void fail(KnotworkException why);

    void accept() {
        if (stream != null && !stream.begun) {
            stream.begun = true;
        }
    }

    final boolean isPatient() {
        return stream != null && stream.patient;
    }

    /** A stream that has begun counts as accepted, so that a pause in the cluster does not end a night's run. */
    final boolean outlastsOutage() {
        return stream != null && stream.patient && stream.begun;
    }
}
