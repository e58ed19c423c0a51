package dev.knotwork.worker.call;

import dev.knotwork.code.ahead.Forecast;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Step;
import dev.knotwork.code.hooks.Watch;
import dev.knotwork.code.inputs.Footnotes;
import dev.knotwork.code.inputs.Machine;
import dev.knotwork.code.settings.Bindings;
import dev.knotwork.code.settings.Stamps;
import dev.knotwork.values.Key;
import dev.knotwork.values.KeyCache;
import dev.knotwork.values.LoneCounter;
import dev.knotwork.values.Parking;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.OutOfTurn;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.call.Received;
import dev.knotwork.values.content.Origins;
import dev.knotwork.values.content.Recomputable;
import dev.knotwork.values.content.Signpost;
import dev.knotwork.values.content.Stamped;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Callee;
import dev.knotwork.worker.core.DoorPermits;
import dev.knotwork.worker.core.Lane;
import dev.knotwork.worker.core.Loneness;
import dev.knotwork.worker.core.Outcome;
import dev.knotwork.worker.slot.Footprint;
import dev.knotwork.worker.slot.Need;
import dev.knotwork.worker.slot.RunFigures;
import dev.knotwork.worker.slot.RunLane;
import dev.knotwork.worker.slot.Tally;
import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A routine of a loaded program, with what this worker has learnt about it. */
final class Function implements Callee {
    /**
     * A result that callers share. Another program can have the same key, but has classes of its own.
     *
     * @param result softly held if it is large, since the cache has weighed only its name
     */
    private record Shared(Function owner, Object result) {}

    /** Marks a large result that has been decoded once, and that each caller decodes for itself. */
    private static final Object COPIED = new Object();

    /** Marks a large result that one caller is fetching and decoding. */
    private record Download(Thread caller, CompletableFuture<Boolean> ended) {}

    private static final AtomicReferenceFieldUpdater<Outcome, @Nullable Object> DECODED =
            AtomicReferenceFieldUpdater.newUpdater(Outcome.class, Object.class, "decoded");

    /** Decoding a result of this size costs more than waiting for another caller to do it. */
    private static final int DEAR_BYTES = 1024;

    private static final int CREDIT_PER_DUPLICATE = 1024;
    private static final int MOST_CREDIT = 1 << 16;

    final Routine routine;
    final @Nullable Watch watch;

    /** What its own code needs in order to run, if it is the body of a door with {@code atOnce}. */
    final DoorPermits.@Nullable Door door;

    final CallDispatcher dispatcher;
    final OrderCheck orderCheck = new OrderCheck(this);
    final Forecast forecast = new Forecast();
    final Footprint footprint = new Footprint();
    final Need need = new Need();

    /** How much more its threads hold at one wait than at the one before. */
    final Footprint growth = new Footprint();

    private final KeyCache<Outcome> cache;

    /**
     * Most functions are never called twice with the same arguments, and would only churn the cache. A stolen call can
     * look like a duplicate, so each duplicate pays for only so many results.
     */
    private volatile boolean worthCaching;

    private final LoneCounter credit = new LoneCounter();
    private final Loneness loneness = new Loneness();

    private volatile @Nullable Tally lastTally;

    /** When a call of it first ended here, or 0. See {@link CallTimes}. */
    volatile long firstEndedAt;

    /** Those of other callers' first answers that it has met. They have had a part in which answers it found. */
    final Bindings passedOver = new Bindings();

    /** The stamp of one of those whose call may have read none of its entries. */
    volatile byte @Nullable [] unsure;

    private volatile byte @Nullable [] lastNoted;

    /** See {@link #underOtherEditions}. */
    private volatile boolean hasMetZoneRules;

    /** See {@link #hasPassedOverOtherJdk}. */
    private volatile boolean hasMetOtherJdk;

    /** Those of the caller for whom it looks, if it serves one look. */
    private @Nullable Stamps looker;

    Function(Routine routine, CallDispatcher dispatcher, KeyCache<Outcome> cache) {
        this.routine = routine;
        this.watch = routine.watch();
        this.door = routine.atOnce() > 0 && routine.step().runsBody()
                ? new DoorPermits.Door(Symbol.parse(routine.name()).owner() + "." + routine.label(), routine.atOnce())
                : null;
        this.dispatcher = dispatcher;
        this.cache = cache;
    }

    /** Whether a cached outcome holds objects of a program that has been unloaded, and so keeps it in memory. */
    static boolean isDecodedByUnloaded(Outcome outcome) {
        return outcome.decoded instanceof Shared shared
                && shared.owner().dispatcher.program.isUnloaded();
    }

    static Function of(Routine routine) {
        return (Function) routine.attachment();
    }

    @Override
    public byte @Nullable [] stampSoFar() {
        byte[] any = routine.stamped(Outcome.ABANDONED.bytes);
        return Stamped.isAsSaved(any) ? Stamped.stampOf(any) : null;
    }

