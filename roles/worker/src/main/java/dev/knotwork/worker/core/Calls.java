package dev.knotwork.worker.core;

import dev.knotwork.protocol.CommitGate;
import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.relay.Patience;
import dev.knotwork.values.Key;
import dev.knotwork.values.KeyTable;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.worker.core.Agenda.Tier;
import dev.knotwork.worker.core.Call.State;
import dev.knotwork.worker.core.Request.Waiter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The calls in flight on a worker: merges requests for one key, and takes each key from its claim to its value. */
final class Calls {
    /** Reading a call takes up to a microsecond, and nothing else is scheduled meanwhile. So a look reads only so many. */
    static final int SAMPLE = 8192;

    private static final int WAITS_IN_SAMPLE = 4 * SAMPLE;
    private static final int FEW = 8 * SAMPLE;
    private static final long ABSTAIN_NANOS = 120_000_000_000L;

    /**
     * A chain this deep, on a worker that has met no duplicate in as many calls, is probably endless recursion.
     * Its calls then begin without waiting for their grants, or the depth limit would be 50,000 round trips away. If
     * one turns out to be saved or held elsewhere, a round trip's worth of calls runs twice, and the waiting resumes.
     */
    private static final int LONG_CHAIN = 2000;

    /** Deeper calls pass such a failure on without adding to its trace, whose middle is left out anyway. */
    private static final int TRACED_DEPTH = 64;

    private final KeyTable<Call> table = new KeyTable<>();
    final CallPrefetcher prefetcher;
    private final ArrayDeque<Attempt> closing = new ArrayDeque<>();

    /** Attempts whose callee went too deep. They would fail with it whatever they did. */
    private final ArrayDeque<Attempt> doomed = new ArrayDeque<>();

    final Retries retries;
    private final Outbox outbox;
    private final Isolation isolation;
    private final CommitGate gate;
    final SignpostGate signposts;
    final RowCalls rows;
    private long grantsInARow;

    Calls(Outbox outbox, Isolation isolation) {
        this.outbox = outbox;
        this.isolation = isolation;
        this.retries = new Retries(this, outbox);
        this.gate = new CommitGate(commit -> outbox.send(commit, outbox.lastPatience));
        this.signposts = new SignpostGate(outbox);
        this.rows = new RowCalls(table, outbox, isolation, retries.copies);
        this.prefetcher = new CallPrefetcher(table, rows);
    }

    int size() {
        return table.size() + rows.size();
    }

    /** It leaves out the rows, and is for callers that have seen that there are {@linkplain #areFew few}. */
    Collection<Call> all() {
        return table.values();
    }

    /** Whether one turn may read them all. */
    boolean areFew() {
        return size() <= FEW;
    }

    KeyTable<Call>.Sweep sweep() {
        return table.new Sweep();
    }

    /** The open requests, or some of them if there are many. Each seed gives another sample. It leaves out the rows. */
    List<Request> sampleWaits(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Call> sample = table.values(table.size() <= SAMPLE ? 0 : random.nextInt(), SAMPLE);
        int each = WAITS_IN_SAMPLE / Math.max(1, sample.size());
        List<Request> waits = new ArrayList<>();
        for (Call call : sample) {
            int count = call.waiterCount();
            int first = count <= each ? 0 : random.nextInt(count);
            for (int i = 0; i < Math.min(count, each); i++) {
                waits.add(call.waiter((first + i) % count));
            }
        }
        return waits;
    }

    /** A row is expanded. */
    @Nullable
    Call find(Key key) {
        Call call = table.get(key);
        return call != null ? call : rows.expand(key);
    }

    /** Attaches a request to its call, and claims the call if it is new. A deep one may have to wait its turn. */
    void open(Request request) {
        if (!request.frame.run.starter.holdsBack(request)) {
            openNow(request);
        }
    }

