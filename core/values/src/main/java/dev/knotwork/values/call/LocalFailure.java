package dev.knotwork.values.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.content.ByteSink;
import dev.knotwork.values.content.ByteSource;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Stamped;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** A failure that may be one worker's own, such as a missing file, setting or native library, so that another may do better. */
public final class LocalFailure {
    /** Ends a refusal that a worker with other settings or files might not give. */
    public static final String SET_UP_ALIKE = "Or give the workers what your process has.";

    private static final String TRIED = "The call failed on each of these workers: ";

    /** This leaves room in one chunk for the workers' names. */
    private static final int MOST_BYTES = 32 << 10;

    private static final Set<String> TYPES = Set.of(
            "java.io.FileNotFoundException",
            "java.nio.file.NoSuchFileException",
            "java.nio.file.AccessDeniedException",
            "java.nio.file.FileSystemException",
            "java.lang.UnsatisfiedLinkError");

    private static final byte[] ABSENT = Outcomes.failure("No answer is saved under this key.");

    private LocalFailure() {}

    /** How a mere look for a saved answer ends if there is none. It must not wait for a body that runs under the same key. */
    public static byte[] absent() {
        return ABSENT.clone();
    }

    /** It is none if it comes from a callee that has been tried elsewhere, or each level would multiply the tries. */
    public static boolean is(byte[] outcome) {
        if (!mayBeWithheld(outcome)) {
            return false;
        }
        List<Thrown> all = Thrown.readAll(new ByteSource(bare(outcome)));
        return all.stream().anyMatch(thrown -> TYPES.contains(thrown.type()) || says(thrown, SET_UP_ALIKE))
                && all.stream().noneMatch(thrown -> says(thrown, TRIED));
    }

    /** Whether this is a failure that another attempt might not meet, and that the control leader can keep meanwhile. */
    public static boolean mayBeWithheld(byte[] outcome) {
        if (!Outcomes.isFailure(outcome) || OutOfTurn.is(outcome) || Arrays.equals(bare(outcome), ABSENT)) {
            return false;
        }
        byte[] bare = bare(outcome);
        return Outcomes.Failure.OTHER.is(bare)
                && bare.length <= MOST_BYTES
                && Envelope.names(bare).isEmpty();
    }

    /**
     * The same failure with the names of the workers that met it, if there were several. A program may read its own
     * exception's message, so there the names are in a suppressed exception.
     */
    public static byte[] naming(List<String> workers, byte[] failure) {
        if (workers.size() < 2) {
            return failure;
        }
        byte[] bare = bare(failure);
        String note = TRIED + String.join(", ", workers) + ".";
        List<Thrown> all = Thrown.readAll(new ByteSource(bare));
        if (isRefusal(all.getFirst())) {
            all.set(0, all.getFirst().withMessage(all.getFirst().message() + " " + note));
        } else {
            all.set(0, all.getFirst().suppressing(all.size()));
            all.add(Thrown.failure(note));
        }
        ByteSink out = new ByteSink(null, Envelope.kind(bare), ChunkStore.MAX_BYTES);
        if (Outcomes.needsArguments(bare)) {
            out.writeByte(Thrown.ALIASING);
        }
        byte[] named = Thrown.writeAll(out, all);
        return Stamped.hasAssumptions(failure) ? Stamped.withAssumptions(named, Stamped.assumptionsOf(failure)) : named;
    }

    private static byte[] bare(byte[] failure) {
        return Stamped.hasAssumptions(failure) ? Stamped.withoutAssumptions(failure) : failure;
    }

    private static boolean isRefusal(Thrown thrown) {
        return thrown.type().equals(KnotworkException.class.getName());
    }

    private static boolean says(Thrown thrown, String words) {
        String message = thrown.message();
        return isRefusal(thrown) && message != null && message.contains(words);
    }
}
