package dev.knotwork.values.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.values.content.ChunkStore;
import java.util.Map;
import java.util.Optional;

/** The failures of a cycle and of the depth limit, which plain Java ends in an overflow of the stack. */
public final class Endless {
    private static final String CALLER = "#caller";
    private static final String ROUTINE = "#routine";
    private static final String ARGUMENTS = "#arguments";
    private static final String DOUBT = "#doubt";

    /** The wait that was the first to end in a cycle's failure, with the names of its routines. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    public record Cut(String caller, String routine, byte[] arguments) {}

    private Endless() {}

    public static boolean is(byte[] outcome) {
        return Outcomes.Failure.CYCLE.is(outcome) || Outcomes.Failure.TOO_DEEP.is(outcome);
    }

    /** A cycle's failure. It says where the cycle was cut, if it has room. */
    public static byte[] cycle(String message, Cut cut) {
        return Outcomes.Failure.CYCLE.outcome(
                message,
                cut.arguments.length > ChunkStore.MAX_BYTES / 2
                        ? Map.of()
                        : Map.of(
                                CALLER,
                                cut.caller.getBytes(UTF_8),
                                ROUTINE,
                                cut.routine.getBytes(UTF_8),
                                ARGUMENTS,
                                cut.arguments));
    }

    public static Optional<Cut> cutOf(byte[] outcome) {
        Map<String, byte[]> marks = Outcomes.Failure.CYCLE.marksOf(outcome);
        byte[] caller = marks.get(CALLER);
        byte[] routine = marks.get(ROUTINE);
        byte[] arguments = marks.get(ARGUMENTS);
        return caller == null || routine == null || arguments == null
                ? Optional.empty()
                : Optional.of(new Cut(new String(caller, UTF_8), new String(routine, UTF_8), arguments));
    }

    /** Whether it is the depth limit's, and has met nothing that would have caught an overflow. */
    public static boolean isUncaughtDepth(byte[] outcome) {
        return Outcomes.Failure.TOO_DEEP.is(outcome) && !isInDoubt(outcome);
    }

    /** The same failure as one that no {@code contain} may keep. It keeps its kind, so that its callers still give up. */
    public static byte[] inDoubt(byte[] outcome, String why) {
        String cause = Outcomes.describe(outcome).lines().findFirst().orElse("");
        return isInDoubt(outcome) ? outcome : kindOf(outcome).outcome(why + " " + cause, Map.of(DOUBT, new byte[1]));
    }

    private static boolean isInDoubt(byte[] outcome) {
        return kindOf(outcome).marksOf(outcome).containsKey(DOUBT);
    }

    private static Outcomes.Failure kindOf(byte[] outcome) {
        return Outcomes.Failure.CYCLE.is(outcome) ? Outcomes.Failure.CYCLE : Outcomes.Failure.TOO_DEEP;
    }
}