    void openNow(Request request) {
        Call call = attach(request);
        if (call == null && request.frame.task() != null) {
            call = returnedLoan(request.call);
        }
        if (call != null) {
            call.become(State.ASKED, call.run);
            outbox.claim(call);
            call.run.announcer.next.asked(call);
            if (grantsInARow >= LONG_CHAIN && request.frame.depth >= LONG_CHAIN) {
                start(call);
                call.run.starter.expect();
            }
        }
    }

    /** The call, if this worker lent it. It has now come back as a task, so no thief has it. */
    private static @Nullable Call returnedLoan(@Nullable Call call) {
        return call != null && call.state == State.LENT ? call : null;
    }

    /** Returns the request's call if this made it, and null if there is nothing more to do. */
    @Nullable
    Call attach(Request request) {
        Attempt frame = request.frame;
        Outcome known = frame.closed || !request.isNeeded() ? Outcome.ABANDONED : request.callee.recall(request.key);
        known = known == null ? frame.endless : known;
        if (known != null) {
            answer(request, known);
            return null;
        }
        Call existing = find(request.key);
        frame.add(request);
        frame.activeAt = outbox.now;
        if (existing != null) {
            frame.run.joined(existing.callee);
            frame.run.lattice.sawDuplicate(request);
            grantsInARow = frame.task() != null ? grantsInARow : 0;
            existing.add(request);
            frame.run.idleTimeWork.add(request, outbox.now);
            return null;
        }
        Call made = new Call(request);
        table.add(made);
        made.add(request);
        frame.run.idleTimeWork.add(request, outbox.now);
        return made;
    }

    /** Returns whether the message was about a call in flight. */
    boolean received(KeyMessage message) {
        Call call = find(message.key());
        if (call == null) {
            signposts.received(message);
            return false;
        }
        switch (message) {
            case KeyMessage.Won won -> won(call, won.checksum());
            case KeyMessage.Granted granted -> granted(call, granted.crashes());
            default -> notGranted(call, message);
        }
        return true;
    }

    /** Takes those of a batch's messages that need no object, and hands on each other one in its turn. */
    void received(MessageBatch batch, Consumer<Message> others) {
        long ofRows = rows.beforeReceiving(batch);
        prefetcher.beforeReceiving(batch, ofRows);
        for (int i = 0; i < batch.size(); i++) {
            if (!((ofRows & 1L << i) != 0 && rows.received(batch, i)) && !received(batch, i)) {
                if (batch.kind(i) == MessageBatch.NO_KEY) {
                    rows.afterReceiving();
                }
                others.accept(batch.message(i));
            }
        }
        rows.afterReceiving();
    }

    /** Takes a batch's message straight from its arrays, if it is a plain grant or win of a call in flight. */
    boolean received(MessageBatch batch, int index) {
        byte kind = batch.kind(index);
        boolean plain = kind == MessageBatch.GRANTED || kind == MessageBatch.WON;
        Call call = plain ? table.get(batch.high(index), batch.low(index)) : null;
        if (call == null) {
            return false;
        }
        if (kind == MessageBatch.WON) {
            won(call, batch.checksum(index));
        } else {
            granted(call, CrashCount.NONE);
        }
        return true;
    }

    private void won(Call call, int checksum) {
        if (call.state == State.COMMITTING && call.result != null && checksum == call.resultChecksum) {
            saved(call, call.result);
        }
    }

    private void granted(Call call, CrashCount crashes) {
        if (call.state == State.ASKED || call.state == State.HELD) {
            grantsInARow++;
        }
        if (call.state == State.ASKED) {
            outbox.answered(call);
        }
        if (!call.isOurs()) {
            call.crashes = crashes;
            Diversion.postSigns(call, outbox);
            // The budget has admitted a claim that is answered at once, but not one that has waited.
            if (call.state == State.ASKED || call.run.budget.hasRoom() || mustBegin(call) || keepsGrant(call)) {
                start(call);
            } else {
                giveBack(call, 0);
            }
        }
    }

