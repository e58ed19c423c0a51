package dev.knotwork.worker.call;

import dev.knotwork.code.hooks.Watch;
import dev.knotwork.protocol.NodeMessage.LongestCall;
import dev.knotwork.values.Parking;
import dev.knotwork.values.call.Harm;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.ChildAttempt;
import dev.knotwork.worker.slot.Inbox;
import dev.knotwork.worker.slot.Slots;
import dev.knotwork.worker.slot.Strand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends the calls that have run for longer than their run's limit, and describes the longest. Only the scheduler's thread
 * may use it.
 *
 * <p>A call's time is that which its body and its lambdas spend on slots, or wait while other threads work for it. It is
 * sampled, so calls pay nothing for it. Beneath a {@code contain}, only CPU time counts. A call that is over the limit fails at once, and its threads are then stopped as any unwanted ones are.
 */
public final class LongCalls {
    /** A pause of the whole process counts for no more than this. */
    private static final long LONGEST_LOOK_NANOS = 500_000_000;

    /** The arguments of a shorter call are not worth decoding. */
    private static final long DESCRIBED_NANOS = 1_000_000_000;

    /** How long a report waits for a description, which is otherwise in the next. */
    private static final long REPORT_WAIT_MILLIS = 50;

    /** The same for an error. A program's own decoding may be what never ends. */
    private static final long ERROR_WAIT_MILLIS = 5000;

    /** The same for comparing the arguments of a contained call with what it was given. */
    private static final long CHECK_WAIT_MILLIS = 60_000;

    /** Stands for the time of an attempt that has been told to fail. */
    private static final long ENDED = Long.MIN_VALUE;

    /** What the items of one batch have been charged. */
    final class BatchTime {
        private final Attempt frame;
        private long nanos;

        private BatchTime(Attempt frame) {
            this.frame = frame;
        }

        /** The items will run again in order, and only that counts. Any thread may call it. */
        void refund() {
            refunds.add(this);
        }
    }

    private final Slots slots;
    private final Queue<BatchTime> refunds = new ConcurrentLinkedQueue<>();
    private final Map<Attempt, Long> spent = new HashMap<>();
    private final CpuTimes cpu = new CpuTimes();
    private final UnreachedTimes unreached = new UnreachedTimes();
    private Set<Attempt> helped = Set.of();
    private long lookedAt = System.nanoTime();
    private @Nullable Attempt described;
    private CompletableFuture<String> description = new CompletableFuture<>();

    private record Step(Strand strand, long nanos) {}

    public LongCalls(Slots slots) {
        this.slots = slots;
    }

    /** Call it ten times a second. */
    public void look() {
        long now = System.nanoTime();
        long elapsed = Math.min(now - lookedAt, LONGEST_LOOK_NANOS);
        lookedAt = now;
        spent.keySet().removeIf(Attempt::isUnwanted);
        cpu.beginLook();
        unreached.beginLook();
        while (!refunds.isEmpty()) {
            BatchTime time = refunds.remove();
            spent.computeIfPresent(time.frame, (_, before) -> before - Math.clamp(before, 0, time.nanos));
            time.nanos = 0;
        }
        slots.showSteps((strand, nanos) -> charge((UserStrand) strand, Math.min(nanos, elapsed), false));
        chargeHelped(elapsed);
    }

    /** Only the time between two looks that both find a thread at work for a call counts, and once however many are. */
    private void chargeHelped(long elapsed) {
        Map<Attempt, UserStrand> waiting = new HashMap<>();
        slots.showBlocked(blocked -> {
            UserStrand strand = (UserStrand) blocked;
            Function function = strand.function;
            if (strand.hasHelpers && function != null && !limitOf(function).isZero()) {
                waiting.put(strand.frame, strand);
            }
        });
        if (!waiting.isEmpty()) {
            waiting.keySet().retainAll(Helpers.helped());
        }
        waiting.forEach((frame, strand) -> charge(strand, helped.contains(frame) ? elapsed : 0, true));
        helped = waiting.keySet();
    }

    /** The shorter of its run's limit and that of the {@code contain} above it. It is zero if there is neither. */
    private static Duration limitOf(Function function) {
        Duration ofRun = function.dispatcher.machine().callLimit();
        Watch watch = function.watch;
        if (watch == null) {
            return ofRun;
        }
        if (function.routine.step() == dev.knotwork.code.hooks.Step.CONTAINING) {
            return Duration.ZERO;
        }
        return isRunsLimitShortest(function) ? ofRun : Duration.ofMillis(watch.shortestMillis());
    }

    /** For a function beneath a {@code contain}. */
    static boolean isRunsLimitShortest(Function function) {
        long ofRun = function.dispatcher.machine().callLimit().toMillis();
        long ofContain = Objects.requireNonNull(function.watch).shortestMillis();
        return ofRun > 0 && (ofContain == 0 || ofRun < ofContain);
    }

