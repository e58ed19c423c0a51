package dev.knotwork.values.call;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.ByteSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeoutException;

/** A failure of circumstance that {@code contain} may keep, once the call has met it alone. */
public enum Harm {
    STACK("overflowed its stack", StackOverflowError.class.getName()),
    MEMORY("ran out of memory", OutOfMemoryError.class.getName()),
    TIME("used up its CPU time", TimeoutException.class.getName()),
    CRASH("halted or crashed its JVM", VirtualMachineError.class.getName());

    private static final String MARK = "#harm";
    private static final String LIBRARIES = "#libraries ";
    private static final String ALONE = ", even when it was run alone in a process of its own.";

    private final String deed;

    /** What plain Java gives for it, and all that a program is told. */
    public final String reason;

    Harm(String deed, String reason) {
        this.deed = deed;
        this.reason = reason;
    }

    /** The failure of a call that has met it in a child process. */
    public byte[] provenIn(String function, String detail) {
        return Outcomes.Failure.CRASHED.outcome(
                "A call of " + function + " " + deed + detail + ALONE, Map.of(MARK, new byte[] {(byte) ordinal()}));
    }

    /** Why a contained call that has caught the error of one is not contained. */
    public static String caughtIn(String function, String error) {
        return function + " caught " + error + ", and went on. What it did then cannot be saved, and plain Java would"
                + " not have that error to contain. Let the error pass, so that Knotwork.contain gets it.";
    }

    /** The same failure, if it is proven, with one more footnote about the native libraries that may have had a part. */
    public static byte[] restingOn(byte[] failure, byte[] libraries) {
        Map<String, byte[]> marks = new TreeMap<>(Outcomes.Failure.CRASHED.marksOf(failure));
        if (libraries.length == 0 || !marks.containsKey(MARK)) {
            return failure;
        }
        marks.put(LIBRARIES + Key.ofContent(libraries), libraries);
        String message = Thrown.readAll(new ByteSource(failure)).getFirst().message();
        return Outcomes.Failure.CRASHED.outcome(String.valueOf(message), marks);
    }

    public static List<byte[]> librariesOf(byte[] failure) {
        return Outcomes.Failure.CRASHED.marksOf(failure).entrySet().stream()
                .filter(mark -> mark.getKey().startsWith(LIBRARIES))
                .map(Map.Entry::getValue)
                .toList();
    }

    /** The one that a call, or a callee of it, is proven to do. */
    public static Optional<Harm> behind(byte[] outcome) {
        return Optional.ofNullable(Outcomes.Failure.CRASHED.marksOf(outcome).get(MARK))
                .map(mark -> values()[mark[0]]);
    }
}
