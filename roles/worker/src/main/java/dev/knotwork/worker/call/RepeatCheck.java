package dev.knotwork.worker.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.inputs.CallInputs;
import dev.knotwork.values.call.OutOfTurn;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.worker.core.Attempt;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A saved outcome also answers a repeat of its call, which in plain Java would find the files as the call left them. So a
 * body that has made or removed a file on whose presence it depended is run again, and must then end alike.
 * That run's changes are undone. Those of a callee could not be, so its calls are all ahead of their turns.
 */
final class RepeatCheck {
    private RepeatCheck() {}

    /** Returns the outcome, or a failure in its place. */
    static byte[] confirm(UserStrand strand, Function function, byte[] outcome, Supplier<byte[]> body) {
        CallInputs inputs = strand.frame.inputsIfAny();
        Path file = inputs == null ? null : inputs.changed();
        if (inputs == null || file == null || Outcomes.isFailure(outcome) || function.routine.acceptsFirstAnswer()) {
            return outcome;
        }
        inputs.beginRepeat();
        strand.frame.hasStartedOver = true;
        byte[] again;
        try (Closeable _ = inputs::endRepeat) {
            again = body.get();
        } catch (IOException e) {
            return Outcomes.failure(
                    refusal(function, file, "what a repeat of the call did cannot be undone (" + e + ")"));
        }
        return OutOfTurn.is(again) || (inputs.changed() == null && Arrays.equals(outcome, again))
                ? again
                : Outcomes.failure(refusal(function, file, "a repeat of the call does not end alike"));
    }

    static boolean isUnderWay(Attempt frame) {
        CallInputs inputs = frame.inputsIfAny();
        return inputs != null && inputs.isRepeating();
    }

    /** For a callee that a repeat has stopped. {@link #confirm} gives the error that is seen. */
    static KnotworkException needsTurn(Function callee) {
        return new KnotworkException("Only a repeat of its caller would have " + callee.label() + " change a file.");
    }

    /** A body that starts over would find its own change, and its first outcome would never be known. */
    static void beforeStartingOver(UserStrand strand, Function function) {
        KnotworkException repeated = objectToRerun(strand.frame, function, "a conflict with one of its forks or calls");
        if (repeated != null) {
            strand.taint = repeated;
        }
        CallInputs inputs = strand.frame.inputsIfAny();
        if (inputs != null && !function.routine.acceptsFirstAnswer()) {
            inputs.changing().ifPresent(file -> {
                strand.taint = new KnotworkException(refusal(function, file, "its body must start over"));
            });
        }
    }

    /** The error for a body that may not run again, since it has added to a report, or else null. */
    static @Nullable KnotworkException objectToRerun(Attempt frame, Function function, String cause) {
        CallInputs inputs = frame.inputsIfAny();
        return inputs == null || inputs.isRepeating() ? null : inputs.appends.objectToRerun(function.label(), cause);
    }

    private static String refusal(Function function, Path file, String trouble) {
        return function.label() + " depends on whether " + file
                + " is there, and that file was made or removed while it"
                + " ran. Nothing is saved, since " + trouble + ". Claim and remove files in main, or use what works"
                + " either way, such as Files.createDirectories, deleteIfExists and REPLACE_EXISTING.";
    }
}
