package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.Census;
import dev.knotwork.protocol.NodeMessage.Counted;
import dev.knotwork.protocol.NodeMessage.Epoch;
import dev.knotwork.protocol.NodeMessage.Holding;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.store.forget.Forget;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes a {@link Census} at the control leader: it learns every name of content that a process or an accepted call holds,
 * while runs go on.
 *
 * <p>Asking each process once would miss a name that passes from one not yet asked to one that has answered. So there are
 * two rounds. In the first, each process reports what it holds, and starts to record the names that reach it. The last
 * begins when all have answered, and each reports what it has recorded. Whatever was under way in the first round has
 * arrived by then, since the questions and answers follow it on the same links. So a server that
 * keeps a message back must either send it before it passes on a round, or report its names.
 *
 * <p>A census that succeeds becomes the cluster's epoch, durably, and whoever missed it is shut out. So it fails, at no cost
 * but trying again, whenever some process that is likely to come back might be missed.
 */
final class CensusTaker {
    private static final long LIMIT_NANOS = 15_000_000_000L;

    /** The workers and clients of a lost hub find another within this time. */
    private static final long REGROUP_NANOS = RunBook.LINGER_NANOS;

    private final LedgerWriter writer;
    private final Fleet fleet;
    private final RunBook runs;
    private final Submissions submissions;
    private long epoch;
    private long latest;
    private long unsettledUntil;
    private @Nullable Attempt attempt;

    private static final class Attempt {
        final long number;
        final long deadline;
        final CompletableFuture<CensusResult> result = new CompletableFuture<>();
        final Set<Key> names = new HashSet<>();
        final Set<Link> awaited = new HashSet<>();

        /** All have answered, and the epoch is on its way to disk. */
        boolean decided;

        @Nullable
        Census round;

        Attempt(long number, long deadline) {
            this.number = number;
            this.deadline = deadline;
        }
    }

    /** @param since when the hubs will have repeated their state to this leader */
    CensusTaker(Ledger ledger, LedgerWriter writer, Fleet fleet, RunBook runs, Submissions submissions, long since) {
        this.submissions = submissions;
        this.writer = writer;
        this.fleet = fleet;
        this.runs = runs;
        epoch = ledger.epoch();
        latest = ledger.latestCensus();
        // The runs of clients without jobs are not in the ledger, so a new leader gives them time to come back.
        unsettledUntil = since + REGROUP_NANOS;
    }

    long epoch() {
        return epoch;
    }

    long latest() {
        return latest;
    }

    /** @param number every shard has retired under this ticket. It can be used once. */
    CompletableFuture<CensusResult> take(long number, long now) {
        String obstacle = attempt != null || number <= latest
                ? "another census has begun"
                : now < unsettledUntil ? "the control leader or a hub has just changed" : absentClient(now);
        if (obstacle != null) {
            return CompletableFuture.completedFuture(CensusResult.failed(obstacle));
        }
        Attempt next = new Attempt(number, now + LIMIT_NANOS);
        attempt = next;
        latest = number;
        writer.write(List.of(new Change.CensusBegun(number)), () -> {
            if (attempt == next) {
                ask(next, Census.FIRST);
            }
        });
        return next.result;
    }

    /** Begins an epoch with no census, so that every process drops the names that it holds. */
    CompletableFuture<Boolean> impose(long number, Function<Change, CompletableFuture<Boolean>> write) {
        fail("the shards are being mended");
        if (number < latest) {
            return CompletableFuture.failedFuture(new IOException(Forget.OVERTAKEN));
        }
        latest = number;
        return write.apply(new Change.Epoch(number)).thenApply(_ -> {
            epoch = number;
            fleet.tellAll(new Epoch(epoch));
            return true;
        });
    }

    /** Notes that every shard has a ticket, so that one without is known to have lost its data. */
    CompletableFuture<Boolean> noteFirstTickets(Function<Change, CompletableFuture<Boolean>> write) {
        latest = Math.max(latest, 1);
        return write.apply(new Change.CensusBegun(latest));
    }

    void hubOpened() {
        fail("a hub has come");
    }

    void hubClosed(long now) {
        unsettledUntil = now + REGROUP_NANOS;
        fail("a hub has gone");
    }

    void received(Holding holding) {
        if (attempt != null && attempt.number == holding.epoch()) {
            attempt.names.addAll(holding.names());
        }
    }

    /** Answers have come. Their names count from here on, wherever they wait on the rest of their way. */
    void passing(List<Answer> answers) {
        Attempt current = attempt;
        if (current != null) {
            answers.forEach(answer -> current.names.addAll(Content.keptFor(answer.outcome())));
        }
    }

    void received(Link hub, Counted counted, long now) {
        Attempt current = attempt;
        if (current == null || current.round == null || current.number != counted.epoch()) {
            return;
        }
        if (!counted.whole()) {
            fail("a worker, a client or a shard's leader has just changed");
        } else if (counted.answers(current.round) && current.awaited.remove(hub) && current.awaited.isEmpty()) {
            if (counted.round() == Census.FIRST) {
                ask(current, Census.LAST);
            } else {
                decide(current, now);
            }
        }
    }

    /** Returns when to call it again. */
    long tick(long now) {
        if (attempt != null && now >= attempt.deadline) {
            fail("some process did not answer");
        }
        return attempt == null || attempt.decided ? Long.MAX_VALUE : attempt.deadline;
    }

    /** This member no longer leads. */
    void abandon() {
        if (attempt != null) {
            attempt.result.complete(CensusResult.failed("the control leader has changed"));
        }
    }

    private void ask(Attempt current, int round) {
        current.round = new Census(current.number, round);
        addOwnNames(current.names);
        current.awaited.addAll(fleet.links());
        fleet.tellAll(current.round);
    }

    private void addOwnNames(Set<Key> names) {
        runs.addNamesInJobs(names);
        runs.all().forEach(run -> run.outbox.flushOrAddNames(names));
        submissions.addNames(names);
    }

    private void decide(Attempt current, long now) {
        String absent = absentClient(now);
        if (absent != null) {
            fail(absent);
            return;
        }
        addOwnNames(current.names);
        current.decided = true;
        writer.write(List.of(new Change.Epoch(current.number)), () -> {
            epoch = current.number;
            end(current, new CensusResult(new ArrayList<>(current.names), null));
        });
    }

    private void fail(String why) {
        if (attempt != null && !attempt.decided) {
            end(attempt, CensusResult.failed(why));
        }
    }

    private void end(Attempt current, CensusResult result) {
        attempt = null;
        fleet.tellAll(new Epoch(epoch));
        current.result.complete(result);
    }

    private @Nullable String absentClient(long now) {
        return runs.all()
                .filter(run -> run.awaitsClient(now))
                .findFirst()
                .map(run -> "run %016x has lost its client, which may come back".formatted(run.id))
                .orElse(null);
    }
}