    private static boolean keepsGrant(Call call) {
        return IntStream.range(0, call.waiterCount()).anyMatch(i -> call.waiter(i).keepsGrant);
    }

    private static boolean mustBegin(Call call) {
        for (int i = 0; i < call.waiterCount(); i++) {
            Request waiter = call.waiter(i);
            if (waiter.forced || waiter.waiter().runsCallee()) {
                return true;
            }
        }
        return call.hasFailedHere;
    }

    /**
     * Gives up a call that has not begun here, for want of memory, and puts its requests back in their agendas. A waiter on
     * another worker is then granted it, and never depends on this one's memory.
     *
     * @param bytes how much it would hold while it waits, or 0 if that is little
     */
    void giveBack(Call call, long bytes) {
        outbox.send(new KeyMessage.Release(call.key(), call.crashes), call.run);
        table.remove(call);
        call.become(State.GONE, call.run);
        call.frame = null;
        while (call.isWanted()) {
            Request request = call.waiter(0);
            Attempt parent = request.frame;
            call.remove(request);
            parent.remove(request);
            request.keepsGrant |= bytes == 0;
            if (request.waiter().runsCallee() || request.forced) {
                openNow(request);
            } else {
                Tier large = parent.leadsToHolder() ? Tier.FOR_HOLDER : Tier.LARGE;
                parent.run.agenda.hold(request, bytes == 0 ? Tier.NEW : large, bytes);
            }
        }
    }

    private void notGranted(Call call, KeyMessage message) {
        boolean asked = call.state == State.ASKED;
        if (asked || call.state == State.HELD) {
            grantsInARow = 0;
        }
        if (asked) {
            outbox.answered(call);
            if (message instanceof KeyMessage.Wait
                    && call.isWanted()
                    && call.waiter(0).frame.task() != null) {
                call.callee.sawDuplicate();
                call.run.window.taskIsElsewhere();
            } else {
                call.run.askedInVain(call.callee);
                if (call.isWanted()) {
                    call.run.lattice.sawDuplicate(call.waiter(0));
                }
            }
        }
        switch (message) {
            case KeyMessage.Saved saved -> saved(call, saved.value());
            case KeyMessage.Wait _ when asked -> call.become(State.WAITING, call.run);
            case KeyMessage.Failed failed
            when !call.isOurs() -> release(call, new Outcome(call.key(), failed.failure()));
            default -> {}
        }
    }

    private void saved(Call call, byte[] value) {
        if (value.length >= MapItems.LEAST_KEPT_BYTES
                && call.isWanted()
                && call.waiter(0).waiter() != Waiter.NOBODY) {
            if (!call.run.budget.hasRoomForResults() && mayAskAgain(call)) {
                call.run.window.valueCame(value.length);
                giveBack(call, 0);
                return;
            }
            call.run.budget.valueCame(value.length);
        }
        if (call.state != State.ASKED || call.wasLent) {
            Diversion.postSigns(call, outbox); // The result is new.
        }
        Outcome outcome = new Outcome(call.key(), value);
        call.callee.remember(outcome);
        call.run.saved(value.length);
        gate.end(call.key());
        end(call, outcome);
    }

    /** Thousands of calls may have been lent before their size was known. A saved value can be dropped, and read when there is room. */
    private static boolean mayAskAgain(Call call) {
        return !call.isOurs()
                && call.waiterCount() == 1
                && call.diversion == null
                && !mustBegin(call)
                && !(call.state == State.ASKED && keepsGrant(call));
    }

    /** If so, it is committed once they are saved. */
    private boolean awaitsSignposts(Call call) {
        if (call.diversion == null) {
            return false;
        }
        signposts.after(call, () -> {
            if (call.state == State.COMMITTING) {
                commit(call);
            }
        });
        return true;
    }

