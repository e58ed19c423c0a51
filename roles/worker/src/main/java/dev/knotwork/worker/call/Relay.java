package dev.knotwork.worker.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Step;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Detours;
import dev.knotwork.values.call.Detours.Detour;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.call.Received;
import dev.knotwork.values.content.StepNote;
import dev.knotwork.worker.core.Outcome;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link Step} of a first answer with the next one's outcome. That passes as it is wherever it can, so neither
 * the result nor an exception's trace shows the detour.
 */
final class Relay {
    private Relay() {}

    static byte[] to(Routine next, UserStrand strand, byte[] arguments) {
        Routine routine = Objects.requireNonNull(strand.function).routine;
        if (next.step() == Step.LASTING) {
            return ofOldest(routine, next, strand, arguments);
        }
        byte[] found = ask(next, strand, arguments);
        if (routine.step() == Step.RELEASED) {
            return found;
        }
        if (StepNote.isNone(found)) {
            return routine.step() == Step.ENTRY
                    ? ofLasting(next, strand, routine.signature().receive(arguments), arguments)
                    : Outcomes.failure("A first answer was forgotten while it was being copied. Call again.");
        }
        byte[] outcome = StepNote.answerIn(found);
        if (routine.step() == Step.COPYING && Outcomes.needsArguments(outcome)) {
            return routine.signature().receive(arguments).toLasting(outcome);
        }
        if (routine.step() == Step.ENTRY && !Outcomes.isFailure(outcome)) {
            copyToLasting(routine.copying(), strand, arguments);
        }
        return outcome;
    }

    /** What stands for the arguments in the key of a call of this routine. */
    static byte[] keyed(Routine routine, byte[] arguments) {
        return switch (routine.step()) {
            case ONLY, ENTRY -> arguments;
            case RELEASED -> {
                byte[] sent = Detours.withoutQuery(arguments);
                Detours detours = routine.signature().detoursOf(sent);
                yield detours == null || detours.isExact() ? sent : detours.own();
            }
            case LASTING, COPYING -> routine.signature().receive(arguments).likeness();
        };
    }

    private static byte[] ofOldest(Routine oldest, Routine lasting, UserStrand strand, byte[] sent) {
        if (Detours.isQuery(sent)) {
            return StepNote.none();
        }
        Detours detours = oldest.signature().detoursOf(sent);
        byte[] arguments = detours == null ? sent : detours.own();
        for (Detour detour : detours == null ? List.<Detour>of() : detours.all()) {
            byte[] found = onDetour(oldest, strand, detour);
            if (found != null) {
                return Outcomes.needsArguments(found)
                        ? oldest.signature().receive(arguments).from(detour, found)
                        : found;
            }
        }
        Received received = oldest.signature().receive(arguments);
        if (detours != null && detours.isExact()) {
            return ofLasting(lasting, strand, received, arguments);
        }
        byte[] found = asMerged(oldest, strand, received);
        if (!StepNote.isNone(found)) {
            return found;
        }
        byte[] outcome = ofLasting(lasting, strand, received, arguments);
        return received.mayHoldCopies() && !Outcomes.isFailure(outcome) ? StepNote.forCopies(outcome) : outcome;
    }

    /** What is saved for the {@linkplain Received#merged merged} arguments. No body is given those, since they lack constants. */
    private static byte[] asMerged(Routine oldest, UserStrand strand, Received received) {
        Arguments merged = received.merged();
        if (merged == null) {
            return StepNote.none();
        }
        merged.awaitDurable();
        byte[] found = ask(oldest, strand, Detours.asQuery(merged.bytes()));
        if (StepNote.isNone(found)) {
            return found;
        }
        byte[] outcome = received.from(merged, StepNote.answerIn(found));
        return StepNote.is(found) ? StepNote.forCopies(outcome) : outcome;
    }

    /** The outcome that is saved there and counts, if any. */
    private static byte @Nullable [] onDetour(Routine oldest, UserStrand strand, Detour detour) {
        Routine newest = Objects.requireNonNull(oldest.copying().earlier());
        byte[] found = ask(newest, strand, Detours.asQuery(detour.arguments()));
        if (detour.showsLess() && StepNote.isNone(found)) {
            found = asMerged(oldest, strand, oldest.signature().receive(detour.arguments()));
        }
        return StepNote.isNone(found) || (detour.showsLess() && StepNote.is(found)) ? null : StepNote.answerIn(found);
    }

    /** @param from any step that leads to the lasting one */
    private static byte[] ofLasting(Routine from, UserStrand strand, Received received, byte[] arguments) {
        Routine step = from;
        while (step.step() != Step.LASTING) {
            step = Objects.requireNonNull(step.earlier());
        }
        return received.fromLasting(ask(step, strand, received.likeness(), arguments));
    }

    private static void copyToLasting(Routine copying, UserStrand strand, byte[] arguments) {
        byte[] likeness;
        try {
            likeness = keyed(copying, arguments);
        } catch (KnotworkException _) {
            return; // A saved answer stands even if no worker can read its arguments any more.
        }
        var _ = ask(copying, strand, likeness, arguments);
    }

    private static byte[] ask(Routine routine, UserStrand strand, byte[] arguments) {
        return ask(routine, strand, keyed(routine, arguments), arguments);
    }

    private static byte[] ask(Routine routine, UserStrand strand, byte[] keyed, byte[] arguments) {
        Function function = Function.of(routine);
        try {
            Key key = function.keyOf(keyed, strand);
            Outcome known = function.recall(key);
            Outcome outcome = known != null ? known : Wait.forCall(strand, function, key, arguments);
            if (outcome.assumptions != null) {
                strand.frame.inputs().assumptions.inherit(outcome.assumptions); // Only a failure has any.
            }
            return outcome.bytes;
        } catch (RuntimeException | Error failure) {
            var _ = strand.tainted(failure);
            throw failure;
        }
    }
}
