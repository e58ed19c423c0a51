package dev.knotwork.worker.call;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Step;
import dev.knotwork.code.inputs.CallInputs;
import dev.knotwork.code.inputs.Circumstances;
import dev.knotwork.code.inputs.Footnotes;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.ContainedCall;
import dev.knotwork.values.call.ContainedSignature;
import dev.knotwork.values.call.Endless;
import dev.knotwork.values.call.Harm;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.call.Received;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Origins;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.ChildAttempt;
import dev.knotwork.worker.core.Outcome;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The worker's part in {@code contain}. A watched call that meets a {@link Harm} is begun again alone in a child process,
 * and only what it meets there is proven. The step {@link Step#CONTAINING} keeps such a failure under its own key, as a first answer,
 * for callers in the same {@link Circumstances}.
 */
final class Containment {
    /** From deeper down, it may be the callers that have used up the depth. */
    private static final int MOST_DEPTH = 64;

    /** A chain of causes may be a circle. */
    private static final int MOST_CAUSES = 100;

    private static final String UNPROVEN =
            "Knotwork.contain cannot tell which handler or contain would catch this overflow in plain Java.";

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
        Outcome outcome = ask(function, strand, arguments);
        byte[] bytes = outcome.bytes;
        ChunkStore store = ((ContainedSignature) asked.signature()).store();
        if (!Outcomes.isFailure(bytes)) {
            function.passOn(outcome, strand.frame);
            return Outcomes.isThrown(bytes)
                    ? keep(function, strand, arguments, ContainedCall.reasonOf(bytes, store), store)
                    : bytes;
        }
        byte[] doubt = Endless.is(bytes) ? doubtAboutEndless(function, strand, bytes) : null;
        if (doubt != null) {
            return doubt;
        }
        Harm harm = Endless.is(bytes) ? Harm.STACK : Harm.behind(bytes).orElse(null);
        if (harm == null || strand.frame.isClosed() || (harm == Harm.TIME && isOuterLimitShortest(function))) {
            return bytes;
        }
        byte[] kept = keep(function, strand, arguments, harm.reason, store);
        boolean isOfRun = harm == Harm.TIME && LongCalls.isRunsLimitShortest(function);
        Footnotes footnotes = function.dispatcher.machine().footnotes;
        footnotes.restsOn(isOfRun ? Circumstances.CALL_LIMIT : Circumstances.SURROUNDINGS, strand.frame.inputs());
        Harm.librariesOf(bytes).forEach(libraries -> footnotes.inherit(libraries, strand.frame.inputs(), false));
        Origins below = asked.isAboveFirstAnswer() ? Origins.UNKNOWN.outlasting(asked.cuts()) : Origins.NONE;
        strand.frame.cameOf(below.madeAt(System.currentTimeMillis()));
        return kept;
    }

    private static Outcome ask(Function function, UserStrand strand, byte[] arguments) {
        try {
            Key key = function.keyOf(Relay.keyed(function.routine, arguments), strand);
            Outcome known = function.recall(key);
            return known != null ? known : Wait.forCall(strand, function, key, arguments);
        } catch (RuntimeException | Error failure) {
            var _ = strand.tainted(failure);
            throw failure;
        }
    }

    /** The failure to pass on, or null if plain Java's overflow would surely have come up to this {@code contain}. */
    private static byte @Nullable [] doubtAboutEndless(Function function, UserStrand strand, byte[] failure) {
        if (Outcomes.Failure.CYCLE.is(failure)) {
            return doubtAboutCycle(function, strand, failure);
        }
        if (!Endless.isUncaughtDepth(failure) || strand.frame.depth() > MOST_DEPTH) {
            return Endless.inDoubt(failure, UNPROVEN);
        }
        return isOnTrial(strand.frame) ? null : failure;
    }

    /**
     * A cycle is cut anywhere, and its failure passes only the calls between there and here. So the call beyond the cut is
     * asked for, until a cut comes again. By then each call of the cycle has let the error pass. A cycle through a {@code contain} is
     * sooner or later cut next to that, and in plain Java would end wherever the stack does.
     */
    private static byte @Nullable [] doubtAboutCycle(Function function, UserStrand strand, byte[] first) {
        Set<Key> asked = new HashSet<>();
        for (byte[] failure = first; ; ) {
            Endless.Cut cut = Endless.cutOf(failure).orElse(null);
            if (cut == null
                    || !isWatched(function.dispatcher.function(cut.caller()))
                    || !isWatched(function.dispatcher.function(cut.routine()))) {
                return Endless.inDoubt(Endless.is(failure) ? failure : first, UNPROVEN);
            }
            Function beyond = function.dispatcher.function(cut.routine());
            if (!asked.add(beyond.keyOf(cut.arguments(), strand))) {
                return null;
            }
            failure = ask(beyond, strand, cut.arguments()).bytes;
        }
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
        Harm harm = callee.watch == null
                ? null
                : Endless.is(failure) ? Harm.STACK : Harm.behind(failure).orElse(null);
        if (harm == null) {
            return decoded;
        }
        Throwable error = switch (harm) {
            case STACK -> new StackOverflowError(decoded.getMessage());
            case MEMORY -> new OutOfMemoryError(decoded.getMessage());
            case TIME, CRASH -> decoded;
        };
        PROVEN.put(error, failure);
        return error;
    }

    /** Whether a handler sees the same overflow as the last one did, so that nothing is being tried again. */
    @SuppressWarnings("ReferenceEquality")
    static boolean isPassing(UserStrand strand, Throwable caught) {
        if (!(caught instanceof StackOverflowError) || !isWatched(strand.function)) {
            return false;
        }
        boolean isSame = strand.overflow == caught;
        strand.overflow = caught;
        return isSame;
    }

    /** What to throw in code that has caught its taint and gone on. The error itself would seem to have passed. */
    static Throwable afterCatching(UserStrand strand, Throwable taint) {
        return taint instanceof VirtualMachineError && isWatched(strand.function)
                ? new KnotworkException(Harm.caughtIn(strand.label(), taint.toString()), taint)
                : taint;
    }

    private static boolean isWatched(@Nullable Function function) {
        return function != null && function.watch != null && function.routine.step() != Step.CONTAINING;
    }

    /**
     * The failure of a watched body that has ended in a harm, or null if it is to fail as any other would.
     *
     * @param own what its code threw, or null if that returned
     * @param received its arguments, whose changes plain Java would show to those who go on after the {@code contain}
     */
    @SuppressWarnings("ReferenceEquality")
    static byte @Nullable [] failureOf(
            Function function,
            UserStrand strand,
            Throwable thrown,
            @Nullable Throwable own,
            @Nullable Received received) {
        if (!isWatched(function) || received == null) {
            return null;
        }
        Throwable cause = strand.taint != null ? strand.taint : thrown;
        byte[] ofCallee = PROVEN.getIfPresent(cause);
        Throwable overflow = causesOf(cause)
                .filter(StackOverflowError.class::isInstance)
                .findFirst()
                .orElse(null);
        Harm harm = overflow != null ? Harm.STACK : REFUSALS.getIfPresent(cause);
        boolean isRefused = thrown instanceof KnotworkException && thrown != cause && thrown != own;
        if (isRefused || (ofCallee == null && harm == null)) {
            return null;
        }
        // After a callee's failure, every further call ends in a copy of that.
        boolean isCaught = ofCallee != null
                ? cause instanceof VirtualMachineError && own != cause
                : overflow != null && !(own instanceof StackOverflowError && cause == overflow);
        if (isCaught) {
            String why = Harm.caughtIn(
                    function.label(),
                    Objects.requireNonNullElse(overflow, cause).toString());
            return ofCallee != null && Endless.is(ofCallee) ? Endless.inDoubt(ofCallee, why) : Outcomes.failure(why);
        }
        try {
            received.checkUnchanged();
            Body.checkSeals(function, strand.frame);
        } catch (KnotworkException changed) {
            return Outcomes.failure(String.valueOf(changed.getMessage()));
        }
        if (ofCallee != null || harm == null) {
            return ofCallee == null ? null : withLibraries(ofCallee, function);
        }
        return isOnTrial(strand.frame) && strand.caller == null
                ? withLibraries(harm.provenIn(function.label(), ""), function)
                : null;
    }

    static byte[] withLibraries(byte[] harm, Function function) {
        return Harm.restingOn(harm, function.dispatcher.machine().footnotes.ofLibraries());
    }

    /** Refuses a first answer that has been given a failure which only its own run's limit has caused. */
    static void requireOwnLimit(Function function, Attempt frame) {
        CallInputs inputs = frame.inputsIfAny();
        if (inputs != null && inputs.circumstances() == Circumstances.CALL_LIMIT && function.acceptsFirstAnswer()) {
            throw new KnotworkException(function.label() + " accepts its first answer, which would rest on a call that"
                    + " was contained for this run's call limit. Give contain a limit of its own, or raise the run's.");
        }
    }

    private static Stream<Throwable> causesOf(Throwable thrown) {
        return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause).limit(MOST_CAUSES);
    }
}
