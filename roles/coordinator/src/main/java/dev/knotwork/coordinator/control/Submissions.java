package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Status;
import dev.knotwork.values.Key;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The control leader's record of the submitted runs. Decisions go by the latest state of each. Users are shown only what is
 * durable, so that nobody sees an output which the next leader would replace.
 */
final class Submissions {
    private final LedgerWriter writer;
    private final Map<Long, Submission> latest = new LinkedHashMap<>();
    private final Map<Long, Submission> open = new LinkedHashMap<>();
    private final Map<Long, Submission> durable = new LinkedHashMap<>();

    /** The id of the submission that each attempt's run belongs to. */
    private final Map<Long, Long> owners = new HashMap<>();

    private final Map<String, Submission> byPass = new HashMap<>();

    Submissions(Ledger ledger, LedgerWriter writer) {
        this.writer = writer;
        ledger.submissions().forEach(change -> note(Submission.of(change)));
        durable.putAll(latest);
    }

    /** The one that has this id, or to which this attempt's run belongs. */
    Optional<Submission> latest(long run) {
        return Optional.ofNullable(owners.get(run)).map(latest::get);
    }

    Collection<Submission> latest() {
        return latest.values();
    }

    Optional<Submission> durable(long run) {
        return Optional.ofNullable(owners.get(run)).map(durable::get);
    }

    Collection<Submission> durable() {
        return durable.values();
    }

    /** The one whose present attempt has this pass. */
    Optional<Submission> withPass(String pass) {
        return Optional.ofNullable(byPass.get(pass));
    }

    /** Those that have not ended, oldest first. */
    List<Submission> open() {
        return List.copyOf(open.values());
    }

    /** Sets one's state, and runs an action once that is durable. */
    void put(Submission next, Runnable then) {
        note(next);
        writer.write(List.of(next.toChange()), () -> {
            durable.put(next.id(), next);
            then.run();
        });
    }

    /** Runs an action once all that has been set so far is durable. */
    void afterWrites(Runnable action) {
        writer.write(List.of(), action);
    }

    /** A deleted one is remembered for as long as any of its runs is, since it says how to show them. */
    void forgetDeleted(Predicate<Long> isRemembered) {
        for (Submission old : List.copyOf(durable.values())) {
            if (old.deleted() && old.runs().noneMatch(isRemembered::test) && latest.remove(old.id()) != null) {
                old.runs().forEach(owners::remove);
                writer.write(List.of(new Change.Submitted(old.id(), new byte[0])), () -> durable.remove(old.id()));
            }
        }
    }

    /** Adds the inputs and outputs that forgetting must spare. */
    void addNames(Set<Key> names) {
        latest.values().forEach(each -> each.content().ifPresent(content -> names.add(content.key())));
    }

    private void note(Submission next) {
        Optional.ofNullable(latest.put(next.id(), next))
                .ifPresent(old -> byPass.remove(old.attempt().pass()));
        if (next.state() == Status.State.RUNNING) {
            byPass.put(next.attempt().pass(), next);
        }
        open.compute(next.id(), (_, _) -> next.end() == null ? next : null);
        next.runs().forEach(run -> owners.put(run, next.id()));
    }
}
