package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.SubmittedRun;
import dev.knotwork.protocol.UserMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** Lets the present attempt of a submitted run act as its submitter. It gives its pass in place of a login name. */
final class Passes {
    private static final String PREFIX = SubmittedRun.PASS_PREFIX;

    private final Submissions submissions;
    private final RunBook runs;

    /** The runs that each submission's attempt has opened. The hubs repeat them to a new leader. */
    private final Map<Long, Set<Long>> opened = new HashMap<>();

    Passes(Submissions submissions, RunBook runs) {
        this.submissions = submissions;
        this.runs = runs;
    }

    static String issue() {
        return PREFIX + UUID.randomUUID();
    }

    static String shownBy(Caller caller) {
        return caller.kind() == Caller.Kind.WORKER ? caller.proof() : caller.user();
    }

    /** Whether a pass, and not a certificate, decides if this caller may act on this run. */
    boolean decide(Caller caller, long run) {
        return shownBy(caller).startsWith(PREFIX) || isAttempt(run);
    }

    /** Whom a caller stands for. A pass makes nobody an operator. */
    Caller standIn(Caller caller) {
        if (!shownBy(caller).startsWith(PREFIX)) {
            return caller;
        }
        String user = admitting(caller).map(Submission::user).orElse(Caller.WORKERS);
        return new Caller(Caller.Kind.WORKER, user, shownBy(caller));
    }

    /** Hands a message to the runs, if its sender's pass allows it. */
    void received(Link hub, Caller caller, RunMessage message, long now) {
        long id = message.run();
        Run run = runs.find(id);
        Submission own = admitting(caller)
                .filter(it -> isAttempt(id)
                        ? it.latestRun() == id
                        : run == null || run.user().equals(it.user()))
                .orElse(null);
        if (own == null) {
            hub.send(
                    new UserMessage.Denied(caller, id, "Only the present attempt of a submitted run may act for it."),
                    0);
        } else if (message instanceof RunMessage.Open open) {
            Set<Long> ids = opened.computeIfAbsent(own.id(), _ -> new HashSet<>());
            ids.removeIf(old -> runs.find(old) == null);
            ids.add(id);
            String name = isAttempt(id) ? own.order().name() : open.name();
            hub.send(new UserMessage.Entitled(caller, id), 0);
            runs.received(hub, new RunMessage.Open(id, name, own.user(), open.jdk()), now);
        } else {
            runs.received(hub, message, now);
        }
    }

    /** Drops the unfinished calls of an attempt that is over, but for those of a further run that it has closed. */
    void cancelRunsOf(Submission submission, long now) {
        Set<Long> ids = Optional.ofNullable(opened.remove(submission.id())).orElseGet(HashSet::new);
        ids.add(submission.latestRun());
        for (long id : ids) {
            Run run = runs.find(id);
            if (run != null && (id == submission.latestRun() ? run.canBeCancelled() : run.ending() == null)) {
                runs.cancel(run, now, () -> {});
            }
        }
    }

    private boolean isAttempt(long run) {
        return submissions.latest(run).filter(own -> own.id() != run).isPresent();
    }

    private Optional<Submission> admitting(Caller caller) {
        return submissions.withPass(shownBy(caller));
    }
}
