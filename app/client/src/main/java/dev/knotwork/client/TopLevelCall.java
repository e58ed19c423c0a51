package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.inputs.AnswerDates;
import dev.knotwork.protocol.Block;
import dev.knotwork.protocol.Place;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.values.Key;
import dev.knotwork.values.Parking;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.OutOfTurn;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.content.Abridged;
import dev.knotwork.values.content.Envelope;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One top-level call, from its encoding to its answer. Its futures complete on the loop's thread, as a rule. */
public final class TopLevelCall extends Submission {
    private static final byte[] SHELVED = {};

    private final Key bundle;
    private final String routine;
    private final Signature signature;
    private final byte[] arguments;
    private volatile byte[] abridged;

    /** The passages in its arguments, until it is submitted. */
    private List<Abridged.Cut> cuts = List.of();

    private final CompletableFuture<@Nullable Void> accepted = new CompletableFuture<>();
    private final CompletableFuture<byte[]> outcome = new CompletableFuture<>();

    /** The caller's objects, for as long as the result may turn out to hold some. */
    private volatile @Nullable Arguments passed;

    /** Its arguments, until it is submitted, if they name content that may not be durable yet. */
    private @Nullable Arguments unsynced;

    /** Its name in the latest job that it was put in. Only the loop uses this. */
    @Nullable
    Ticket ticket;

    /** Its program may never reach it, so it does not outlast its client. */
    volatile boolean isEarly;

    /** It is sent before its program has come to it, so it may end {@link OutOfTurn}. */
    boolean isAhead;

    /** See {@link Submit#opensNoDoor}. */
    boolean opensNoDoor;

    private boolean isOutOfTurn;
    private boolean isValue;

    /** Where its answer waits, in place of in {@link #outcome}, if its stream has a shelf. */
    private Shelf.@Nullable Place shelved;

    private int answerBytes;

    /** The call that was sent in its place, or itself. */
    private TopLevelCall carrier = this;

    /** The contained failures behind an early call's answer, which count only once its program takes that. */
    volatile List<Key> restsOn = List.of();

    /** Is given it when its result is taken. */
    @Nullable
    CallRecorder recorder;

    /** Encodes the arguments, which can block. */
    public TopLevelCall(Key bundle, String routine, Signature signature, @Nullable Object[] arguments) {
        this.bundle = bundle;
        this.routine = routine;
        this.signature = signature;
        Arguments encoded = signature.passEarly(arguments);
        this.arguments = encoded.bytes();
        this.cuts = encoded.passages();
        this.abridged = this.arguments;
        this.keptBytes = encoded.keptBytes();
        this.unsynced = encoded.isDurable() ? null : encoded;
        this.passed = encoded.mayBeNeeded() ? encoded : null;
    }

    /** Another try at a call that has ended out of turn. */
    TopLevelCall(TopLevelCall stopped) {
        this.bundle = stopped.bundle;
        this.routine = stopped.routine;
        this.signature = stopped.signature;
        this.arguments = stopped.arguments;
        this.abridged = stopped.abridged();
        this.passed = stopped.passed;
        this.keptBytes = stopped.keptBytes;
        this.isAhead = true;
        this.place = stopped.place;
    }

    /** Takes these for the caller's objects, if they make the same call. */
    boolean adopt(Arguments like) {
        boolean isSame = Arrays.equals(arguments, like.bytes());
        if (isSame) {
            passed = like.mayBeNeeded() ? like : null;
        }
        return isSame;
    }

    /** Names the code, and the environment that it sees. */
    public Key bundle() {
        return bundle;
    }

    public String routine() {
        return routine;
    }

    public byte[] arguments() {
        return arguments;
    }

    /** The arguments as they are sent. */
    public byte[] abridged() {
        return carrier.abridged;
    }

    public List<Key> restsOn() {
        return carrier.restsOn;
    }

    public AnswerDates dates() {
        return carrier.dates;
    }

    public boolean isDone() {
        return outcome.isDone();
    }

    /** Whether it has an answer that the same call will always get, whichever objects it is made with. */
    public boolean isSaved() {
        return outcome.state() == Future.State.SUCCESS && !hasFailed() && passed == null;
    }

    /** Whether its answer has come, and is a failure of circumstance. */
    public boolean hasFailed() {
        return outcome.state() == Future.State.SUCCESS && Outcomes.isFailure(outcome.resultNow());
    }

    public void awaitAcceptance() {
        Blocking.get(accepted);
    }

    /** Waits for the answer, and returns a fresh copy of the result or throws what the call threw. */
    public @Nullable Object result() {
        if (!isDone()) {
            CommonPoolWait.during(() -> Blocking.get(outcome));
        }
        byte[] bytes = awaitOutcome();
        if (recorder != null) {
            recorder.add(bundle, routine, abridged(), bytes);
        }
        return resultOf(bytes);
    }

    public @Nullable Object resultOf(byte[] bytes) {
        try {
            return signature.decodeOutcome(bytes, passed);
        } catch (Throwable thrown) {
            throw Blocking.rethrow(FailedCalls.note(thrown, this));
        }
    }

    /** Waits for the answer, and runs none of the program's code. One that is on a shelf can be taken only once. */
    public byte[] awaitOutcome() {
        byte[] bytes = Blocking.get(outcome);
        return shelved == null ? bytes : shelved.take();
    }

