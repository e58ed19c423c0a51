package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.call.Signature;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One top-level call, from its encoding to its answer. Its futures complete on the loop's thread, as a rule. */
public final class Call {
    private final Key bundle;
    private final String routine;
    private final Signature signature;
    private final byte[] arguments;
    private final byte[] abridged;
    private final CompletableFuture<@Nullable Void> accepted = new CompletableFuture<>();
    private final CompletableFuture<byte[]> outcome = new CompletableFuture<>();

    /** The caller's objects, for as long as the result may turn out to hold some. */
    private volatile @Nullable Arguments passed;

    /** Its arguments, until it is submitted, if they name content that may not be durable yet. */
    private @Nullable Arguments unsynced;

    /** Null for a call on its own. */
    @Nullable
    CallStream stream;

    /** When the loop first saw it. */
    long since;

    /** Its name in the latest job that it was put in. Only the loop uses this. */
    @Nullable
    Ticket ticket;

    /** Its program may never reach it, so it does not outlast its client. */
    volatile boolean isEarly;

    /** The call that was sent in its place, or itself. */
    private Call carrier = this;

    /** Encodes the arguments, which can block. */
    public Call(Key bundle, String routine, Signature signature, @Nullable Object[] arguments) {
        this.bundle = bundle;
        this.routine = routine;
        this.signature = signature;
        Arguments encoded = signature.passEarly(arguments);
        this.arguments = encoded.bytes();
        this.abridged = encoded.abridged();
        this.unsynced = encoded.isDurable() ? null : encoded;
        this.passed = encoded.mayBeNeeded() ? encoded : null;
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

    public boolean isDone() {
        return outcome.isDone();
    }

    /** Whether it has an answer that the same call will always get, whichever objects it is made with. */
    public boolean isSaved() {
        return outcome.state() == Future.State.SUCCESS && !Outcomes.isFailure(outcome.resultNow()) && passed == null;
    }

    public void awaitAcceptance() {
        Blocking.get(accepted);
    }

    /** Waits for the answer, and returns a fresh copy of the result or throws what the call threw. */
    public @Nullable Object result() {
        byte[] bytes = Blocking.get(outcome);
        try {
            return signature.decodeOutcome(bytes, passed);
        } catch (Throwable thrown) {
            throw Blocking.rethrow(FailedCalls.note(thrown, this));
        }
    }

    /** Takes the answer of an identical call that has been sent, in place of being sent itself. */
    public void follow(Call sent) {
        carrier = sent;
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
    void release(Consumer<Call> sender) {
        Arguments held = unsynced;
        if (held == null) {
            sender.accept(this);
        } else {
            unsynced = null;
            held.whenDurable(() -> sender.accept(this), this::fail);
        }
    }

    /** Says, before it is sent, that its program may never reach it. */
    public void markEarly() {
        isEarly = true;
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

    Task task(Ticket name) {
        ticket = name;
        return new Task(bundle, routine, abridged, 0, name);
    }

    /** At most what it adds to a job's message. */
    int bytes() {
        return arguments.length + routine.length() + 48;
    }

    /** What it holds in memory, once it is done. */
    public int heldBytes() {
        return bytes() + 100 + (outcome.state() == Future.State.SUCCESS ? outcome.resultNow().length : 0);
    }

    boolean isPatient() {
        return stream != null && stream.patient;
    }

    /** A stream that has begun counts as accepted, so that a pause in the cluster does not end a night's run. */
    boolean outlastsOutage() {
        return stream != null && stream.patient && stream.begun;
    }

    void accept() {
        accepted.complete(null);
        if (stream != null && !stream.begun) {
            stream.begun = true;
        }
    }

    void answer(byte[] bytes) {
        if (passed != null && !outcome.isDone() && !Outcomes.needsArguments(bytes)) {
            passed = null;
        }
        if (outcome.complete(bytes) && stream != null) {
            stream.window.leave(this);
        }
    }

    void fail(KnotworkException why) {
        accepted.completeExceptionally(why);
        if (outcome.completeExceptionally(why) && stream != null) {
            stream.window.leave(this);
        }
    }
}