    /** An initializer runs once for all the calls on a worker, so its time is nobody's. */
    private void charge(UserStrand strand, long sampled, boolean isHelped) {
        Attempt frame = strand.frame;
        Function function = strand.function;
        if (function == null || frame.isUnwanted() || strand.isInInitializer()) {
            return;
        }
        Duration limit = limitOf(function);
        if (frame.hasStartedOver) {
            frame.hasStartedOver = false;
            spent.computeIfPresent(frame, (_, before) -> Math.min(before, 0));
            unreached.forget(frame);
        }
        if (limit.isZero()) {
            return;
        }
        boolean isWatched = function.watch != null;
        long nanos = isWatched ? cpu.usedIn(strand, sampled, isHelped) : sampled;
        nanos = unreached.charge(frame, strand.place, nanos);
        Turn turn = strand.turn;
        if (turn != null) {
            BatchTime time =
                    Objects.requireNonNullElseGet(turn.branches.time, () -> new BatchTime(turn.branches.frame));
            time.nanos += time.frame == frame ? Math.max(0, nanos) : 0;
            turn.branches.time = time;
        }
        long total = spent.merge(frame, nanos, Long::sum);
        boolean isOver = total / 1_000_000 >= limit.toMillis();
        Duration ofRun = function.dispatcher.machine().callLimit();
        if (isOver && isWatched) {
            spent.put(frame, ENDED);
            var _ = harm(strand, function, frame, limit)
                    .thenAccept(failure -> strand.lane.post(Inbox.NO_SLOT, new Inbox.Finished(frame, failure)));
        } else if (isOver || (isWatched && total >= 0 && !ofRun.isZero() && cpu.hasWaitedFor(ofRun, frame, total))) {
            spent.put(frame, ENDED);
            fail(strand, function, frame, ofRun);
        }
    }

    /** The failure of a contained call that is over its limit. A rule that it has broken meanwhile comes first. */
    private static CompletableFuture<byte[]> harm(UserStrand strand, Function function, Attempt frame, Duration limit) {
        if (!Containment.isOnTrial(frame)) {
            return CompletableFuture.completedFuture(Outcomes.failure(function.label() + " is to run again alone."));
        }
        BodyScope body = strand.body;
        Throwable earlier = body != null && body.refusal() != null ? body.refusal() : strand.taint;
        return beside(function, () -> {
                    ((ChildAttempt) frame).checkUnchanged();
                    return earlier == null
                            ? Containment.withLibraries(
                                    Harm.TIME.provenIn(function.label(), " of " + inWords(limit)), function)
                            : Outcomes.failure(function.label() + " went on until its limit after " + earlier);
                })
                .orTimeout(CHECK_WAIT_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionally(
                        failed -> Outcomes.failure(function.label() + " is over its limit, and is not contained: "
                                + Objects.requireNonNullElse(failed.getCause(), failed)));
    }

    private static String inWords(Duration limit) {
        return limit.toString().substring(2).toLowerCase(Locale.ROOT);
    }

    private static void fail(UserStrand strand, Function function, Attempt frame, Duration limit) {
        var _ = describe(function, frame)
                .completeOnTimeout("arguments that cannot be shown", ERROR_WAIT_MILLIS, TimeUnit.MILLISECONDS)
                .thenAccept(arguments -> {
                    String message =
                            function.label() + " with " + arguments + " has run for longer than the call limit of "
                                    + inWords(limit) + ". Check those arguments, or raise the limit.";
                    strand.lane.post(Inbox.NO_SLOT, new Inbox.Finished(frame, Outcomes.failure(message)));
                });
    }

    /**
     * The call that has computed for longest without a wait, of those on a slot now.
     *
     * @param asked somebody wants to see it, so its arguments are worth decoding
     */
    public LongestCall longest(boolean asked) {
        List<Step> steps = new ArrayList<>();
        slots.showSteps((strand, nanos) -> steps.add(new Step(strand, nanos)));
        Step step = steps.stream().max(Comparator.comparingLong(Step::nanos)).orElse(null);
        if (step == null) {
            described = null;
            return LongestCall.NONE;
        }
        Attempt frame = step.strand.frame;
        Function function = ((UserStrand) step.strand).function;
        if (frame != described) {
            described = null;
            description = new CompletableFuture<>();
        }
        if (asked && described == null && function != null && step.nanos >= DESCRIBED_NANOS) {
            described = frame;
            description = describe(function, frame);
            var _ = Parking.join(description.copy().completeOnTimeout("", REPORT_WAIT_MILLIS, TimeUnit.MILLISECONDS));
        }
        return new LongestCall(step.strand.label(), description.getNow(""), frame.runId(), step.nanos);
    }

    /** It decodes a copy of its own, since the call's may be in use. */
    private static CompletableFuture<String> describe(Function function, Attempt frame) {
        return beside(function, () -> function.routine.signature().describeArguments(frame.arguments()))
                .exceptionally(_ -> "<" + frame.arguments().length + " bytes>");
    }

    /** Work on a program's values may block, so it has a thread of its own. */
    private static <T> CompletableFuture<T> beside(Function function, Supplier<T> work) {
        return CompletableFuture.supplyAsync(
                () -> {
                    UserStrand.useLoader(function.dispatcher.loader);
                    return work.get();
                },
                Thread.ofPlatform().name("describe").daemon()::start);
    }
}