    @Override
    public boolean turnsDown(Key key, byte[] stamp) {
        return dispatcher.machine().stamps().keyInstead(key, stamp) != null;
    }

    @Override
    public Key bundle() {
        return routine.bundle();
    }

    @Override
    public long limitOfContain() {
        return watch == null ? NOT_CONTAINED : watch.shortestMillis();
    }

    @Override
    public boolean isContaining() {
        return routine.step() == Step.CONTAINING;
    }

    @Override
    public String name() {
        return routine.name();
    }

    @Override
    public String label() {
        return routine.label();
    }

    @Override
    public long claimNanos(long now) {
        Tally tally = lastTally;
        return tally == null ? Tally.UNKNOWN_NANOS : tally.claimNanos(now);
    }

    @Override
    public boolean isLone() {
        return loneness.isLone();
    }

    @Override
    public void sawDuplicate() {
        loneness.sawDuplicate();
        if (!worthCaching) {
            worthCaching = true;
        }
        Tally tally = lastTally;
        if (tally != null) {
            tally.duplicates.add(1);
        }
        credit.add(Math.min(MOST_CREDIT - credit.get(), CREDIT_PER_DUPLICATE));
    }

    @Override
    public void countUnanswered(Lane run, int change) {
        tally(((RunLane) run).record).unanswered.add(change);
    }

    @Override
    public void remember(Outcome outcome) {
        loneness.sawResult(outcome.bytes);
        cache(outcome);
    }

    @Override
    public void rememberSmall(Outcome value) {
        loneness.sawSuitedResult();
        cache(value);
    }

    @Override
    public boolean isCaching() {
        return worthCaching;
    }

    private void cache(Outcome outcome) {
        if (worthCaching) {
            cache.put(outcome, outcome.bytes);
            if (credit.add(-1) == 0) {
                worthCaching = false;
            }
        }
    }

    @Override
    public @Nullable Outcome recall(Key key) {
        Outcome outcome = worthCaching ? cache.get(key) : null;
        Key instead = outcome == null ? null : keyInstead(outcome);
        return instead == null ? outcome : recall(instead);
    }

    @Override
    public boolean hasSince(Key key) {
        return worthCaching && cache.mayHave(key) && recall(key) != null;
    }

    @Override
    public long prefetchToOpen(long low) {
        return worthCaching ? cache.prefetchTags(low) : 0;
    }

    @Override
    public @Nullable Key keyInstead(Outcome outcome) {
        byte[] stamp = outcome.stamp;
        Key instead = stamp == null ? null : dispatcher.machine().stamps().keyInstead(outcome.key(), stamp);

        if (stamp != null && looker != null) {
            instead = looker.keyInstead(outcome.key(), stamp);
        }
        if (stamp != null && instead != null && routine.acceptsFirstAnswer()) {
            passedOver.inherit(stamp, true);
            if (Stamps.isUnsure(stamp)) {
                unsure = stamp;
            }
        }
        if (stamp != null && instead != null && routine.step() == Step.RELEASED) {
            if (Stamps.coversZoneRules(stamp)) {
                hasMetZoneRules = true;
            }
            if (Stamps.coversRestOfJdk(stamp)) {
                hasMetOtherJdk = true;
            }
        }
        if (instead == null && outcome.footnote != null && !routine.acceptsFirstAnswer()) {
            instead =
                    dispatcher.machine().footnotes.keyInstead(outcome.key(), outcome.footnote, routine.variableNames());
        }
        return instead == null && (Signpost.isForgotten(outcome.bytes) || cameOfForgotten(outcome))
                ? Signpost.successorOf(outcome.key())
                : instead;
    }

    /** A first answer itself is never passed over for this. Only its copy is, so that the {@link Relay} checks it. */
    private boolean cameOfForgotten(Outcome outcome) {
        return outcome.origins.isBefore(routine.cuts())
                && (!routine.acceptsFirstAnswer() || routine.step() == Step.ENTRY || routine.step() == Step.ADOPTING);
    }

    /** A cache may have given it any result that {@linkplain #mayCacheResultsOf may be in one}. */
    Origins originsOf(Attempt frame) {
        Origins origins = frame.origins();
        if (routine.acceptsFirstAnswer()) {
            return routine.step().runsBody() ? origins.madeAt(System.currentTimeMillis()) : origins;
        }
        Origins given = frame.usesCaches ? Objects.requireNonNull(dispatcher.given.get()) : Origins.NONE;
        return given.isEmpty() ? origins : origins.and(given);
    }