    private void commit(Call call) {
        KeyMessage.Commit commit = new KeyMessage.Commit(call.key(), Objects.requireNonNull(call.result));
        if (!gate.admit(commit)) {
            return;
        }
        if (call.isHurried) {
            outbox.send(commit, Patience.AT_ONCE);
        } else {
            outbox.commit(
                    call.key().high(), call.key().low(), commit.value(), call.resultChecksum, call.run, call.inSection);
        }
    }

    private void start(Call call) {
        Request chosen = call.waiter(0);
        for (int i = 1; i < call.waiterCount(); i++) {
            Request other = call.waiter(i);
            if (other.waiter().runsCallee() && chosen.waiter() != Waiter.ALONE) {
                chosen = other;
            }
        }
        if (!call.isWantedInItsBundle()) {
            call.adopt(chosen);
        }
        if (isolation.covers(call.callee)) {
            call.crashes = CrashCount.OVER_LIMIT;
        }
        if (call.crashes == CrashCount.OVER_LIMIT) {
            isolation.run(hold(call, chosen.frame.run, chosen.frame.depth + 1));
        } else {
            start(call, chosen);
        }
    }

    void fail(Call call, byte[] failure) {
        if (!Outcomes.Failure.TOO_DEEP.is(failure)) {
            call.run.budget.callEnded();
        }
        byte[] stamped = Outcome.failedIn(call, failure);
        outbox.send(new KeyMessage.Fail(call.key(), stamped), call.run);
        end(call, new Outcome(call.key(), stamped));
    }

    private Attempt hold(Call call, WorkerRun run, int depth) {
        Attempt frame = new Attempt(run, depth, run.budget.bodyBytes, call, null);
        frame.timesSetAside = retries.copies.timesSetAside;
        run.lost.place(frame, call);
        run.budget.began(depth, frame.bytes);
        run.lattice.began(frame, call);
        if (call.isHurried) {
            frame.hurried = true;
        }
        call.frame = frame;
        call.become(State.HELD, run);
        return frame;
    }

    private void start(Call call, Request request) {
        Attempt frame = hold(call, request.frame.run, request.frame.depth + 1);
        frame.nested = request.frame.leadsToHolder();
        frame.forced = mustBegin(call);
        frame.certain = request.frame.certain && !request.isEarly();
        if (request.waiter().runsCallee()) {
            frame.outer = request.frame;
            request.nested = frame;
            request.runHere(frame);
        } else {
            boolean isAwaited = request.waiter() == Waiter.BODY || call.waiter(0) != request;
            frame.run.announcer.next.queued(call, frame, isAwaited);
            frame.run.lane.start(frame, isAwaited);
        }
    }

    /** Runs the call that a request waits for, whoever else is running it. The first commit wins. */
    void takeOver(Call call, Request request) {
        Attempt rival = call.frame;
        outbox.send(new KeyMessage.Hold(call.key()), call.run);
        start(call, request);
        if (rival != null) {
            close(rival);
        }
    }

    /** Runs a request's call in its own bundle, unless it is running there already or about to end. */
    void takeOverFromOtherBundle(Request request) {
        Call call = request.call;
        if (call != null
                && request.nested == null
                && (call.state == State.WAITING
                        || (call.state == State.HELD && !call.callee.bundle().equals(request.callee.bundle())))) {
            call.adopt(request);
            takeOver(call, request);
        }
    }