    /** Takes the answer of an identical call that has been sent, in place of being sent itself. */
    public void follow(TopLevelCall sent) {
        carrier = sent;
        cuts = List.of();
        sent.isEarly = false;
        var _ = sent.outcome.whenComplete((bytes, failure) -> {
            if (failure == null) {
                answer(bytes);
            } else {
                outcome.completeExceptionally(failure);
            }
        });
    }

    /** Hands it over once the content that it names is durable, so that no digest leaves the process before that. */
    void release(Consumer<TopLevelCall> sender) {
        Arguments held = unsynced;
        if (held == null) {
            abridge(sender);
        } else {
            unsynced = null;
            held.whenDurable(() -> abridge(sender), this::fail);
        }
    }

    /** Behind many others, it loses nothing by waiting until the parts that they repeat are stored. */
    private void abridge(Consumer<TopLevelCall> sender) {
        List<Abridged.Cut> passages = cuts;
        cuts = List.of();
        if (passages.isEmpty()) {
            sender.accept(this);
            return;
        }
        Runnable send = () -> {
            abridged = Abridged.of(arguments, passages);
            sender.accept(this);
        };
        if (stream != null && stream.window.isDeep()) {
            Abridged.afterStoring(passages, send);
        } else {
            send.run();
        }
    }

    /** Says, before it is sent, that its program may never reach it. */
    public void markEarly() {
        isEarly = true;
        isAhead = true;
    }

    /** Call it before the call is submitted. */
    public void setOpensNoDoor(boolean opensNoDoor) {
        this.opensNoDoor = opensNoDoor;
    }

    /** Says, before it is sent, whether that is before its turn. Unlike an early call, it outlasts its client. */
    public void setAhead(boolean isAhead) {
        this.isAhead = isAhead;
    }

    /** Says, before it is sent, how the cluster can tell its turn if this client goes. */
    public void setPlace(@Nullable Place place) {
        this.place = place;
    }

    /** Waits for the answer, and says whether the call must be made again in its turn. */
    public boolean endsOutOfTurn() {
        Blocking.get(outcome);
        return isOutOfTurn;
    }

    /** Waits at most so long for the answer. */
    void awaitBriefly(long millis) {
        try {
            Parking.await(outcome, millis);
        } catch (InterruptedException e) {
            throw Blocking.interrupted(e);
        } finally {
            Blocking.stayIfHeld();
        }
    }

    /** Whether its answer is a value. */
    boolean hasSimplyReturned() {
        return isDone() && isValue;
    }

    public boolean hasEndedOutOfTurn() {
        return isDone() && isOutOfTurn;
    }

    /** Takes back a call of a stream that its program will not reach after all. It then fails, unless it has ended. */
    public void withdraw() {
        CallStream sentOn = carrier.stream;
        if (sentOn != null && !isDone()) {
            sentOn.endpoint.withdraw(carrier);
        }
    }

    /** Tells the cluster that the program is waiting for this call of a stream, so that early ones do not hold it up. */
    public void urge() {
        CallStream sentOn = carrier.stream;
        if (sentOn != null) {
            sentOn.endpoint.urge(carrier);
        }
    }

    public void whenDone(Runnable action) {
        var _ = outcome.whenComplete((_, _) -> action.run());
    }

    /** Whether the two can travel in one span. */
    boolean isLike(TopLevelCall other) {
        return isAhead == other.isAhead && bundle.equals(other.bundle) && routine.equals(other.routine);
    }

    /** The task for some calls that are alike. */
    static Task task(List<TopLevelCall> calls, Ticket first) {
        TopLevelCall call = calls.getFirst();
        Block block = Block.Listed.of(calls.stream().map(each -> each.abridged).toList());
        return Task.span(call.bundle, Task.marked(call.routine, call.isAhead), block, first);
    }

    @Override
    int size() {
        return 1;
    }

    /** At most what it adds to a job's message. */
    @Override
    int bytes() {
        return arguments.length + routine.length() + 48;
    }

    public long keptBytes() {
        return keptBytes;
    }

    /** What it holds in memory, once it is done. */
    public int heldBytes() {
        return bytes() + 100 + (outcome.state() == Future.State.SUCCESS ? answerBytes : 0);
    }

    @Override
    void accept() {
        accepted.complete(null);
        super.accept();
    }

    void answer(byte[] bytes) {
        boolean stopped = Outcomes.isFailure(bytes) && OutOfTurn.is(bytes);
        if (passed != null && !stopped && !outcome.isDone() && !Outcomes.needsArguments(bytes)) {
            passed = null;
        }
        if (outcome.isDone()) {
            return;
        }
        answerBytes = bytes.length;
        isOutOfTurn = stopped;
        isValue = Envelope.isValue(bytes);
        try {
            shelved = stopped || stream == null || stream.shelf == null ? null : stream.shelf.put(bytes);
        } catch (KnotworkException noRoom) {
            fail(noRoom);
            return;
        }
        if (outcome.complete(shelved == null ? bytes : SHELVED) && stream != null) {
            stream.window.leave(this);
        }
    }

    @Override
    void fail(KnotworkException why) {
        accepted.completeExceptionally(why);
        if (outcome.completeExceptionally(why) && stream != null) {
            stream.window.leave(this);
        }
    }
}
