package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.AfterLoss;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.SubmittedRun;
import dev.knotwork.protocol.UserMessage;
import dev.knotwork.store.forget.Forgetting.FirstAnswers;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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
    private static final String OWED = "owed";

    /** What not even an operator may ask meanwhile. */
    private static final Set<String> SERVING = Set.of("salts", SubmittedRun.SUBMIT, SubmittedRun.FETCH);

    /** Their names are part of the format. */
    public enum State {
        NONE,
        HELD,
        /** The loss is accepted, and the shards have yet to be found in step. */
        ACCEPTED
    }

    /**
     * A {@code forget} that was repeated under the hold. It is carried out once the loss is accepted, before anything is served.
     *
     * @param everything whether it leaves nothing that an earlier release saved
     */
    public record Owed(long before, FirstAnswers firstAnswers, boolean everything) {}

    private final Ledger ledger;
    private final Function<Change, CompletableFuture<Boolean>> write;
    private final Consumer<Message> hubs;
    private final Set<Owed> owed = new LinkedHashSet<>();
    private State state;
    private boolean accepting;

    Hold(Ledger ledger, Function<Change, CompletableFuture<Boolean>> write, Consumer<Message> hubs) {
        this.hubs = hubs;
        this.ledger = ledger;
        this.write = write;
        state = stored(ledger);
        ledger.users.find(TABLE, OWED, Owed[].class).map(List::of).ifPresent(owed::addAll);
    }

    static Change.Row row(State state) {
        return UserTables.row(TABLE, KEY, state);
    }

    State state() {
        return state;
    }

    boolean isOn() {
        return state == State.HELD || !owed.isEmpty();
    }

    boolean isSettling() {
        return state == State.ACCEPTED && !owed.isEmpty();
    }

    void opened(Link hub) {
        if (state != State.NONE) {
            hub.send(news(), 0);
        }
    }

    private AfterLoss news() {
        return new AfterLoss(isOn(), state == State.ACCEPTED);
    }

    List<Owed> owed() {
        return List.copyOf(owed);
    }

    /** Gives why it is too late, or no text once the order is durable. */
    CompletableFuture<String> owe(Owed order) {
        if (state != State.HELD || accepting) {
            return CompletableFuture.completedFuture(
                    "The loss has been accepted already. Run `knotwork health --wait 600`, and then this again.");
        }
        owed.add(order);
        return write.apply(UserTables.row(TABLE, OWED, owed)).thenApply(_ -> "");
    }

    /** All that was owed has been carried out. */
    CompletableFuture<Boolean> settle() {
        return write.apply(UserTables.row(TABLE, OWED, List.of())).thenApply(durable -> {
            owed.clear();
            return durable;
        });
    }

    /** Does nothing in any other state than the first. It completes once the second is durable. */
    CompletableFuture<State> move(State from, State to) {
        if (state != from) {
            return CompletableFuture.completedFuture(state);
        }
        accepting = to == State.ACCEPTED;
        return write.apply(row(to)).thenApply(_ -> {
            state = stored(ledger);
            hubs.accept(news());
            return state;
        });
    }

    static State stored(Ledger ledger) {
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
