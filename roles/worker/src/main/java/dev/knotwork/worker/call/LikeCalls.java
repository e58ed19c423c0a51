package dev.knotwork.worker.call;

import dev.knotwork.code.hooks.Step;
import dev.knotwork.code.inputs.Draw;
import dev.knotwork.values.call.FirstAnswerKeys;
import dev.knotwork.values.call.Offer;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.call.Received;
import dev.knotwork.values.content.Origins;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Outcome;
import java.util.Arrays;

/**
 * Gives one outcome to an ordinary function's calls whose keys differ only in what no code can see, such as the content of a
 * cache. They would have it anyway unless they draw. So one that has drawn offers its own under the {@link Received#likeness}
 * of its arguments, and takes the first that was offered there. It keeps its own wherever another's might not fit.
 */
final class LikeCalls {
    private LikeCalls() {}

    static byte[] agreeOn(byte[] outcome, UserStrand strand, Function function) {
        Attempt frame = strand.frame;
        Draw draw = function.drawIn(frame);
        if (draw == Draw.NONE || function.routine.step() != Step.ONLY || Outcomes.isFailure(outcome)) {
            return outcome;
        }
        // Another's outcome would not match what this body has written, or what its callees have drawn.
        if (frame.inputs().tenure.wasEverUsed() || !frame.origins().isEmpty()) {
            return outcome;
        }
        Received received = function.routine.signature().receive(frame.arguments());
        // Many functions time themselves, and a second record for each would be dear.
        if (!(draw == Draw.RANDOM ? received.mayHaveLikes() : received.holdsCaches())) {
            return outcome;
        }
        FirstAnswerKeys keys = function.routine.signature().firstAnswerKeys();
        if (!received.likesMayShare(outcome) || keys.constantsIn(received, outcome) != null) {
            return outcome;
        }
        Function like = Function.of(function.routine.at(Step.LIKE));
        Origins origins = function.originsOf(frame);
        byte[] own = received.toLasting(outcome);
        Offer offer = new Offer(received.likeness(), function.stamped(own, origins, frame));
        Outcome first = Wait.forCall(strand, like, like.keyOf(offer.keyed(), strand), offer.toBytes(keys.store()));
        if (Arrays.equals(first.bytes, own)) {
            return outcome;
        }
        if (first.assumptions != null) {
            frame.inputs().assumptions.inherit(first.assumptions);
        }
        frame.cameOf(first.origins.forCaller(function.routine.cuts()));
        return received.fromLasting(first.bytes);
    }
}
