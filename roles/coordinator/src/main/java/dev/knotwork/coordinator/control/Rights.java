package dev.knotwork.coordinator.control;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.UserMessage;
import dev.knotwork.protocol.UserMessage.Revocation;
import dev.knotwork.protocol.UserMessage.Revoked;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides who may act on which run, and keeps the list of those who are shut out. */
final class Rights {
    private static final String TABLE = "revoked";

    /** The users who have shown a certificate. */
    private static final String SEEN = "seen";

    private final Set<String> seen;
    private final RunBook runs;
    private final LedgerWriter writer;
    private final Audit audit;
    private final Consumer<Message> hubs;
    private Revoked revoked;

    Rights(UserTables tables, RunBook runs, LedgerWriter writer, Audit audit, Consumer<Message> hubs) {
        this.runs = runs;
        this.writer = writer;
        this.audit = audit;
        this.hubs = hubs;
        seen = new HashSet<>(tables.read(SEEN, String.class));
        revoked = new Revoked(tables.read(TABLE, Revocation.class));
    }

    Revoked revoked() {
        return revoked;
    }

    /** Every query passes this. It throws if the caller may do nothing at all. */
    void admit(Caller caller) {
        note(caller);
        revoked.refusal(caller).ifPresent(reason -> {
            throw new KnotworkException(reason);
        });
    }

    private void note(Caller caller) {
        if (caller.kind() == Caller.Kind.USER && !caller.user().equals(Caller.SHARED) && seen.add(caller.user())) {
            writer.write(List.of(UserTables.row(SEEN, caller.user(), caller.user())), () -> {});
        }
    }

    /** Whether this user has been here, or has been revoked. */
    boolean knows(String user) {
        return seen.contains(user)
                || revoked.users().stream().anyMatch(each -> each.user().equals(user))
                || runs.all().anyMatch(run -> run.user().equals(user));
    }

    /** A hub that cannot tell users apart vouches for nobody who has a certificate of their own. */
    boolean mayActFor(Caller caller, String owner) {
        return caller.mayActFor(owner) && !(caller.kind() == Caller.Kind.UNNAMED && seen.contains(owner));
    }

    /** Hands a client's message to the runs, if the client may send it. */
    void received(Link hub, Caller caller, RunMessage message, long now) {
        note(caller);
        Run run = runs.find(message.run());
        Optional<String> refusal = refusal(caller, run);
        if (refusal.isPresent()) {
            hub.send(new UserMessage.Denied(caller, message.run(), refusal.get()), 0);
        } else if (message instanceof RunMessage.Open open) {
            hub.send(new UserMessage.Entitled(caller, open.run()), 0);
            runs.received(
                    hub, new RunMessage.Open(open.run(), open.name(), caller.userOfRun(open.user()), open.jdk()), now);
        } else {
            if (run != null && cancels(message)) {
                recordCancel(caller, run);
            }
            runs.received(hub, message, now);
        }
    }

    private static boolean cancels(RunMessage message) {
        return message instanceof RunMessage.Cancel
                || (message instanceof RunMessage.Goodbye goodbye && goodbye.ending() == RunMessage.Ending.CANCELLED);
    }

    /** Throws unless the caller is the run's owner or an operator. */
    void require(Caller caller, Run run) {
        refusal(caller, run).ifPresent(reason -> {
            throw new KnotworkException(reason);
        });
    }

    static void requireOperator(Caller caller, String action) {
        if (!caller.isOperator()) {
            throw new KnotworkException(
                    "Only an operator may " + action + ". Set KNOTWORK_CREDENTIALS to the cluster's node folder.");
        }
    }

    /** Cancels a run unless it has ended, and runs an action once that is durable. */
    void cancel(Caller caller, Run run, long now, Runnable then) {
        require(caller, run);
        if (run.canBeCancelled()) {
            recordCancel(caller, run);
            runs.cancel(run, now, then);
        } else {
            then.run();
        }
    }

    /** Shuts a user out. Once that is durable, it gives the runs that it cancelled, which are none if a certificate is spared. */
    void revoke(Given given, Revocation order, SubmitQueries submits, long now, Consumer<List<Status.Run>> then) {
        Caller caller = given.caller();
        requireOperator(caller, "revoke a user");
        String user = Caller.checkName(order.user());
        if (!order.except().matches("\\p{XDigit}{0,40}")) {
            throw new KnotworkException("That is no certificate's serial number.");
        }
        String words = order.except().isEmpty() ? user : user + ", except certificate " + order.except();
        writer.write(audit.changes("revoke", given.saying(words)), () -> {});
        Stream<Revocation> others =
                revoked.users().stream().filter(other -> !other.user().equals(user));
        revoked = new Revoked(Stream.concat(others, Stream.of(order)).toList());
        List<Status.Run> submitted = order.except().isEmpty() ? submits.cancelAllOf(caller, user, now) : List.of();
        List<Run> open = runs.all()
                .filter(run -> order.except().isEmpty()
                        && run.user().equals(user)
                        && run.state(now).isOpen())
                .toList();
        writer.write(List.of(UserTables.row(TABLE, user, order)), () -> hubs.accept(revoked));
        open.forEach(run -> cancel(caller, run, now, () -> {}));
        writer.write(List.of(), () -> {
            Map<String, Status.Run> all = new LinkedHashMap<>();
            Stream.concat(submitted.stream(), open.stream().map(run -> run.status(now)))
                    .forEach(run -> all.putIfAbsent(run.id(), run));
            then.accept(List.copyOf(all.values()));
        });
    }

    private void recordCancel(Caller caller, Run run) {
        if (!run.isCancelled()) {
            audit.record(caller, "cancel", "run " + HexFormat.of().toHexDigits(run.id) + " of " + run.user());
        }
    }

    private Optional<String> refusal(Caller caller, @Nullable Run run) {
        if (run == null || mayActFor(caller, run.user())) {
            return revoked.refusal(caller);
        }
        return Optional.of(notTheirs(caller, run.id, run.user()));
    }

    static String notTheirs(Caller caller, long run, String owner) {
        return "Run " + HexFormat.of().toHexDigits(run) + " belongs to " + owner
                + ", and these credentials are those of " + caller.user()
                + ". Only its owner or an operator may act on it.";
    }
}
