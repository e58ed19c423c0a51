package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.SubmittedRun;
import dev.knotwork.protocol.UserMessage;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Keeps a cluster that may have lost confirmed entries from serving, starting or freeing anything until an operator has
 * accepted that. Nothing that is left can tell which results and orders were lost, and only the operator can repeat them.
 */
public final class Hold {
    /** The verb of the order that ends it. */
    public static final String ACCEPT = "accept-loss";

    private static final String TABLE = "hold";
    private static final String KEY = "state";

    /** What not even an operator may ask meanwhile. */
    private static final Set<String> SERVING = Set.of("salts", SubmittedRun.SUBMIT, SubmittedRun.FETCH);

    /** Their names are part of the format. */
    public enum State {
        NONE,
        HELD,
        /** The loss is accepted, and the shards have yet to be found in step. */
        ACCEPTED
    }

    private final Ledger ledger;
    private final Function<Change, CompletableFuture<Boolean>> write;
    private State state;

    Hold(Ledger ledger, Function<Change, CompletableFuture<Boolean>> write) {
        this.ledger = ledger;
        this.write = write;
        state = stored();
    }

    static Change.Row row(State state) {
        return UserTables.row(TABLE, KEY, state);
    }

    State state() {
        return state;
    }

    boolean isOn() {
        return state == State.HELD;
    }

    /** Does nothing in any other state than the first. It completes once the second is durable. */
    CompletableFuture<State> move(State from, State to) {
        return state == from
                ? write.apply(row(to)).thenApply(_ -> state = stored())
                : CompletableFuture.completedFuture(state);
    }

    private State stored() {
        return ledger.users.find(TABLE, KEY, State.class).orElse(State.NONE);
    }

    /** Turns a client down if it must, and returns whether it did. Any user may be one whose revocation was lost. */
    boolean refuses(Link hub, Message message) {
        if (!isOn()) {
            return false;
        }
        switch (message) {
            case UserMessage.From from ->
                hub.send(new UserMessage.Denied(from.caller(), from.message().run(), Status.HELD), 0);
            case UserMessage.Asked asked
            when !asked.caller().isOperator() || SERVING.contains(asked.query().verb()) ->
                hub.send(new Reply(asked.query().id(), false, Status.HELD), 0);
            default -> {
                return false;
            }
        }
        return true;
    }
}