    /** A call's body has ended. */
    void finish(Attempt frame, byte[] outcome) {
        Call call = Objects.requireNonNull(frame.call());
        boolean abandoned = frame.closed || frame.isCrowdedOut();
        frame.run.budget.use(-frame.bytes);
        boolean current = call.frame == frame;
        if (current) {
            call.frame = null;
            frame.run.bodyEnded(frame.hasWaited());
            if (!Outcomes.isFailure(outcome)) {
                call.setResult(outcome);
                call.run.window.valueCame(outcome.length);
                call.become(State.COMMITTING, call.run);
                if (!awaitsSignposts(call)) {
                    commit(call);
                }
            } else if (frame.needsRetryAlone()) {
                call.crashes = CrashCount.OVER_LIMIT;
                isolation.run(hold(call, frame.run, frame.depth).retrying());
            } else if (!abandoned && call.isWanted() && retries.copies.isVoid(frame, outcome)) {
                outbox.send(new KeyMessage.Release(call.key(), call.crashes), call.run);
                call.become(State.WAITING, call.run);
                outbox.send(new KeyMessage.Claim(call.key()), call.run);
            } else if (!abandoned && call.isWanted() && retries.needsRuling(outcome)) {
                retries.add(call, outcome);
            } else if (!abandoned) {
                fail(call, outcome);
            } else if (call.isWanted()) {
                start(call);
            } else {
                release(call, Outcome.ABANDONED);
            }
        }
        close(frame);
    }

    /** Stops a frame, and with it every call that nothing else on this worker waits for. */
    void close(Attempt frame) {
        frame.markClosed();
        for (Attempt next = frame; next != null; next = closing.poll()) {
            for (Request request; (request = next.requests()) != null; ) {
                withdraw(request, Outcome.ABANDONED);
            }
            if (!next.groups.isEmpty()) {
                next.groups.forEach(next.run::abandon);
            }
        }
    }

    /** Answers one request early, and leaves its call to the others. */
    void refuse(Request request, Outcome outcome) {
        withdraw(request, outcome);
        Attempt orphan = closing.poll();
        if (orphan != null) {
            close(orphan);
        }
    }

    private void withdraw(Request request, Outcome outcome) {
        Call call = Objects.requireNonNull(request.call);
        detach(call, request, outcome);
        // A thread that is inside the callee cannot take its answer until that has unwound, to start again elsewhere.
        boolean inside = request.nested != null && request.nested == call.frame;
        if ((call.isWanted() && !inside) || call.state == State.COMMITTING || call.state == State.GONE) {
            return;
        }
        if (call.frame == null) {
            if (call.wasLent) {
                call.run.unwanted.recall(call.key());
            }
            release(call, Outcome.ABANDONED);
        } else {
            call.frame.markClosed();
            closing.add(call.frame);
        }
    }

    private void release(Call call, Outcome outcome) {
        outbox.send(new KeyMessage.Release(call.key(), CrashCount.NONE), call.run);
        end(call, outcome);
    }

    private void end(Call call, Outcome outcome) {
        endAlone(call, outcome);
        if (doomed.isEmpty() || !outcome.isTooDeep()) {
            return; // A doomed parent's other calls are released on the way, and it must not fail with their outcome.
        }
        for (Attempt parent; (parent = doomed.poll()) != null; ) {
            Call its = parent.call();
            if (its != null && its.frame == parent) {
                byte[] stamped = Outcome.failedIn(its, outcome.bytes);
                outbox.send(new KeyMessage.Fail(its.key(), stamped), its.run);
                endAlone(its, new Outcome(its.key(), stamped));
            }
        }
    }

    private void endAlone(Call call, Outcome outcome) {
        if (call.hasFailedHere) {
            retries.ended(call, outcome);
        }
        table.remove(call);
        call.become(State.GONE, call.run);
        call.result = null; // An old loan may still list it.
        boolean tooDeep = call.isWanted() && outcome.isTooDeep();
        boolean hopeless = tooDeep || (call.isWanted() && outcome.isCrash());
        while (call.isWanted()) {
            Request request = call.waiter(0);
            if (tooDeep && outcome.isOthersFailure(request)) {
                detach(call, request, outcome);
                continue;
            }
            if (tooDeep) {
                request.frame.run.abstain(ABSTAIN_NANOS);
            }
            boolean isFatal = hopeless
                    && !outcome.isOthersFailure(request)
                    && (request.isDue() || (tooDeep && isRecursion(request)));
            if (tooDeep && dooms(request)) {
                // Its thread only has to unwind, so it is spared decoding the trace, and encoding a longer one.
                doomed.add(request.frame);
                request.frame.markClosed();
                detach(call, request, Outcome.ABANDONED);
            } else {
                detach(call, request, outcome);
            }
            if (isFatal) {
                giveUp(request.frame, outcome);
            }
        }
        Attempt overtaken = call.frame;
        if (overtaken != null) {
            call.frame = null;
            close(overtaken);
        }
    }

