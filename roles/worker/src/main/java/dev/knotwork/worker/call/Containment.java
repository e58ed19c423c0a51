package dev.knotwork.worker.call;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Step;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.ContainedCall;
import dev.knotwork.values.call.ContainedSignature;
import dev.knotwork.values.call.Harm;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Origins;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.ChildAttempt;
import dev.knotwork.worker.core.Outcome;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The worker's part in {@code contain}. A watched call that meets a {@link Harm} is begun again alone in a child process,
 * and only what it meets there is proven. The step {@link Step#CONTAINING} keeps such a failure under its own key, as a first answer.
 */
final class Containment {
    /** From deeper down, it may be the callers that have used up the depth. */
    private static final int MOST_DEPTH = 64;

    /** A chain of causes may be a circle. */
    private static final int MOST_CAUSES = 100;

    /** The refusal of {@code System.exit}, which stands for a crash. */
    private static final Cache<Throwable, Harm> REFUSALS =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    /** The errors that stand for callees' failures. */
    private static final Cache<Throwable, byte[]> PROVEN =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private Containment() {}

    /** The outcome of the step {@link Step#CONTAINING}. */
    static byte[] answer(Routine asked, UserStrand strand, byte[] arguments) {
        Function function = Function.of(asked.at(Step.ONLY));
        Outcome outcome;
        try {
            Key key = function.keyOf(arguments, strand);
            Outcome known = function.recall(key);
            outcome = known != null ? known : Wait.forCall(strand, function, key, arguments);
        } catch (RuntimeException | Error failure) {
            var _ = strand.tainted(failure);
            throw failure;
        }
        byte[] bytes = outcome.bytes;
        ChunkStore store = storeOf(asked);
        if (!Outcomes.isFailure(bytes)) {
            function.passOn(outcome, strand.frame);
            return Outcomes.isThrown(bytes)
                    ? keep(function, strand, arguments, ContainedCall.reasonOf(bytes, store), store)
                    : bytes;
        }
        Harm harm = Harm.behind(bytes, store).orElse(null);
        boolean isEndless = Outcomes.Failure.CYCLE.is(bytes)
                || (Outcomes.Failure.TOO_DEEP.is(bytes) && strand.frame.depth() <= MOST_DEPTH);
        if (isEndless && isOnTrial(strand.frame)) {
            harm = Harm.STACK; // That is how plain Java ends it.
        }
        if (harm == null || strand.frame.isClosed() || (harm == Harm.TIME && isOuterLimitShortest(function))) {
            return bytes;
        }
        byte[] kept = keep(function, strand, arguments, harm.reason, store);
        strand.frame.cameOf(Origins.NONE.madeAt(System.currentTimeMillis()));
        return kept;
    }

    /** If so, a spent limit is for a {@code contain} further up to keep. */
    private static boolean isOuterLimitShortest(Function function) {
        long outer = Objects.requireNonNull(function.watch).outerMillis();
        Duration ofRun = function.dispatcher.machine().callLimit();
        return outer > 0 && (ofRun.isZero() || outer <= ofRun.toMillis());
    }

    private static byte[] keep(
            Function function, UserStrand strand, byte[] arguments, String reason, ChunkStore store) {
        String text = function.label() + " with " + function.routine.signature().describeArguments(arguments);
        ContainedCall call = new ContainedCall(function.name(), arguments, text, reason);
        Key stored = call.store(store);
        strand.frame.inputs().cameOf(stored);
        return call.outcome(stored, store);
    }

    /** Whether a harm that an attempt has met is proven. If not, its failure will be followed by another, in a child process. */
    static boolean isOnTrial(Attempt frame) {
        if (frame instanceof ChildAttempt) {
            return true;
        }
        frame.retryAloneIfItFails();
        return false;
    }

    static KnotworkException standingForCrash(KnotworkException refusal) {
        REFUSALS.put(refusal, Harm.CRASH);
        return refusal;
    }

    /** What a callee's failure throws in its caller. A watched one gets the error of plain Java, so that the same handlers catch it. */
    static Throwable thrownBy(Function callee, byte[] failure, Throwable decoded) {
        if (callee.watch == null || callee.routine.step() == Step.CONTAINING) {
            return decoded;
        }
        Throwable error = switch (Harm.behind(failure, storeOf(callee.routine.contained(callee.watch)))
                .orElse(null)) {
            case STACK -> new StackOverflowError(decoded.getMessage());
            case MEMORY -> new OutOfMemoryError(decoded.getMessage());
            case null, default -> null;
        };
        if (error == null) {
            return decoded;
        }
        PROVEN.put(error, failure);
        return error;
    }

    /**
     * The failure of a watched body that has ended in a harm, or null if it is to fail as any other would.
     *
     * @param own what its code threw, or null if that returned
     */
    static byte @Nullable [] failureOf(
            Function function, UserStrand strand, Throwable thrown, @Nullable Throwable own) {
        if (function.watch == null || function.routine.step() == Step.CONTAINING) {
            return null;
        }
        Throwable cause = strand.taint != null ? strand.taint : thrown;
        byte[] ofCallee = PROVEN.getIfPresent(cause);
        boolean isOverflow = causesOf(cause).anyMatch(StackOverflowError.class::isInstance);
        if ((ofCallee != null || isOverflow)
                && strand.taint != null
                && causesOf(own).noneMatch(VirtualMachineError.class::isInstance)) {
            return Harm.caughtIn(function.label(), cause.toString());
        }
        if (ofCallee != null) {
            return ofCallee;
        }
        Harm harm = isOverflow ? Harm.STACK : REFUSALS.getIfPresent(cause);
        return harm != null && isOnTrial(strand.frame) && strand.caller == null
                ? harm.provenIn(function.label(), "")
                : null;
    }

    private static Stream<Throwable> causesOf(@Nullable Throwable thrown) {
        return thrown == null
                ? Stream.empty()
                : Stream.iterate(thrown, Objects::nonNull, Throwable::getCause).limit(MOST_CAUSES);
    }

    private static ChunkStore storeOf(Routine containing) {
        return ((ContainedSignature) containing.signature()).store();
    }
}
