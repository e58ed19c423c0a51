package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.Uplink;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Queries that await the control leader's reply. Each is repeated until it gets one. */
final class Questions {
    /** Longer than the leader's poll of the workers, which a repeat would start again. */
    private static final long AGAIN_NANOS = 3_000_000_000L;

    private static final class Question {
        final NodeMessage.Query query;
        final CompletableFuture<String> reply;
        final boolean patient;
        final long since;
        long sentAt;

        /** It waits out any outage, and fails only if the leader refuses it or the session ends. */
        boolean endless;

        /** Why the cluster last turned it down, which says more than that it went unanswered. */
        @Nullable
        String refusal;

        Question(NodeMessage.Query query, CompletableFuture<String> reply, boolean patient, long since) {
            this.patient = patient;
            this.query = query;
            this.reply = reply;
            this.since = since;
        }
    }

    private final Uplink uplink;
    private final Map<Long, Question> open = new HashMap<>();
    private long nextId;

    Questions(Uplink uplink) {
        this.uplink = uplink;
    }

    void ask(String verb, List<String> arguments, boolean patient, CompletableFuture<String> reply, long now) {
        Question question = new Question(new NodeMessage.Query(nextId++, verb, arguments), reply, patient, now);
        open.put(question.query.id(), question);
        send(question, now);
    }

    void askEndlessly(String verb, List<String> arguments, CompletableFuture<String> reply, long now) {
        long id = nextId;
        ask(verb, arguments, false, reply, now);
        Objects.requireNonNull(open.get(id)).endless = true;
    }

    void replied(NodeMessage.Reply reply) {
        Question question = open.get(reply.id());
        if (question != null && !reply.ok() && question.query.verb().equals(SaltLease.QUERY)) {
            question.refusal = reply.text();
            return; // A call waits for this one, so it waits out an election as the call would.
        }
        open.remove(reply.id());
        if (question != null && reply.ok()) {
            question.reply.complete(reply.text());
        } else if (question != null) {
            question.reply.completeExceptionally(new KnotworkException(reply.text()));
        }
    }

    /** This hub may be the only one that is cut off from the leader, so its word is final only if no other is left. */
    void refused(NodeMessage.NoLeader refusal) {
        Question question = open.get(refusal.query());
        if (question != null && (uplink.tryAnother() || question.endless)) {
            question.refusal = refusal.why();
        } else {
            replied(new NodeMessage.Reply(refusal.query(), false, refusal.why()));
        }
    }

    boolean isWaiting() {
        return !open.isEmpty();
    }

    void repeatAll(long now) {
        open.values().forEach(question -> send(question, now));
    }

    void repeatStale(long now) {
        for (Question question : open.values()) {
            if (now - question.sentAt >= AGAIN_NANOS) {
                send(question, now);
            }
        }
    }

    void failAskedBy(long time, boolean sparePatient, String why) {
        for (Question question : List.copyOf(open.values())) {
            if ((question.endless ? Long.MAX_VALUE : question.since) <= time && !(sparePatient && question.patient)) {
                open.remove(question.query.id());
                question.reply.completeExceptionally(
                        new KnotworkException(question.refusal != null ? question.refusal : why));
            }
        }
    }

    private void send(Question question, long now) {
        question.sentAt = now;
        uplink.send(question.query, 0);
    }
}
