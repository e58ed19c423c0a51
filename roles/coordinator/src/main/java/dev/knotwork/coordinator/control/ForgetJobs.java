package dev.knotwork.coordinator.control;

import dev.knotwork.store.forget.Forgetting;
import dev.knotwork.store.forget.ShardOrder.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The forgettings that operators have ordered, in that order. They are in the ledger, so each outlasts its command and
 * the control leader that began it. Only how far the present one has come is lost with a leader.
 */
public final class ForgetJobs {
    private static final String TABLE = "forget";
    private static final String KEY = "jobs";

    /** So many that have ended are kept, for commands that have yet to ask. */
    private static final int MOST_ENDED = 16;

    /**
     * @param id that of its command's {@link Given}
     * @param waitSeconds how much longer than usual it tries for a census
     */
    public record Job(String id, Hold.Owed order, long waitSeconds) {
        public Duration censusWait() {
            return Duration.ofSeconds(waitSeconds);
        }

        /** One that is to leave nothing gets its cut when it begins, since one before it dates anew all that it keeps. */
        public static Job of(String id, Hold.Owed order, Duration censusWait) {
            Job job = new Job(id, order, censusWait.toSeconds());
            return order.everything() ? job.cuttingAt(0) : job;
        }

        public boolean lacksCut() {
            return order.everything() && order.before() == 0;
        }

        private Job cuttingAt(long before) {
            return new Job(id, new Hold.Owed(before, order.firstAnswers(), order.everything()), waitSeconds);
        }
    }

    /**
     * How a job has ended, or how its last try has failed.
     *
     * @param leader names the control leader that made the try
     * @param outcome null if it failed
     * @param reason why it failed, or else why it freed no content
     */
    public record Ending(String leader, Forgetting.@Nullable Outcome outcome, String reason) {}

    /**
     * What a command is told of its job.
     *
     * @param leader differs for each control leader, whose lines and total start from nothing
     * @param lines those for the operator, less as many as the command has had from that leader
     */
    public record Report(
            String leader,
            List<String> lines,
            Step total,
            @Nullable Ending ending) {}

    private record Entry(Job job, @Nullable Ending ending) {}

    private static final class Progress {
        final List<String> lines = new ArrayList<>();
        Step total = Step.NONE;

        @Nullable
        Ending failure;
    }

    private final String leader = UUID.randomUUID().toString();
    private final Ledger ledger;
    private final Function<Change, CompletableFuture<Boolean>> write;
    private final Map<String, Progress> progress = new HashMap<>();

    /** With the changes that are on their way to disk. Nothing is done or told on the strength of those. */
    private final List<Entry> entries;

    ForgetJobs(Ledger ledger, Function<Change, CompletableFuture<Boolean>> write) {
        this.ledger = ledger;
        this.write = write;
        entries = new ArrayList<>(durable());
    }

    private List<Entry> durable() {
        return ledger.users.find(TABLE, KEY, Entry[].class).map(List::of).orElse(List.of());
    }

    /** The id of the latest job, or no text. */
    static String latestIn(Ledger ledger) {
        return ledger.users
                .find(TABLE, KEY, Entry[].class)
                .filter(all -> all.length > 0)
                .map(all -> all[all.length - 1].job().id())
                .orElse("");
    }

    /** It completes once the job is durable. The same job again adds nothing. */
    public CompletableFuture<Boolean> add(Job job) {
        if (entries.stream().noneMatch(entry -> entry.job().id().equals(job.id()))) {
            entries.add(new Entry(job, null));
        }
        return save();
    }

    /** For one that {@linkplain Job#lacksCut lacks it}. No later try then frees what is saved meanwhile. */
    public CompletableFuture<Boolean> fixCut(Job job, long before) {
        entries.replaceAll(entry -> entry.job().equals(job) ? new Entry(job.cuttingAt(before), null) : entry);
        return save();
    }

    /** Those that have yet to end. */
    public List<Job> waiting() {
        return durable().stream()
                .filter(entry -> entry.ending() == null)
                .map(Entry::job)
                .toList();
    }

    public void say(Job job, String line) {
        progressOf(job.id()).lines.add(line);
    }

    public void stepped(Job job, Step step) {
        Progress own = progressOf(job.id());
        own.total = own.total.plus(step);
    }

    /** A try has failed. The job stays. */
    public void failed(Job job, String reason) {
        progressOf(job.id()).failure = new Ending(leader, null, reason);
    }

    /** @param outcome null if the job is given up */
    public CompletableFuture<Boolean> end(Job job, Forgetting.@Nullable Outcome outcome, String reason) {
        Forgetting.Outcome ofAllTries = outcome == null
                ? null
                : new Forgetting.Outcome(outcome.before(), outcome.swept(), progressOf(job.id()).total);
        entries.replaceAll(
                entry -> entry.job().equals(job) ? new Entry(job, new Ending(leader, ofAllTries, reason)) : entry);
        List<Entry> ended =
                entries.stream().filter(entry -> entry.ending() != null).toList();
        for (Entry old : ended.subList(0, Math.max(0, ended.size() - MOST_ENDED))) {
            entries.remove(old);
            progress.remove(old.job().id());
        }
        return save();
    }

    /** @param linesHad how many lines the command has had from the leader that it names */
    public Report report(String id, String fromLeader, int linesHad) {
        Entry entry = durable().stream()
                .filter(each -> each.job().id().equals(id))
                .findAny()
                .orElse(null);
        if (entry == null) {
            return new Report(
                    leader, List.of(), Step.NONE, new Ending(leader, null, "The cluster no longer knows of it"));
        }
        Progress own = progressOf(id);
        List<String> lines = own.lines.stream()
                .skip(leader.equals(fromLeader) ? linesHad : 0)
                .toList();
        return new Report(leader, lines, own.total, entry.ending() != null ? entry.ending() : own.failure);
    }

    private Progress progressOf(String id) {
        return progress.computeIfAbsent(id, _ -> new Progress());
    }

    private CompletableFuture<Boolean> save() {
        return write.apply(UserTables.row(TABLE, KEY, entries));
    }
}
