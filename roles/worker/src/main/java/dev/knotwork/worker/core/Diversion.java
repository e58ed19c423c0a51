package dev.knotwork.worker.core;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.values.content.Recomputable;
import dev.knotwork.values.content.Signpost;
import org.jspecify.annotations.Nullable;

/** The saved results that sent a request on to a derived key, the last first. Each needs a {@link Signpost} as new as its result. */
record Diversion(KeyMessage.Commit signpost, @Nullable Diversion before) {
    /** A failure is not saved, so no caller depends on finding it. */
    static @Nullable Diversion by(Outcome outcome, Request request) {
        if (outcome.isFailure()) {
            return request.diversion;
        }
        byte[] signpost =
                Signpost.of(outcome.key(), outcome.stamp, outcome.assumptions, request.callee.acceptsFirstAnswer());
        return new Diversion(new KeyMessage.Commit(Signpost.beside(outcome.key()), signpost), request.diversion);
    }

    /**
     * Nobody waits for them. They go at the grant, ahead of each commit, on its link, and again once the result is
     * saved, so that they are no older than it.
     */
    static void postSigns(Call call, Outbox outbox) {
        for (Diversion next = call.diversion; next != null; next = next.before) {
            KeyMessage.Commit sign = next.signpost;
            boolean isKept = call.result != null && !Recomputable.is(call.result);
            outbox.send(isKept ? new KeyMessage.Commit(sign.key(), Recomputable.unmarked(sign.value())) : sign, 0);
        }
    }
}