    /** Notes that the results which an attempt has been given may be in one of the program's caches. */
    void mayCacheResultsOf(Attempt frame) {
        if (dispatcher.program.mayUseOwnCaches(frame)) {
            dispatcher.program.cachedFailures.takeFrom(frame);
        }
        Origins origins = frame.origins();
        Origins given = Objects.requireNonNull(dispatcher.given.get());
        if (!origins.isEmpty() && !given.and(origins).equals(given)) {
            dispatcher.given.accumulateAndGet(origins, Origins::and);
        }
    }

    /**
     * Its like for a caller who has each other edition of the zone rules, if an earlier release has set
     * its first answers apart by that. Whether it has is known once one has been asked for.
     */
    Stream<Function> underOtherEditions() {
        return !hasMetZoneRules
                ? Stream.empty()
                : dispatcher.machine().stamps().underOtherEditions().map(this::forOneLook);
    }

    /** Its like for one look, which remembers only what that meets. */
    Function forOneLook(Stamps caller) {
        Function like = new Function(routine, dispatcher, cache);
        like.looker = caller;
        return like;
    }

    /** Whether it has passed over an earlier release's first answer, perhaps only because the JDK has changed since. */
    boolean hasPassedOverOtherJdk() {
        return hasMetOtherJdk;
    }

    @Override
    public boolean acceptsFirstAnswer() {
        return routine.acceptsFirstAnswer();
    }

    @Override
    public long prefetch(Key key) {
        return worthCaching ? cache.prefetch(key) : 0;
    }

    boolean mayRunAhead() {
        return door != null && (watch == null || !watch.onlyLooks());
    }

    Key keyOf(byte[] arguments, UserStrand caller) {
        return caller.keyOf(routine.identity(), arguments);
    }

    Key keyOf(Arguments arguments, UserStrand caller) {
        return arguments.isFlat()
                ? keyOf(arguments.bytes(), caller)
                : arguments.keyFor(routine.identity(), caller::keyOf);
    }

    Tally tally(RunFigures run) {
        Tally tally = lastTally;
        if (tally == null || tally.run != run) {
            tally = run.tally(label());
            lastTally = tally;
        }
        return tally;
    }

    Origins originsForCaller(Outcome outcome) {
        Origins origins = outcome.origins;
        if (routine.acceptsFirstAnswer() || isKeptFailure(origins)) {
            return origins.forCallerOfFirstAnswer(routine.cuts());
        }
        return origins.isEmpty() ? origins : origins.forCaller(routine.cuts());
    }

    /** Makes a caller depend on what its result does. */
    void passOn(Outcome outcome, Attempt caller) {
        if (routine.acceptsFirstAnswer()) {
            // A failure has no date, which would pass for any age, and outlast the caller's starting over.
            if (!Outcomes.isFailure(outcome.bytes)) {
                caller.cameOf(originsForCaller(outcome));
            }
            if (outcome.stamp != null && !Arrays.equals(outcome.stamp, lastNoted)) {
                dispatcher.machine().stamps().noteFirstAnswer(outcome.stamp);
                lastNoted = outcome.stamp;
            }
        } else if (!outcome.origins.isEmpty()) {
            caller.cameOf(originsForCaller(outcome));
            if (caller.usesCaches) {
                mayCacheResultsOf(caller);
            }
        }
        if (outcome.footnote != null) {
            dispatcher.machine().footnotes.inherit(outcome.footnote, caller.inputs(), caller.usesCaches);
            UserStrand strand = caller.usesCaches ? UserStrand.current() : null;
            // A checked cache keeps only what its loader gives, and that runs under a lock.
            if (dispatcher.program.mayUseOwnCaches(caller) || (strand != null && strand.holdsLock())) {
                dispatcher.program.cachedFailures.takeFrom(caller);
            }
        }
        if (outcome.stamp != null && dispatcher.runningCall().acceptsFirstAnswer()) {
            caller.inputs().bindings.inherit(outcome.stamp, routine.acceptsFirstAnswer());
        }
    }

    /** Gives a caller its result, or throws it its exception. */
    @Nullable
    Object deliver(Outcome outcome, UserStrand caller) throws Throwable {
        return deliver(outcome, caller, false);
    }

    /** @param toStub whether the result goes straight to the code that called the function's stub */
    @Nullable
    Object deliver(Outcome outcome, UserStrand caller, boolean toStub) throws Throwable {
        if (outcome.isOutOfTurn()) {
            throw caller.inherited(new OutOfTurn());
        }
        passOn(outcome, caller.frame);
        try {
            boolean isDear = Outcomes.isSpilled(outcome.bytes) || (worthCaching && outcome.bytes.length >= DEAR_BYTES);
            return isDear && outcome.decoded != COPIED ? decodeLarge(outcome, toStub) : decode(outcome, toStub);
        } catch (Throwable thrown) {
            if (Outcomes.isFailure(outcome.bytes)) {
                throw caller.inherited(Containment.thrownBy(this, outcome.bytes, thrown));
            }
            throw Outcomes.isThrown(outcome.bytes) && !Outcomes.isCircumstance(thrown, true)
                    ? thrown
                    : caller.tainted(thrown);
        }
    }

