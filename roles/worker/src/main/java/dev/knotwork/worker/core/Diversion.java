package dev.knotwork.worker.core;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.values.content.Recomputable;
import dev.knotwork.values.content.Signpost;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The saved results that sent a request on to a derived key, the last first. Each needs a {@link Signpost} as new as its result. */
record Diversion(KeyMessage.Commit signpost, @Nullable Diversion before) {
    /** A failure is not saved, so no caller depends on finding it. */
    static @Nullable Diversion by(Outcome outcome, Request request) {
        if (outcome.isFailure()) {
            return request.diversion;
        }
        byte[] signpost =
                Signpost.of(outcome.key(), outcome.stamp, outcome.footnote, request.callee.acceptsFirstAnswer());
        return new Diversion(new KeyMessage.Commit(Signpost.beside(outcome.key()), signpost), request.diversion);
    }

    /** They go at the grant, from the {@link SignpostGate}, and again once the result is saved, so that they are no older than it. */
    static void postSigns(Call call, Outbox outbox) {
        if (call.diversion != null) {
            signsOf(call).forEach(sign -> outbox.send(sign, 0));
        }
    }

    static List<KeyMessage.Commit> signsOf(Call call) {
        List<KeyMessage.Commit> signs = new ArrayList<>();
        for (Diversion next = call.diversion; next != null; next = next.before) {
            KeyMessage.Commit sign = next.signpost;
            boolean isKept = call.result != null && !Recomputable.is(call.result);
            signs.add(isKept ? new KeyMessage.Commit(sign.key(), Recomputable.unmarked(sign.value())) : sign);
        }
        return signs;
    }
}
