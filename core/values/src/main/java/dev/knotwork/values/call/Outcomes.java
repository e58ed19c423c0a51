package dev.knotwork.values.call;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.KnotworkException;
import dev.knotwork.values.content.ByteSink;
import dev.knotwork.values.content.ByteSource;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Stamped;
import dev.knotwork.values.show.Preview;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.FileSystemNotFoundException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.CancellationException;

/** What can be told about an encoded outcome, or made into one, without the user's classes. */
public final class Outcomes {
    private static final int MAX_MESSAGE_CHARS = 30_000;

    /** Exceptions keep their kind of failure beside them, where no message or subclass of a user's can fake it. */
    private static final Cache<Throwable, Failure> KINDS =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    /** The kinds of failure of circumstance that a scheduler tells apart. Their order is part of the format. */
    public enum Failure {
        OTHER,
        CYCLE,
        TOO_DEEP,

        /** The call was found to kill its JVM, or to do another {@link Harm}, when it ran alone. */
        CRASHED;

        /** A new exception that makes this kind of outcome, also as the cause of another. */
        public KnotworkException exception(String message) {
            return mark(new KnotworkException(message));
        }

        /** An outcome that decodes, under any signature, to a {@code KnotworkException}. */
        public byte[] outcome(String message) {
            return outcome(message, Map.of());
        }

        /** @param marks what no program can see or fake. Their names begin with {@code #}, and none is empty. */
        byte[] outcome(String message, Map<String, byte[]> marks) {
            return Thrown.writeAll(
                    new ByteSink(null, kind(), ChunkStore.MAX_BYTES),
                    List.of(Thrown.failure(Preview.clip(message, MAX_MESSAGE_CHARS), marks)));
        }

        /** The marks of an outcome of this kind. It loses them if it is thrown and encoded again. */
        Map<String, byte[]> marksOf(byte[] outcome) {
            return is(outcome) && !Envelope.isSpilled(outcome)
                    ? Thrown.readAll(new ByteSource(outcome)).getFirst().fields()
                    : Map.of();
        }

        public boolean is(byte[] outcome) {
            return Envelope.isFailed(outcome) && Envelope.kind(outcome) == kind();
        }

        int kind() {
            return Envelope.FAILED + ordinal();
        }

        <T extends Throwable> T mark(T thrown) {
            KINDS.put(thrown, this);
            return thrown;
        }

        static Failure among(List<Throwable> all) {
            return all.stream()
                    .map(KINDS::getIfPresent)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(OTHER);
        }
    }

    private Outcomes() {}

    /** Whether this is a failure of circumstance, which must never be saved. It may have assumptions. */
    public static boolean isFailure(byte[] outcome) {
        return Envelope.isFailed(outcome) || Stamped.isFailedWithAssumptions(outcome);
    }

    /** Whether the call threw, be it a saved exception or a failure of circumstance. */
    public static boolean isThrown(byte[] outcome) {
        return Envelope.kind(outcome) == Envelope.THROWN || isFailure(outcome);
    }

    /** Whether this is a value that can be read with no more than its bytes, and has nothing to confirm. */
    public static boolean standsAlone(byte[] outcome) {
        return Envelope.kind(outcome) == Envelope.VALUE;
    }

    /** Whether a top-level call has given a value. It may have assumptions. */
    public static boolean isReturn(byte[] outcome) {
        return Envelope.isValue(Stamped.hasAssumptions(outcome) ? Stamped.withoutAssumptions(outcome) : outcome);
    }

    /** Whether the result or the exception may hold objects of the call's arguments, so that decoding it takes the caller's own. */
    public static boolean needsArguments(byte[] outcome) {
        return Envelope.kind(outcome) == Envelope.ALIASING
                || (isThrown(outcome) && (isSpilled(outcome) || (outcome.length > 1 && outcome[1] == Thrown.ALIASING)));
    }

    /** Whether the bytes only name stored content, so that decoding them blocks while it is fetched. */
    public static boolean isSpilled(byte[] encoded) {
        return Envelope.isSpilled(encoded);
    }

    /** A failure of circumstance that decodes, under any signature, to a {@code KnotworkException}. */
    public static byte[] failure(String message) {
        return Failure.OTHER.outcome(message);
    }

    /**
     * Whether another try might not throw this: it, a cause or a suppressed exception is an {@code Error}, is the
     * system's own, or comes from I/O, interruption or a timeout.
     */
    public static boolean isCircumstance(Throwable thrown) {
        return isCircumstance(thrown, false);
    }

    /** @param inMemory whether its thrower is known to have used nothing but memory, so that data alone explains an I/O error or a failed assertion */
    public static boolean isCircumstance(Throwable thrown, boolean inMemory) {
        Set<Throwable> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Queue<Throwable> open = new ArrayDeque<>(List.of(thrown));
        while (!open.isEmpty()) {
            Throwable next = open.remove();
            if (seen.add(next)) {
                if (isCircumstanceItself(next, inMemory) || seen.size() > Throwables.MAX_THROWABLES) {
                    return true;
                }
                Optional.ofNullable(next.getCause()).ifPresent(open::add);
                Collections.addAll(open, next.getSuppressed());
            }
        }
        return false;
    }

    /** One line for a result. For an exception, its class and message, then its trace and causes on further lines. */
    public static String describe(byte[] outcome) {
        if (!isThrown(outcome)) {
            return Envelope.isSpilled(outcome) ? "a large result" : "a result of " + outcome.length + " bytes";
        }
        if (Envelope.isSpilled(outcome)) {
            return "a large exception";
        }
        List<Thrown> all = Thrown.readAll(new ByteSource(outcome));
        StringJoiner text = new StringJoiner("\n");
        Set<Integer> shown = new HashSet<>();
        for (int at = 0; at >= 0 && shown.add(at); at = all.get(at).cause()) {
            text.add((at == 0 ? "" : "Caused by: ") + all.get(at));
            all.get(at).frames().forEach(frame -> text.add("\tat " + frame));
        }
        return text.toString();
    }

    static boolean isCircumstanceItself(Throwable thrown, boolean inMemory) {
        boolean mayBeOfData = thrown instanceof IOException
                || thrown instanceof UncheckedIOException
                || thrown instanceof AssertionError;
        if ((mayBeOfData ? !inMemory : thrown instanceof Error)
                || thrown instanceof KnotworkException
                || thrown instanceof InterruptedIOException
                || thrown instanceof ClosedByInterruptException
                || thrown instanceof InterruptedException
                || thrown instanceof FileSystemNotFoundException // The caller may have opened it.
                || thrown instanceof CancellationException) {
            return true;
        }
        // Libraries have timeouts of their own, and JDBC reports a lost connection without an IOException.
        for (Class<?> type = thrown.getClass(); type != Throwable.class; type = type.getSuperclass()) {
            String name = type.getName();
            if (name.endsWith("TimeoutException") || name.equals("java.sql.SQLException")) {
                return true;
            }
        }
        return false;
    }
}
