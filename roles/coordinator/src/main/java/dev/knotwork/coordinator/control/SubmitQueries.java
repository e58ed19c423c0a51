package dev.knotwork.coordinator.control;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.NodeMessage.Query;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.SubmittedRun;
import dev.knotwork.protocol.SubmittedRun.Exit;
import dev.knotwork.protocol.SubmittedRun.Fetched;
import dev.knotwork.protocol.SubmittedRun.Request;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Answers the queries about submitted runs. Each may be repeated, and an order is answered only once it is durable. */
record SubmitQueries(
        Submissions submissions,
        Mains mains,
        SubmittedViews views,
        RunBook runs,
        Coordinators coordinators,
        Audit audit,
        InstantSource clock) {
    private static final int MOST_OF_A_USER = 1000;
    private static final int MOST = 20_000;
    private static final int MOST_TEXT_CHARS = 300;

    /** Returns false if the query is about something else. */
    boolean answer(Caller caller, Predicate<String> actsFor, Query query, long now, Consumer<Object> reply) {
        List<String> words = query.arguments();
        switch (query.verb()) {
            case SubmittedRun.SUBMIT -> {
                long id = idIn(words, 2);
                submit(caller, actsFor, id, words.get(1), now);
                whenDurable(id, reply, submitted -> views.describe(submitted, now));
            }
            case SubmittedRun.LIST ->
                reply.accept(submissions.durable().stream()
                        .filter(each -> !each.deleted())
                        .map(each -> views.describe(each, now))
                        .toList());
            case SubmittedRun.FETCH -> reply.accept(fetch(caller, actsFor, idIn(words, 1), now));
            case SubmittedRun.DELETE -> {
                long id = idIn(words, 1);
                delete(caller, owned(caller, actsFor, id, submissions.latest(id)));
                whenDurable(id, reply, deleted -> views.describe(deleted, now));
            }
            case "cancel" -> {
                long id = idIn(words, 1);
                if (submissions.latest(id).isEmpty()) {
                    return false;
                }
                cancel(caller, owned(caller, actsFor, id, submissions.latest(id)), now);
                whenDurable(id, reply, ended -> views.describe(ended, now).run());
            }
            case SubmittedRun.ALIVE -> {
                Optional<Submission> running = attemptIn(words, 2);
                running.ifPresent(mains::heard);
                reply.accept(running.isPresent());
            }
            case SubmittedRun.ENDED, SubmittedRun.EXITED -> {
                boolean chosen = query.verb().equals(SubmittedRun.EXITED);
                attemptIn(words, 3)
                        .ifPresent(running -> mains.exited(running, parse(words.get(2), Exit.class), chosen, now));
                submissions.afterWrites(() -> reply.accept(true));
            }
            case SubmittedRun.FAILED -> {
                attemptIn(words, 3).ifPresent(running -> mains.failed(running, shorten(words.get(2)), now));
                submissions.afterWrites(() -> reply.accept(true));
            }
            case SubmittedRun.UNFIT -> {
                attemptIn(words, 3).ifPresent(running -> mains.unfit(running, shorten(words.get(2)), now));
                submissions.afterWrites(() -> reply.accept(true));
            }
            case SubmittedRun.RETURNED -> {
                attemptIn(words, 2).ifPresent(running -> mains.returned(running, now));
                submissions.afterWrites(() -> reply.accept(true));
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    private void submit(Caller caller, Predicate<String> actsFor, long id, String json, long now) {
        Request request = parse(json, Request.class);
        if (submissions.latest(id).isPresent()) {
            return;
        }
        Run upload = runs.find(id);
        if (upload == null || upload.ending() != null) {
            throw new KnotworkException("The run has ended before its upload did.");
        }
        requireOwner(caller, actsFor, id, upload.user());
        requireRoom(upload.user());
        Submission.Order order =
                new Submission.Order(id, upload.status(now).name(), upload.user(), clock.millis(), request);
        submissions.put(Submission.of(order), () -> {});
        mains.startWaiting();
    }

    private void requireRoom(String user) {
        coordinators.lowDisk().ifPresent(reason -> {
            throw new KnotworkException("The cluster is busy: " + reason + ".");
        });
        List<Submission> kept =
                submissions.latest().stream().filter(each -> !each.deleted()).toList();
        if (kept.size() >= MOST
                || kept.stream().filter(each -> each.user().equals(user)).count() >= MOST_OF_A_USER) {
            throw new KnotworkException("The cluster keeps at most " + MOST_OF_A_USER
                    + " submitted runs of one user, and " + MOST + " in all. Remove some with `knotwork delete`.");
        }
    }

    private Fetched fetch(Caller caller, Predicate<String> actsFor, long id, long now) {
        Submission kept = owned(caller, actsFor, id, submissions.durable(id));
        if (kept.deleted()) {
            throw new KnotworkException("What run %016x left has been deleted.".formatted(kept.id()));
        }
        return new Fetched(views.describe(kept, now), kept.exit().orElse(null));
    }

    private void delete(Caller caller, Submission kept) {
        Submission.End end = kept.end();
        if (end == null) {
            throw new KnotworkException(
                    "Run %016x has not ended. Wait for it, or cancel it first.".formatted(kept.id()));
        }
        if (!end.deleted()) {
            submissions.forgetDeleted(run -> runs.find(run) != null);
            record(caller, "delete", kept);
            submissions.put(kept.ended(new Submission.End(end.ending(), end.millis(), null, true)), () -> {});
        }
    }

    /** Cancels a user's open runs, and returns them. */
    List<Status.Run> cancelAllOf(Caller caller, String user, long now) {
        List<Submission> open = submissions.open().stream()
                .filter(each -> each.user().equals(user))
                .toList();
        open.forEach(each -> cancel(caller, each, now));
        return open.stream()
                .map(each -> views.describe(submissions.latest(each.id()).orElseThrow(), now)
                        .run())
                .toList();
    }

    /** An attempt cancels its own run when its machine signals it, which is to end only that attempt. */
    private void cancel(Caller caller, Submission submission, long now) {
        if (submission.end() == null && !submission.admits(Passes.shownBy(caller))) {
            record(caller, "cancel", submission);
            mains.cancel(submission, now);
        }
    }

    private void record(Caller caller, String action, Submission subject) {
        audit.record(caller, action, "run %016x of %s".formatted(subject.id(), subject.user()));
    }

    private void whenDurable(long id, Consumer<Object> reply, Function<Submission, Object> answer) {
        Submission latest = submissions.latest(id).orElseThrow();
        submissions.afterWrites(() -> reply.accept(answer.apply(latest)));
    }

    /** The run that these words name, if they have the pass of its present attempt. */
    private Optional<Submission> attemptIn(List<String> words, int count) {
        return submissions.latest(idIn(words, count)).filter(running -> running.admits(words.get(1)));
    }

    private static Submission owned(Caller caller, Predicate<String> actsFor, long id, Optional<Submission> found) {
        Submission submission = found.orElseThrow(() -> new KnotworkException(
                "The cluster keeps no submitted run %016x. `knotwork runs --submitted` lists those that it does."
                        .formatted(id)));
        requireOwner(caller, actsFor, submission.id(), submission.user());
        return submission;
    }

    static void requireOwner(Caller caller, Predicate<String> actsFor, long id, String owner) {
        if (!actsFor.test(owner)) {
            throw new KnotworkException(Rights.notTheirs(caller, id, owner));
        }
    }

    /** The run's id with which so many words must begin. */
    private static long idIn(List<String> words, int count) {
        return Queries.runId(words.size() == count ? words.subList(0, 1) : List.of());
    }

    private static <T> T parse(String json, Class<T> type) {
        return Json.readWhole(shorten(json), type)
                .orElseThrow(() ->
                        new KnotworkException("That is no " + type.getSimpleName() + " of this version of Knotwork."));
    }

    private static String shorten(String text) {
        return text.substring(0, Math.min(text.length(), MOST_TEXT_CHARS));
    }
}