    /** In a recursion, waiting at every level for the earlier branches to reach the limit too would take for ever. */
    private static boolean isRecursion(Request request) {
        Call caller = request.frame.call();
        return isDeep(request) || (!request.isEarly() && caller != null && caller.callee == request.callee);
    }

    /** Beneath a {@code contain}, each caller must show whether it lets the failure pass. */
    private static boolean dooms(Request request) {
        return isDeep(request) && request.callee.limitOfContain() == Callee.NOT_CONTAINED;
    }

    private static boolean isDeep(Request request) {
        Attempt frame = request.frame;
        Call its = frame.depth > TRACED_DEPTH && !request.isEarly() ? frame.call() : null;
        return its != null && its.frame == frame;
    }

    /** Waiting for its other branches to reach the depth limit too, or to end a child process each, would take for ever. */
    private void giveUp(Attempt frame, Outcome failure) {
        frame.endless = failure;
        for (Request request; (request = frame.requests()) != null; ) {
            refuse(request, failure);
        }
        frame.groups.forEach(frame.run::openAll);
    }

    private void detach(Call call, Request request, Outcome outcome) {
        call.remove(request);
        request.frame.remove(request);
        request.frame.activeAt = outbox.now;
        request.frame.run.lattice.answered(request.frame, outcome);
        if (outcome.isOthersFailure(request) || (outcome.isOutOfTurn() && !request.isAhead())) {
            open(request);
            return;
        }
        if (outcome.isCycle && request.isNeeded() && request.isDue() && !isOfContain(request)) {
            request.frame.endless = outcome;
        }
        answer(request, outcome);
    }

    private static boolean isOfContain(Request request) {
        Call caller = request.frame.call();
        return caller != null && caller.callee.isContaining();
    }

    private void answer(Request request, Outcome outcome) {
        Key instead = outcome.isConditional() ? request.callee.keyInstead(outcome) : null;
        if (instead != null) {
            request.diversion = Diversion.by(outcome, request);
            request.key = instead;
            open(request);

            return;
        }
        request.settle(outcome);
    }

    /** Stops all the frames of a run that was cut short. A call that another run waits for starts again under that run. */
    void closeAll(WorkerRun run) {
        rows.expand(each -> each.run == run);
        for (Call call : table.values()) {
            if (call.frame != null && call.frame.run == run) {
                close(call.frame);
            }
        }
    }

    /** Tells a new hub all that this worker holds and wants. */
    void repeat() {
        gate.clear();
        signposts.clear();
        rows.expand(_ -> true);
        table.values().forEach(this::repeat);
    }

    /** Tells the hub what went past it in sections, for some keys. */
    void repeat(Predicate<Key> lost) {
        rows.expandInSections(lost);
        table.values().stream()
                .filter(call -> call.inSection && lost.test(call.key()))
                .forEach(this::repeat);
    }

    private void repeat(Call call) {
        call.inSection = false;
        outbox.send(
                switch (call.state) {
                    case HELD -> new KeyMessage.Hold(call.key());
                    case COMMITTING -> {
                        var commit = new KeyMessage.Commit(call.key(), Objects.requireNonNull(call.result));
                        yield !awaitsSignposts(call) && gate.admit(commit) ? commit : new KeyMessage.Hold(call.key());
                    }
                    case LENT -> new KeyMessage.Watch(call.key());
                    case ASKED, WAITING, GONE -> new KeyMessage.Claim(call.key());
                },
                call.run);
    }
}
