package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.Bundle;
import dev.knotwork.code.inputs.Assumptions;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.values.content.Stamped;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks what a result has assumed about this process, and makes the call again where that is not so. */
final class Corrections {
    /** With each correction a call can take another path, and ask about other files. */
    private static final int MOST_ROUNDS = 20;

    /** Each new first answer in a call can need a round of its own, in which this process confirms what it rests on. */
    private static final int MOST_WITH_CONFIRMATIONS = 200;

    /** A call that was sent again with these corrections, before anybody asked for its result. */
    record Ahead(SortedMap<String, String> entries, Call call) {}

    private Corrections() {}

    /**
     * Begins to correct an answer as it arrives, or else the calls of a map would run again one by one, in their turns.
     * That decides nothing, since the answer is checked again when it is taken.
     */
    static CompletableFuture<Optional<Ahead>> begin(Call call, byte[] outcome, RunEndpoint endpoint) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            SortedMap<String, String> wrong =
                                    Assumptions.correct(Stamped.assumptionsOf(outcome), call.thread, call.told, false);
                            return wrong.isEmpty() || isLast(call)
                                    ? Optional.<Ahead>empty()
                                    : Optional.of(new Ahead(wrong, resend(call, outcome, wrong, endpoint, true)));
                        },
                        Thread::startVirtualThread)
                .exceptionally(_ -> Optional.empty());
    }

    /**
     * The outcome that holds here, without its {@link Assumptions}.
     *
     * @param sent the call that has brought the first outcome
     * @param thread the name of the thread that made the call
     * @param await is given each call that is made again, before this waits for it
     */
    static byte[] confirmed(
            Call sent,
            String thread,
            byte[] first,
            @Nullable Consumer<byte[]> check,
            Consumer<Call> await,
            RunEndpoint endpoint) {
        Call call = sent;
        byte[] outcome = first;
        while (Stamped.hasAssumptions(outcome)) {
            if (check != null) {
                check.accept(Stamped.assumptionsOf(outcome));
            }
            SortedMap<String, String> wrong =
                    Assumptions.correct(Stamped.assumptionsOf(outcome), threadName(thread), call.told, true);
            if (wrong.isEmpty()) {
                call.withdrawCorrection();
                return Stamped.withoutAssumptions(outcome);
            }
            if (isLast(call)) {
                throw new KnotworkException("A call was made " + call.round + " times, and each time was told"
                        + " something about a file that your process had not confirmed, lastly for " + wrong.firstKey()
                        + ". Ask about the files in main, and pass the answers as arguments.");
            }
            call = corrected(call, outcome, wrong, await, endpoint);
            outcome = call.takeAnswer();
        }
        return outcome;
    }

    /** Whether this thread would have to make a call again that has this outcome. */
    static boolean areNeeded(byte[] outcome) {
        return Stamped.hasAssumptions(outcome)
                && !Assumptions.correct(
                                Stamped.assumptionsOf(outcome), threadName(Assumptions.MAIN_THREAD), Map.of(), false)
                        .isEmpty();
    }

    private static boolean isLast(Call call) {
        return call.round - call.confirmations == MOST_ROUNDS || call.round == MOST_WITH_CONFIRMATIONS;
    }

    private static Call corrected(
            Call call, byte[] outcome, SortedMap<String, String> entries, Consumer<Call> await, RunEndpoint endpoint) {
        Ahead ahead = Blocking.get(call.takeCorrection()).orElse(null);
        if (ahead != null && ahead.entries.equals(entries)) {
            ahead.call.isEarly = false;
            await.accept(ahead.call);
            if (!ahead.call.endsOutOfTurn()) {
                return ahead.call;
            }
        }
        if (ahead != null) {
            ahead.call.withdraw();
        }
        Call again = resend(call, outcome, entries, endpoint, false);
        await.accept(again);
        return again;
    }

    /** The threads on which Knotwork runs items and completes futures have no names, and work for another. */
    static String threadName(String otherwise) {
        String name = Thread.currentThread().getName();
        return name.isEmpty() ? otherwise : name;
    }

    /** This is Knotwork's own work, even in the middle of an item that is only being tried. */
    private static Call resend(
            Call call, byte[] outcome, SortedMap<String, String> entries, RunEndpoint endpoint, boolean isEarly) {
        Scope scope = new Scope(Scope.Kind.RUNTIME, "").enter();
        try {
            boolean confirms = Assumptions.awaitCaller(Stamped.assumptionsOf(outcome));
            Call again =
                    new Call(call, Bundle.publishWith(call.bundle(), entries, endpoint.chunks()), entries, confirms);
            again.isEarly = isEarly;
            again.isAhead = isEarly && call.isAhead;
            CallStream stream = endpoint.stream(true);
            again.whenDone(stream::end);
            stream.send(again, false); // It takes the place of a call that had room.
            return again;
        } finally {
            scope.exit();
        }
    }
}