    /**
     * One caller downloads or decodes a large result while the others wait, holding nothing. They are woken together, whereas a lock
     * would pass from each to the next only once that had had its turn at a slot.
     */
    private @Nullable Object decodeLarge(Outcome outcome, boolean toStub) throws Throwable {
        Object shared = sharedIn(outcome);
        if (shared != null) {
            return shared;
        }
        Object before = outcome.decoded;
        Download mine = new Download(Thread.currentThread(), new CompletableFuture<>());
        if (before instanceof Download || before == COPIED || !DECODED.compareAndSet(outcome, before, mine)) {
            if (outcome.decoded instanceof Download other && other.caller() != mine.caller()) {
                Parking.join(other.ended());
            }
            return decode(outcome, toStub);
        }
        try {
            return decode(outcome, toStub);
        } finally {
            DECODED.compareAndSet(outcome, mine, null);
            mine.ended().complete(true);
        }
    }

    /** For looking ahead, which writes to none of the program's objects. */
    @Nullable
    Object peek(Outcome outcome) throws Throwable {
        Object shared = routine.signature().sharedCopyOf(outcome.bytes);
        return shared != null ? shared : decode(outcome, false);
    }

    private @Nullable Object decode(Outcome outcome, boolean toStub) throws Throwable {
        Object shared = sharedIn(outcome);
        if (shared != null) {
            return shared;
        }
        Object result = toStub && worthCaching
                ? routine.signature().decodeForStub(outcome.bytes, outcome.passed)
                : routine.signature().decodeOutcome(outcome.bytes, outcome.passed);
        if (worthCaching
                && result != null
                && !result.getClass().isArray()
                && routine.signature().isShareable(result)) {
            outcome.decoded =
                    new Shared(this, Outcomes.isSpilled(outcome.bytes) ? new SoftReference<>(result) : result);
        } else if (worthCaching && (Outcomes.isSpilled(outcome.bytes) || outcome.bytes.length >= DEAR_BYTES)) {
            outcome.decoded = COPIED;
        }
        return result;
    }

    private @Nullable Object sharedIn(Outcome outcome) {
        if (outcome.decoded instanceof Shared shared && shared.owner() == this) {
            return shared.result() instanceof Reference<?> soft ? soft.get() : shared.result();
        }
        return null;
    }

    private boolean isKeptFailure(Origins origins) {
        return origins.isMade() && routine.step() == Step.CONTAINING;
    }

    /** An outcome in the form in which it is saved. */
    byte[] toSave(byte[] outcome, Attempt frame) {
        Machine machine = dispatcher.machine();
        if (routine.step().takesOffer()) {
            return outcome; // Whoever offers it has stamped it.
        }
        if (!routine.acceptsFirstAnswer()) {
            byte[] noted = machine.footnotes.add(outcome, frame.inputsIfAny(), routine::variableNames);
            if (isKeptFailure(frame.origins())) {
                return routine.stamped(
                        frame.origins().madeAt(System.currentTimeMillis()).around(noted));
            }
            byte[] whole = routine.stamped(originsOf(frame).around(noted));
            return whole == outcome ? Recomputable.marked(whole) : Recomputable.markedInPlace(whole);
        }
        frame.inputs().requireNoCacheIn(outcome, label());
        Step step = routine.step();
        Bindings bindings = frame.inputs().bindings;
        byte[] stamp = step.runsBody()
                ? machine.firstAnswerReads.stampOfBody(bindings, routine::mayUse, dispatcher.program.hasUsedCaches())
                : machine.stamps().ofFirstAnswer(bindings);
        byte[] dated = originsOf(frame).around(Footnotes.addToFirstAnswer(outcome, frame.inputs()));
        byte[] stamped = stamp == null ? dated : Stamped.wrap(dated, stamp);
        return step == Step.LASTING ? stamped : Recomputable.marked(stamped);
    }

    /** The outcome of a call that threw. After a failure of circumstance it is a failure, whatever was thrown. */
    byte[] encodeThrown(
            Throwable thrown,
            @Nullable Throwable taint,
            byte[] arguments,
            @Nullable Received received,
            boolean inMemory) {
        if (taint instanceof OutOfTurn) {
            return OutOfTurn.outcome();
        }
        Throwable reported = taint == null || Outcomes.isCircumstance(thrown) ? thrown : taint;
        String call = label() + " with " + routine.signature().describeArguments(arguments);
        byte[] outcome = routine.signature().encodeThrown(reported, call, received, inMemory && taint == null);
        return taint == null || Outcomes.isFailure(outcome) ? outcome : Outcomes.failure(taint.toString());
    }
}
